#!/usr/bin/env tests/bugs/clients/in-namespace
// Hosts of four default H.264 battles send a steady 30 frames/s whose brightness numbers the frames. They start a segment apart. A recording at
// 30 frames/s must show each frame once. CONTROL=1: segments of 300 ms, which hold a whole number of frames.
import { Cluster, control, main, run, sleep } from "./lab.mjs";

main(async () => {
  const cluster = await Cluster.up({ size: 1, edges: 1, mixers: 1 });
  const clip = `${cluster.folder}/count.y4m`;
  await run("ffmpeg", [
    "-f",
    "lavfi",
    "-i",
    "color=size=64x64:rate=30,geq=lum='30+20*mod(N,10)':cb=128:cr=128",
    "-t",
    "2",
    clip,
  ]);
  const seen = await Promise.all(
    [0, 1, 2, 3].map(async (n) => {
      const id = await cluster.create({ media: { codec: "h264", ...(control && { segment_ms: 300 }) } });
      await sleep(500 + 250 * n);
      cluster.command(["host", id, "--as", "ana", "--video", clip]);
      await sleep(6000);
      const file = `${cluster.folder}/${n}.mp4`;
      const recorder = cluster.command(["record", id, file, "--layout", "seat0.portrait0"]);
      await sleep(8000);
      recorder.kill("SIGINT");
      await recorder.done;
      const words = [
        "-i",
        file,
        "-an",
        "-vsync",
        "0",
        "-vf",
        "crop=2:2:100:250",
        "-f",
        "rawvideo",
        "-pix_fmt",
        "yuv420p",
        "-",
      ];
      const numbers = [...(await run("ffmpeg", words, { encoding: "buffer" })).stdout]
        .filter((_, at) => at % 6 === 0)
        .map((y) => Math.round((y - 30) / 20));
      if (numbers.length < 200) throw new Error("the recording is too short");
      const steps = numbers.slice(1).map((number, at) => (number - numbers[at] + 10) % 10);
      console.log(steps.slice(0, 90).join(""));
      return [steps.filter((step) => step === 0).length, steps.filter((step) => step === 2).length, steps.length];
    }),
  );
  return [
    seen.every(([twice, dropped]) => Math.min(twice, dropped) < 8),
    `frames shown twice/dropped/in all: ${seen.map((each) => each.join("/")).join(", ")}`,
  ];
});
