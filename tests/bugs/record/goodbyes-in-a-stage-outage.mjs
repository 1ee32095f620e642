#!/usr/bin/env node
// 12 viewers watch. All stage members are killed 20 s before zero, and are back after 27 s. The edges keep running. 2 s into the outage
// all viewers leave in good order, and nobody is cut off. CONTROL=1: they leave 4 s before the outage.
import { client, closeAsBrowsersDo, main, now, range, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 30, result_s: 60 });
  // As a browser does. A socket that is just dropped ends in a reset if it has unread bytes.
  closeAsBrowsersDo();
  const viewers = range(12).map((n) => new Viewer(cluster.urls, cluster.viewerToken(id, `v${n}`), {}));
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  const left = sleep(zero - (control ? 24000 : 18000) - now()).then(() => viewers.map((viewer) => viewer.close()));
  await sleep(zero - 20000 - now());
  await cluster.stop(cluster.all("stage"));
  await Promise.all([left, sleep(27000)]);
  for (const node of cluster.all("stage")) cluster.start(node);
  const final = await finalOf(id),
    late = (final.closed_ms - zero) / 1000 - 5;
  return [
    final.outcome === "exact" && late < 27 + 6,
    `closed ${late.toFixed(1)} s late, and the final is ${final.outcome}`,
  ];
});
