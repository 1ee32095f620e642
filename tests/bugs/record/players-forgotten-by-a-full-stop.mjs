#!/usr/bin/env node
// As players-forgotten-by-restarts.mjs, but all edges and stage members stop at once. CONTROL=1 leaves that out.
import { overHttp } from "./http.mjs";
import { main, now, range, sleep, until } from "./lab.mjs";

main({ proxy: true }, async (lab) => {
  const { cluster, create, control } = lab;
  const battle = await create({ voting_s: 45, result_s: 30, media: { codec: "h264" } }),
    { zero } = battle,
    { vote, play, judge } = overHttp(lab, battle);
  for (const n of range(18)) play(n);
  await sleep(5000);
  const nodes = control ? [] : [...cluster.all("edge"), ...cluster.all("stage")];
  await cluster.restart(nodes, "SIGTERM");
  for (const node of nodes) await until(() => cluster.ready(node), 10000);
  if (now() > zero - 9000) throw new Error("the restarts took too long");
  await sleep(zero - 8000 - now());
  await Promise.all(range(18).map(vote));
  await sleep(zero - 2000 - now());
  const heal = await cluster.shutProxy();
  await sleep(zero - 1000 - now());
  const last = range(18).map(vote);
  // The countdown stood still during the stop, so the close is later.
  await sleep(25000);
  await heal();
  return judge(last, zero);
});
