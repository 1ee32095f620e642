#!/usr/bin/env node
// dark-minute.mjs, on a copy of the player that the platform's own site serves.
import { once } from "node:events";
import { createServer } from "node:http";
import { darkMinute, ONE_EDGE } from "./dark-minute.mjs";
import { main } from "./lab.mjs";

await main(async (lab) => {
  const [edge] = lab.edges;
  const site = createServer(async ({ url }, response) => {
    const file = await fetch(edge + url);
    response.writeHead(file.status, { "content-type": file.headers.get("content-type") });
    response.end((await file.text()).replace('new URL("..", location.href).href', JSON.stringify(edge)));
  });
  await once(site.listen(0, "127.0.0.1"), "listening");
  lab.site = `http://127.0.0.1:${site.address().port}`;
  return darkMinute(lab);
}, ONE_EDGE);
