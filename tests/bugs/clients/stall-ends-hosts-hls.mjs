#!/usr/bin/env tests/bugs/clients/in-namespace
// ffmpeg plays HLS at an edge with a host's token, as her monitor does. The stage is paused for 4 s. It must play on, as a viewer's does.
// CONTROL=1 gives it a viewer's token.
import { Cluster, control, main, sleep } from "./lab.mjs";
import { pauseStage, playThrough } from "./players.mjs";

main(async () => {
  const darkS = Number(process.env.DARK_S ?? 4);
  const cluster = await Cluster.up();
  const battle = await cluster.create({ sizes: ["portrait0"], media: { codec: "h264", fps: 10 } });
  const path = `/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: control ? "viewer" : "host", sub: "ana", battle })}`;
  await sleep(3000);
  const urls = cluster.edges.map((origin) => origin + path);
  return playThrough(urls, () => pauseStage(cluster, darkS));
});
