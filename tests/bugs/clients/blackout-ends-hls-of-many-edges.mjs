#!/usr/bin/env tests/bugs/clients/in-namespace
// Four hls.js players watch through the nginx recipe, in a fleet of 32 edges. The network between the nodes is down for 14 s.
// All must play on. CONTROL=1 has two edges. EDGES and DARK_S set those.
import fs from "node:fs";
import http from "node:http";
import { chromium } from "playwright-core";
import { Cluster, control, main, run, sleep } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";
import { blackout } from "./players.mjs";

main(async () => {
  const cluster = await Cluster.up({
    edges: control ? 2 : Number(process.env.EDGES ?? 32),
    url: ({ name }) => `${PROXY}/${name}`,
  });
  const edges = cluster.all("edge");
  await startRecipe(cluster, { edges });
  const battle = await cluster.create({ voting_s: 1000, sizes: ["portrait0"], media: { codec: "h264", fps: 10 } });
  const url = `${PROXY}/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle })}`;
  const html = `<video muted autoplay></video><script>${fs.readFileSync("node_modules/hls.js/dist/hls.min.js")}</script>
    <script>const hls = new Hls();
    hls.on(Hls.Events.ERROR, (_, error) => error.fatal && (window.fatal = error.details + " " + error.response?.code));
    hls.loadSource("${url}"); hls.attachMedia(document.querySelector("video"));</script>`;
  http.createServer((_, answer) => answer.setHeader("Content-Type", "text/html").end(html)).listen(8111, "127.0.0.1");
  const executablePath = (await run("which", ["chromium"])).stdout.trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu"] });
  const pages = await Promise.all([0, 1, 2, 3].map(() => browser.newPage()));
  await sleep(3000);
  await Promise.all(pages.map((page) => page.goto("http://127.0.0.1:8111/")));
  await sleep(5000);

  await blackout(Number(process.env.DARK_S ?? 14));
  await sleep(12_000);
  const each = (look) => Promise.all(pages.map((page) => page.evaluate(look)));
  const times = () => each(() => document.querySelector("video").currentTime);
  const before = await times();
  await sleep(4000);
  const stopped = (await times()).filter((time, i) => time === before[i]).length;
  return [
    stopped === 0,
    `${stopped} of 4 players had stopped for good (${(await each(() => window.fatal)).filter(Boolean)})`,
  ];
});
