#!/usr/bin/env tests/bugs/clients/in-namespace
// An SRT sender with 30 frames a second films the break between two battles. Its uplink is down for 3 s, and halfway through that the
// next battle is created. That battle must show nothing that arrived in the break. CONTROL=1: the uplink stays up.
// CASE=killed: the sender has one frame a second, and is killed 1.5 s before the next battle, which a new sender then feeds.
import { Cluster, control, hex, main, run, sleep, start, until } from "./lab.mjs";
import { look } from "./pictures.mjs";

const [BREAK, ON_AIR] = [220, 120];
const killed = process.env.CASE === "killed";
const FPS = Number(process.env.FPS ?? (killed ? 1 : 30));

function startSender(url, luma) {
  const options =
    `-v error -probesize 32 -f rawvideo -pix_fmt yuv420p -s 90x160 -r ${FPS} -i - -f lavfi -i sine ` +
    `-c:v libx264 -preset ultrafast -tune zerolatency -g ${FPS} -c:a aac -f mpegts`;
  const sender = Object.assign(start("ffmpeg", [...options.split(" "), url]), { luma });
  sender.stdin.on("error", () => {});
  (async () => {
    for (let frame = 0, began = Date.now(); sender.status === undefined; frame++) {
      await sleep(began + (frame * 1000) / FPS - Date.now());
      sender.stdin.write(Buffer.concat([Buffer.alloc(90 * 160, sender.luma), Buffer.alloc(45 * 160, 128)]));
    }
  })();
  return sender;
}

await main(async () => {
  const cluster = await Cluster.up();
  const [key, next] = [hex(), await cluster.mint()];
  const url = `srt://127.0.0.1:9000?passphrase=${key}`;
  const settings = { media: { codec: "h264", fps: 10 }, sizes: ["portrait0"], result_s: 1 };
  const battle = await cluster.create({ ...settings, next });
  cluster.command(["host", battle, "--as", "ana", "--listen", "srt://127.0.0.1:9000"], { DUELCAST_STREAM_KEY: key });
  await sleep(1000);
  const sender = startSender(url, ON_AIR);
  const read = (id) => cluster.call("GET", `battles/${id}`);
  if (!(await until(async () => (await read(battle)).feeding.length, 30_000))) throw new Error("no feed");
  await cluster.call("POST", `battles/${battle}/end`);
  await until(async () => (await read(battle)).phase === "ended", 10_000);
  await sleep(1000);
  sender.luma = BREAK;
  await sleep(5000);

  if (killed) sender.kill("SIGKILL");
  else if (!control)
    await run("nft", ["table ip cut { chain input { type filter hook input priority 0; meta l4proto udp drop; }; }"]);
  sender.luma = ON_AIR;
  await sleep(killed && control ? 12_000 : 1500);
  await cluster.create(settings, next);
  if (killed) setTimeout(() => startSender(url, ON_AIR), 4000);
  else if (!control) setTimeout(() => run("nft", ["delete table ip cut"]), 1500);
  let seen = "";
  for (let index = 0; index < (killed ? 40 : 20); index++) {
    await until(async () => (await read(next)).newest_index > index, 5000);
    for (const value of (await look(cluster, next, index)).lumas)
      seen += Math.abs(value - BREAK) < 15 ? "B" : Math.abs(value - ON_AIR) < 15 ? "a" : "_";
  }
  if (!seen.includes("a")) throw new Error(`the sender never came on the air: ${seen} ${sender.text}`);
  const aired = seen.split("B").length - 1;
  return [aired === 0, `${aired / 10} s of the break were shown: ${seen} (B: break, a: on air, _: placeholder)`];
});
