#!/usr/bin/env node
// 600 viewers are spread over three machines, which are restarted cleanly in turn. All go on, and vote. At zero nine in ten leave,
// with a close frame. From a second later the machines are restarted in turn again. CONTROL=1 leaves out the first round.
import { client, closeAsBrowsersDo, main, now, range, sleep, THIN_MEDIA, until } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client(),
    { urls } = cluster,
    { id, zero } = await create({ voting_s: 32, result_s: 30, media: THIN_MEDIA }),
    viewers = [],
    stay = Number(process.env.STAY ?? 10);
  closeAsBrowsersDo();
  for (const n of range(600)) {
    const token = cluster.viewerToken(id, `v${n}`);
    viewers.push(
      new Viewer(
        range(3).map((k) => urls[(n + k) % 3]),
        token,
        {},
      ),
    );
    viewers[n].join(id, { focus: 0, size: 0 });
    await sleep(2);
  }
  const roll = async (role) => {
    for (const m of range(3)) {
      const nodes = cluster.nodes.filter((node) => node.machine === `m${m}` && (!role || node.role === role));
      await cluster.restart(nodes, "SIGTERM");
      for (const node of nodes) await until(() => cluster.ready(node), 20000);
      await sleep(1500);
    }
  };
  await sleep(zero - 24000 - now());
  if (!control) await roll();
  await sleep(zero - 2000 - now());
  const answers = await Promise.all(viewers.map((viewer) => viewer.vote(id, 1))),
    served = viewers.filter((viewer) => viewer.served).length;
  if (served < 600 || answers.some(({ verdict }) => !/counted/.test(verdict)))
    throw new Error(`only ${served} have moved`);
  await sleep(zero - now());
  for (const [n, viewer] of viewers.entries()) if (Math.floor(n / 3) % stay) viewer.close();
  await sleep(1000);
  if (!process.env.ONCE) await roll(process.env.ROLE);
  const final = await finalOf(id);
  return [
    final.outcome === "exact" && final.closed_ms < zero + 40000,
    `closed ${(final.closed_ms - zero) / 1000} s after zero as ${final.outcome}, with ${final.hosts[1].points} of 600 votes`,
  ];
});
