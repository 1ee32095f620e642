#!/usr/bin/env node
// 20 viewers watch at edge1 and six at edge0. Their tokens are signed as examples/backend signs them, with a fresh `jti`,
// and expire while they watch. edge0 is killed 12 s before zero (HOW=term: stopped). All six get a new token from the
// client's `token` listener, resume at another edge and vote. CONTROL=1: their tokens have not expired.
import { client, main, newId, now, range, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 20, result_s: 30 });
  const token = (n, life) =>
    cluster.token({ role: "viewer", battle: id, sub: `v${n}`, jti: newId(), exp: Math.floor(now() / 1000) + life });
  let renewed = 0;
  const viewers = range(26).map(
    (n) =>
      new Viewer(n < 6 ? cluster.urls : [cluster.urls[1]], token(n, control || n >= 6 ? 3600 : 5), {
        token: async () => {
          renewed++;
          return token(n, 3600);
        },
      }),
  );
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
  await sleep(zero - 12000 - now());
  await cluster.stop([cluster.all("edge")[0]], process.env.HOW === "term" ? "SIGTERM" : "SIGKILL");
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
