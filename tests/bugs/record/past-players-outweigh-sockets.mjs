#!/usr/bin/env node
// 100 viewers watch over WebSockets. 400 others each look in by HLS once, and never vote. 8 s after the last, all edges and stage members restart.
// All 100 stay or come back, and vote. CONTROL=1 leaves out the 400.
import { client, main, now, range, request, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 30, result_s: 60, media: { codec: "h264", fps: 2 } }),
    token = (sub) => cluster.token({ role: "viewer", battle: id, sub }),
    viewers = range(100).map((n) => {
      const viewer = new Viewer(cluster.urls, token(`v${n}`), {});
      viewer.join(id, { focus: 0, size: 0 });
      return viewer;
    });
  await sleep(3000);
  for (const n of range(control ? 0 : 400)) {
    request(`${cluster.urls[n % 3]}/v1/battles/${id}/hls/seat0.portrait1.m3u8`, { token: token(`p${n}`) });
    await sleep(15);
  }
  await sleep(zero - 13000 - now());
  const nodes = [...cluster.all("stage"), ...(process.env.WHO !== "stage" ? cluster.all("edge") : [])];
  await cluster.restart(nodes);
  await sleep(zero - 2000 - now());
  const counted = (await Promise.all(viewers.map((v) => v.vote(id, 1)))).filter((v) =>
    /counted/.test(v.verdict),
  ).length;
  const final = await finalOf(id);
  return [
    final.outcome === "exact",
    `closed ${(final.closed_ms - zero) / 1000} s after zero, as ${final.outcome}; ${counted} of 100 votes counted`,
  ];
});
