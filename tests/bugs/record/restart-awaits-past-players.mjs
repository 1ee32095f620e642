#!/usr/bin/env node
// 12 viewers watch over WebSockets. 24 others each look in by HLS once, one after another, and never vote. 8 s after the last, the fleet restarts.
// All 12 come back and vote. CONTROL=1 leaves out the 24.
import { client, main, now, range, request, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 30, result_s: 30, media: { codec: "h264", fps: 4 } }),
    tokenOf = (sub) => cluster.token({ role: "viewer", battle: id, sub }),
    viewers = range(12).map((n) => new Viewer(cluster.urls, tokenOf(`v${n}`), {}));
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  await sleep(2000);
  for (const n of range(control ? 0 : 24)) {
    const { status } = await request(`${cluster.urls[n % 3]}/v1/battles/${id}/hls/seat0.portrait1.m3u8`, {
      token: tokenOf(`p${n}`),
    });
    if (status !== 200) throw new Error(`the playlist gave ${status}`);
    await sleep(200);
  }
  await sleep(8000);
  await cluster.stop(cluster.nodes);
  for (const node of cluster.nodes) cluster.start(node);
  await sleep(zero - 2000 - now());
  const counted = (await Promise.all(viewers.map((viewer) => viewer.vote(id, 1)))).filter(({ verdict }) =>
    /counted/.test(verdict),
  ).length;
  const final = await finalOf(id);
  const after = (final.closed_ms - zero) / 1000;
  return [
    final.outcome === "exact" && after < 25,
    `closed ${after} s after zero as ${final.outcome}; ${counted} of 12 votes counted`,
  ];
});
