#!/usr/bin/env node
// Six battles have 70 viewers each at edge0. Their tokens have a fresh `jti`, and expire while they watch. 14 s before zero edge0's
// client port goes dark, and the edge keeps running. All renew, move and vote. CONTROL=1: their tokens have not expired.
import { renewers } from "./renewers.mjs";

renewers(({ cluster }) => cluster.fail("door", [cluster.all("edge")[0]]));
