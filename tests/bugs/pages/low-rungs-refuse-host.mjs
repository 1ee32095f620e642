#!/usr/bin/env node
// A battle's top rung is 400 kbit/s, and a host's 720p camera films ffmpeg's moving test picture. Her page must make chunks that fit.
// CASE=grainy: default media, and the heavy grain of a dark room. CONTROL=1: `duelcast host` sends the same video to the same battle.
import { execFileSync } from "node:child_process";
import { CONTROL, main, sleep } from "./lab.mjs";

await main(async (lab) => {
  const [grainy, film] = [process.env.CASE === "grainy", `${lab.folder}/film.y4m`];
  const source = `testsrc2=s=1280x720:r=30:d=1${grainy ? ",noise=alls=40:allf=t" : ""}`;
  execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", source, "-pix_fmt", "yuv420p", film]);
  const media = { codec: "h264", ...(grainy ? {} : { rungs_kbit: [150, 200, 300, 400] }) };
  const id = await lab.create(["Ana", "Bo"], { sizes: ["portrait0"], media });
  let page;
  if (CONTROL) lab.feed(id, "ana", "--video", film);
  else {
    const browser = await lab.browser([`--use-file-for-fake-video-capture=${film}`]);
    page = await lab.open(browser, "host", id, lab.token({ role: "host", sub: "ana" }));
    await page.tap("#live");
  }
  await sleep(10_000);
  let onAir = 0;
  for (let look = 0; look < 20; look++) {
    await sleep(500);
    onAir += (await lab.read(id)).feeding.length;
  }
  const words = page ? `, and the page says "${(await page.words()).notice}"` : "";
  return [onAir >= 18, `after 10 s she was on the air in ${onAir} of 20 looks${words}`];
});
