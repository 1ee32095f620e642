// H.264 segments, as ffmpeg decodes them. The geometry and colours are those of docs/media.md.
import { spawnSync } from "node:child_process";
import { type Check, type Content, groupBy, type History } from "../history.ts";
import { formName, isBridge } from "../wire.ts";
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
  // The other host's inset takes the last third of the strip's row.
  const filter = `crop=2:2:${even((width * 2) / 3) - 6}:${height - 8},scale=1:1:in_color_matrix=bt709`;
  const options =
    "-v error -threads 1 -filter_threads 1 -xerror -err_detect explode -f mp4 -i - -fps_mode passthrough -enc_time_base -1 -pix_fmt rgb24 -f rawvideo".split(
      " ",
    );
  const input = Buffer.concat(
    [init, ...contents.map(({ fragment }) => fragment)].map((text) => Buffer.from(text, "base64")),
  );
  const { stdout, stderr, error } = spawnSync("ffmpeg", [...options, "-vf", filter, "-"], { input });
  return { pixels: [...(stdout ?? [])], complaint: `${error ?? ""}${stderr ?? ""}` };
}

/** The sum of the durations in a fragment's track run. */
function duration(fragment: Buffer) {
  const [header, run] = [fragment.indexOf("tfhd") + 4, fragment.indexOf("trun") + 4];
  if (header < 4 || run < 4) return undefined;
  const sizeOf = (flags: number, ...fields: number[]) => 4 * fields.filter((field) => flags & field).length;
  const [headerFlags, flags, samples] = [header, run, run + 4].map((at) => fragment.readUInt32BE(at));
  if (!(flags & 0x100))
    return headerFlags & 8 ? samples * fragment.readUInt32BE(header + 8 + sizeOf(headerFlags, 1, 1, 2)) : undefined;
  const [first, step] = [run + 8 + sizeOf(flags, 1, 4), sizeOf(flags, 0x100, 0x200, 0x400, 0x800)];
  return Array.from({ length: samples }, (_, n) => fragment.readUInt32BE(first + n * step)).reduce((a, b) => a + b, 0);
}

const sampleCount = (fragment: Buffer) => fragment.readUInt32BE(fragment.indexOf("trun") + 8);

function decodeTime(fragment: Buffer) {
  const box = fragment.indexOf("tfdt");
  if (box < 0) return undefined;
  return fragment[box + 4] === 1 ? Number(fragment.readBigUInt64BE(box + 8)) : fragment.readUInt32BE(box + 8);
}

export const videoChecks: Record<string, Check> = {
  video: {
    applies: (plan) => plan.codec === "h264",
    run(history, expect) {
      // A rendition has holes wherever nobody watched it, so this also shows that plain segments decode alone.
      for (const [key, contents] of groupBy(
        history.contents.values(),
        (content) => `${content.battle} ${formName(content)}`,
      )) {
        const { pixels, complaint } = decode(
          history,
          contents.sort((a, b) => a.cut.index - b.cut.index),
        );
        for (const content of contents) {
          const { battle, layout, cut, fragment, at } = content;
          const bytes = Buffer.from(fragment, "base64");
          const length = 3 * (isBridge(content) ? sampleCount(bytes) : frameCount(history, content));
          const colours = pixels.splice(0, length);
          const rightSeat =
            isBridge(content) ||
            colours.every((value, place) => Math.abs(value - SEAT_COLOURS[layout.focus - 1][place % 3]) < 40);
          const ticks = history.media(battle).segment_ms * 90;
          const time = [decodeTime(bytes), duration(bytes)];
          const onTime = time[0] === cut.index * ticks && time[1] === ticks;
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
