// A host who listens for an SRT sender, and what of a break between two battles gets on the air.
import { Cluster, hex, sleep, start, until } from "./lab.mjs";
import { fetchTracks, lumasOf } from "./pictures.mjs";

export const [BREAK, ON_AIR] = [220, 120];

/** It films whatever its `luma` is set to. */
export function startCamera(url, luma, fps, keyframes = `-g ${fps}`) {
  const options =
    `-v error -probesize 32 -f rawvideo -pix_fmt yuv420p -s 90x160 -r ${fps} -i - -f lavfi -i sine ` +
    `-c:v libx264 -preset ultrafast -tune zerolatency ${keyframes} -c:a aac -f mpegts`;
  const sender = Object.assign(start("ffmpeg", [...options.split(" "), url]), { luma });
  sender.stdin.on("error", () => {});
  (async () => {
    for (let frame = 0, began = Date.now(); sender.status === undefined; frame++) {
      await sleep(began + (frame * 1000) / fps - Date.now());
      sender.frame = frame;
      sender.stdin.write(Buffer.concat([Buffer.alloc(90 * 160, sender.luma), Buffer.alloc(45 * 160, 128)]));
    }
  })();
  return sender;
}

/** Plays a battle to its end, fed by the sender that `send` starts. */
export async function untilTheBreak(send) {
  const cluster = await Cluster.up();
  const [key, next] = [hex(), await cluster.mint()];
  const url = `srt://127.0.0.1:9000?passphrase=${key}`;
  const settings = { media: { codec: "h264", fps: 10 }, sizes: ["portrait0"], result_s: 1 };
  const battle = await cluster.create({ ...settings, next });
  cluster.command(["host", battle, "--as", "ana", "--listen", "srt://127.0.0.1:9000"], { DUELCAST_STREAM_KEY: key });
  await sleep(1000);
  const sender = send(url);
  const read = (id) => cluster.call("GET", `battles/${id}`);
  if (!(await until(async () => (await read(battle)).feeding.length, 30_000))) throw new Error("no feed");
  await cluster.call("POST", `battles/${battle}/end`);
  await until(async () => (await read(battle)).phase === "ended", 10_000);

  /** A case's verdict on so many segments of the next battle. */
  async function judge(segments, spot) {
    // Segments are kept for 15 s, and on a busy machine decoding would fall further behind than that.
    const all = [];
    for (let index = 0; index < segments; index++) {
      await until(async () => (await read(next)).newest_index > index, 5000);
      all.push(await fetchTracks(cluster, next, index));
    }
    let seen = "";
    for (const tracks of all) {
      for (const value of await lumasOf(tracks, spot))
        seen += Math.abs(value - BREAK) < 15 ? "B" : Math.abs(value - ON_AIR) < 15 ? "a" : "_";
    }
    if (!seen.includes("a")) throw new Error(`the sender never came on the air: ${seen}`);
    const aired = seen.split("B").length - 1;
    return [aired === 0, `${aired / 10} s of the break were shown: ${seen} (B: break, a: on air, _: placeholder)`];
  }
  return { url, sender, createNext: () => cluster.create(settings, next), judge };
}
