#!/usr/bin/env tests/bugs/clients/in-namespace
// ffmpeg plays HLS through the nginx recipe, and one of three edges hangs. Every 5 s another viewer asks for a battle that all edges
// answer 503, as its stage cell is not in the fleet. ffmpeg must get nine frames in ten. CONTROL=1: nobody asks for that battle.
import { Cluster, control, main, sleep, start } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";

const [FPS, WATCH_S] = [10, 40];

main(async () => {
  const cluster = await Cluster.up({ edges: 3, url: ({ name }) => `${PROXY}/${name}` });
  const edges = cluster.all("edge");
  await startRecipe(cluster, { edges });
  const battle = await cluster.create({ voting_s: 1000, sizes: ["portrait0"], media: { codec: "h264", fps: FPS } });
  const entry = (id) =>
    `${PROXY}/v1/battles/${id}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle: id })}`;
  await sleep(3000);
  const output = "-c copy -flush_packets 1 -f framecrc -".split(" ");
  const ffmpeg = start("ffmpeg", ["-nostdin", "-v", "error", "-i", entry(battle), ...output]);
  await sleep(5000);

  cluster.signal([edges.at(-1)], "SIGSTOP");
  const ofCell9 = `${battle.slice(0, 8)}09${battle.slice(10)}`;
  if (!control) setInterval(() => fetch(entry(ofCell9)), 5000);
  await sleep(10_000);
  const frames = () => ffmpeg.text.split("\n0,").length;
  const before = frames();
  await sleep(WATCH_S * 1000);
  const share = Math.round((100 * (frames() - before)) / (FPS * WATCH_S));
  return [share >= 90, `ffmpeg got ${share}% of the frames`];
});
