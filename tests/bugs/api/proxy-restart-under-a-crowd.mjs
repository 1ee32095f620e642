#!/usr/bin/env node
// HAProxy restarts under 1,000 voters for each of its cores. CONTROL=1 has no restart.
import { playRestart } from "./proxy-restart.mjs";

playRestart({ viewersPerCore: 1000 });
