#!/usr/bin/env node
// Nothing fails. Four viewers vote once their tokens have lapsed, renew them on the same socket, and stay to the end.
// Two have a `jti`. Nobody may be unheard. CONTROL=1: their tokens last.
import { client, main, newId, now, range, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id } = await create({ voting_s: 8, result_s: 30 });
  const token = (n, life) =>
    cluster.token({
      ...{ role: "viewer", battle: id, sub: `v${n}`, exp: Math.floor(now() / 1000) + life },
      ...(n < 2 && { jti: newId() }),
    });
  const viewers = range(4).map(
    (n) => new Viewer(cluster.urls, token(n, control ? 3600 : 3), { token: async () => token(n, 3600) }),
  );
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  await sleep(4000);
  await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
  const { voters, unheard_voters: unheard, hosts } = await finalOf(id);
  return [voters === 4 && unheard === 0, `${hosts[0].points} of 4 votes counted; ${voters} voters, ${unheard} unheard`];
});
