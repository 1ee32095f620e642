#!/usr/bin/env tests/bugs/clients/in-namespace
// ffmpeg plays HLS at an edge with a host's token, as her monitor does. The stage is paused for 4 s. It must play on, as a viewer's does.
// CONTROL=1 gives it a viewer's token.
import { Cluster, control, main, sleep, start } from "./lab.mjs";

main(async () => {
  const darkS = Number(process.env.DARK_S ?? 4);
  const cluster = await Cluster.up();
  const battle = await cluster.create({ sizes: ["portrait0"], media: { codec: "h264", fps: 10 } });
  const path = `/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: control ? "viewer" : "host", sub: "ana", battle })}`;
  await sleep(3000);
  const players = cluster.edges.map((origin) =>
    start("ffmpeg", [
      "-nostdin",
      "-v",
      "warning",
      "-i",
      origin + path,
      "-c",
      "copy",
      "-flush_packets",
      "1",
      "-f",
      "framecrc",
      "-",
    ]),
  );
  await sleep(6000);
  if (players.some(({ status }) => status !== undefined)) throw new Error(players[0].text + players[1].text);

  cluster.signal(cluster.all("stage"), "SIGSTOP");
  await sleep(darkS * 1000);
  cluster.signal(cluster.all("stage"), "SIGCONT");
  await sleep(6000);
  const counts = () => players.flatMap(({ text }) => [0, 1].map((track) => text.split(`\n${track},`).length));
  const before = counts();
  await sleep(4000);
  const stopped = counts().filter((count, i) => count === before[i]).length;
  const errors = new Set(players.flatMap(({ text }) => text.match(/HTTP error \d+/g) ?? []));
  return [
    stopped === 0,
    `${stopped} of 4 tracks had stopped for good, and ${players.filter(({ status }) => status !== undefined).length} of 2 players had exited (${[...errors]})`,
  ];
});
