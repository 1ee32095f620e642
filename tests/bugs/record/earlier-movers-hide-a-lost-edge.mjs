#!/usr/bin/env node
// Twelve viewers watch at edge2, which is stopped cleanly 16 s before zero, and they go on at edge1. Eight watch at edge0, and
// find no other door when it is killed 2 s before zero, for 13 s. All tap 1 s before zero. CONTROL=1: the twelve begin at edge1.
import("./lab.mjs").then(({ main, client, now, range, sleep }) =>
  main({ machines: 3, size: 3, stages: 1, tallies: 1 }, async ({ cluster, create, finalOf, control }) => {
    const { Viewer } = await client(),
      { urls } = cluster,
      edges = cluster.all("edge"),
      { id, created_ms } = await create({ voting_s: 24, result_s: 30 }),
      zero = created_ms + 24000;
    const viewers = range(20).map(
      (n) =>
        new Viewer(
          n < 8 ? [urls[0]] : [urls[control ? 1 : 2], urls[1]],
          cluster.token({ role: "viewer", battle: id, sub: `v${n}` }),
          {},
        ),
    );
    for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
    await sleep(zero - 16000 - now());
    await cluster.stop([edges[2]], "SIGTERM");
    await sleep(zero - 2000 - now());
    await cluster.stop([edges[0]]);
    await sleep(zero - 1000 - now());
    const votes = viewers.filter((viewer) => viewer.countdown.leftMs > 0).map((viewer) => viewer.vote(id, 1));
    await sleep(12000);
    cluster.start(edges[0]);
    const refused = (await Promise.all(votes)).filter(({ verdict }) => verdict === "closed").length;
    const final = await finalOf(id);
    return [
      refused === 0 || final.outcome !== "exact",
      `closed ${(final.closed_ms - zero) / 1000} s after zero; ${refused} of ${votes.length} timely votes were answered closed, and the final is ${final.outcome}`,
    ];
  }),
);
