#!/usr/bin/env node
// 40 viewers watch at edge0, which is killed 14 s before zero and is back 11 s after it. 16 go on at edge1. The other 24 find no
// other door, and tap 1 s before zero. The battle's stage leader is restarted cleanly in between. CONTROL=1 restarts none.
import { client, main, now, range, sleep, tapIfInTime } from "./lab.mjs";

main({}, async ({ cluster, create, judgeTimely, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 22, result_s: 30 }),
    count = 40,
    moves = (n) => n % 10 < 4;
  const tokens = range(count).map((n) => cluster.viewerToken(id, `v${n}`)),
    viewers = tokens.map((token, n) => new Viewer(cluster.urls.slice(0, moves(n) ? 2 : 1), token, {}));
  for (const viewer of viewers) {
    viewer.join(id, { focus: 0, size: 0 });
    await sleep(10);
  }
  await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
  await sleep(zero - 14000 - now());
  if (!viewers.every((viewer) => viewer.served && viewer.edge === cluster.urls[0])) throw new Error("not all at edge0");
  const edge = cluster.all("edge")[0];
  await cluster.stop([edge]);
  await sleep(5000);
  const leader = await cluster.busiest(cluster.all("stage"), id);
  if (!control) {
    await cluster.restart([leader], "SIGTERM");
  }
  await sleep(zero - 1000 - now());
  const votes = tapIfInTime(viewers, id);
  await sleep(12000);
  cluster.start(edge);
  return judgeTimely(id, zero, votes);
});
