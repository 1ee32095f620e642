#!/usr/bin/env node
// 50 viewers watch at edge0 and 170 at edge1. 2 s before zero all edges and stage members restart at once, and edge1 lets nobody
// in for 25 s. Twelve of its viewers tap 1 s before zero. Somebody asks edge0 for a playlist. CONTROL=1 restarts nothing.
import { client, main, now, range, request, sleep, until } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    media = { codec: "h264", fps: 2 },
    { id, zero } = await create({ voting_s: 16, result_s: 30, media }),
    edges = cluster.all("edge"),
    tokenOf = (sub) => cluster.token({ role: "viewer", battle: id, sub }),
    viewers = [];
  for (const n of range(220)) {
    viewers.push(new Viewer([cluster.urls[n < 50 ? 0 : 1]], tokenOf(`v${n}`), {}));
    viewers[n].join(id, { focus: 0, size: 0 });
    await sleep(5);
  }
  await sleep(zero - 2000 - now());
  const heal = await cluster.firewall([
      `ip daddr ${edges[1].address} tcp dport 7000 drop`,
      `ip saddr ${edges[1].address} tcp sport 7000 drop`,
    ]),
    nodes = control ? [] : [...edges, ...cluster.all("stage")];
  await cluster.restart(nodes);
  await sleep(zero - 1000 - now());
  const tappers = viewers.slice(-12).filter((viewer) => viewer.countdown.leftMs > 0),
    votes = tappers.map((viewer) => viewer.vote(id, 1));
  if (votes.length === 0) throw new Error("no countdown showed time");
  const playlist = `${cluster.urls[0]}/v1/battles/${id}/hls/seat0.portrait1.m3u8`;
  await until(async () => (await request(playlist, { token: tokenOf("player") })).status === 200, 20000);
  await sleep(zero + 23000 - now());
  await heal();
  const refused = (await Promise.all(votes)).filter(({ verdict }) => verdict === "closed").length;
  const final = await finalOf(id);
  return [
    refused === 0 && final.outcome === "exact",
    `closed ${(final.closed_ms - zero) / 1000} s after zero; ${refused} of ${votes.length} timely votes were answered closed, and the final is ${final.outcome}`,
  ];
});
