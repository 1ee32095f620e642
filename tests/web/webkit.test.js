// The iPhones' path through the player, in WebKitGTK, judged from decoded pixels.
import assert from "node:assert/strict";
import { test } from "node:test";
import { isolate } from "../bugs/lab/process.mjs";
import { Cluster, until } from "../support/cluster.js";
import { openWebKit } from "./webkit.js";

isolate();

/** Runs in the page. Whether the big tile has the red test picture of seat 0, or the blue one of seat 1. */
function bigSeatIs(seat) {
  const canvas = Object.assign(document.createElement("canvas"), { width: 9, height: 16 }).getContext("2d");
  canvas.drawImage(document.querySelector("video"), 0, 0, 9, 16);
  // The moving square can cover one of them.
  const pixels = [1, 4, 7].map((x) => canvas.getImageData(x, 4 + x / 2, 1, 1).data);
  return pixels.filter(([red, , blue]) => (seat === 0 ? red - blue : blue - red) > 60).length >= 2;
}

test("WebKit plays through ManagedMediaSource, switches, votes and shows the result", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  const [webKit] = await Promise.all([openWebKit(), cluster.start("--cell-size", "1")]);
  t.after(() => webKit.close());
  const settings = { media: { codec: "h264", fps: 8 }, sizes: ["portrait0"], result_s: 60 };
  const battle = await cluster.create(["Ana", "Bo"], settings);
  for (const number of [0, 1]) cluster.feed(battle, number);
  const token = cluster.token({ role: "viewer", room: "room1" });
  await webKit.goto(`${cluster.edges[0]}/player/#battle=${battle}&token=${token}`);
  assert.ok(await webKit.evaluate(() => "ManagedMediaSource" in window));

  async function playsWithBig(seat) {
    await webKit.waitFor(`seat ${seat} to be big`, bigSeatIs, seat);
    const played = () => {
      const { played } = document.querySelector("video");
      return Array.from(played, (_, i) => played.end(i) - played.start(i)).reduce((sum, each) => sum + each, 0);
    };
    const before = await webKit.evaluate(played);
    await until("a second of video", async () => (await webKit.evaluate(played)) > before + 1, 60_000);
  }
  // The page draws its buttons anew as the battle goes on, so each is found and clicked in one step.
  const tap = (selector) =>
    webKit.waitFor(selector, (one) => [document.querySelector(one)].some((it) => it && !it.click()), selector);
  const sees = (words) =>
    webKit.waitFor(words, (wanted) => document.getElementById("words").textContent.includes(wanted), words);

  await playsWithBig(1);
  for (const seat of [0, 1]) {
    await tap(`#tiles [data-seat="${seat}"][aria-label^="Make"]`);
    await playsWithBig(seat);
  }
  for (let count = 0; count < 3; count++) await tap('#votes [data-seat="0"]:enabled');
  await sees("Your votes: 3");
  await cluster.call("POST", `battles/${battle}/close`);
  await sees("Ana wins with 3");
  assert.equal(await webKit.evaluate(() => document.querySelector("video").error), null);
});
