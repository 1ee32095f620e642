#!/usr/bin/env tests/bugs/clients/in-namespace
// In the break between two battles, an SRT sender connects anew. It has 5 frames a second, so it is probed for some seconds. The next
// battle is created 2.7 s later, and must show nothing that arrived before that. CONTROL=1: the sender connects 12 s before it.
// FPS and BEFORE_S set those.
import { Cluster, control, hex, main, sleep, start, until } from "./lab.mjs";
import { look, startSender } from "./pictures.mjs";

const [BREAK, ON_AIR] = [220, 120];
const FPS = Number(process.env.FPS ?? 5);

await main(async () => {
  const cluster = await Cluster.up();
  const [key, next] = [hex(), await cluster.mint()];
  const url = `srt://127.0.0.1:9000?passphrase=${key}`;
  const settings = { media: { codec: "h264", fps: 10 }, sizes: ["portrait0"], result_s: 1 };
  const battle = await cluster.create({ ...settings, next });
  cluster.command(["host", battle, "--as", "ana", "--listen", "srt://127.0.0.1:9000"], { DUELCAST_STREAM_KEY: key });
  await sleep(1000);
  const first = startSender(url, ON_AIR);
  const read = (id) => cluster.call("GET", `battles/${id}`);
  if (!(await until(async () => (await read(battle)).feeding.length, 20_000))) throw new Error("no feed");
  await cluster.call("POST", `battles/${battle}/end`);
  await until(async () => (await read(battle)).phase === "ended", 10_000);
  first.kill("SIGINT");
  await sleep(2000);

  const options =
    `-v error -probesize 32 -f rawvideo -pix_fmt yuv420p -s 90x160 -r ${FPS} -i - -f lavfi -i sine ` +
    `-c:v libx264 -preset ultrafast -tune zerolatency -g ${FPS} -c:a aac -f mpegts`;
  const sender = start("ffmpeg", [...options.split(" "), url]);
  sender.stdin.on("error", () => {});
  let luma = BREAK;
  (async () => {
    for (let frame = 0, began = Date.now(); ; frame++) {
      await sleep(began + (frame * 1000) / FPS - Date.now());
      sender.stdin.write(Buffer.concat([Buffer.alloc(90 * 160, luma), Buffer.alloc(45 * 160, 128)]));
    }
  })();
  await sleep(1000 * Number(process.env.BEFORE_S ?? (control ? 12 : 2)));
  luma = ON_AIR;
  // So that what was filmed in the break has also arrived in it.
  await sleep(700);
  await cluster.create(settings, next);
  let seen = "";
  for (let index = 0; index < 24; index++) {
    await until(async () => (await read(next)).newest_index > index, 5000);
    for (const value of (await look(cluster, next, index)).lumas)
      seen += Math.abs(value - BREAK) < 15 ? "B" : Math.abs(value - ON_AIR) < 15 ? "a" : "_";
  }
  if (!seen.includes("a")) throw new Error(`the sender never came on the air: ${seen} ${sender.text}`);
  const aired = seen.split("B").length - 1;
  return [aired === 0, `${aired / 10} s of the break were shown: ${seen} (B: break, a: on air, _: placeholder)`];
});
