#!/usr/bin/env tests/bugs/clients/in-namespace
// A camera's badly sized vendor SEI message shares its NAL unit with a sound timing message. CONTROL=1 sizes it rightly.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { id, joined, Reader, u32, varint } from "../../../web/client/wire.js";
import { request } from "../lab/platform.mjs";
import { Cluster, control, main, sleep, until } from "./lab.mjs";

const [SEI, DELIMITER] = [6, 9];
const START_CODE = Buffer.of(0, 0, 1);
const ffmpeg = (words, input) => execFileSync("ffmpeg", ["-v", "error", "-nostdin", ...words.split(" ")], { input });
const sized = (bytes) => joined([varint(bytes.length), bytes]);

/** Six green frames, in each of which the vendor's message follows the timing. */
function chunk() {
  const stream = ffmpeg(
    "-f lavfi -i color=c=0x20e020:s=360x640:r=30 -frames:v 6 -pix_fmt yuv420p -c:v libx264 -threads 1 " +
      "-preset veryfast -x264-params keyint=999:scenecut=0:aud=1:pic-struct=1 -f h264 -",
  );
  const vendors = [[5, control ? 20 : 60], Buffer.alloc(20, 65), [128]];
  const frames = [];
  for (const text of stream.toString("latin1").split("\0\0\x01").slice(1)) {
    let unit = Buffer.from(text, "latin1");
    while (unit.at(-1) === 0) unit = unit.subarray(0, -1);
    const kind = unit[0] & 31;
    if (kind === DELIMITER) frames.push([]);
    else
      frames.at(-1).push(START_CODE, kind === SEI && unit[1] === 1 ? joined([unit.subarray(0, -1), ...vendors]) : unit);
  }
  const video = joined([varint(frames.length), ...frames.map((units) => sized(joined(units)))]);
  return joined([[1, 0], sized(video)]);
}

function videoOf(segment) {
  const reader = new Reader(segment.subarray(3));
  reader.varint();
  reader.take(2);
  for (let field = 0; field < 3; field++) reader.varint();
  reader.take(6);
  for (let counts = reader.varint(); counts > 0; counts--) reader.varint();
  // Its first track.
  reader.take(2);
  return reader.take(reader.varint());
}

main(async () => {
  const cluster = await Cluster.up({ edges: 1, mixers: 1, size: 1 });
  const [edge] = cluster.edges;
  const battle = await cluster.create({ media: { codec: "h264" } });
  const token = cluster.token({ role: "host", battle, sub: "ana" });
  const feed = Object.assign(new WebSocket(`${edge.replace("http", "ws")}/v1/feed?token=${token}`), {
    binaryType: "arraybuffer",
  });
  const heard = [];
  feed.onmessage = ({ data }) => heard.push(new Uint8Array(data));
  await once(feed, "open");
  feed.send(joined([[32], id(battle)]));
  if (!(await until(() => heard.some(([type]) => type === 34), 5000))) throw new Error("no feed");
  const bytes = sized(chunk());
  let number = 0;
  const send = () => feed.send(joined([[33], u32(++number), bytes]));
  send();
  setInterval(send, 500);
  await sleep(3000);

  const fetched = async (path) => {
    const reply = await request(`${edge}/v1/battles/${battle}/${path}`, { token: cluster.key });
    if (reply.status !== 200) throw new Error(`${path}: ${reply.status} ${reply.data}`);
    return reply.data;
  };
  const film = joined([await fetched("init/portrait0.mp4"), videoOf(await fetched("segments/seat0.portrait0/newest"))]);
  const rgb = ffmpeg("-i - -frames:v 1 -vf scale=16:16 -pix_fmt rgb24 -f rawvideo -", film);
  let green = 0;
  for (let at = 0; at < rgb.length; at += 3) green += rgb[at + 1] > 170 && rgb[at] < 90 && rgb[at + 2] < 90;
  const code = heard.findLast(([type]) => type === 35)[5];
  return [green > 100, `the chunks got code ${code}, and the host's green fills ${green} of 256 squares`];
});
