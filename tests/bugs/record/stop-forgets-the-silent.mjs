#!/usr/bin/env node
// 12 viewers watch through a proxy, which lets nobody in from 20 s before zero until 25 s after it. 9 s into that outage the
// edges are restarted, and 5 s later the stage members. All tap 1 s before their zero. CONTROL=1 restarts all at one moment.
import { client, main, now, range, sleep, tapIfInTime } from "./lab.mjs";

main({ proxy: true }, async ({ cluster, create, judgeTimely, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 28, result_s: 60 });
  const viewers = range(12).map((n) => new Viewer(cluster.urls, cluster.viewerToken(id, `v${n}`), {}));
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  const restart = async (...roles) => {
    const nodes = roles.flatMap((role) => cluster.all(role));
    await cluster.restart(nodes);
  };
  await sleep(zero - 20000 - now());
  const heal = await cluster.shutProxy();
  await sleep(9000);
  await (control ? restart("edge", "stage") : restart("edge"));
  await sleep(5000);
  if (!control) await restart("stage");
  await sleep(zero - 1000 - now());
  const votes = tapIfInTime(viewers, id);
  if (votes.length === 0) throw new Error("no countdown showed time");
  await sleep(26000);
  await heal();
  return judgeTimely(id, zero, votes);
});
