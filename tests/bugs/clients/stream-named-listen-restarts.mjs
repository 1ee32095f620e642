#!/usr/bin/env tests/bugs/clients/in-namespace
// `duelcast host --video URL` pulls a live stream whose address has the word "listen" in it. It must open it once, and feed.
// CONTROL=1 takes another name.
import { spawn } from "node:child_process";
import { createServer } from "node:http";
import { Cluster, control, main, sleep } from "./lab.mjs";

await main(async () => {
  const cluster = await Cluster.up();
  let opened = 0;
  createServer((_, response) => {
    opened++;
    const options =
      "-v error -re -f lavfi -i testsrc=s=160x120:r=30 -c:v libx264 -pix_fmt yuv420p -preset ultrafast -tune zerolatency -f mpegts -";
    const encoder = spawn("ffmpeg", options.split(" "));
    encoder.stdout.pipe(response);
    response.on("close", () => encoder.kill("SIGKILL"));
  }).listen(8080, "127.0.0.1");
  const battle = await cluster.create({ media: { codec: "h264" } });
  const host = cluster.command([
    "host",
    battle,
    "--as",
    "ana",
    "--video",
    `http://127.0.0.1:8080/${control ? "ana" : "listening-party"}.ts`,
  ]);
  await sleep(20_000);
  host.kill("SIGINT");
  await host.done;
  return [opened === 1, `the stream was opened ${opened} times in 20 s. ${host.lastLine()}`];
});
