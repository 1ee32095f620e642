#!/usr/bin/env tests/bugs/clients/in-namespace
// A proxy tells `duelcast watch` that its run has ended as `overloaded`, and then as `out_of_window`. It must join again.
// CONTROL=1: the proxy says nothing.
import net from "node:net";
import { Cluster, control, main, until } from "./lab.mjs";

const runEnded = (code) => Uint8Array.of(0x82, 3, 24, code, 0);

await main(async () => {
  const cluster = await Cluster.up({ edges: 1 });
  const edge = new URL(cluster.edges[0]);
  const address = edge.href.replace(edge.hostname, edge.hostname.replace(/\d$/, "9")).replace(/\/$/, "");
  const codes = [];
  const proxy = net.createServer((near) => {
    const far = net.connect(Number(edge.port), edge.hostname);
    for (const socket of [near, far]) socket.on("error", () => {});
    near.pipe(far);
    far.on("data", (data) => {
      // Directions lead back here, and a write that begins with a frame is a place for another.
      if (data[0] === 0x82 && codes.length > 0) near.write(runEnded(codes.shift()));
      near.write(data.toString("latin1").replaceAll(edge.origin, address), "latin1");
    });
  });
  await new Promise((listening) => proxy.listen(Number(edge.port), new URL(address).hostname, listening));
  const battle = await cluster.create({ media: { rungs_kbit: [20, 30, 40, 60], fps: 8 } });
  const token = cluster.token({ role: "viewer", battle });
  const watch = cluster.command(["watch", battle, "--edge", address, "--token", token]);
  const pictures = () => watch.text.match(/^\d+ /gm)?.length ?? 0;
  const goesOn = (before = pictures()) => until(() => pictures() > before + 8 || watch.status !== undefined, 30_000);
  if (!(await goesOn()) || watch.status !== undefined) throw new Error(`no picture: ${watch.text}`);
  for (const code of control ? [] : [10, 14]) {
    codes.push(code);
    if (!(await goesOn()) || watch.status !== undefined) return [false, `it has stopped: ${watch.lastLine()}`];
  }
  if (codes.length > 0) throw new Error("its socket did not pass the proxy");
  return [true, `it goes on: ${watch.lastLine()}`];
});
