#!/usr/bin/env tests/bugs/clients/in-namespace
// hls.js plays through the nginx recipe, with the settings that docs/hls.md gives. All edges are killed, and start again 4 s
// later. It must play on. CONTROL=1: they stay up. CASE=defaults shows that it gives up without those settings. DOWN_S sets the time.
import fs from "node:fs";
import http from "node:http";
import { chromium } from "playwright-core";
import { Cluster, control, main, run, sleep, until } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";

const [, printed] = fs.readFileSync("docs/hls.md", "utf8").match(/```js\n([^`]*new Hls[^`]*)```/);
const setUp = process.env.CASE === "defaults" ? "const hls = new Hls();" : printed;

main(async () => {
  const cluster = await Cluster.up({ url: ({ name }) => `${PROXY}/${name}` });
  const edges = cluster.all("edge");
  await startRecipe(cluster);
  const battle = await cluster.create({ voting_s: 1000, sizes: ["portrait0"], media: { codec: "h264", fps: 10 } });
  const url = `${PROXY}/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle })}`;
  // Chromium takes a namespace for offline, and hls.js then waits for a network instead of trying again.
  const html = `<video muted autoplay></video><script>${fs.readFileSync("node_modules/hls.js/dist/hls.min.js")}</script>
    <script>Object.defineProperty(navigator, "onLine", { value: true }); ${setUp}
    hls.loadSource("${url}"); hls.attachMedia(document.querySelector("video"));</script>`;
  http.createServer((_, answer) => answer.setHeader("Content-Type", "text/html").end(html)).listen(8111, "127.0.0.1");
  const executablePath = (await run("which", ["chromium"])).stdout.trim();
  const page = await (await chromium.launch({ executablePath, args: ["--disable-gpu"] })).newPage();
  await sleep(3000);
  await page.goto("http://127.0.0.1:8111/");
  const frames = () => page.evaluate(() => document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames);
  if (!(await until(async () => (await frames()) > 30, 20_000))) throw new Error("no picture");

  if (!control) cluster.signal(edges, "SIGKILL");
  await sleep(1000 * Number(process.env.DOWN_S ?? 4));
  if (!control) cluster.start(edges);
  const before = await frames();
  const plays = await until(async () => (await frames()) > before + 80, 25_000, 200);
  return [plays, plays ? "it played on" : "it had not resumed 25 s after the edges were back"];
});
