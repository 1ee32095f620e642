#!/usr/bin/env node
// 20 viewers stay at edge1. Four more at edge0 close their pages just after edge0 is killed (SIG=SIGTERM: stopped), 14 s
// before zero. It is back 2 s later. CONTROL=1 kills none.
import { client, main, now, range, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 20, result_s: 30 });
  const viewers = range(24).map((n) => new Viewer([cluster.urls[n < 4 ? 0 : 1]], cluster.viewerToken(id, `v${n}`), {}));
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
  await sleep(zero - 14000 - now());
  const edge = cluster.all("edge")[0],
    stopped = control || cluster.stop([edge], process.env.SIG ?? "SIGKILL");
  await sleep(Number(process.env.AFTER_MS ?? 0));
  for (const viewer of viewers.slice(0, 4)) viewer.close();
  await stopped;
  await sleep(2000);
  if (!control) cluster.start(edge);
  const final = await finalOf(id);
  return [final.outcome === "exact", `${final.outcome}, ${(final.closed_ms - zero) / 1000} s after zero`];
});
