#!/usr/bin/env tests/bugs/clients/in-namespace
// `duelcast host` is started between two battles, and waits for the next. Its machine stalls, and the host goes live on
// another device. Then it wakes. CONTROL=1: it was started before the first battle's end.
import { Cluster, control, main, sleep, until } from "./lab.mjs";

await main(async () => {
  const cluster = await Cluster.up({ edges: 1 });
  const [first, second] = [await cluster.create({ result_s: 1 }), await cluster.mint()];
  const host = (id) => cluster.command(["host", id, "--as", "ana"]);
  const live = async (child) => {
    if (!(await until(() => /Feeding/.test(child.text), 10_000))) throw new Error(`no feed: ${child.text}`);
    return child;
  };
  let left = control && (await live(host(first)));
  await cluster.call("POST", `battles/${first}/end`, { next: second });
  await until(async () => (await cluster.call("GET", `battles/${first}`)).phase === "ended", 10_000);
  left ||= host(first);
  await sleep(2500);
  left.kill("SIGSTOP");
  await sleep(7000);
  await cluster.create({}, second);
  const chosen = await live(host(second));
  await sleep(3000);
  left.kill("SIGCONT");
  await until(() => left.status !== undefined || chosen.status !== undefined, 10_000);
  return [
    chosen.status === undefined,
    `the device left says "${left.lastLine()}", the one chosen later "${chosen.lastLine()}"`,
  ];
});
