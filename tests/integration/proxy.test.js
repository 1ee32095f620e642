// An edge that nginx serves under a path.
import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, test } from "node:test";
import WebSocket from "ws";
import { binary, Cluster, until } from "../support/cluster.js";
import { startNginx } from "../support/nginx.js";

const cluster = new Cluster();
let url;
let battle;

before(async () => {
  await cluster.start("--edges", "1", "--cell-size", "1");
  const server = `merge_slashes off; location / { return 404; }
    location /live/ {
      proxy_pass ${cluster.edges[0]}/; proxy_http_version 1.1;
      proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;
    }`;
  url = `${await startNginx(cluster, { server })}/live`;
  await cluster.edit((fleet) => {
    fleet.node.find(({ role }) => role === "edge").url = `${url}/`;
  });
  battle = await cluster.create(["Ana", "Bo"]);
});
after(() => cluster.stop());

test("the edge gives out its address without the slash, and serves the player there", async () => {
  assert.deepEqual(await cluster.call("GET", `battles/${battle}/edges`), { edges: [url], spares: [] });
  const page = await fetch(`${url}/player?a[]=1`);
  assert.equal(page.status, 200);
  assert.equal(new URL(page.url).pathname, "/live/player/");
});

test("the commands reach it", async () => {
  const access = ["--fleet", cluster.fleetPath, "--edge", `${url}/`, battle];
  let shown = "";
  cluster.spawn(binary, ["watch", ...access]).stdout.on("data", (text) => {
    shown += text;
  });
  await until("the picture", () => shown.includes("Ana"));
});

test("a quiet socket for votes carries pings, which keep a proxy from closing it", async () => {
  const socket = new WebSocket(`${url}/v1/votes?token=${cluster.fleet.secrets.platform_keys[0]}`);
  for (let ping = 0; ping < 2; ping++) await once(socket, "ping", { signal: AbortSignal.timeout(30_000) });
  assert.equal(socket.readyState, WebSocket.OPEN);
  socket.close();
});

test("`watch` says Leave when it is interrupted", async () => {
  const id = await cluster.create(["Ana", "Bo"], { voting_s: 1, start: "manual" });
  let shown = "";
  const watch = cluster.spawn(binary, ["watch", "--fleet", cluster.fleetPath, "--edge", url, id]);
  watch.stdout.on("data", (text) => {
    shown += text;
  });
  await until("the picture", () => shown.includes("Ana"));
  watch.kill("SIGINT");
  await once(watch, "exit");
  await cluster.call("POST", `battles/${id}/start`);
  const read = () => cluster.call("GET", `battles/${id}`);
  await until("the close", async () => (await read()).voters !== null);
  const { voters, unheard_voters } = await read();
  assert.deepEqual([voters, unheard_voters], [1, 0]);
});
