#!/usr/bin/env node
// 40 voters, who only vote, are at edge0, which is killed 30 s before zero. Five close their pages then, and 35 go on at other edges.
// The battle's stage leader is then restarted cleanly. CONTROL=1 restarts none.
import { client, main, now, range, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 38, result_s: 30 });
  const viewers = range(40).map((n) => new Viewer(cluster.urls, cluster.viewerToken(id, `v${n}`), {}));
  await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
  await sleep(zero - 30000 - now());
  await cluster.stop([cluster.all("edge")[0]]);
  for (const viewer of viewers.splice(0, 5)) viewer.close();
  await sleep(5000);
  const stages = cluster.all("stage"),
    leader = await cluster.busiest(stages, id);
  if (!control) {
    await cluster.stop([leader], process.env.SIG ?? "SIGTERM");
    cluster.start(leader);
  }
  await sleep(zero - 2000 - now());
  const votes = await Promise.all(viewers.map((viewer) => viewer.vote(id, 1)));
  const last = await cluster.busiest(stages, id);
  const final = await finalOf(id);
  const after = (final.closed_ms - zero) / 1000;
  return [
    final.outcome === "exact" && after < 12,
    `${votes.filter(({ verdict }) => verdict === "counted").length} of 40 voted again at other edges; ${leader.name} led, then ${last.name}; the result is ${final.outcome}, ${after} s after zero`,
  ];
});
