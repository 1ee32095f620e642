#!/usr/bin/env node
// 40 viewers watch. 2 s before zero all edges and stage members restart at once, and 39 of them are kept out for 45 s. They tap
// 1 s before zero. The one who is back gets a new token every 1.5 s, with a fresh `jti`. CONTROL=1: it keeps its token.
import { client, main, newId, now, range, Socket, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, judgeTimely, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 12, result_s: 60 }),
    token = (n) => cluster.token({ role: "viewer", battle: id, sub: `v${n}`, jti: newId() });
  const [near, ...far] = range(40).map((n) => {
    const own = token(n);
    Socket.owners.set(own, { address: n === 0 ? "127.3.0.2" : "127.3.0.1" });
    const viewer = new Viewer(cluster.urls, own, {});
    viewer.join(id, { focus: 0, size: 0 });
    return viewer;
  });
  await sleep(zero - 2000 - now());
  const heal = await cluster.firewall(["ip saddr 127.3.0.1 drop", "ip daddr 127.3.0.1 drop"]),
    nodes = [...cluster.all("edge"), ...cluster.all("stage")];
  await cluster.restart(nodes);
  await sleep(zero - 1000 - now());
  const votes = far.filter((viewer) => viewer.countdown.leftMs > 0).map((viewer) => viewer.vote(id, 1));
  if (votes.length === 0) throw new Error("no countdown showed time");
  while (now() < zero + 43000) {
    await sleep(1500);
    if (!control) near.setToken(token(0));
  }
  await heal();
  return judgeTimely(id, zero, votes);
});
