#!/usr/bin/env node
// 45 viewers watch at edge0, and 130 at edge1, which lets nobody in from 12 s before zero until 20 s after. The edges restart, and then
// the stage members one by one. Eight cut-off viewers tap 1 s before zero. CONTROL=1 restarts only the edges.
import { client, main, now, range, sleep, until } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    edges = cluster.all("edge"),
    { id, zero } = await create({ voting_s: 20, result_s: 60, media: { codec: "h264", fps: 2 } }),
    viewers = [];
  for (const n of range(175)) {
    const token = cluster.viewerToken(id, `v${n}`);
    viewers.push(new Viewer([cluster.urls[n < 45 ? 0 : 1]], token, {}));
    viewers[n].join(id, { focus: 0, size: 0 });
    await sleep(5);
  }
  const restart = async (nodes, signal) => {
    await cluster.stop(nodes, signal);
    for (const node of nodes) cluster.start(node);
    for (const node of nodes) await until(() => cluster.ready(node), 8000);
  };
  const tapped = sleep(zero - 1000 - now()).then(() =>
    Promise.all(viewers.slice(-8).flatMap((viewer) => (viewer.countdown.leftMs > 0 ? [viewer.vote(id, 1)] : []))),
  );
  await sleep(zero - 12000 - now());
  const heal = await cluster.firewall([
    `ip daddr ${edges[1].address} tcp dport 7000 ip saddr != 127.4.0.1 drop`,
    `ip saddr ${edges[1].address} tcp sport 7000 ip daddr != 127.4.0.1 drop`,
  ]);
  await restart(edges);
  for (const member of control ? [] : cluster.all("stage")) {
    await restart([member], "SIGTERM");
    await sleep(1500);
  }
  await sleep(zero + 20000 - now());
  await heal();
  const votes = await tapped;
  if (votes.length === 0) throw new Error("no countdown showed time");
  const refused = votes.filter(({ verdict }) => verdict === "closed").length;
  const { outcome } = await finalOf(id);
  return [
    refused === 0 || outcome !== "exact",
    `${refused} of ${votes.length} timely votes were answered closed, and the final is ${outcome}`,
  ];
});
