#!/usr/bin/env tests/bugs/clients/in-namespace
// KNOWN BUG: of their pictures
// One machine's links to the other nodes lose 45% of their packets. From 8 s on, viewers may miss 1.5% of the picture, as with
// any minority's fault. CONTROL=1: they lose every packet.
import { Cluster, client, control, main, run, sleep } from "./lab.mjs";

const WATCHED_S = 20;

await main(async () => {
  const cluster = await Cluster.up();
  const { Viewer } = await client();
  const pictures = [];
  for (let number = 0; number < 12; number++) {
    const id = await cluster.create();
    const segment = ({ bridge }) => bridge || pictures[number]++;
    const viewer = await Viewer.connect(cluster.edges, cluster.token({ role: "viewer", battle: id }), id, { segment });
    viewer.join(id, { focus: 0, size: 0 });
    pictures.push(0);
  }
  await sleep(2000);
  const sick = ["edge0", "mixer0", "stage0", "tally0"];
  const [own, rest] = [true, false].map((wanted) => {
    return `{ ${cluster.nodes.filter(({ name }) => sick.includes(name) === wanted).map(({ address }) => address)} }`;
  });
  const drop = control ? "drop" : "numgen random mod 100 < 45 drop";
  const rules = `ip saddr ${own} ip daddr ${rest} ${drop}; ip saddr ${rest} ip daddr ${own} ${drop};`;
  await run("nft", [`table ip sick { chain input { type filter hook input priority 0; ${rules} }; }`]);
  await sleep(8000);
  pictures.fill(0);
  await sleep(WATCHED_S * 1000);
  // The ends of the span may cut off one.
  const missed = pictures.reduce((sum, count) => sum + Math.max(2 * WATCHED_S - 1 - count, 0), 0);
  const share = missed / (2 * WATCHED_S * pictures.length);
  return [share <= 0.015, `viewers missed ${(100 * share).toFixed(1)}% of their pictures`];
});
