#!/usr/bin/env node
// 18 HLS viewers vote at the start, watch on, and vote again 1 s before zero. No client reaches the proxy from 2 s before
// zero, for 10 s. CONTROL=1 leaves the outage out. LATELY=1 has the first votes 8 s before zero, and not 22 s.
import { overHttp } from "./http.mjs";
import { main, now, range, sleep } from "./lab.mjs";

main({ proxy: true }, async (lab) => {
  const { cluster, create, control } = lab;
  const battle = await create({ voting_s: 24, result_s: 30, media: { codec: "h264" } }),
    { zero } = battle,
    { vote, play, judge } = overHttp(lab, battle);
  for (const n of range(18)) play(n);
  await sleep(zero - (process.env.LATELY ? 8000 : 22000) - now());
  await Promise.all(range(18).map(vote));
  await sleep(zero - 2000 - now());
  const heal = control ? () => {} : await cluster.shutProxy();
  await sleep(zero - 1000 - now());
  const last = range(18).map(vote);
  await sleep(9000);
  await heal();
  return judge(last, zero);
});
