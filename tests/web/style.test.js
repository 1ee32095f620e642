// A platform's style, judged from decoded pixels.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { Cluster } from "../support/cluster.js";
import { openPhone } from "./browser.js";

const logo = execFileSync("ffmpeg", "-v error -f lavfi -i color=lime:64x64 -frames:v 1 -f apng -".split(" "));
const STYLE = {
  panel: "strip",
  top_percent: 10,
  tile_shape: 0.75,
  colours: ["#ff0080", "#00c0ff"],
  background: "#200040",
  words: { "leads by {}": "领先 {}", "No video": "لا فيديو" },
  logo: logo.toString("base64"),
};

/** Runs in the page. Whether the picture has that colour at these shares of its width and height. */
function shows([x, y, colour]) {
  const video = document.querySelector("video");
  const canvas = new OffscreenCanvas(1, 1).getContext("2d");
  canvas.drawImage(video, x * video.videoWidth, y * video.videoHeight, 1, 1, 0, 0, 1, 1);
  return colour.every((value, channel) => Math.abs(canvas.getImageData(0, 0, 1, 1).data[channel] - value) < 40);
}

test("the picture has the style, fills a phone, and has its tiles where taps look for them", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start("--cell-size", "1");
  const settings = { style: STYLE, media: { codec: "h264", fps: 12 }, sizes: ["portrait1"], focuses: ["grid"] };
  const battle = await cluster.create(["Ana", "Bo"], settings);
  for (const [host, points] of Object.entries({ host0: 35_000, host1: 12_000 })) {
    await cluster.call("POST", `battles/${battle}/votes`, { id: crypto.randomUUID(), host, points });
  }
  const { browser, page } = await openPhone();
  t.after(() => browser.close());
  // Just high enough for the whole width, above two lines of words and two rows of buttons.
  await page.setViewportSize({ width: 390, height: 832 });
  await page.goto(`${cluster.edges[0]}/player/#battle=${battle}&token=${cluster.token({ role: "viewer", battle })}`);
  const sees = (...where) => page.waitForFunction(shows, where, { timeout: 10_000 });
  await sees(0.05, 0.125, [0, 255, 0]);
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/style.png` });
  await sees(0.5, 0.05, [32, 0, 64]);
  const stage = await page.locator("#stage").boundingBox();
  assert.equal(stage.width, 390);
  assert.ok(await page.locator("#leader").isHidden());
  const { x, y, width, height } = await page.locator('#tiles [data-seat="1"]').boundingBox();
  const [right, bottom] = [(x + width - 8) / stage.width, (y + height - stage.y) / stage.height];
  await sees(right, bottom - 0.015, [0, 192, 255]);
  await sees(right, bottom + 0.015, [32, 0, 64]);

  await cluster.call("PUT", `battles/${battle}/banner`, { text: "×2" });
  await sees(0.9, 0.125, [255, 214, 70]);
  await cluster.call("POST", `battles/${battle}/close`);
  await sees(0.42, 0.168, [255, 0, 128]);
  await sees(0.68, 0.168, [0, 48, 64]);

  // On a shorter phone, the picture gives way only to the controls and the two lines of words.
  // The column of signs limits it at the first height, and the words and the row of vote buttons at the second.
  for (const [height, least] of [
    [720, 342],
    [664, 322],
  ]) {
    await page.setViewportSize({ width: 390, height });
    await page.waitForFunction((wanted) => innerHeight === wanted, height);
    assert.ok((await page.locator("#stage").boundingBox()).width >= least, `at 390x${height}`);
  }
});
