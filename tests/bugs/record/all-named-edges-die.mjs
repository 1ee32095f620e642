#!/usr/bin/env node
// Twelve edges. The five that a battle's viewers know are killed 2 s before zero, and with CONTROL=1 four of them.
import { client, main, now, range, sleep, until } from "./lab.mjs";

main({ machines: 12 }, async ({ cluster, call, create, control }) => {
  const { Viewer } = await client(),
    edges = cluster.all("edge"),
    votes = [];
  const battle = await create({ voting_s: 14, result_s: 30 }),
    { zero } = battle;
  const home = (await call("GET", `battles/${battle.id}/edges`)).edges[0];
  const token = (n) => cluster.token({ role: "viewer", battle: battle.id, sub: `v${n}` }),
    got = range(12).map(() => 0);
  // As web/show.js does: one edge from the link, and then the battle's directions.
  const viewers = await Promise.all(
    range(12).map((n) => Viewer.connect(home, token(n), battle.id, { segment: () => (got[n] = now()) })),
  );
  const known = (await (await viewers[0].get(`${battle.id}/edges`)).json()).edges;
  for (const viewer of viewers) viewer.join(battle.id, { focus: 0, size: 0 });
  if (!(await until(() => viewers.every((viewer) => viewer.served), 3000)))
    throw new Error("the viewers got no picture");
  if (now() > zero - 3000) throw new Error("the set-up took too long");
  const tapping = setInterval(() => {
    for (const viewer of viewers) if (viewer.countdown.leftMs > 0) votes.push(viewer.vote(battle.id, 0));
  }, 250);

  await sleep(zero - 2000 - now());
  const doomed = known.slice(0, control ? 4 : 5),
    killed = edges.filter((edge) => doomed.includes(edge.url));
  await cluster.stop(killed);
  const lost = now();
  await sleep(12000);
  const dark = got.filter((t) => t < lost + 1000).length;
  for (const edge of killed) cluster.start(edge);
  clearInterval(tapping);
  const refused = (await Promise.all(votes)).filter((answer) => answer.verdict === "closed").length;
  const final = await until(async () => {
    const read = await call("GET", `battles/${battle.id}`);
    return read.outcome !== "pending" && read;
  }, 70000);
  return [
    dark === 0 && (refused === 0 || final.outcome !== "exact"),
    `the directions named ${known.length} of ${edges.length} edges, and ${killed.length} died; ${dark} of 12 viewers had no picture for 11 s; ` +
      `the close came ${((final.closed_ms - zero) / 1000).toFixed(1)} s after zero; ${refused} of ${votes.length} timely votes were answered closed, and the final has ${final.hosts[0].points} and is ${final.outcome}`,
  ];
});
