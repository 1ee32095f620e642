#!/usr/bin/env node
// 20 viewers watch. 3 s before zero 12 of them are cut off for 30 s, and tap 1 s before zero. The other 8 stay, and each gets one
// new token 6 s after zero, with the same `sub` and a fresh `jti`, as examples/backend signs them. No node fails.
// CONTROL=1: nobody renews. HOW=passers: nobody renews, but from zero on one viewer at a time joins, and leaves 2 s later.
import { client, main, newId, now, range, Socket, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, judgeTimely, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 14, result_s: 60 }),
    token = (n) => cluster.token({ role: "viewer", battle: id, sub: `v${n}`, jti: newId() });
  const watch = (n, address) => {
    const own = token(n);
    Socket.owners.set(own, { address });
    const viewer = new Viewer(cluster.urls, own, {});
    viewer.join(id, { focus: 0, size: 0 });
    return viewer;
  };
  const far = range(12).map((n) => watch(n, "127.3.0.1")),
    near = range(8).map((n) => watch(100 + n, "127.3.0.2"));
  await sleep(zero - 3000 - now());
  const heal = await cluster.firewall(["ip saddr 127.3.0.1 drop", "ip daddr 127.3.0.1 drop"]);
  await sleep(zero - 1000 - now());
  const votes = far.filter((viewer) => viewer.countdown.leftMs > 0).map((viewer) => viewer.vote(id, 1));
  if (votes.length === 0) throw new Error("no countdown showed time");
  if (!control && process.env.HOW === "passers") {
    for (const n of range(10)) {
      const passer = watch(200 + n, "127.3.0.2");
      await sleep(2000);
      passer.close();
    }
  } else if (!control) {
    await sleep(zero + 6000 - now());
    for (const [n, viewer] of near.entries()) viewer.setToken(token(100 + n));
  }
  await sleep(zero + 27000 - now());
  await heal();
  return judgeTimely(id, zero, votes);
});
