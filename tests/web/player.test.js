// The web player on a real cluster, judged from decoded pixels.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Cluster } from "../support/cluster.js";
import { bigSeatIs, makeBig, openPhone, recordFrames } from "./browser.js";

const NAMES = ["Amber", "<b>Blue</b>", "Cedar"];
// Light enough for two cores.
const LIGHT = { media: { codec: "h264", fps: 10 }, sizes: ["portrait0", "portrait1"], result_s: 3 };

const cluster = new Cluster();
let browser;
let page;
let battle;
const errors = [];

async function startBattle() {
  const id = await cluster.create(NAMES, LIGHT);
  for (const number of NAMES.keys()) cluster.feed(id, number);
  return id;
}

before(async () => {
  await cluster.start();
  battle = await startBattle();
  ({ browser, page } = await openPhone());
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(
    `${cluster.edges[0]}/player/#battle=${battle}&token=${cluster.token({ role: "viewer", room: "room1" })}`,
  );
  await page.evaluate(recordFrames);
});

after(async () => {
  await browser?.close();
  await cluster.stop();
  assert.deepEqual(errors, []);
});

test("a viewer starts with its own room's host big, and names stay text", async () => {
  await bigSeatIs(page, 1);
  assert.deepEqual(await page.locator("#votes button").allTextContents(), NAMES);
});

test("a tapped host is big in the next frame, and stays so until the real picture has come", async () => {
  const seen = await page.$eval('#tiles [data-seat="0"]', async (tile) => {
    const preview = document.getElementById("preview");
    const reds = [];
    tile.click();
    while ((await new Promise(requestAnimationFrame)) && !preview.hidden) {
      // The moving square can cover one of them.
      const pixels = [0.2, 0.5, 0.8].map(
        (share) =>
          preview.getContext("2d").getImageData(share * preview.width, (0.2 + share / 2) * preview.height, 1, 1).data,
      );
      reds.push(pixels.some(([red, , blue]) => red > blue + 60));
    }
    return reds;
  });
  assert.ok(seen.length > 0 && seen.every(Boolean), `${seen}`);
  await bigSeatIs(page, 0);
});

test("50 switches leave no gap in the buffer, with a mixer and an edge killed on the way", async (t) => {
  const waits = [];
  for (let count = 0; count < 50; count++) {
    if (count === 15) await cluster.killBusiest("mixer", battle);
    if (count === 30) await cluster.killBusiest("edge", battle);
    await page.waitForTimeout((count * 137) % 500);
    waits.push(await makeBig(page, (count + 2) % NAMES.length));
  }
  const frames = await page.evaluate(() => window.frames_shown);
  assert.deepEqual([...new Set(frames.map((frame) => frame.ranges))], [1]);
  assert.ok(frames.every((frame, i) => i === 0 || frame.mediaTime > frames[i - 1].mediaTime));
  waits.sort((a, b) => a - b);
  t.diagnostic(`tap to picture: median ${waits[25].toFixed(3)} s, worst ${waits[49].toFixed(3)} s`);
});

test("votes count, the lead is followed, the result shows, and the next battle follows", async () => {
  await makeBig(page, 1);
  await page.tap("#leader");
  for (let count = 0; count < 3; count++) await page.tap('#votes button[data-seat="2"]');
  await page.getByText("Your votes: 3").waitFor();
  await bigSeatIs(page, 2);
  await makeBig(page, 0);
  assert.match(await page.textContent("#notice"), /Your votes: 3/, "a switch must not erase the votes' answer");

  const next = await startBattle();
  await cluster.call("POST", `battles/${battle}/close`);
  await page.getByText("Cedar wins with 3").waitFor();
  await cluster.call("POST", `battles/${battle}/end`, { next });
  await page.getByText(/\d:\d\d left/).waitFor();
  await bigSeatIs(page, 1);
});

test("a spectator gets the picture and no buttons to vote", async () => {
  const other = await cluster.create(["Elm", "Fern"], { media: { codec: "h264", fps: 10 } });
  await page.goto("about:blank");
  const token = cluster.token({ role: "spectator", battle: other });
  await page.goto(`${cluster.edges[0]}/player/#battle=${other}&token=${token}`);
  await page.waitForSelector("#tiles button");
  assert.equal(await page.locator("#votes button").count(), 0);
});

test("a bad token is named as the cause", async () => {
  await page.goto("about:blank");
  await page.goto(
    `${cluster.edges[0]}/player/#battle=${battle}&token=${cluster.token({ role: "viewer", battle, exp: 1 })}`,
  );
  await page.getByText("This link has expired").waitFor();
});
