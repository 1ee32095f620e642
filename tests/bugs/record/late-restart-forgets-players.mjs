#!/usr/bin/env node
// 18 HLS players are cut off 2 s before zero for 45 s, and tap 1 s before zero. While the close waits, 20 s into the cut, the stage's members restart. CONTROL=1 restarts nothing.
Promise.all([import("./lab.mjs"), import("./http.mjs")]).then(([{ main, now, range, sleep }, { overHttp }]) =>
  main({ machines: 3, size: 3, stages: 1, tallies: 1, proxy: true }, async (lab) => {
    const { cluster, create, control } = lab;
    const battle = await create({ voting_s: 15, result_s: 30, media: { codec: "h264" } }),
      zero = battle.created_ms + 15000,
      { vote, play, judge } = overHttp(lab, battle);
    for (const n of range(18)) play(n);
    await sleep(zero - 8000 - now());
    await Promise.all(range(18).map(vote));
    await sleep(zero - 2000 - now());
    const heal = await cluster.firewall(["tcp dport 8000 drop", "tcp sport 8000 drop"]);
    await sleep(zero - 1000 - now());
    const last = range(18).map(vote);
    await sleep(zero + Number(process.env.AT ?? 18) * 1000 - now());
    const nodes = control ? [] : [...cluster.all("stage"), ...(process.env.EDGES ? cluster.all("edge") : [])];
    await cluster.stop(nodes);
    for (const node of nodes) cluster.start(node);
    await sleep(zero + 43000 - now());
    await heal();
    return judge(last, zero);
  }),
);
