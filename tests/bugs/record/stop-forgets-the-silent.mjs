#!/usr/bin/env node
// 12 viewers watch through a proxy, which lets nobody in from 20 s before zero until 25 s after it. 9 s into that outage the
// edges are restarted, and 5 s later the stage members. All tap 1 s before their zero. CONTROL=1 restarts all at one moment.
import("./lab.mjs").then(({ main, client, now, range, sleep }) =>
  main({ machines: 3, size: 3, stages: 1, tallies: 1, proxy: true }, async ({ cluster, create, finalOf, control }) => {
    const { Viewer } = await client(),
      { id, created_ms } = await create({ voting_s: 28, result_s: 60 }),
      zero = created_ms + 28000;
    const viewers = range(12).map(
      (n) => new Viewer(cluster.urls, cluster.token({ role: "viewer", battle: id, sub: `v${n}` }), {}),
    );
    for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
    const restart = async (...roles) => {
      const nodes = roles.flatMap((role) => cluster.all(role));
      await cluster.stop(nodes);
      for (const node of nodes) cluster.start(node);
    };
    await sleep(zero - 20000 - now());
    const heal = await cluster.firewall(["tcp dport 8000 drop", "tcp sport 8000 drop"]);
    await sleep(9000);
    await (control ? restart("edge", "stage") : restart("edge"));
    await sleep(5000);
    if (!control) await restart("stage");
    await sleep(zero - 1000 - now());
    const votes = viewers.filter((viewer) => viewer.countdown.leftMs > 0).map((viewer) => viewer.vote(id, 1));
    if (votes.length === 0) throw new Error("no countdown showed time");
    await sleep(26000);
    await heal();
    const refused = (await Promise.all(votes)).filter(({ verdict }) => verdict === "closed").length;
    const final = await finalOf(id);
    return [
      refused === 0 || final.outcome !== "exact",
      `closed ${(final.closed_ms - zero) / 1000} s after zero; ${refused} of ${votes.length} timely votes were answered closed, and the final is ${final.outcome}`,
    ];
  }),
);
