#!/usr/bin/env tests/bugs/clients/in-namespace
// As cut-zone-freezes-playlist.mjs, but the zone that is cut off has five of nine machines.
process.env.ADDED = "3";
await import("./cut-zone-freezes-playlist.mjs");
