#!/usr/bin/env tests/bugs/clients/in-namespace
// http2.mjs, on the edge's own player.
import { darkBetweenBattles } from "./http2.mjs";
import { main } from "./lab.mjs";

main(darkBetweenBattles);
