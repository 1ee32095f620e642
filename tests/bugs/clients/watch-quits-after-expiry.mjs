#!/usr/bin/env tests/bugs/clients/in-namespace
// `duelcast watch --token` with a room's token that expires during the first battle. Its socket stays open, and must follow `next`.
// CONTROL=1: the token lasts. WATCH=PROGRAM runs another release's `watch` against the same cluster.
import { Cluster, control, main, sleep, until } from "./lab.mjs";

await main(async () => {
  const cluster = await Cluster.up();
  const hosts = [
    { id: "ana", name: "Ana", room: "room-1" },
    { id: "di", name: "Di", room: "room-4" },
  ];
  const [first, next] = [await cluster.create({ result_s: 1 }), await cluster.create({ hosts })];
  const token = cluster.token({ role: "viewer", room: "room-1" }, control ? 3600 : 4);
  const watch = cluster.command(["watch", first, "--edge", cluster.edges[0], "--token", token], {}, process.env.WATCH);
  if (!(await until(() => watch.text.split("\n").length > 3, 10_000))) throw new Error(`no picture: ${watch.text}`);
  await sleep(5000);
  await cluster.call("POST", `battles/${first}/end`, { next });
  if (!(await until(() => watch.text.includes("Next battle"), 10_000))) throw new Error(`no end: ${watch.text}`);
  await sleep(3000);
  const lines = watch.text.split("Next battle")[1].trim().split("\n").length - 1;
  if (watch.status === undefined && lines > 2) return [true, `it shows the next battle: ${watch.lastLine()}`];
  return [false, `it exited ${watch.status} in place of following: ${watch.lastLine()}`];
});
