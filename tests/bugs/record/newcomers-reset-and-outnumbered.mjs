#!/usr/bin/env node
// 12 viewers join one by one. 3 s before zero their sockets are reset at the edge, and they are cut off for 30 s. They tap 1 s
// before zero. Two others stay, and from then on passers-by come, two or so at a time. CONTROL=1: nobody passes by.
import { client, main, now, range, Socket, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 10, result_s: 60 });
  const watch = (n, address) => {
    const token = cluster.viewerToken(id, `v${n}`);
    Socket.owners.set(token, { address });
    const viewer = new Viewer(cluster.urls, token, {});
    viewer.join(id, { focus: 0, size: 0 });
    return viewer;
  };
  for (const n of range(2)) watch(100 + n, "127.3.0.2");
  await sleep(zero - 5000 - now());
  const far = [];
  for (const n of range(12)) {
    far.push(watch(n, "127.3.0.1"));
    await sleep(150);
  }
  await sleep(zero - 3000 - now());
  const heal = await cluster.firewall([
    "ip daddr 127.3.0.1 meta l4proto tcp reject with tcp reset",
    "ip saddr 127.3.0.1 tcp flags & rst == 0 drop",
  ]);
  await sleep(zero - 1000 - now());
  const votes = far.filter((viewer) => viewer.countdown.leftMs > 0).map((viewer) => viewer.vote(id, 1));
  if (votes.length === 0) throw new Error("no countdown showed time");
  for (const n of range(control ? 0 : 20)) {
    const passer = watch(200 + n, "127.3.0.2");
    setTimeout(() => passer.close(), 2000);
    await sleep(1000);
  }
  await sleep(zero + 27000 - now());
  await heal();
  const refused = (await Promise.all(votes)).filter(({ verdict }) => verdict === "closed").length;
  const final = await finalOf(id);
  return [
    refused === 0 || final.outcome !== "exact",
    `${refused} of ${votes.length} timely votes were answered closed, and the final is ${final.outcome}`,
  ];
});
