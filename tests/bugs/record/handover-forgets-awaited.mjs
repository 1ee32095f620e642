#!/usr/bin/env node
// 20 voters are cut off across zero with a timely vote each. 12 come back, and 8 follow about 3 s later.
// In between the shard's leader is killed (DRAIN=1: drained). CONTROL=1 leaves it alone.
import { client, main, now, range, Socket, sleep, until } from "./lab.mjs";

main({}, async ({ cluster, call, create, control }) => {
  await sleep(3000); // until the preferred members lead
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 12, result_s: 30 });
  const viewers = range(20).map((n) => {
    const token = cluster.viewerToken(id, `v${n}`);
    Socket.owners.set(token, { address: `127.3.${n < 12 ? 0 : 1}.${n + 1}` });
    return new Viewer(cluster.urls, token, {});
  });
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
  await sleep(zero - 2000 - now());
  const cut = (net) => cluster.firewall([`ip saddr 127.3.${net}.0/24 drop`, `ip daddr 127.3.${net}.0/24 drop`]);
  const heals = [await cut(0), await cut(1)],
    votes = viewers.map((viewer) => viewer.vote(id, 0));
  await sleep(zero + 9000 - now());
  const leader = await cluster.busiest(cluster.all("stage"), id);
  await heals[0]();
  await Promise.all(votes.slice(0, 12));
  const back = now();
  if (!control && process.env.DRAIN) {
    leader.draining = true;
    cluster.write();
  } else if (!control) cluster.stop([leader]);
  await sleep(back + Number(process.env.GAP_MS ?? 2500) - now());
  await heals[1]();
  const closed = (await Promise.all(votes)).filter(({ verdict }) => verdict === "closed").length,
    last = now();
  const final = await until(async () => {
    const read = await call("GET", `battles/${id}`);
    return read.outcome !== "pending" && read;
  }, 80000);
  return [
    closed === 0 || final.outcome !== "exact",
    `${final.outcome}, ${final.closed_ms - back} ms after the first 12 were back. The rest were back after ${last - back} ms, and ${closed} timely votes were closed`,
  ];
});
