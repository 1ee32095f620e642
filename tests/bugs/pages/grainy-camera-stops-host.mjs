#!/usr/bin/env node
// low-rungs-refuse-host.mjs with default media and the heavy grain of a dark room.
process.env.CASE = "grainy";
await import("./low-rungs-refuse-host.mjs");
