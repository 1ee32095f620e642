// The example alerts would stay silent for ever if a metric that they name were renamed.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Cluster } from "../support/cluster.js";

test("the alerts name only series that a fresh cluster has", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const pages = await Promise.all(cluster.fleet.node.map((node) => cluster.admin(node, "metrics")));
  const series = pages.flatMap((page) => page.match(/^duelcast_\S+/gm));
  const known = new Set(series.flatMap((name) => [name, name.replace(/\{.*/, "")]));

  const rules = readFileSync(new URL("../../packaging/alerts.yml", import.meta.url), "utf8");
  const unknown = rules.match(/duelcast_\w+(\{.*?\})?/g).filter((name) => !known.has(name));
  assert.deepEqual(unknown, []);
});
