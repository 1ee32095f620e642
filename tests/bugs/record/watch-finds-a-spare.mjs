#!/usr/bin/env node
// Twelve edges. The five that `duelcast watch` is sent to are killed, and with CONTROL=1 four of them.
import { spawn } from "node:child_process";
import { main, sleep, until } from "./lab.mjs";

await main({ machines: 12 }, async ({ cluster, call, create, control }) => {
  const { id } = await create({ voting_s: 600 });
  const { edges } = await call("GET", `battles/${id}/edges`);
  const token = cluster.token({ role: "viewer", battle: id });
  let lines = 0;
  const watch = spawn(cluster.program, ["watch", id, "--edge", edges[0], "--token", token]);
  watch.stdout.on("data", (text) => {
    lines += `${text}`.split("\n").length - 1;
  });
  if (!(await until(() => lines > 3, 10000))) throw new Error("it got no picture");
  await cluster.stop(cluster.all("edge").filter((edge) => edges.slice(0, control ? 4 : 5).includes(edge.url)));
  await sleep(1000);
  const before = lines;
  const back = await until(() => lines > before + 10, 20000);
  return [back, `after its edges died it printed ${lines - before} lines`];
});
