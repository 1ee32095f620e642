#!/usr/bin/env tests/bugs/clients/in-namespace
// `watch` has asked the first edge, which then loses its links to the other nodes. It watches on at the second. The battle is taken down,
// and it must say so and end. CONTROL=1 kills that edge instead.
import { Cluster, control, main, run, sleep, until } from "./lab.mjs";

main(async () => {
  const cluster = await Cluster.up();
  const battle = await cluster.create({ result_s: 2 });
  const watch = cluster.command(["watch", battle]);
  await sleep(3000);
  const { address, child } = cluster.all("edge")[0];
  const rules = `ip daddr ${address} tcp dport != 7000 drop; ip saddr ${address} tcp sport != 7000 drop;`;
  if (control) child.kill("SIGKILL");
  else await run("nft", [`table ip cut { chain input { type filter hook input priority 0; ${rules} }; }`]);
  await sleep(6000);
  await cluster.call("POST", `battles/${battle}/take-down`, undefined, cluster.edges[1]);
  const began = Date.now();
  const ended = await until(() => watch.status !== undefined, 30_000);
  return [
    !!ended,
    `watch ${ended ? "ended" : "had not ended"} after ${(Date.now() - began) / 1000} s: ${watch.status ?? "running"}, "${watch.lastLine()}"`,
  ];
});
