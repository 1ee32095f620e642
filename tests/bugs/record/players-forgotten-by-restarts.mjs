#!/usr/bin/env node
// As hls-finale-cut-off.mjs with LATELY=1, but edges and stage members are restarted one by one early in the battle, as in an
// upgrade. The players play on. CONTROL=1 leaves the restarts out.
import { overHttp } from "./http.mjs";
import { main, now, range, sleep, until } from "./lab.mjs";

main({ proxy: true }, async (lab) => {
  const { cluster, create, control } = lab;
  const battle = await create({ voting_s: 45, result_s: 30, media: { codec: "h264" } }),
    { zero } = battle,
    { vote, play, judge } = overHttp(lab, battle);
  for (const n of range(18)) play(n);
  await sleep(5000);
  for (const node of control
    ? []
    : (process.env.ROLES ?? "edge,stage").split(",").flatMap((role) => cluster.all(role))) {
    await cluster.restart([node], "SIGTERM");
    await until(() => cluster.ready(node), 10000);
    await sleep(2000);
  }
  if (now() > zero - 9000) throw new Error("the restarts took too long");
  await sleep(zero - 8000 - now());
  await Promise.all(range(18).map(vote));
  await sleep(zero - 2000 - now());
  const heal = await cluster.shutProxy();
  await sleep(zero - 1000 - now());
  const last = range(18).map(vote);
  await sleep(9000);
  await heal();
  return judge(last, zero);
});
