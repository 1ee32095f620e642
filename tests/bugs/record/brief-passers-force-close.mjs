#!/usr/bin/env node
// No node fails. 3 viewers watch throughout. A passer-by comes each second, one at a time. Six of them in a row, 25 s before zero,
// leave with a TCP reset, and all others with a goodbye. CONTROL=1: those six say goodbye too.
import("./lab.mjs").then(({ main, client, now, range, sleep, Socket }) =>
  main({ machines: 3, size: 3, stages: 1, tallies: 1 }, async ({ cluster, create, finalOf, control }) => {
    const { Viewer } = await client(),
      { id, created_ms } = await create({ voting_s: 28, result_s: 60 }),
      zero = created_ms + 28000;
    const watch = (n) => {
      const own = cluster.token({ role: "viewer", battle: id, sub: `v${n}` }),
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
  }),
);
