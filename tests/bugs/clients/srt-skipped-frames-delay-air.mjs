#!/usr/bin/env tests/bugs/clients/in-namespace
// An SRT sender with x264's default keyframe interval skips two frames of its 30 in each second, as a busy camera or encoder does. Its
// link loses nothing. Its picture and sound must be on the air within 4 s of the next battle's start. CONTROL=1: it skips none.
import { Cluster, control, hex, main, sleep, start, until } from "./lab.mjs";
import { look } from "./pictures.mjs";

const [LUMA, FPS] = [120, 30];

await main(async () => {
  const cluster = await Cluster.up();
  const [key, next] = [hex(), await cluster.mint()];
  const settings = { media: { codec: "h264", fps: 10 }, sizes: ["portrait0"], result_s: 1 };
  const battle = await cluster.create({ ...settings, next });
  cluster.command(["host", battle, "--as", "ana", "--listen", "srt://127.0.0.1:9000"], { DUELCAST_STREAM_KEY: key });
  await sleep(1000);
  const options =
    `-v error -probesize 32 -f rawvideo -pix_fmt yuv420p -s 90x160 -r ${FPS} -i - -f lavfi -i sine ` +
    `${control ? "" : "-vf select=gt(mod(n\\,30)\\,1) "}-c:v libx264 -preset ultrafast -tune zerolatency -c:a aac -f mpegts`;
  const sender = start("ffmpeg", [...options.split(" "), `srt://127.0.0.1:9000?passphrase=${key}`]);
  sender.stdin.on("error", () => {});
  const began = Date.now();
  (async () => {
    for (let frame = 0; sender.status === undefined; frame++) {
      await sleep(began + (frame * 1000) / FPS - Date.now());
      sender.stdin.write(Buffer.concat([Buffer.alloc(90 * 160, LUMA), Buffer.alloc(45 * 160, 128)]));
    }
  })();
  const read = (id) => cluster.call("GET", `battles/${id}`);
  if (!(await until(async () => (await read(battle)).feeding.length, 30_000))) throw new Error("no feed");
  await cluster.call("POST", `battles/${battle}/end`);
  await until(async () => (await read(battle)).phase === "ended", 10_000);
  await sleep(3000);
  // A second and a half after a keyframe.
  const groupMs = (250 * 1000) / (control ? FPS : FPS - 2);
  await sleep(groupMs - ((Date.now() - began - 1500) % groupMs));
  await cluster.create(settings, next);
  const first = {};
  for (let index = 0; index < 56 && (first.picture === undefined || first.sound === undefined); index++) {
    await until(async () => (await read(next)).newest_index > index, 5000);
    const { lumas, sound } = await look(cluster, next, index);
    if (lumas.some((luma) => Math.abs(luma - LUMA) < 15)) first.picture ??= index / 4;
    if (sound) first.sound ??= index / 4;
  }
  return [
    first.picture <= 4 && first.sound <= 4,
    `the picture began after ${first.picture} s, and the sound after ${first.sound} s`,
  ];
});
