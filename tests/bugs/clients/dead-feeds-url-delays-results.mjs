#!/usr/bin/env -S tests/bugs/clients/in-namespace
// The webhook's name has a silent address and a working one. Once results have settled on the working one, feeds_url goes down.
// CONTROL=1 leaves it up. /etc/hosts is replaced in the story's own mount namespace.
import fs from "node:fs";
import http from "node:http";
import net from "node:net";
import { json } from "node:stream/consumers";
import { Cluster, control, main, run, sleep, until } from "./lab.mjs";

await main(async () => {
  const cluster = await Cluster.up({
    extra: '[webhook]\nurl = "http://back.test:8080/"\nfeeds_url = "http://127.0.0.1:8081/"\nsecret = "try-it"\n',
  });
  fs.writeFileSync(`${cluster.folder}/hosts`, "127.0.0.1 localhost\n127.5.0.1 back.test\n127.5.0.2 back.test\n");
  await run("mount", ["--bind", `${cluster.folder}/hosts`, "/etc/hosts"]);
  let silent = 0;
  const posted = new Set();
  net
    .createServer((socket) => {
      silent++;
      socket.on("error", () => {});
    })
    .listen(8080, "127.5.0.1");
  http
    .createServer(async (request, response) => {
      posted.add((await json(request)).id);
      response.end();
    })
    .listen(8080, "127.5.0.2");
  const feeds = http.createServer((_, response) => response.end()).listen(8081, "127.0.0.1");
  const finish = async () => (await cluster.final(await cluster.create())).id;
  await sleep(4000);
  const first = await Promise.all(Array.from({ length: 24 }, finish));
  if (!(await until(() => first.every((id) => posted.has(id)), 25_000)))
    throw new Error("the first results did not come");
  if (!control) feeds.close();
  for (let i = 0; i < 6; i++) cluster.command(["host", await cluster.create(), "--as", "ana"]);
  silent = 0;
  const results = [];
  for (let i = 0; i < 20; i++) {
    results.push(await finish());
    await sleep(600);
  }
  const waiting = results.filter((id) => !posted.has(id)).length;
  return [
    silent === 0,
    `${silent} posts went back to the silent address, and ${waiting} of 20 results were still waiting`,
  ];
}, 80);
