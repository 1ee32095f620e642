// The sound of H.264 segments, as ffmpeg decodes it. Its hosts play the soft tune of `duelcast host`.
import { spawnSync } from "node:child_process";
import { type Check, type Content, groupBy } from "../history.ts";
import { isBridge } from "../wire.ts";

const FRAME = 1024;
// The tune bends by under 60 from one sample to the next, and a click by about its height.
const SHARPEST_BEND = 400;

function decode(init: string, run: Content[]) {
  const input = Buffer.concat([init, ...run.map(({ sound }) => sound)].map((text) => Buffer.from(text, "base64")));
  const { stdout } = spawnSync("ffmpeg", "-v error -xerror -f mp4 -i - -f s16le -".split(" "), {
    input,
    maxBuffer: Infinity,
  });
  return new Int16Array(new Uint8Array(stdout ?? []).buffer);
}

export const soundChecks: Record<string, Check> = {
  sound: {
    applies: (plan) => plan.codec === "h264",
    run(history, expect) {
      const pictures = [...history.contents.values()].filter((content) => !isBridge(content));
      for (const [battle, contents] of groupBy(pictures, (content) => content.battle)) {
        // Runs of consecutive indexes, from whichever layouts and mixers.
        const runs: Content[][] = [];
        for (const content of contents.sort((a, b) => a.cut.index - b.cut.index)) {
          const last = runs.at(-1)?.at(-1);
          if (last?.cut.index === content.cut.index)
            expect(last.sound === content.sound, content.at, { battle, differs: last.cut.index });
          else if (last?.cut.index === content.cut.index - 1) runs.at(-1)?.push(content);
          else runs.push([content]);
        }
        const init = history.all("init").find((each) => each.battle === battle && each.size === "sound")?.data ?? "";
        const frameOf = (index: number) => Math.floor((index * history.media(battle).segment_ms * 48) / FRAME);
        let loudest = 0;
        for (const run of runs) {
          const [{ at, cut }, samples] = [run[0], decode(init, run)];
          let bend = 0;
          for (let place = FRAME; place < samples.length; place++) {
            bend = Math.max(bend, Math.abs(samples[place] - 2 * samples[place - 1] + samples[place - 2]));
            loudest = Math.max(loudest, samples[place]);
          }
          const length = (frameOf(cut.index + run.length) - frameOf(cut.index)) * FRAME;
          expect(samples.length === length && bend <= SHARPEST_BEND, at, {
            battle,
            index: cut.index,
            samples: samples.length,
            length,
            bend,
          });
        }
        expect(loudest > 1000, contents[0].at, { battle, loudest });
      }
    },
  },
};
