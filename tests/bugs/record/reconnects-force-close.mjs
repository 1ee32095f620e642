#!/usr/bin/env node
// 40 viewers watch. 2 s before zero all edges and stage members are killed, and start again, but let no viewer in for 10 s. GONE of the viewers have
// given up, and the rest are back at once. From then on one of those loses its connection every 4 s, and resumes at once.
// CONTROL=1: no connection is lost.
import { client, dice, main, now, range, Socket, sleep, until } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    die = dice(1),
    N = Number(process.env.N ?? 40),
    GONE = Number(process.env.GONE ?? 8),
    EVERY = Number(process.env.EVERY ?? 4000),
    { id, zero } = await create({ voting_s: 10, result_s: 60, media: { codec: "h264", fps: 2 } }),
    edges = cluster.all("edge"),
    stages = cluster.all("stage");
  const all = range(N).map((n) => {
    const token = cluster.viewerToken(id, `v${n}`),
      it = {};
    Socket.owners.set(token, { open: (socket) => void (it.socket = socket) });
    it.viewer = new Viewer(die.some(cluster.urls, 9), token, {});
    it.viewer.join(id, { focus: 0, size: 0 });
    return it;
  });
  await sleep(zero - 2000 - now());
  await cluster.stop([...edges, ...stages]);
  for (const it of all.splice(0, GONE)) it.viewer.close();
  const heal =
    process.env.DOOR !== "0" &&
    (await cluster.firewall(["tcp dport 7000 ip saddr != 127.4.0.1 reject with tcp reset"]));
  for (const node of heal ? [...stages, ...edges] : stages) cluster.start(node);
  await sleep(10000);
  if (heal) await heal();
  else for (const node of edges) cluster.start(node);
  await until(() => cluster.ready(edges[1]), 10000);
  const back = now();
  let n = 0;
  if (!control)
    setInterval(() => {
      const { tcp } = all[n++ % all.length].socket;
      tcp.destroyed || tcp.resetAndDestroy();
    }, EVERY);
  const final = await finalOf(id),
    wait = (final.closed_ms - back) / 1000;
  return [
    final.outcome === "exact" && wait < 12,
    `closed ${wait} s after the outage (${(final.closed_ms - zero) / 1000} s after zero), as ${final.outcome}`,
  ];
});
