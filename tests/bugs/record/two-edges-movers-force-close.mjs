#!/usr/bin/env node
// Of 600 viewers, 400 are at edge1, which crashes and restarts 20 s before zero, and 80 at edge0, which then dies for good.
// All go on at edge2, and vote. At zero nine in ten leave, with a close frame. CONTROL=1 leaves edge1 alone.
import { client, closeAsBrowsersDo, main, now, range, sleep, THIN_MEDIA } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { urls } = cluster,
    edges = cluster.all("edge"),
    { id, zero } = await create({ voting_s: 32, result_s: 30, media: THIN_MEDIA }),
    viewers = [],
    stay = Number(process.env.STAY ?? 10);
  closeAsBrowsersDo();
  for (const n of range(600)) {
    const token = cluster.viewerToken(id, `v${n}`);
    viewers.push(new Viewer([urls[n < 80 ? 0 : n < 480 ? 1 : 2], urls[2]], token, {}));
    viewers[n].join(id, { focus: 0, size: 0 });
    await sleep(2);
  }
  await sleep(zero - 20000 - now());
  if (!control) {
    await cluster.restart([edges[1]]);
  }
  await sleep(zero - 14000 - now());
  await cluster.stop([edges[0]]);
  await sleep(zero - 2000 - now());
  const answers = await Promise.all(viewers.map((viewer) => viewer.vote(id, 1))),
    served = viewers.filter((viewer) => viewer.served).length;
  if (served < 600 || answers.some(({ verdict }) => !/counted/.test(verdict)))
    throw new Error(`only ${served} have moved`);
  await sleep(zero - now());
  for (const [n, viewer] of viewers.entries()) if (n % stay) viewer.close();
  const final = await finalOf(id);
  return [
    final.outcome === "exact",
    `closed ${(final.closed_ms - zero) / 1000} s after zero as ${final.outcome}, with ${final.hosts[1].points} of 600 votes`,
  ];
});
