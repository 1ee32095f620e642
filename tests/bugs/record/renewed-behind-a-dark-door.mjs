#!/usr/bin/env node
// Six battles have 70 viewers each at edge0. Their tokens have a fresh `jti`, and expire while they watch. 14 s before zero edge0's
// client port goes dark, and the edge keeps running. All renew, move and vote. CONTROL=1: their tokens have not expired.
import("./lab.mjs").then(({ main, client, newId, now, range, sleep, until }) =>
  main({ machines: 3, size: 3, stages: 1, tallies: 1 }, async ({ cluster, create, call, control }) => {
    const { Viewer } = await client(),
      count = Number(process.env.N ?? 70);
    let renewed = 0;
    const play = async () => {
      const { id, created_ms } = await create({ voting_s: 28, result_s: 30 }),
        zero = created_ms + 28000,
        token = (n, life) =>
          cluster.token({
            role: "viewer",
            battle: id,
            sub: `v${n}`,
            jti: newId(),
            exp: Math.floor(now() / 1000) + life,
          }),
        viewers = [];
      for (const n of range(count)) {
        const first = token(n, control ? 3600 : 7);
        const renew = async () => {
          renewed++;
          return token(n, 3600);
        };
        viewers.push(new Viewer(cluster.urls, first, { token: renew }));
        viewers[n].join(id, { focus: 0, size: 0 });
        await sleep(30);
      }
      await sleep(zero - 3000 - now());
      const votes = await Promise.all(viewers.map((viewer) => viewer.vote(id, 1))),
        read = () => call("GET", `battles/${id}`, undefined, cluster.urls.slice(1)),
        final = await until(() => read().then((got) => got.outcome !== "pending" && got), 100000, 500);
      return {
        back: votes.filter(({ verdict }) => verdict === "counted").length,
        outcome: final.outcome,
        after: (final.closed_ms - zero) / 1000,
      };
    };
    const battles = range(6).map(play);
    await sleep(14000);
    await cluster.fail("door", [cluster.all("edge")[0]]);
    const results = await Promise.all(battles);
    return [
      results.every(({ outcome, after }) => outcome === "exact" && after < 12),
      `${results.reduce((sum, { back }) => sum + back, 0)} of ${6 * count} viewers voted before zero, ${renewed} under a new token; the results are ${results.map(({ outcome, after }) => `${outcome} at ${after} s`).join(", ")}`,
    ];
  }),
);
