// H.264 segments, as ffmpeg decodes them. The geometry and colours are those of docs/media.md.
import { spawnSync } from "node:child_process";
import { type Check, type Content, groupBy, type History } from "../history.ts";
import { layoutName } from "../wire.ts";
import { frameCount } from "./pictures.ts";

const SEAT_COLOURS = [
  [220, 40, 40],
  [40, 100, 230],
];
const PORTRAITS = [
  [288, 512],
  [360, 640],
];
const even = (length: number) => 2 * Math.floor(length / 2);

/** Gives the colour of the big tile's strip in each frame, or ffmpeg's complaint. */
function decode(history: History, contents: Content[]) {
  const [{ battle, layout }] = contents;
  const init = history.all("init").find((each) => each.battle === battle && each.size === layout.size)?.data ?? "";
  const [width, height] = PORTRAITS[layout.size];
  const panel = even(height / 6);
  const filter = `crop=2:2:${width - 4}:${panel + even(((height - panel) * 3) / 4) - 8},scale=1:1:in_color_matrix=bt709`;
  const options =
    "-v error -threads 1 -filter_threads 1 -xerror -err_detect explode -f mp4 -i - -fps_mode passthrough -pix_fmt rgb24 -f rawvideo".split(
      " ",
    );
  const input = Buffer.concat(
    [init, ...contents.map(({ fragment }) => fragment)].map((text) => Buffer.from(text, "base64")),
  );
  const { stdout, stderr, error } = spawnSync("ffmpeg", [...options, "-vf", filter, "-"], { input });
  return { pixels: [...(stdout ?? [])], complaint: `${error ?? ""}${stderr ?? ""}` };
}

function decodeTime(fragment: Buffer) {
  const box = fragment.indexOf("tfdt");
  if (box < 0) return undefined;
  return fragment[box + 4] === 1 ? Number(fragment.readBigUInt64BE(box + 8)) : fragment.readUInt32BE(box + 8);
}

export const videoChecks: Record<string, Check> = {
  video: {
    applies: (plan) => plan.codec === "h264",
    run(history, expect) {
      // A rendition has holes wherever nobody watched it, so this also shows that segments decode alone.
      for (const [key, contents] of groupBy(
        history.contents.values(),
        ({ battle, layout }) => `${battle} ${layoutName(layout)}`,
      )) {
        const { pixels, complaint } = decode(
          history,
          contents.sort((a, b) => a.cut.index - b.cut.index),
        );
        for (const content of contents) {
          const { battle, layout, cut, fragment, at } = content;
          const length = 3 * frameCount(history, content);
          const colours = pixels.splice(0, length);
          const rightSeat = colours.every(
            (value, place) => Math.abs(value - SEAT_COLOURS[layout.focus - 1][place % 3]) < 40,
          );
          const time = decodeTime(Buffer.from(fragment, "base64"));
          const onTime = time === cut.index * history.media(battle).segment_ms * 90;
          expect(!complaint && colours.length === length && rightSeat && onTime, at, {
            key,
            index: cut.index,
            complaint,
            colours,
            time,
          });
        }
        if (pixels.length > 0) expect(false, contents[0].at, { key, extraFrames: pixels.length / 3 });
      }
    },
  },
};
