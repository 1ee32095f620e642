#!/usr/bin/env tests/bugs/clients/in-namespace
// An SRT sender's sound starts 9 s after its picture, and must be heard from then on. CONTROL=1 sends both from the start.
import { Cluster, control, hex, main, sleep, start } from "./lab.mjs";
import { look } from "./pictures.mjs";

await main(async () => {
  const cluster = await Cluster.up();
  const key = hex();
  const battle = await cluster.create({ media: { codec: "h264", fps: 10 }, sizes: ["portrait0"] });
  const host = cluster.command(["host", battle, "--as", "ana", "--listen", "srt://127.0.0.1:9000"], {
    DUELCAST_STREAM_KEY: key,
  });
  await sleep(500);
  const filter = control ? "" : "-af aselect=gte(t\\,9) ";
  const options =
    `-nostdin -v error -re -f lavfi -i color=c=0xc8c8c8:s=96x160:r=30 -re -f lavfi -i sine ${filter}-vsync passthrough ` +
    "-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -c:a aac -max_interleave_delta 100000 -f mpegts";
  const sender = start("ffmpeg", [...options.split(" "), `srt://127.0.0.1:9000?passphrase=${key}`]);
  let seen = "";
  await sleep(5000);
  for (let second = 0, began = Date.now(); second < 28; second++) {
    await sleep(began + second * 1000 - Date.now());
    const { newest_index } = await cluster.call("GET", `battles/${battle}`);
    const { lumas, sound } = await look(cluster, battle, newest_index);
    seen += lumas[0] < 150 ? "_" : sound ? "S" : "p";
  }
  if (sender.status !== undefined || host.status !== undefined) throw new Error(sender.text + host.text);
  return [
    !/[^S]{3}/.test(seen.slice(14)),
    `seconds 5 to 32 showed ${seen} (S: picture and sound, p: picture alone, _: placeholder)`,
  ];
});
