#!/usr/bin/env node
// An audience votes over HTTP and fetches nothing else. No client reaches the proxy from 2 s before zero, for 10 s.
// Each signs off once its votes are answered, so the result must state the 18 as unheard. CONTROL=1 leaves the outage out.
import { overHttp } from "./http.mjs";
import { main, now, range, sleep } from "./lab.mjs";

main({ proxy: true }, async (lab) => {
  const { cluster, create, control } = lab;
  const battle = await create({ voting_s: 8, result_s: 30 }),
    { zero } = battle,
    { vote, signOff, judge } = overHttp(lab, battle),
    votes = [];
  setInterval(() => now() < zero - 500 && votes.push(...range(18).map(vote)), 500);
  await sleep(zero - 2000 - now());
  const heal = control ? () => {} : await cluster.shutProxy();
  sleep(zero - now()).then(() => Promise.all(votes).then(() => range(18).map(signOff)));
  await sleep(10000);
  await heal();
  return judge(votes, zero, control ? 0 : 18);
});
