// Taps and votes in the web player, in Chromium with H.264. Prints its figures as one line of JSON.
// usage: node browser.js [SEGMENT_MS]
import { Cluster } from "../../tests/support/cluster.js";
import { bigSeatIs, makeBig, openPhone, recordFrames } from "../../tests/web/browser.js";

const NAMES = ["Ana", "Bo", "Cy", "Di"];
const ROUNDS = 40;

/** Runs in the page before its own scripts. It notes each segment's points, each vote, and each tap's first sight. */
function observe() {
  const seen = { points: [], votes: [], sights: [], touches: [] };
  window.seen = seen;
  const messages = import("/player/client/messages.js");
  window.WebSocket = class extends WebSocket {
    constructor(...words) {
      super(...words);
      this.addEventListener("message", async ({ data }) => {
        const { segment } = (await messages).decode(data);
        if (segment) seen.points.push([segment.index, segment.counts[0]]);
      });
    }
  };
  const nextFrame = () => new Promise(requestAnimationFrame);
  const note = async ({ target, timeStamp }) => {
    if (target.closest("#votes")) return void seen.votes.push(timeStamp);
    const clicked = performance.now();
    // The page draws before this looks, and what it has drawn is on the screen when the next frame begins.
    do await nextFrame();
    while (document.getElementById("preview").hidden);
    seen.sights.push(performance.now() - clicked);
    seen.touches.push((await nextFrame()) - timeStamp);
  };
  addEventListener("click", note, true);
}

const quantile = (values, share) => values.toSorted((a, b) => a - b)[Math.ceil(share * values.length) - 1];

async function measure(cluster, page) {
  const media = { codec: "h264", segment_ms: process.argv[2] && Number(process.argv[2]) };
  const battle = await cluster.create(NAMES, { media });
  const periodS = (await cluster.call("GET", `battles/${battle}`)).media.segment_ms / 1000;
  for (const number of NAMES.keys()) cluster.feed(battle, number);
  await page.addInitScript(observe);
  const token = cluster.token({ role: "viewer", room: "room0" });
  await page.goto(`${cluster.edges[0]}/player/#battle=${battle}&token=${token}`);
  await page.evaluate(recordFrames);
  await bigSeatIs(page, 0);

  const displays = [];
  // Uneven pauses meet every phase of a period.
  for (let round = 1; round <= ROUNDS; round++) {
    await page.waitForTimeout(100 + ((round * 137) % 500));
    displays.push(await makeBig(page, round % NAMES.length));
  }
  for (let round = 1; round <= ROUNDS; round++) {
    await page.tap('#votes button[data-seat="0"]');
    await page.waitForTimeout(100 + ((round * 137) % 500));
  }
  await page.waitForTimeout(3000);

  const [{ points, votes, sights, touches }, frames] = await page.evaluate(() => [window.seen, window.frames_shown]);
  const bars = votes.map((at, before) => {
    const [index] = points.find(([, count]) => count > before);
    return frames.find(({ mediaTime }) => mediaTime + 1e-3 >= index * periodS).at - at;
  });
  return {
    tap_to_first_sight_s: quantile(sights, 1) / 1000,
    touch_to_screen_median_s: quantile(touches, 0.5) / 1000,
    browser_tap_to_display_median_s: quantile(displays, 0.5),
    browser_tap_to_display_worst_s: quantile(displays, 1),
    vote_to_bar_median_s: quantile(bars, 0.5) / 1000,
  };
}

const cluster = await new Cluster().start();
const { browser, page } = await openPhone();
try {
  console.log(JSON.stringify(await measure(cluster, page)));
} finally {
  await browser.close();
  await cluster.stop();
}
