#!/usr/bin/env node
// 16 viewers watch at edge0, under tokens with a `jti` that expire meanwhile. edge0 is killed, and they resume elsewhere under new
// tokens. 10 s later all edges and stage members restart, and all 16 come back and vote. CONTROL=1: their tokens have not expired.
import { client, main, newId, now, range, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 28, result_s: 30 }),
    token = (n, life) =>
      cluster.token({ role: "viewer", battle: id, sub: `v${n}`, jti: newId(), exp: Math.floor(now() / 1000) + life }),
    viewers = range(16).map(
      (n) => new Viewer(cluster.urls, token(n, control ? 3600 : 5), { token: async () => token(n, 3600) }),
    ),
    [first, ...others] = cluster.all("edge");
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  await sleep(zero - 20000 - now());
  await cluster.stop([first]);
  await sleep(zero - 10000 - now());
  const nodes = [...others, ...cluster.all("stage")];
  await cluster.stop(nodes);
  for (const node of [first, ...nodes]) cluster.start(node);
  await sleep(zero - 2000 - now());
  const votes = await Promise.all(viewers.map((viewer) => viewer.vote(id, 1)));
  const final = await finalOf(id);
  const after = (final.closed_ms - zero) / 1000;
  return [
    final.outcome === "exact" && after < 25,
    `closed ${after} s after zero as ${final.outcome}; ${votes.filter(({ verdict }) => verdict === "counted").length} of 16 votes counted`,
  ];
});
