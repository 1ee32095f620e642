#!/usr/bin/env node
// 18 HLS viewers vote 8 s and 1 s before zero. All are cut off from 2 s before zero, for 10 s. One more player, which
// never votes, is not, and signs off. The result must state the 18 as unheard. CONTROL=1 leaves that player out.
import { overHttp, VIEWERS } from "./http.mjs";
import { main, now, range, sleep } from "./lab.mjs";

main({ proxy: true }, async (lab) => {
  const { cluster, create, control } = lab;
  const battle = await create({ voting_s: 24, result_s: 30, media: { codec: "h264" } }),
    { zero } = battle,
    { vote, play, signOff, judge } = overHttp(lab, battle);
  for (const n of range(18)) play(n);
  if (!control) play(18, "127.3.0.2");
  await sleep(zero - 8000 - now());
  await Promise.all(range(18).map(vote));
  await sleep(zero - 2000 - now());
  if (!control) await signOff(18);
  const heal = await cluster.firewall([`ip saddr ${VIEWERS} drop`, `ip daddr ${VIEWERS} drop`]);
  await sleep(zero - 1000 - now());
  const last = range(18).map(vote);
  await sleep(9000);
  await heal();
  return judge(last, zero, control ? undefined : 18);
});
