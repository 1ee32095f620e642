#!/usr/bin/env node
// 40 viewers watch at edge0, which is killed 14 s before zero and is back 11 s after it. 16 go on at edge1. The other 24 find no
// other door, and tap 1 s before zero. The battle's stage leader is restarted cleanly in between. CONTROL=1 restarts none.
import("./lab.mjs").then(({ main, client, now, range, sleep }) =>
  main({ machines: 3, size: 3, stages: 1, tallies: 1 }, async ({ cluster, create, finalOf, control }) => {
    const { Viewer } = await client(),
      { id, created_ms } = await create({ voting_s: 22, result_s: 30 }),
      zero = created_ms + 22000,
      count = 40,
      moves = (n) => n % 10 < 4;
    const tokens = range(count).map((n) => cluster.token({ role: "viewer", battle: id, sub: `v${n}` })),
      viewers = tokens.map((token, n) => new Viewer(cluster.urls.slice(0, moves(n) ? 2 : 1), token, {}));
    for (const viewer of viewers) {
      viewer.join(id, { focus: 0, size: 0 });
      await sleep(10);
    }
    await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
    await sleep(zero - 14000 - now());
    if (!viewers.every((viewer) => viewer.served && viewer.edge === cluster.urls[0]))
      throw new Error("not all at edge0");
    const edge = cluster.all("edge")[0];
    await cluster.stop([edge]);
    await sleep(5000);
    const leader = await cluster.busiest(cluster.all("stage"), id);
    if (!control) {
      await cluster.stop([leader], "SIGTERM");
      cluster.start(leader);
    }
    await sleep(zero - 1000 - now());
    const votes = viewers.filter((viewer) => viewer.countdown.leftMs > 0).map((viewer) => viewer.vote(id, 1));
    await sleep(12000);
    cluster.start(edge);
    const refused = (await Promise.all(votes)).filter(({ verdict }) => verdict === "closed").length;
    const final = await finalOf(id);
    return [
      refused === 0 || final.outcome !== "exact",
      `closed ${(final.closed_ms - zero) / 1000} s after zero; ${refused} of ${votes.length} timely votes were answered closed, and the final is ${final.outcome}`,
    ];
  }),
);
