#!/usr/bin/env tests/bugs/clients/in-namespace
// An SRT sender cuts from the break to its show with a keyframe, as encoders do at a change of scene. Its uplink drops out for 0.3 s in the
// middle of that keyframe. A second later the next battle is created. It must show nothing of the break. CONTROL=1: nothing is lost.
import dgram from "node:dgram";
import { BREAK, ON_AIR, untilTheBreak } from "./breaks.mjs";
import { control, main, sleep, start, until } from "./lab.mjs";

const [WIDTH, HEIGHT, FPS, GROUP] = [360, 640, 30, 240];
const grain = Array.from({ length: WIDTH * HEIGHT }, () => Math.floor(Math.random() * 21) - 10);
// The top quarter, a wall, stays the same.
const picture = (luma) =>
  Buffer.concat([
    Buffer.from(grain.map((value, at) => (at < grain.length / 4 ? ON_AIR : luma) + value)),
    Buffer.alloc((WIDTH * HEIGHT) / 2, 128),
  ]);
const [show, pause] = [picture(ON_AIR), picture(BREAK)];

/** It films the break from `breakFrom` to before `breakTo`. */
function film(url) {
  const options =
    `-v error -probesize 32 -f rawvideo -pix_fmt yuv420p -s ${WIDTH}x${HEIGHT} -r ${FPS} -i - -f lavfi -i sine ` +
    `-c:v libx264 -preset ultrafast -tune zerolatency -g ${GROUP} -c:a aac -f mpegts`;
  const sender = start("ffmpeg", [...options.split(" "), url]);
  sender.stdin.on("error", () => {});
  (async () => {
    for (let frame = 0, began = Date.now(); sender.status === undefined; frame++) {
      await sleep(began + (frame * 1000) / FPS - Date.now());
      sender.frame = frame;
      sender.stdin.write(frame >= sender.breakFrom && frame < sender.breakTo ? pause : show);
    }
  })();
  return sender;
}

/** A path with a round trip of 160 ms, which is more than SRT's default latency. It loses what `loses` says. */
const path = { loses: (_packet) => false };
function farFrom(url) {
  // With room for a whole keyframe, which comes in one burst.
  const [near, far] = [dgram.createSocket({ type: "udp4", recvBufferSize: 4 << 20 }), dgram.createSocket("udp4")];
  let from;
  near.bind(9001, "127.0.0.1").on("message", (packet, sender) => {
    from = sender;
    if (!path.loses(packet)) setTimeout(() => far.send(packet, 9000, "127.0.0.1"), 80);
  });
  far.on("message", (packet) => setTimeout(() => near.send(packet, from.port, from.address), 80));
  return url.replace(":9000", ":9001");
}

await main(async () => {
  const { sender, createNext, judge } = await untilTheBreak((url) => film(farFrom(url)));
  sender.breakFrom = sender.frame + FPS;
  sender.breakTo = Math.ceil((sender.breakFrom + 2 * FPS) / GROUP) * GROUP;
  await until(() => sender.frame >= sender.breakTo - 8, 20_000, 5);
  // The small frames before the keyframe pass, and so does its beginning.
  let passed = 0;
  if (!control) path.loses = (packet) => (passed += packet.length) > 20_000;
  await until(() => sender.frame >= sender.breakTo + Number(process.env.DARK_FRAMES ?? 9), 5000, 5);
  path.loses = () => false;
  await sleep(1000);
  await createNext();
  return judge(48);
});
