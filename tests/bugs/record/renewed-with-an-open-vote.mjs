#!/usr/bin/env node
// As renewed-on-the-move.mjs, but edge0's machine loses power (no resets), and its six viewers tap just then. Their votes go
// ahead of their Joins on the racing connection. CONTROL=1: they do not tap until they have moved.
import { client, main, newId, now, range, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 20, result_s: 30 });
  const token = (n, life) =>
    cluster.token({ role: "viewer", battle: id, sub: `v${n}`, jti: newId(), exp: Math.floor(now() / 1000) + life });
  let renewed = 0;
  const viewers = range(26).map(
    (n) =>
      new Viewer(cluster.urls.slice(n < 6 ? 0 : 1, 2), token(n, n >= 6 ? 3600 : 5), {
        token: async () => {
          renewed++;
          return token(n, 3600);
        },
      }),
  );
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
  await sleep(zero - 12000 - now());
  await cluster.fail(process.env.HOW ?? "power", [cluster.all("edge")[0]]);
  if (!control) await Promise.all(viewers.slice(0, 6).map((viewer) => viewer.vote(id, 0)));
  await sleep(zero - 5000 - now());
  const votes = await Promise.all(viewers.map((viewer) => viewer.vote(id, 1)));
  const back = votes.filter(({ verdict }) => verdict === "counted").length;
  const final = await finalOf(id);
  const after = (final.closed_ms - zero) / 1000;
  return [
    final.outcome === "exact" && after < 12,
    `${back} of 26 viewers voted again before zero, ${renewed} under a new token; the result is ${final.outcome}, ${after} s after zero`,
  ];
});
