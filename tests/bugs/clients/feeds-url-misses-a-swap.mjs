#!/usr/bin/env tests/bugs/clients/in-namespace
// One host leaves, and another takes her seat and feeds at once. `feeding` changes, so feeds_url must hear of it.
// CONTROL=1 lets the new host start a second later.
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { Cluster, control, main, sleep, until } from "./lab.mjs";

await main(async () => {
  const cluster = await Cluster.up({
    extra:
      '[webhook]\nurl = "http://127.0.0.1:8080/final"\nfeeds_url = "http://127.0.0.1:8080/feeds"\nsecret = "try-it"\n',
  });
  let told;
  createServer(async (request, response) => {
    told = (await json(request)).feeding.join();
    response.writeHead(204).end();
  }).listen(8080, "127.0.0.1");
  const battle = await cluster.create();
  const read = () => cluster.call("GET", `battles/${battle}`);
  let seated = "ana";
  for (const id of ["ana", "bo"]) cluster.command(["host", battle, "--as", id]);
  if (!(await until(() => told === "ana,bo", 10_000))) throw new Error(`feeds_url was told ${told}`);

  // The swap must fall between two cuts, so it is tried at several moments.
  for (let round = 1; round <= 6; round++) {
    await sleep(Math.random() * 500);
    await cluster.call("DELETE", `battles/${battle}/hosts/${seated}`);
    seated = `guest${round}`;
    await cluster.call("PUT", `battles/${battle}/hosts/${seated}`, { room: `room-${seated}` });
    if (control) await sleep(1000);
    cluster.command(["host", battle, "--as", seated]);
    await sleep(6000);
    const feeding = (await read()).feeding.join();
    if (feeding !== `bo,${seated}`) throw new Error(`the battle has ${feeding} feeding`);
    if (told !== feeding)
      return [false, `6 s after swap ${round} the battle has [${feeding}] feeding, but the last post said [${told}]`];
  }
  return [true, "feeds_url heard of each of 6 swaps"];
});
