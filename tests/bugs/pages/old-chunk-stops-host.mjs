#!/usr/bin/env node
// A live host, 400 ms away, follows from a battle with 1 s segments and a top rung of 4,000 kbit/s to one with 250 ms segments and the
// default rungs, four times. She must stay live, and no chunk may be refused. CONTROL=1: all battles have the second kind of media.
import { execFileSync } from "node:child_process";
import { CONTROL, happens, main, sleep, until } from "./lab.mjs";

await main(async (lab) => {
  const film = `${lab.folder}/film.y4m`;
  execFileSync("ffmpeg", `-v error -f lavfi -i testsrc2=s=1280x720:r=30:d=1 -pix_fmt yuv420p ${film}`.split(" "));
  const browser = await lab.browser([`--use-file-for-fake-video-capture=${film}`, ...(await lab.slowPath(400))]);
  const mint = async () => (await lab.call("POST", "battle-ids")).id;
  const create = (round, id, next) => {
    const media = round % 2 || CONTROL ? { segment_ms: 250 } : { segment_ms: 1000, rungs_kbit: [300, 600, 1200, 4000] };
    return lab.create(
      ["Ana", "Bo"],
      { sizes: ["portrait0"], media: { codec: "h264", ...media }, result_s: 0, next },
      id,
    );
  };
  let [id, page] = [await mint()];
  for (let round = 0; round < 8; round++) {
    const next = await mint();
    await create(round, id, next);
    if (!page) await (page = await lab.open(browser, "host", id, lab.token({ role: "host", sub: "ana" }))).tap("#live");
    if (!(await happens(async () => (await lab.read(id)).feeding.length, 15_000)))
      return [false, `in battle ${round + 1} she is off the air for good: "${(await page.words()).notice}"`];
    if (round % 2 === 0) await sleep(16_000);
    await lab.call("POST", `battles/${id}/end`);
    await until("the end", async () => (await lab.read(id)).phase === "ended");
    id = next;
  }
  // A busy encoder may overshoot in any battle. The page keeps that chunk back, so no edge refuses it.
  const refusals = (await page.said("notice")).filter(({ text }) => /cannot(?!.*being made smaller)/.test(text));
  return [refusals.length === 0, `${refusals.length} chunks were refused ${refusals.map(({ text }) => text)}`];
});
