// webhook.test.js runs this in new network and mount namespaces, where only loopback exists.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { networkInterfaces } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { Cluster, until } from "../support/cluster.js";

assert.deepEqual(networkInterfaces(), {}, "this needs a fresh network namespace");
execFileSync("ip", ["link", "set", "lo", "up"]);
const cluster = new Cluster();
const settings = join(cluster.folder, "resolv.conf");
writeFileSync(settings, "nameserver 127.0.0.2\nnameserver 127.0.0.3\n");
execFileSync("mount", ["--bind", settings, "/etc/resolv.conf"]);

// Every name has the addresses 127.0.0.4 and 127.0.0.5, and the first of each pair is silent.
createSocket("udp4").bind(53, "127.0.0.2");
const names = createSocket("udp4").bind(53, "127.0.0.3");
names.on("message", (query, from) => {
  const question = query.subarray(12, query.indexOf(0, 12) + 5);
  const hosts = question.at(-3) === 1 ? [4, 5] : [];
  const header = [query[0], query[1], 0x81, 0x80, 0, 1, 0, hosts.length, 0, 0, 0, 0];
  const records = hosts.flatMap((host) => [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, host]);
  names.send(Buffer.from([...header, ...question, ...records]), from.port, from.address);
});
createServer().listen(80, "127.0.0.4");
const results = [];
createServer(async (request, response) => {
  results.push((await json(request)).id);
  response.end();
}).listen(80, "127.0.0.5");

try {
  await cluster.start("--cell-size", "1");
  await cluster.edit((fleet) => {
    fleet.webhook = { url: "http://platform.test/", secret: "hook" };
  });
  // With a look-up of 5 s for each, one after another, these would take over a minute.
  const battles = await Promise.all(Array.from({ length: 12 }, () => cluster.create(["Ana", "Bo"])));
  await Promise.all(battles.map((battle) => cluster.call("POST", `battles/${battle}/close`)));
  await until("the results", () => results.length >= battles.length, 45_000);
  assert.deepEqual(results.sort(), battles.sort());
} finally {
  await cluster.stop();
}
process.exit();
