// Hosts who send their own H.264 to ingest nodes, by RTMP and SRT in turn, and dial again as OBS does.
import { start } from "../bugs/lab/process.mjs";
import { range, run, sleep } from "./util.mjs";

const FILM = "-f lavfi -i testsrc2=size=180x320:rate=15 -f lavfi -i sine=440:r=48000 -t 30",
  AS_OBS = "-c:v libx264 -preset veryfast -b:v 200k -g 30 -pix_fmt yuv420p -colorspace bt709 -c:a aac";

/** The first two hosts of each chain send until the load stops. */
export async function sendStreams({ cluster, play, dice }, chains) {
  const film = `${cluster.folder}/film.flv`;
  await run("ffmpeg", [...`${FILM} ${AS_OBS}`.split(" "), film]);
  for (const n of range(2 * chains)) {
    const key = cluster.token({ role: "host", room: `room${n >> 1}-${n % 2}`, sub: `h${n % 2}` });
    (async () => {
      for (; !play.over; await sleep(500)) {
        const node = dice.pick(cluster.all("ingest"));
        if (!(await cluster.ready(node))) continue;
        const to =
          n % 2 ? `mpegts srt://${node.address}:1937?streamid=${key}` : `flv rtmp://${node.address}:1935/live/${key}`;
        await start("ffmpeg", `-nostdin -v error -re -stream_loop -1 -i ${film} -c copy -f ${to}`.split(" ")).done;
      }
    })();
  }
}
