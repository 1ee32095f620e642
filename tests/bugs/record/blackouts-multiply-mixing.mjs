#!/usr/bin/env node
// Five machines, and six battles with one watched layout each and a viewer at every edge. The network between the machines
// is out four times for 0.8 s, 2 s apart. Mixing is counted from 15 to 35 s after the last. CONTROL=1 has two outages.
// KIND=dark cuts off only one machine each time.
import { client, main, range, sleep } from "./lab.mjs";

main({ machines: 5 }, async ({ cluster, create, control }) => {
  const { Viewer } = await client(),
    kind = process.env.KIND ?? "blackout";
  for (const _ of range(6)) {
    const { id } = await create({ voting_s: 200 });
    for (const [n, url] of cluster.urls.entries())
      new Viewer([url], cluster.viewerToken(id, `v${n}`), {}).join(id, {
        focus: 0,
        size: 0,
      });
  }
  await sleep(3000);
  for (const _ of range(control ? 2 : 4)) {
    const heal = await cluster.fail(
      kind,
      cluster.nodes.filter((node) => node.machine === "m4"),
    );
    await sleep(800);
    await heal();
    await sleep(1200);
  }
  await sleep(15000);
  const mixed = () => cluster.metric(cluster.all("mixer"), "segments_mixed_total"),
    before = await mixed();
  await sleep(20000);
  const ratio = ((await mixed()) - before) / (6 * 80);
  return [ratio <= 1.15, `from 15 to 35 s after the last outage, mixed/watched was ${ratio.toFixed(2)}`];
});
