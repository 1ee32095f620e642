// What only others can tell a node: the platform that its clock is ahead, and a hypervisor that it was reverted.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { stringify } from "smol-toml";
import { binary, Cluster, until } from "../support/cluster.js";

test("a machine that is two hours ahead takes tokens by the date of its webhook's answers", async (t) => {
  const platform = createServer((_request, response) => response.end());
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
  cluster.setClock(Date.now() + 7_200_000);
  const found = async () => (await once(cluster.spawn(binary, ["found", "--fleet", file]), "exit"))[0] === 0;
  await Promise.all([cluster.start(), until("the founding", found)]);
  const battle = await cluster.create(["Ana", "Bo"]);
  const statuses = (lifeS) => {
    const token = cluster.token({ role: "viewer", battle, exp: Math.floor(Date.now() / 1000) + lifeS });
    return Promise.all(
      cluster.edges.map(async (edge) => (await fetch(`${edge}/v1/battles/${battle}?token=${token}`)).status),
    );
  };
  assert.deepEqual(new Set(await statuses(600)), new Set([401]));
  await cluster.call("POST", `battles/${battle}/close`);
  await until("every edge to take the token", async () => (await statuses(600)).every((status) => status === 200));
  assert.deepEqual(new Set(await statuses(-10)), new Set([401]));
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
  await until("its notice", () => readFileSync(log, "utf8").includes("its memory has gone back in time"));
  await until("its vote", votes);
  assert.equal((await cast()).verdict, "already_counted");
});
