#!/usr/bin/env node
// 20 viewers watch at edge0 and 600 at edge1. edge0 dies 25 s before zero and stays away, and its 20 move to edge1, where they vote.
// Half of them later leave with a close frame. 12 s before zero edge1 restarts cleanly. CONTROL=1 leaves edge1 alone, and STAY=1 lets nobody leave.
import { client, closeAsBrowsersDo, main, now, range, Socket, sleep, THIN_MEDIA } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { urls } = cluster,
    edges = cluster.all("edge"),
    { id, zero } = await create({ voting_s: 35, result_s: 30, media: THIN_MEDIA }),
    FEW = Number(process.env.FEW ?? 20),
    viewers = [],
    at = [];
  closeAsBrowsersDo();
  // The third edge is shut at first so that all of edge0's viewers go to edge1. OPEN=1 opens it before edge0 dies.
  const shut = await cluster.firewall([`ip daddr ${edges[2].address} tcp dport 7000 reject with tcp reset`]);
  for (const n of range(FEW + 600)) {
    const token = cluster.viewerToken(id, `v${n}`);
    Socket.owners.set(token, { open: (socket) => void (at[n] = socket.url) });
    viewers.push(new Viewer(n < FEW ? urls : [urls[1], urls[2]], token, {}));
    viewers[n].join(id, { focus: 0, size: 0 });
    await sleep(2);
  }
  if (process.env.OPEN) await shut();
  await sleep(zero - 25000 - now());
  await cluster.stop([edges[0]]);
  await sleep(zero - 21000 - now());
  const few = viewers.slice(0, FEW);
  await Promise.all(few.map((viewer) => viewer.vote(id, 1)));
  const moved = at.slice(0, FEW).filter((url) => url.includes(edges[1].address)).length;
  if (!process.env.OPEN) await shut();
  await sleep(zero - 18000 - now());
  const leavers = process.env.STAY ? 0 : FEW / 2;
  for (const viewer of viewers.splice(0, leavers)) viewer.close();
  await sleep(zero - 12000 - now());
  if (!control) {
    await cluster.restart([edges[1]], "SIGTERM");
  }
  await sleep(zero - 2000 - now());
  const served = viewers.filter((viewer) => viewer.served).length;
  const final = await finalOf(id);
  const after = (final.closed_ms - zero) / 1000;
  return [
    final.outcome === "exact" && after < 20,
    `closed ${after} s after zero as ${final.outcome}; ${moved} moved to edge1, ${served} of ${viewers.length} were served at zero`,
  ];
});
