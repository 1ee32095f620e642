#!/usr/bin/env node
// As hls-finale-cut-off.mjs with LATELY=1, but the tokens have a `jti`, as those of examples/backend do, and are renewed
// after the players have started. The outage begins 8 s before zero. CONTROL=1 renews none.
import { overHttp } from "./http.mjs";
import { main, now, range, sleep } from "./lab.mjs";

main({ proxy: true }, async (lab) => {
  const { cluster, create, control } = lab;
  let jti = "first";
  const sign = cluster.token.bind(cluster);
  cluster.token = (claims) => sign({ ...claims, jti: `${jti}-${claims.sub}`, exp });
  const exp = Math.floor(now() / 1000) + 3600;
  const battle = await create({ voting_s: 20, result_s: 30, media: { codec: "h264" } }),
    { zero } = battle,
    { vote, play, judge } = overHttp(lab, battle);
  for (const n of range(18)) play(n);
  await sleep(5000);
  // Each later token has another `jti`.
  if (!control) jti = "renewed";
  await sleep(zero - 10000 - now());
  await Promise.all(range(18).map(vote));
  await sleep(zero - 8000 - now());
  const heal = await cluster.shutProxy();
  await sleep(zero - 1000 - now());
  const last = range(18).map(vote);
  await sleep(9000);
  await heal();
  return judge(last, zero);
});
