// What only others can tell a node: the platform that its clock is ahead, and a hypervisor that it was reverted.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { stringify } from "smol-toml";
import { binary, Cluster, until } from "../support/cluster.js";

const HOUR_MS = 3_600_000;

/** A fleet of one machine with a battle. Its clock and that of its webhook's receiver are off by so much. */
async function loneMachine(t, { aheadMs = 0, receiverBehindMs = 0 }) {
  const platform = createServer((_request, response) =>
    response.setHeader("Date", new Date(Date.now() - receiverBehindMs).toUTCString()).end(),
  );
  await once(platform.listen(0, "127.0.0.1"), "listening");
  t.after(() => platform.close());
  // `duelcast up` plans each node as a machine of its own.
  const planner = await new Cluster().start("--cell-size", "1");
  await planner.stop();
  const { fleet } = planner;
  for (const node of fleet.node) node.machine = "only";
  fleet.webhook = { url: `http://127.0.0.1:${platform.address().port}/`, secret: "hook" };
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  const file = join(cluster.folder, "data", "fleet.toml");
  mkdirSync(dirname(file));
  writeFileSync(file, stringify(fleet));
  cluster.setClock(Date.now() + aheadMs);
  const found = async () => (await once(cluster.spawn(binary, ["found", "--fleet", file]), "exit"))[0] === 0;
  await Promise.all([cluster.start(), until("the founding", found)]);
  const battle = await cluster.create(["Ana", "Bo"]);
  const statuses = (lifeS) => {
    const token = cluster.token({ role: "viewer", battle, exp: Math.floor(Date.now() / 1000) + lifeS });
    return Promise.all(
      cluster.edges.map(async (edge) => (await fetch(`${edge}/v1/battles/${battle}?token=${token}`)).status),
    );
  };
  const state = async (edge, ms) => {
    const key = fleet.secrets.platform_keys[0];
    const headers = { Authorization: `Bearer ${key}`, "Duelcast-Timestamp": String(Math.floor(ms / 1000)) };
    assert.equal((await fetch(`${cluster.edges.at(edge)}/v1/battles/${battle}`, { headers })).status, 200);
  };
  return { cluster, battle, statuses, state };
}

test("neither a webhook's slow clock nor a call that was held up revives a token", async (t) => {
  const { cluster, battle, statuses, state } = await loneMachine(t, { receiverBehindMs: 2 * HOUR_MS });
  // The edges ask each other every 5 s.
  const assertExpired = async (story) => {
    await sleep(5500);
    assert.deepEqual(new Set(await statuses(-10)), new Set([401]), story);
  };
  await cluster.call("POST", `battles/${battle}/close`);
  await until("the webhook", () => cluster.webhookPosts("delivered"));
  await assertExpired("the webhook");
  await state(0, Date.now());
  await assertExpired("a timely call");
  for (const edge of [0, -1]) await state(edge, Date.now() - HOUR_MS);
  await assertExpired("a late call");
});

test("a lone machine two hours ahead of the platform's timestamp refuses no valid token for good", async (t) => {
  const { cluster, statuses, state } = await loneMachine(t, { aheadMs: 2 * HOUR_MS });
  assert.deepEqual(new Set(await statuses(600)), new Set([401]));
  await state(0, Date.now());
  await until("every edge to doubt the time", async () => (await statuses(600)).every((status) => status === 503));
  assert.deepEqual(new Set(await statuses(-10)), new Set([401]));
  assert.deepEqual(new Set(await statuses(3 * 3600)), new Set([200]));
  const edge = cluster.fleet.node.find((node) => node.role === "edge");
  assert.match(await cluster.admin(edge, "status"), /cannot tell the time.*Duelcast-Timestamp -720\d s/);
});

test("a member whose generation file changes asks to be admitted again, and votes go on", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const file = join(cluster.folder, "generation");
  writeFileSync(file, "a");
  await cluster.edit((fleet) => {
    fleet.vm = { generation_file: file };
  });
  const battle = await cluster.create(["Ana", "Bo"]);
  const cast = () => cluster.call("POST", `battles/${battle}/votes`, { id: "1".repeat(32), host: "host0" });
  await cast();
  const name = await cluster.killBusiest("tally", battle);
  const node = cluster.fleet.node.find((each) => each.name === name);
  const votes = async () => /^duelcast_log_not_voting 0$/m.test(await cluster.admin(node, "metrics").catch(() => ""));
  await until("its restart", votes);

  writeFileSync(file, "b", { flag: "r+" });
  const log = join(dirname(cluster.fleetPath), `${name}.log`);
  await until("its notice", () => readFileSync(log, "utf8").includes("its memory may have gone back in time"));
  await until("its vote", votes);
  assert.equal((await cast()).verdict, "already_counted");
});
