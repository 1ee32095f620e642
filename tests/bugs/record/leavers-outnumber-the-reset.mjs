#!/usr/bin/env node
// Six viewers' sockets are reset 4 s before zero, and they are kept out for 12 s. They tap 1 s before zero, just as ten others
// say goodbye. CONTROL=1: the ten never come.
import { client, main, now, range, Socket, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 12, result_s: 30 });
  const watch = (n, address) => {
    const token = cluster.viewerToken(id, `v${n}`);
    Socket.owners.set(token, { address });
    const viewer = new Viewer(cluster.urls, token, {});
    viewer.join(id, { focus: 0, size: 0 });
    return viewer;
  };
  const far = range(6).map((n) => watch(n, "127.3.0.1")),
    leavers = range(control ? 0 : 10).map((n) => watch(100 + n, "127.3.0.2"));
  await sleep(zero - 4000 - now());
  const heal = await cluster.firewall([
    "ip daddr 127.3.0.1 meta l4proto tcp reject with tcp reset",
    "ip saddr 127.3.0.1 tcp flags & rst == 0 drop",
  ]);
  await sleep(zero - 1000 - now());
  const votes = far.map((viewer) => viewer.vote(id, 1));
  for (const viewer of leavers) viewer.close();
  await sleep(9000);
  await heal();
  const refused = (await Promise.all(votes)).filter(({ verdict }) => verdict === "closed").length;
  const { outcome } = await finalOf(id);
  return [refused === 0, `${refused} of 6 timely votes were answered closed, and the final is ${outcome}`];
});
