#!/usr/bin/env node
// 18 HLS players are cut off 2 s before zero for 45 s, and tap 1 s before zero. While the close waits, 20 s into the cut, the stage's members restart. CONTROL=1 restarts nothing.
import { overHttp } from "./http.mjs";
import { main, now, range, sleep } from "./lab.mjs";

main({ proxy: true }, async (lab) => {
  const { cluster, create, control } = lab;
  const battle = await create({ voting_s: 15, result_s: 30, media: { codec: "h264" } }),
    { zero } = battle,
    { vote, play, judge } = overHttp(lab, battle);
  for (const n of range(18)) play(n);
  await sleep(zero - 8000 - now());
  await Promise.all(range(18).map(vote));
  await sleep(zero - 2000 - now());
  const heal = await cluster.shutProxy();
  await sleep(zero - 1000 - now());
  const last = range(18).map(vote);
  await sleep(zero + Number(process.env.AT ?? 18) * 1000 - now());
  const nodes = control ? [] : [...cluster.all("stage"), ...(process.env.EDGES ? cluster.all("edge") : [])];
  await cluster.restart(nodes);
  await sleep(zero + 43000 - now());
  await heal();
  return judge(last, zero);
});
