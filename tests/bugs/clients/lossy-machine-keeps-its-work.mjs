#!/usr/bin/env tests/bugs/clients/in-namespace
// One machine's links to the other nodes lose 45% of their packets. From 8 s on, viewers may miss 1.5% of the picture, as with
// any minority's fault. So may those who join later, as a machine that keeps its work gets new work too.
// CONTROL=1: they lose every packet.
import { Cluster, client, control, main, run, sleep } from "./lab.mjs";

const WATCHED_S = 20;
// The longest that a join may take.
const JOIN_MS = 2000;

await main(async () => {
  const cluster = await Cluster.up();
  const { Viewer } = await client();
  const watch = (id) => {
    const seen = { pictures: 0, since: Date.now() };
    const segment = ({ bridge }) => bridge || seen.pictures++;
    Viewer.connect(cluster.edges, cluster.token({ role: "viewer", battle: id }), id, { segment }).then((viewer) =>
      viewer.join(id, { focus: 0, size: 0 }),
    );
    return seen;
  };
  const battles = [];
  for (let number = 0; number < 12 + WATCHED_S; number++) battles.push(await cluster.create());
  const early = battles.splice(0, 12).map(watch);
  await sleep(2000);
  const sick = ["edge0", "mixer0", "stage0", "tally0"];
  const [own, rest] = [true, false].map((wanted) => {
    return `{ ${cluster.nodes.filter(({ name }) => sick.includes(name) === wanted).map(({ address }) => address)} }`;
  });
  const drop = control ? "drop" : "numgen random mod 100 < 45 drop";
  const rules = `ip saddr ${own} ip daddr ${rest} ${drop}; ip saddr ${rest} ip daddr ${own} ${drop};`;
  await run("nft", [`table ip sick { chain input { type filter hook input priority 0; ${rules} }; }`]);
  await sleep(8000);
  const count = (seen) => Object.assign(seen, { pictures: 0, since: Date.now() });
  early.forEach(count);
  const late = [];
  for (const id of battles) {
    const seen = watch(id);
    setTimeout(() => late.push(count(seen)), JOIN_MS);
    await sleep(1000);
  }
  const shares = [early, late].map((viewers) => {
    let [due, missed] = [0, 0];
    for (const { pictures, since } of viewers) {
      const cuts = Math.floor((Date.now() - since) / 250);
      due += cuts;
      // The ends of the span may cut off one.
      missed += Math.max(cuts - 1 - pictures, 0);
    }
    return missed / due;
  });
  const [first, later] = shares.map((share) => (100 * share).toFixed(1));
  return [Math.max(...shares) <= 0.015, `viewers missed ${first}% of their pictures, and newcomers ${later}%`];
});
