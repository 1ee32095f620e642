#!/usr/bin/env node
// An audience votes over HTTP and fetches nothing else. No client reaches the proxy from 2 s before zero, for 10 s.
// CONTROL=1 leaves the outage out.
// KNOWN BUG: [1-9][0-9]* of [0-9]+ timely votes were answered closed, and the final is exact
import("./lab.mjs").then(({ main, newId, now, range, request, sleep, until }) =>
  main({ machines: 3, size: 3, stages: 1, tallies: 1, proxy: true }, async ({ cluster, call, create, control }) => {
    const battle = await create({ voting_s: 8, result_s: 30 }),
      zero = battle.created_ms + 8000,
      votes = [];
    const tokens = range(18).map((n) => cluster.token({ role: "viewer", battle: battle.id, sub: `v${n}` }));
    const vote = async (token, id = newId()) => {
      for (let turn = 0; ; await sleep(200)) {
        const { status, json } = await request(`${cluster.urls[turn++ % 3]}/v1/battles/${battle.id}/votes`, {
          method: "POST",
          token,
          body: { id, host: "ana" },
          ms: 1000,
          from: "127.3.0.1",
        });
        if (status === 200) return json.verdict;
      }
    };
    setInterval(() => now() < zero - 500 && votes.push(...tokens.map((token) => vote(token))), 500);
    await sleep(zero - 2000 - now());
    const heal = control ? () => {} : await cluster.firewall(["tcp dport 8000 drop", "tcp sport 8000 drop"]);
    await sleep(10000);
    await heal();
    const refused = (await Promise.all(votes)).filter((verdict) => verdict === "closed").length;
    const final = await until(async () => {
      const read = await call("GET", `battles/${battle.id}`);
      return read.outcome !== "pending" && read;
    }, 70000);
    return [
      refused === 0 || final.outcome !== "exact",
      `the close came ${((final.closed_ms - zero) / 1000).toFixed(1)} s after zero; ${refused} of ${votes.length} timely votes were answered closed, and the final is ${final.outcome}`,
    ];
  }),
);
