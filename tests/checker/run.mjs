#!/usr/bin/env node
// node tests/checker/run.mjs CASE [PROGRAM], from a checkout. See README.md.
import fs from "node:fs";
import path from "node:path";
import v8 from "node:v8";
import { binary, isolate } from "../bugs/lab/process.mjs";
import { CASES } from "./cases.mjs";
import { check } from "./check.mjs";
import { Cluster, REGIONS_APART_MS } from "./cluster.mjs";
import { dice, now, sleep, until } from "./util.mjs";

const [name, program = binary] = process.argv.slice(2),
  seed = Number(process.env.SEED ?? 1);
if (!CASES[name]) {
  console.log(`Usage: node run.mjs CASE [PROGRAM]\nCases: ${Object.keys(CASES).join(" ")}`);
  process.exit(2);
}
isolate();
if (process.env.KEEP) fs.mkdirSync(process.env.KEEP, { recursive: true });
const { Play } = await import("./play.mjs");
const plan = {
    ...CASES[name](dice(seed * 7 + 1)),
    ...(process.env.MATCHES && { matches: true }),
    ...(process.env.SEGMENT_MS && { segmentMs: Number(process.env.SEGMENT_MS) }),
  },
  cluster = new Cluster(path.resolve(program), plan.cluster),
  seconds = Number(process.env.SECONDS_OF_LOAD ?? plan.seconds ?? 70);
try {
  await cluster.up();
} catch (error) {
  console.log(`could not be run: ${error.message}`);
  await cluster.down();
  process.exit(2);
}
const play = new Play(cluster, dice(seed), plan),
  start = now(),
  end = start + seconds * 1000;
play.deadline = end + 130000;
plan.chains.forEach((chain, n) => play.spawn(sleep(n * 400).then(() => play.chain(n, chain))));
play.spawn(play.listBattles());
await plan.load?.({ cluster, play, dice: dice(seed * 17 + 3) });
await Promise.all([
  sleep(end - now()).then(() => (play.stopping = true)),
  process.env.CONTROL ? null : plan.faults?.({ cluster, play, dice: dice(seed * 13 + 5), end }),
]);
play.healed = now();
await play.finish();
play.deadline = now() + 20000;
await play.lastLook();
const finals = play.rec.battles.filter((b) => b.made).map((b) => b.id);
await until(
  () =>
    finals.every((id) =>
      play.rec.posts.some((post) => post.path === "/final" && post.status === 200 && post.body.id === id),
    ),
  20000,
  500,
);
const unready = [];
for (const node of cluster.nodes)
  if (!(await until(() => cluster.ready(node), 3000)))
    unready.push(`${node.name}: ${String((await cluster.admin(node, "/readyz")).data).trim()}`);
const record = {
  ...play.rec,
  name,
  seed,
  start,
  end: now(),
  healed: play.healed,
  spans: cluster.spans,
  crashes: cluster.crashes,
  unready,
  settings: cluster.settings,
  proxy: cluster.proxy,
  roundTripMs: cluster.regions.length ? REGIONS_APART_MS : cluster.roundTripMs,
  nodes: cluster.nodes.map(({ name, role, cell, url, region }) => ({ name, role, cell, url, region })),
  spills: await cluster.metric(cluster.all("stage"), "stage_spills_total"),
  // What the case is meant to bring about. A node that has restarted counts anew.
  seen: Object.fromEntries(
    await Promise.all((plan.shows ?? []).map(async (name) => [name, await cluster.metric(cluster.nodes, name)])),
  ),
};
await cluster.down();
if (process.env.KEEP) fs.writeFileSync(`${cluster.folder}/record.bin`, v8.serialize(record));
process.exit(check(record) ? 0 : 1);
