#!/usr/bin/env node
// Six battles have 70 viewers each at edge0. Their tokens are signed as examples/backend signs them, with a fresh `jti`, and
// expire while they watch. 14 s before zero edge0 is marked as draining in the fleet file, and keeps running. All renew, move
// and vote. CONTROL=1: their tokens have not expired. HOW=reset: no drain, but their connections are reset once.
import { renewers } from "./renewers.mjs";

renewers(({ cluster, resetConnections }) => {
  if (process.env.HOW === "reset") return resetConnections();
  cluster.all("edge")[0].draining = true;
  cluster.write();
});
