#!/usr/bin/env node
// HAProxy restarts under 4,000 voters for each of its cores. CONTROL=1 has no restart.
// KNOWN BUG: of 100 (viewers are back|votes)
import { playRestart } from "./proxy-restart.mjs";

playRestart({ viewersPerCore: 4000 });
