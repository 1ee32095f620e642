#!/usr/bin/env node
// A camera's badly sized vendor SEI message shares its NAL unit with a sound timing message. CONTROL=1 sizes it rightly.
import("./lab.mjs").then(({ main, CONTROL, cat, chunkOf, encode, ffmpeg, range, readSegment, sleep }) =>
  main(async (lab) => {
    await lab.up({ edge: 1, relay: 1, mixer: 1, stage: 1, tally: 1 });
    const frames = encode({ frames: 6, source: "color=c=0x20e020", x264: "pic-struct=1" }).map((frame) =>
      frame.map((unit) =>
        (unit[0] & 31) === 6 && unit[1] === 1
          ? cat(unit.subarray(0, -1), [5, CONTROL ? 20 : 60], Buffer.alloc(20, 65), [128])
          : unit,
      ),
    );
    const battle = await lab.battle(2, { media: { codec: "h264" } }),
      host = (await lab.host(battle, "h0")).feed(chunkOf(frames));
    await sleep(3000);
    const init = (await lab.must("GET", `battles/${battle}/init/portrait0.mp4`)).data;
    const { video } = readSegment((await lab.must("GET", `battles/${battle}/segments/seat0.portrait0/newest`)).data);
    const rgb = ffmpeg(
      ["-i", "-", "-frames:v", "1", "-vf", "scale=16:16", "-pix_fmt", "rgb24", "-f", "rawvideo", "-"],
      Buffer.concat([init, video]),
    );
    const green = range(256).filter((i) => rgb[3 * i + 1] > 170 && rgb[3 * i] < 90 && rgb[3 * i + 2] < 90).length;
    return [
      green > 100,
      `the chunks got code ${host.answers.at(-1).code}, and the host's green fills ${green} of 256 squares`,
    ];
  }),
);
