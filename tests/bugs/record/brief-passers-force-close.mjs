#!/usr/bin/env node
// No node fails. 3 viewers watch throughout. A passer-by comes each second, one at a time. Six of them in a row, 25 s before zero,
// leave with a TCP reset, and all others with a goodbye. CONTROL=1: those six say goodbye too.
import { client, main, now, range, Socket, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 28, result_s: 60 });
  const watch = (n) => {
    const own = cluster.viewerToken(id, `v${n}`),
      it = {};
    Socket.owners.set(own, { open: (socket) => void (it.socket = socket) });
    it.viewer = new Viewer(cluster.urls, own, {});
    it.viewer.join(id, { focus: 0, size: 0 });
    return it;
  };
  range(3).map(watch);
  (async () => {
    for (let n = 0; ; ++n) {
      const it = watch(100 + n);
      await sleep(950);
      if (n < 6 && !control) it.socket.tcp.resetAndDestroy();
      it.viewer.close();
      await sleep(50);
    }
  })();
  await sleep(zero - now());
  const final = await finalOf(id),
    late = (final.closed_ms - zero) / 1000 - 5;
  return [final.outcome === "exact" && late <= 1, `closed ${late.toFixed(1)} s late, as ${final.outcome}`];
});
