#!/usr/bin/env node
// Behind the nginx recipe, with six viewers on every edge, no client reaches the proxy from 2 s before zero, for 10 s.
// CONTROL=1 has the same outage with no proxy.
const proxy = process.env.CONTROL !== "1";

import { client, main, now, range, Socket, sleep, until } from "./lab.mjs";

main({ proxy }, async ({ cluster, call, create }) => {
  const { Viewer } = await client(),
    { urls } = cluster,
    battle = await create({ voting_s: 8, result_s: 30 }),
    votes = [];
  const viewers = range(18).map((n) => {
    const token = cluster.token({ role: "viewer", battle: battle.id, sub: `v${n}` }),
      viewer = new Viewer([urls[n % urls.length], ...urls], token, {});
    Socket.owners.set(token, { address: "127.3.0.1" });
    viewer.join(battle.id, { focus: 0, size: 0 });
    return viewer;
  });
  if (!(await until(() => viewers.every((viewer) => viewer.served), 3000)))
    throw new Error("the viewers got no picture");
  setInterval(() => {
    for (const viewer of viewers) if (viewer.countdown.leftMs > 0) votes.push(viewer.vote(battle.id, 0));
  }, 250);
  const { zero } = battle,
    port = proxy ? 8000 : 7000;
  await sleep(zero - 2000 - now());
  const heal = await cluster.firewall([`tcp dport ${port} drop`, `tcp sport ${port} drop`]);
  await sleep(10000);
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
