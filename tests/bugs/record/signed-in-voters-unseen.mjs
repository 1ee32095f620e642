#!/usr/bin/env node
// 20 viewers join as spectators, and get a viewer's token a second later. From 4 s before zero no client reaches an
// edge for 14 s, and they tap for the first time. CONTROL=1 has them join with the viewer's token.
import { client, main, now, range, Socket, sleep, until } from "./lab.mjs";

main({}, async ({ cluster, call, create, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 20, result_s: 30 });
  const token = (role, n) => {
    const text = cluster.token({ role, battle: id, sub: `v${n}` });
    Socket.owners.set(text, { address: `127.3.0.${n + 1}` });
    return text;
  };
  const viewers = range(20).map((n) => new Viewer(cluster.urls, token(control ? "viewer" : "spectator", n), {}));
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  await sleep(1000);
  for (const [n, viewer] of viewers.entries()) viewer.setToken(token("viewer", n));
  await sleep(zero - 4000 - now());
  const heal = await cluster.firewall(["ip saddr 127.3.0.0/16 drop", "ip daddr 127.3.0.0/16 drop"]);
  await sleep(500);
  const votes = viewers.map((viewer) => viewer.vote(id, 0));
  await sleep(13500);
  await heal();
  const closed = (await Promise.all(votes)).filter(({ verdict }) => verdict === "closed").length;
  const final = await until(async () => {
    const read = await call("GET", `battles/${id}`);
    return read.outcome !== "pending" && read;
  }, 80000);
  return [
    closed === 0 || final.outcome !== "exact",
    `${final.outcome}, ${(final.closed_ms - zero) / 1000} s after zero, and ${closed} of 20 timely votes were closed`,
  ];
});
