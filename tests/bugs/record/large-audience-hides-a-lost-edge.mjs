#!/usr/bin/env node
// Twelve viewers watch at edge0, and find no other door when it is killed 2 s before zero, for 13 s. A thousand watch at edge1.
// The twelve tap 1 s before zero. CONTROL=1: forty watch at edge1. KIND=split: edge0 lives and reads the votes, but no node reaches it.
import("./lab.mjs").then(({ main, client, now, range, sleep }) =>
  main({ machines: 3, size: 3, stages: 1, tallies: 1 }, async ({ cluster, create, finalOf, control }) => {
    const { Viewer } = await client(),
      { urls } = cluster,
      [edge] = cluster.all("edge"),
      { id, created_ms } = await create({
        voting_s: 20,
        result_s: 30,
        media: { fps: 2, rungs_kbit: [20, 30, 40, 50] },
      }),
      zero = created_ms + 20000,
      few = Number(process.env.FEW ?? 12);
    const viewers = [];
    for (const n of range(few + (control ? 40 : 1000))) {
      viewers.push(
        new Viewer([urls[n < few ? 0 : 1]], cluster.token({ role: "viewer", battle: id, sub: `v${n}` }), {}),
      );
      viewers[n].join(id, { focus: 0, size: 0 });
      await sleep(2);
    }
    await sleep(zero - 2000 - now());
    const others = cluster.nodes.filter((node) => node !== edge),
      heal = await cluster.fail(process.env.KIND ?? "kill", [edge], { others });
    await sleep(zero - 1000 - now());
    const votes = viewers
      .slice(0, few)
      .filter((viewer) => viewer.countdown.leftMs > 0)
      .map((viewer) => viewer.vote(id, 1));
    await sleep(12000);
    await heal();
    const refused = (await Promise.all(votes)).filter(({ verdict }) => verdict === "closed").length;
    const final = await finalOf(id);
    return [
      refused === 0 || final.outcome !== "exact",
      `closed ${(final.closed_ms - zero) / 1000} s after zero; ${refused} of ${votes.length} timely votes were answered closed, and the final is ${final.outcome}`,
    ];
  }),
);
