#!/usr/bin/env node
// Twelve viewers watch at edge0, and find no other door when it is killed 2 s before zero, for 13 s. A thousand watch at edge1.
// The twelve tap 1 s before zero. CONTROL=1: forty watch at edge1. KIND=split: edge0 lives and reads the votes, but no node reaches it.
import { client, main, now, range, sleep, THIN_MEDIA, tapIfInTime } from "./lab.mjs";

main({}, async ({ cluster, create, judgeTimely, control }) => {
  const { Viewer } = await client(),
    { urls } = cluster,
    [edge] = cluster.all("edge"),
    { id, zero } = await create({ voting_s: 20, result_s: 30, media: THIN_MEDIA }),
    few = Number(process.env.FEW ?? 12);
  const viewers = [];
  for (const n of range(few + (control ? 40 : 1000))) {
    viewers.push(new Viewer([urls[n < few ? 0 : 1]], cluster.viewerToken(id, `v${n}`), {}));
    viewers[n].join(id, { focus: 0, size: 0 });
    await sleep(2);
  }
  await sleep(zero - 2000 - now());
  const others = cluster.nodes.filter((node) => node !== edge),
    heal = await cluster.fail(process.env.KIND ?? "kill", [edge], { others });
  await sleep(zero - 1000 - now());
  const votes = tapIfInTime(viewers.slice(0, few), id);
  await sleep(12000);
  await heal();
  return judgeTimely(id, zero, votes);
});
