#!/usr/bin/env node
// From 3 s before zero, for 14 s, the way in to the edges' client ports carries too few bytes a second for the finale.
// Every edge has 40 viewers, who tap 8 times a second. CONTROL=1 has no such limit.
import { client, main, now, range, sleep, until } from "./lab.mjs";

main({}, async ({ cluster, call, create, control }) => {
  const { Viewer } = await client(),
    { urls } = cluster,
    battle = await create({ voting_s: 8, result_s: 30 }),
    votes = [];
  const viewers = range(120).map((n) => {
    const viewer = new Viewer(
      [urls[n % urls.length], ...urls],
      cluster.token({ role: "viewer", battle: battle.id, sub: `v${n}` }),
      {},
    );
    viewer.join(battle.id, { focus: 0, size: 0 });
    return viewer;
  });
  if (!(await until(() => viewers.every((viewer) => viewer.served), 4000)))
    throw new Error("the viewers got no picture");
  const { zero } = battle;
  await sleep(zero - 3000 - now());
  // Bare acknowledgements still fit, as small packets do in a queue that is counted in bytes.
  const heal = control
    ? () => {}
    : await cluster.firewall([
        `tcp dport 7000 meta length > 64 limit rate over ${process.env.KBYTES_PER_S ?? 20} kbytes/second drop`,
      ]);
  setInterval(() => {
    for (const viewer of viewers) if (viewer.countdown.leftMs > 0) votes.push(viewer.vote(battle.id, 0));
  }, 125);
  await sleep(14000);
  await heal();
  const refused = (await Promise.all(votes)).filter((answer) => answer.verdict === "closed").length;
  const final = await until(async () => {
    const read = await call("GET", `battles/${battle.id}`);
    return read.outcome !== "pending" && read;
  }, 70000);
  return [
    refused === 0 || final.outcome !== "exact",
    `the close came ${((final.closed_ms - zero) / 1000).toFixed(1)} s after zero; ${refused} of ${votes.length} timely votes were answered closed, and the final is ${final.outcome}`,
  ];
});
