#!/usr/bin/env tests/bugs/clients/in-namespace
// ffmpeg plays HLS as the manual prints it, from an edge and through the nginx recipe. The network between the nodes is down for 14 s.
// Both must play on. CONTROL=1 pauses the stage for as long instead. DARK_S sets the time.
import { Cluster, control, main, sleep } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";
import { blackout, pauseStage, playThrough } from "./players.mjs";

main(async () => {
  const darkS = Number(process.env.DARK_S ?? 14);
  const cluster = await Cluster.up({ url: ({ name }) => `${PROXY}/${name}` });
  await startRecipe(cluster);
  const battle = await cluster.create({ sizes: ["portrait0"], media: { codec: "h264", fps: 10 } });
  const path = `/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle })}`;
  await sleep(3000);
  const urls = [cluster.edges[0], PROXY].map((origin) => origin + path);
  return playThrough(urls, () => (control ? pauseStage(cluster, darkS) : blackout(darkS)));
});
