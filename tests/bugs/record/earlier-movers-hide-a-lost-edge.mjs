#!/usr/bin/env node
// Twelve viewers watch at edge2, which is stopped cleanly 16 s before zero, and they go on at edge1. Eight watch at edge0, and
// find no other door when it is killed 2 s before zero, for 13 s. All tap 1 s before zero. CONTROL=1: the twelve begin at edge1.
import { client, main, now, range, sleep, tapIfInTime } from "./lab.mjs";

main({}, async ({ cluster, create, judgeTimely, control }) => {
  const { Viewer } = await client(),
    { urls } = cluster,
    edges = cluster.all("edge"),
    { id, zero } = await create({ voting_s: 24, result_s: 30 });
  const viewers = range(20).map(
    (n) => new Viewer(n < 8 ? [urls[0]] : [urls[control ? 1 : 2], urls[1]], cluster.viewerToken(id, `v${n}`), {}),
  );
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  await sleep(zero - 16000 - now());
  await cluster.stop([edges[2]], "SIGTERM");
  await sleep(zero - 2000 - now());
  await cluster.stop([edges[0]]);
  await sleep(zero - 1000 - now());
  const votes = tapIfInTime(viewers, id);
  await sleep(12000);
  cluster.start(edges[0]);
  return judgeTimely(id, zero, votes);
});
