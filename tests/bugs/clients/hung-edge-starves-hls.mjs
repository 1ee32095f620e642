#!/usr/bin/env tests/bugs/clients/in-namespace
// ffmpeg and hls.js play HLS through the nginx recipe. One of three edges hangs, and stays so. From 10 s later on, both must get
// nine frames in ten. CONTROL=1 kills that edge instead. CASE=dead drops all packets of one edge of two, as when its machine dies.
import fs from "node:fs";
import http from "node:http";
import { chromium } from "playwright-core";
import { Cluster, control, main, run, sleep, start } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";

const dead = process.env.CASE === "dead";
const [FPS, WATCH_S] = [10, 40];

main(async () => {
  const cluster = await Cluster.up({ edges: dead ? 2 : 3, url: ({ name }) => `${PROXY}/${name}` });
  const edges = cluster.all("edge");
  await startRecipe(cluster, { edges });
  const battle = await cluster.create({ voting_s: 1000, sizes: ["portrait0"], media: { codec: "h264", fps: FPS } });
  const url = `${PROXY}/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle })}`;
  const html = `<video muted autoplay></video><script>${fs.readFileSync("node_modules/hls.js/dist/hls.min.js")}</script>
    <script>const hls = new Hls(); hls.loadSource("${url}"); hls.attachMedia(document.querySelector("video"));</script>`;
  http.createServer((_, answer) => answer.setHeader("Content-Type", "text/html").end(html)).listen(8111, "127.0.0.1");
  const executablePath = (await run("which", ["chromium"])).stdout.trim();
  const page = await (await chromium.launch({ executablePath, args: ["--disable-gpu"] })).newPage();
  await sleep(3000);
  await page.goto("http://127.0.0.1:8111/");
  const ffmpeg = start("ffmpeg", [
    "-nostdin",
    "-v",
    "error",
    "-i",
    url,
    ..."-c copy -flush_packets 1 -f framecrc -".split(" "),
  ]);
  await sleep(7000);

  const { address } = edges.at(-1);
  const rules = `ip saddr ${address} drop; ip daddr ${address} drop;`;
  if (dead && !control)
    await run("nft", [`table ip cut { chain input { type filter hook input priority 0; ${rules} }; }`]);
  else cluster.signal([edges.at(-1)], control ? "SIGKILL" : "SIGSTOP");
  await sleep(10_000);
  const frames = async () => [
    ffmpeg.text.split("\n0,").length,
    await page.evaluate(() => document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames),
  ];
  const before = await frames();
  await sleep(WATCH_S * 1000);
  const shares = (await frames()).map((count, i) => Math.round((100 * (count - before[i])) / (FPS * WATCH_S)));
  return [
    Math.min(...shares) >= 90,
    `from 10 to ${10 + WATCH_S} s after the edge failed, ffmpeg got ${shares[0]}% of the frames and hls.js ${shares[1]}%`,
  ];
});
