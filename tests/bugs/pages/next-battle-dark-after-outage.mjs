#!/usr/bin/env node
// dark-minute.mjs, on the edge's own page.
import { darkMinute, ONE_EDGE } from "./dark-minute.mjs";
import { main } from "./lab.mjs";

await main(darkMinute, ONE_EDGE);
