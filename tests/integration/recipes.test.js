// The proxies' recipes in the files that Debian ships, changed only in their paths, users and ports.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import WebSocket from "ws";
import { Cluster, until } from "../support/cluster.js";
import { haproxyRecipe } from "../support/haproxy.js";
import { freePort, listens, oneNameRecipe, readRecipe, recipePath } from "../support/nginx.js";

const cluster = new Cluster();
before(() => cluster.start("--edges", "2", "--cell-size", "1"));
after(() => cluster.stop());

/** With systemd's limit of open files. */
const asService = (...words) => cluster.spawn("prlimit", ["--nofile=1024:", ...words]);

/** On one core. `connections` replaces the recipe's limit. */
async function stockNginx(connections) {
  const [folder, port] = [mkdtempSync(join(cluster.folder, "nginx-")), await freePort()];
  const site = oneNameRecipe(cluster).replaceAll(cluster.folder, folder);
  writeFileSync(join(folder, "site.conf"), site.replace("server {", `server { listen 127.0.0.1:${port};`));
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`);
  const main = execFileSync("sed", ["-f", recipePath("nginx-limits.sed"), "/etc/nginx/nginx.conf"], {
    encoding: "utf8",
  })
    .replace(/^user .*/m, process.getuid() === 0 ? "user root;" : "")
    .replace("include /etc/nginx/modules-enabled/*.conf;", "")
    .replace("worker_processes auto", "daemon off; worker_processes 1")
    .replace(/(?<=worker_connections )\d+/, (limit) => connections ?? limit)
    .replace(/\/run|\/var\/log\/nginx/g, folder)
    .replace("/etc/nginx/conf.d/*.conf", "site.conf")
    .replace("include /etc/nginx/sites-enabled/*;", temporary.join(" "));
  writeFileSync(join(folder, "nginx.conf"), main);
  asService("/usr/sbin/nginx", "-p", folder, "-c", "nginx.conf", "-e", "stderr");
  await listens(port);
  const read = (name) => readFileSync(join(folder, name), "utf8");
  const logs = ["duelcast-error.log", "duelcast.log", "error.log", "access.log"];
  return { port, alerts: () => read(logs[0]), logs: () => logs.map(read).join() };
}

async function stockHaproxy(connections = 2000) {
  const [path, port] = [join(cluster.folder, `haproxy-${connections}.cfg`), await freePort()];
  const main = readFileSync("/etc/haproxy/haproxy.cfg", "utf8")
    .replace(/^\t(chroot|stats|user|group) .*/gm, "")
    .replaceAll("/dev/log", "stdout format short");
  const recipe = haproxyRecipe(cluster, undefined, connections).replace(/bind .*/, `bind 127.0.0.1:${port}`);
  writeFileSync(path, main + recipe);
  let log = "";
  asService("/usr/sbin/haproxy", "-db", "-f", path).stdout.on("data", (text) => {
    log += text;
  });
  await listens(port);
  return { port, alerts: () => log.match(/^<1>.*/gm)?.join() ?? "", logs: () => log };
}

/** Opens viewers' sockets one by one, each of which votes. It stops at the first that is refused. */
async function crowd(t, port, battle, size) {
  const answers = [];
  for (let number = 0; number < size; number++) {
    const token = cluster.token({ role: "viewer", battle, sub: `v${number}` });
    const socket = new WebSocket(`ws://127.0.0.1:${port}/edge${number % 2}/v1/watch?token=${token}`);
    t.after(() => socket.terminate());
    if (!(await new Promise((done) => socket.on("open", () => done(true)).on("error", () => done(false))))) break;
    answers.push(new Promise((done) => socket.on("message", ([type]) => type === 23 && done())));
    socket.send(Buffer.from(`19010000${battle}${randomUUID().replaceAll("-", "")}00`, "hex"));
  }
  await Promise.all(answers);
  return answers.length;
}

async function gift(port, battle) {
  const answer = await fetch(`http://127.0.0.1:${port}/v1/battles/${battle}/votes`, {
    method: "POST",
    headers: { Authorization: `Bearer ${cluster.fleet.secrets.platform_keys[0]}` },
    body: JSON.stringify({ id: randomUUID(), host: "host1", points: 1 }),
  });
  return (await answer.json()).verdict;
}

for (const [name, start] of Object.entries({ nginx: stockNginx, HAProxy: stockHaproxy })) {
  test(`${name} carries the votes and gifts of a crowd that would fill Debian's own limits`, async (t) => {
    const [{ port, alerts }, battle] = [await start(), await cluster.create(["Ana", "Bo"])];
    assert.equal(await crowd(t, port, battle, 600), 600);
    for (let sent = 0; sent < 20; sent++) assert.equal(await gift(port, battle), "counted");
    await cluster.call("POST", `battles/${battle}/close`);
    const { hosts } = await cluster.call("GET", `battles/${battle}`);
    assert.deepEqual([hosts[0].points, hosts[1].points, alerts()], [600, 20, ""]);
  });
}

// By the limit's parity, nginx lacks a connection either for the client or for its edge.
for (const connections of [40, 41]) {
  test(`an nginx that is full at ${connections} says so, and logs no token`, async (t) => {
    const [{ port, alerts, logs }, battle] = [await stockNginx(connections), await cluster.create(["Ana", "Bo"])];
    assert.ok((await crowd(t, port, battle, 100)) < 100);
    await until("the log's line", () => alerts().includes("worker_connections"));
    assert.doesNotMatch(logs(), /token/);
  });
}

test("a full HAProxy says so, logs no token, and still takes gifts", async (t) => {
  const [{ port, alerts, logs }, battle] = [await stockHaproxy(40), await cluster.create(["Ana", "Bo"])];
  assert.ok((await crowd(t, port, battle, 100)) < 100);
  await until("the log's line", () => alerts().includes("proxy_is_full"));
  assert.equal(await gift(port, battle), "counted");
  assert.doesNotMatch(logs(), /token/);
});

test("no nginx recipe logs a request's errors at a level that quotes it, and with it a token", () => {
  const locations = readRecipe("nginx.conf")
    .split(/^ *location /m)
    .slice(1);
  assert.notEqual(locations.length, 0);
  for (const location of locations) assert.match(location, /error_log \S+ emerg;/);
  const cache = readFileSync(new URL("../../docs/hls.md", import.meta.url), "utf8");
  const levels = [...cache.matchAll(/^ *error_log \S+ (\w+);/gm)].map(([, level]) => level);
  assert.deepEqual(levels, ["emerg"]);
});
