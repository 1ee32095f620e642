#!/usr/bin/env tests/bugs/clients/in-namespace
// The story of http2.mjs, at a site whose viewers are signed in by a cookie. The picture must come back.
import { darkBetweenBattles } from "./http2.mjs";
import { main } from "./lab.mjs";

main(() => darkBetweenBattles(undefined, true));
