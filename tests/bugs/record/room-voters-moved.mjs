#!/usr/bin/env node
// 20 viewers watch at edge1. Six more only vote, at edge0, with a room's token. edge0 is killed 12 s before zero, and the
// client takes all six to another edge under the same token. CONTROL=1 gives them tokens for the battle.
import { client, main, now, range, Socket, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 20, result_s: 30, rooms: ["lobby"] }),
    sockets = [];
  const viewers = range(26).map((n) => {
    const token = cluster.token({ role: "viewer", sub: `v${n}`, ...(control ? { battle: id } : { room: "lobby" }) });
    if (n < 6) Socket.owners.set(token, { open: (socket) => void sockets.push(socket) });
    return new Viewer(n < 6 ? cluster.urls : [cluster.urls[1]], token, {});
  });
  for (const viewer of viewers.slice(6)) viewer.join(id, { focus: 0, size: 0 });
  await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
  await sleep(zero - 12000 - now());
  await cluster.stop([cluster.all("edge")[0]]);
  await sleep(zero - now());
  const back = sockets.filter((socket) => socket.readyState === 1).length;
  const final = await finalOf(id);
  const after = (final.closed_ms - zero) / 1000;
  return [
    final.outcome === "exact" && after < 12,
    `${back} of the 6 had a socket at another edge at zero; the result is ${final.outcome}, ${after} s after zero`,
  ];
});
