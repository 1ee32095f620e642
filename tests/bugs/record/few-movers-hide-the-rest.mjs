#!/usr/bin/env node
// 200 viewers, the battle's whole audience, watch at edge0, which is killed 2 s before zero and is back 13 s later. Three in
// ten go on at edge1. The others find no other door, tap 1 s before zero, and come back with edge0. No token is renewed.
// CONTROL=1 has 60 viewers in the same shares, so that edge0's sample holds them all. FRESH=1: the movers join anew and do not resume.
import { client, main, now, range, sleep, tapIfInTime } from "./lab.mjs";

main({}, async ({ cluster, create, judgeTimely, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 18, result_s: 30 }),
    count = Number(process.env.N ?? (control ? 60 : 200)),
    moves = (n) => n % 10 < Number(process.env.MOVE ?? 3);
  const tokens = range(count).map((n) => cluster.viewerToken(id, `v${n}`)),
    viewers = tokens.map((token, n) => new Viewer(cluster.urls.slice(0, moves(n) ? 2 : 1), token, {}));
  for (const viewer of viewers) {
    viewer.join(id, { focus: 0, size: 0 });
    await sleep(10);
  }
  await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
  await sleep(zero - 2000 - now());
  if (!viewers.every((viewer) => viewer.served && viewer.edge === cluster.urls[0])) throw new Error("not all at edge0");
  const edge = cluster.all("edge")[0];
  await cluster.stop([edge]);
  for (const n of range(process.env.FRESH ? count : 0).filter(moves)) {
    viewers[n].close();
    viewers[n] = new Viewer([cluster.urls[1]], tokens[n], {});
    viewers[n].join(id, { focus: 0, size: 0 });
  }
  await sleep(zero - 1000 - now());
  const votes = tapIfInTime(viewers, id);
  await sleep(12000);
  cluster.start(edge);
  return judgeTimely(id, zero, votes);
});
