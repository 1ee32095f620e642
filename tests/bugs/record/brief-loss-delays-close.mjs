#!/usr/bin/env node
// 280 viewers at one edge. 2.5 s after zero, links between nodes lose 30% of their packets for 1 s. CONTROL=1 loses none; N=200 has fewer viewers.
// KNOWN BUG: exact [.0-9]+ s after zero
import { client, main, now, range, sleep, until } from "./lab.mjs";

main({ machines: 6, size: 5 }, async ({ cluster, call, create, control }) => {
  const { Viewer } = await client(),
    { id, zero } = await create({ voting_s: 14, result_s: 30 }),
    viewers = [];
  let slowest = 0;
  const N = Number(process.env.N ?? 280);
  for (const n of range(N)) {
    viewers.push(new Viewer([cluster.urls[0]], cluster.viewerToken(id, `v${n}`), {}));
    viewers[n].join(id, { focus: 0, size: 0 });
    await sleep(10);
  }
  setInterval(() => {
    const v = viewers[Math.floor(Math.random() * N)],
      t = now();
    if (v.countdown.leftMs > 0) v.vote(id, 0).then(() => (slowest = Math.max(slowest, now() - t)));
  }, 20);
  await sleep(zero + Number(process.env.AT ?? 2500) - now());
  const heal = control
    ? () => {}
    : await cluster.firewall([
        `tcp dport 7001 numgen random mod 100 < ${process.env.PC ?? 30} drop`,
        `tcp sport 7001 numgen random mod 100 < ${process.env.PC ?? 30} drop`,
      ]);
  await sleep(Number(process.env.MS ?? 1000));
  await heal();
  const final = await until(
    async () => {
      const r = await call("GET", `battles/${id}`);
      return r.outcome !== "pending" && r;
    },
    100000,
    500,
  );
  const after = (final.closed_ms - zero) / 1000;
  return [after < 6, `${final.outcome} ${after} s after zero; slowest vote ${slowest} ms`];
});
