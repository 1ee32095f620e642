#!/usr/bin/env node
// 12 viewers watch through a proxy. 2 s before zero all edges and stage members restart at once, and the proxy lets nobody
// in for 25 s. All tap 1 s before zero. CONTROL=1 restarts nothing.
import { client, main, now, range, sleep, tapIfInTime } from "./lab.mjs";

main({ proxy: true }, async ({ cluster, create, judgeTimely, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 12, result_s: 30 });
  const viewers = range(12).map((n) => new Viewer(cluster.urls, cluster.viewerToken(id, `v${n}`), {}));
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  await sleep(zero - 2000 - now());
  const heal = await cluster.shutProxy(),
    nodes = control ? [] : [...cluster.all("edge"), ...cluster.all("stage")];
  await cluster.restart(nodes);
  await sleep(zero - 1000 - now());
  const votes = tapIfInTime(viewers, id);
  if (votes.length === 0) throw new Error("no countdown showed time");
  await sleep(24000);
  await heal();
  return judgeTimely(id, zero, votes);
});
