#!/usr/bin/env node
// 40 viewers watch. 2 s before zero all edges and stage members are killed. They start again at once, but edge1 only 10 s later.
// 24 viewers come back to it and 16 have given up. From then on a new viewer joins every 4 s, and stays. CONTROL=1: nobody new joins.
import { client, main, now, range, sleep, until } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    N = Number(process.env.N ?? 40),
    GONE = Number(process.env.GONE ?? 16),
    EVERY = Number(process.env.EVERY ?? 4000),
    { id, zero } = await create({ voting_s: 14, result_s: 60 }),
    edges = cluster.all("edge"),
    watch = (n) => {
      const viewer = new Viewer([cluster.urls[1]], cluster.viewerToken(id, `v${n}`), {});
      viewer.join(id, { focus: 0, size: 0 });
      return viewer;
    },
    viewers = range(N).map(watch);
  await sleep(zero - 2000 - now());
  const late = process.env.LATE === "all" ? edges : [edges[1]];
  const nodes = [...edges, ...cluster.all("stage")];
  await cluster.stop(nodes);
  for (const viewer of viewers.slice(0, GONE)) viewer.close();
  for (const node of nodes) if (!late.includes(node)) cluster.start(node);
  await sleep(10000);
  for (const node of late) cluster.start(node);
  await until(() => cluster.ready(edges[1]), 10000);
  const back = now();
  let n = N;
  if (!control) setInterval(() => watch(n++), EVERY);
  const final = await finalOf(id),
    wait = (final.closed_ms - back) / 1000;
  return [
    final.outcome === "exact" && wait < 12,
    `closed ${wait} s after the last node was back (${(final.closed_ms - zero) / 1000} s after zero), as ${final.outcome}`,
  ];
});
