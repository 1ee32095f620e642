#!/usr/bin/env node
// 12 viewers watch throughout. 24 others go one by one, a second apart, with a reset and no goodbye. Then nodes restart, and all 12 come back and vote.
// HOW=fleet restarts every node, HOW=machine only the machine of the stage's leader, HOW=roll each machine in turn. CONTROL=1 leaves out the 24.
import { client, main, now, range, Socket, sleep, until } from "./lab.mjs";

main({ limitS: 200 }, async ({ cluster, create, finalOf, control }) => {
  const how = process.env.HOW ?? "fleet",
    voting = Number(process.env.VOTING ?? (how === "fleet" ? 50 : 90)),
    { Viewer } = await client(),
    { id, created_ms } = await create({
      voting_s: voting,
      result_s: 30,
      media: { fps: 4, rungs_kbit: [30, 40, 50, 60], mix_cpu_ms: 0 },
    }),
    zero = created_ms + voting * 1000;
  const leader = async () => cluster.busiest(cluster.all("stage"), id);
  const watch = (sub, urls) => {
    const token = cluster.token({ role: "viewer", battle: id, sub }),
      sockets = [];
    Socket.owners.set(token, { open: (socket) => void sockets.push(socket) });
    const viewer = new Viewer(urls, token, {});
    viewer.join(id, { focus: 0, size: 0 });
    return { viewer, sockets };
  };
  await sleep(1000);
  const first = await leader(),
    door = cluster.all("edge").find((edge) => edge.machine === first.machine);
  const stay = range(12).map((n) => watch(`v${n}`, cluster.urls)),
    go = range(control ? 0 : 24).map((n) => watch(`g${n}`, how === "machine" ? [door.url] : cluster.urls));
  await sleep(3000);
  const at = {};
  for (const { viewer, sockets } of go) {
    at[sockets.at(-1).url] = (at[sockets.at(-1).url] ?? 0) + 1;
    for (const socket of sockets) if (!socket.tcp.destroyed) socket.tcp.resetAndDestroy();
    viewer.close();
    await sleep(1000);
  }
  await sleep(created_ms + 32000 - now());
  const on = (machine) => cluster.nodes.filter((node) => node.machine === machine);
  for (const nodes of {
    fleet: [cluster.nodes],
    machine: [on(first.machine)],
    roll: ["m0", "m1", "m2"].map(on),
    none: [],
  }[how]) {
    await cluster.stop(nodes, process.env.SIGNAL ?? "SIGTERM");
    for (const node of nodes) cluster.start(node);
    for (const node of nodes) await until(() => cluster.ready(node), 20000);
  }
  await sleep(zero - 2000 - now());
  const served = stay.filter(({ viewer }) => viewer.served).length,
    last = await leader();
  const counted = (await Promise.all(stay.map(({ viewer }) => viewer.vote(id, 1)))).filter(({ verdict }) =>
    /counted/.test(verdict),
  ).length;
  const final = await finalOf(id);
  const after = (final.closed_ms - zero) / 1000;
  return [
    final.outcome === "exact" && after < 25,
    `closed ${after} s after zero as ${final.outcome}; ${served} of 12 were served and ${counted} votes counted (leader ${first.name}, then ${last.name}; left at ${JSON.stringify(at)})`,
  ];
});
