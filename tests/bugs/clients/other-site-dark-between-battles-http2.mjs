#!/usr/bin/env tests/bugs/clients/in-namespace
// http2.mjs, on a copy of the player that the platform's own site serves.
// KNOWN BUG: after 8 s the picture took [0-9.]+ s, and the limit
import { once } from "node:events";
import { createServer } from "node:http";
import { darkBetweenBattles, SITE } from "./http2.mjs";
import { main } from "./lab.mjs";

main(() =>
  darkBetweenBattles(async ({ edges }) => {
    const site = createServer(async ({ url }, response) => {
      const file = await fetch(edges[0] + url);
      response.writeHead(file.status, { "content-type": file.headers.get("content-type") });
      response.end((await file.text()).replace('new URL("..", location.href).href', JSON.stringify(SITE)));
    });
    await once(site.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${site.address().port}`;
  }),
);
