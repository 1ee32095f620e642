// The player's page on every screen, in another language, and in a browser that is too old for it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { Cluster, until } from "../support/cluster.js";
import { newPage, openPhone } from "./browser.js";

const LIGHT = { media: { codec: "h264", fps: 4 }, sizes: ["portrait0", "landscape0"] };
const SIX = ["Alexandra", "Alexander", "Alexandria Wolfeschlegelstein-Hausen the Third", "ليلى", "Alexei", "Alexis"];
const SCREENS = "320x568 360x640 375x553 390x664 390x844 412x915 568x320 844x390 768x1024 1280x720".split(" ");

const cluster = new Cluster();
let browser;
let page;
let errors;

const visit = (id, more = "") =>
  page.goto(
    `${cluster.edges[0]}/player/#battle=${id}&token=${cluster.token({ role: "viewer", room: "room0" })}${more}`,
  );
const takeDown = (id) => cluster.call("POST", `battles/${id}/take-down`);

/** Every phrase in Arabic letters, and half as long again. */
function longArabic() {
  const { words } = JSON.parse(readFileSync(new URL("../../web/words.json", import.meta.url), "utf8"));
  const stretch = (part) => (part[0] === "{" ? part : "كلمات".repeat(4).slice(0, 1.5 * part.length));
  const translated = Object.keys(words).map((phrase) => [phrase, phrase.replace(/{\w+}|[a-z]+/gi, stretch)]);
  const language = { lang: "ar", dir: "rtl", words: Object.fromEntries(translated) };
  return `&words=${encodeURIComponent(`data:,${encodeURIComponent(JSON.stringify(language))}`)}`;
}

/** Runs in the page. Names each part that is cut, is off the screen, or lies over another. */
function flaws() {
  const parts = [
    ...document.querySelectorAll("#stage, #status, #notice, nav button, #votes button, #trouble, #play, #battle"),
  ];
  const boxes = parts.filter((part) => !part.hidden).map((part) => [part, part.getBoundingClientRect()]);
  const name = (part) => part.id || `seat ${part.dataset.seat}`;
  const shared = (a, b, from, to) => Math.min(a[to], b[to]) - Math.max(a[from], b[from]) > 0.5;
  return boxes.flatMap(([part, box], place) => {
    const outside = Math.min(box.left, box.top, innerWidth - box.right, innerHeight - box.bottom) < -0.5;
    const cut = part.id !== "play" && (part.scrollWidth > part.clientWidth + 1 || part.scrollHeight > box.height + 3);
    const small = part.matches("button") && Math.min(box.width, box.height) < 43.5;
    const covers = ([other, its]) =>
      !part.contains(other) && shared(box, its, "left", "right") && shared(box, its, "top", "bottom");
    const covered = boxes.slice(place + 1).filter(covers);
    const faults = [outside && "is off the screen", cut && "is cut", small && "is too small"].filter(Boolean);
    return [...faults, ...covered.map(([other]) => `meets ${name(other)}`)].map((fault) => `${name(part)} ${fault}`);
  });
}

async function fitsEveryScreen(what) {
  for (const screen of SCREENS) {
    const [width, height] = screen.split("x").map(Number);
    await page.setViewportSize({ width, height });
    await page.waitForFunction((wanted) => `${innerWidth}x${innerHeight}` === wanted, screen);
    if (process.env.SCREENSHOTS) {
      await page.waitForTimeout(1200);
      await page.screenshot({ path: `${process.env.SCREENSHOTS}/${what}-${screen}.png` });
    }
    assert.deepEqual(await page.evaluate(flaws), [], `${what} at ${screen}`);
  }
}

async function saysNothingInEnglish() {
  const said = await page.$$eval("[id]", (parts) => parts.flatMap((part) => [part.textContent, part.title]));
  const labels = await page.$$eval("[aria-label]", (parts) => parts.map((part) => part.ariaLabel));
  assert.doesNotMatch([...said, ...labels].join(), /[a-z]/i);
}

before(async () => {
  await cluster.start("--cell-size", "1");
  ({ browser } = await openPhone());
});

beforeEach(async () => {
  [page, errors] = [await newPage(browser), []];
  page.on("pageerror", (error) => errors.push(error));
});

afterEach(async () => {
  await page.close();
  assert.deepEqual(errors, []);
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

test("with two hosts or six, nothing lies over anything else on any screen, and a reload keeps the view", async () => {
  for (const hosts of [2, 6]) {
    const id = await cluster.create(SIX.slice(0, hosts), LIGHT);
    await visit(id);
    await page.tap('#votes [data-seat="1"]');
    await page.getByText("Your votes: 1").waitFor();
    await page.tap("#grid");
    await page.waitForFunction((key) => key in sessionStorage, `duelcast.focus.${id}`);
    await page.reload();
    await page.waitForSelector('#grid[aria-pressed="true"]');
    await page.waitForSelector("#votes button");
    await fitsEveryScreen(`hosts${hosts}`);
    await takeDown(id);
  }
});

test("in a long language from right to left, no word is English, and all of its bad news fits at once", async () => {
  const names = ["ليلى", "نور", "سلمى", "هدى", "ريم", "دانة"];
  const teams = [0, 1].map((n) => ({ id: `team${n}`, name: `فريق ${n}`, hosts: [0, 2, 4].map((i) => `host${i + n}`) }));
  const id = await cluster.create(names, { ...LIGHT, teams });
  await cluster.call("POST", `battles/${id}/votes`, { id: randomUUID(), host: "host0", points: 1_234_567 });
  let dark = false;
  await page.routeWebSocket(/watch/, (socket) => {
    const server = socket.connectToServer();
    server.onMessage((message) => dark || socket.send(message));
  });
  await visit(id, longArabic());
  await page.waitForSelector('html[lang="ar"][dir="rtl"]');
  await page.tap('#votes [data-seat="1"]');
  await page.waitForSelector("#notice:not(:empty)");
  await page.waitForFunction(() => document.querySelector("video").played.length > 0);
  const counted = await page.textContent("#notice");
  dark = true;
  await page.tap('#votes [data-seat="0"]');
  await page.evaluate(() => document.querySelector("video").pause());
  await page.waitForSelector("#trouble:not(:empty)");
  await until("the late vote", async () => (await page.textContent("#notice")) !== counted);
  await fitsEveryScreen("arabic");

  await saysNothingInEnglish();
  const [left, right] = await page.$$eval("#votes button", (all) => all.map((each) => each.getBoundingClientRect().x));
  assert.ok(left < right, "a vote button is on the side of its host's tile");
  await takeDown(id);
});

test("the hosts' page speaks that language too, and fits", async () => {
  const id = await cluster.create(["ليلى", "نور"], LIGHT);
  const token = cluster.token({ role: "host", battle: id, sub: "host0" });
  await page.goto(`${cluster.edges[0]}/host/#battle=${id}&token=${token}${longArabic()}`);
  await page.waitForSelector('html[dir="rtl"] #battle:not(:empty)');
  await saysNothingInEnglish();
  await fitsEveryScreen("host");
  await takeDown(id);
});

test("a vote counts that is tapped on the picture's last moment of voting time", async () => {
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, start: "manual", voting_s: 2 });
  await page.addInitScript(() => {
    const messages = import("/player/client/messages.js");
    window.WebSocket = class extends WebSocket {
      constructor(url) {
        super(url);
        // It holds the picture in the last segment that has time, and taps once the one without has been taken.
        this.addEventListener("message", async ({ data }) => {
          const { segment } = (await messages).decode(data);
          if (segment?.phase !== "voting" || segment.countdown > 0 || window.tapped) return;
          window.tapped = true;
          const currentTime = { get: () => (segment.index - 0.5) * 0.25, set() {} };
          Object.defineProperties(document.querySelector("video"), { currentTime });
          // The page's clocks stand still meanwhile, however long a busy machine takes to draw.
          const clocks = [performance, Date].map((clock) => ({ clock, now: clock.now, at: clock.now() }));
          for (const { clock, at } of clocks) clock.now = () => at;
          for (let frame = 0; frame < 2; frame++) await new Promise(requestAnimationFrame);
          window.saidThen = document.getElementById("status").textContent;
          document.querySelector("#votes button").click();
          for (const { clock, now } of clocks) clock.now = now;
        });
      }
    };
  });
  await visit(id);
  await page.waitForFunction(() => document.querySelector("video").played.length > 0);
  await cluster.call("POST", `battles/${id}/start`);
  assert.match(await (await page.waitForFunction(() => window.saidThen)).jsonValue(), /^0:01 left/);
  await page.getByText("Counted for Ana").waitFor();
  await takeDown(id);
});

/** Runs in the page, whose time then runs out while it draws nothing. */
function passZero() {
  const [now, wallNow] = [performance.now.bind(performance), Date.now];
  [performance.now, Date.now] = [() => now() + 200_000, () => wallNow() + 200_000];
}

const pointsOfAna = async (id) => (await cluster.call("GET", `battles/${id}`)).hosts[0].points;

test("a tap between zero and the page's next frame counts", async () => {
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, voting_s: 120 });
  await visit(id);
  await page.locator("#votes button:enabled").first().waitFor();
  await page.evaluate(`(${passZero})(); document.querySelector("#votes button").click();`);
  await until("her vote", async () => (await pointsOfAna(id)) === 1, 10_000);
  await takeDown(id);
});

test("a finger that came down while the clock showed time counts, though it lifts after zero", async () => {
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, voting_s: 120 });
  await visit(id);
  await page.locator("#votes button:enabled").first().waitFor();
  const { x, y } = await page.locator("#votes button").first().boundingBox();
  const screen = await page.context().newCDPSession(page);
  await screen.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [{ x: x + 30, y: y + 20 }] });
  await page.evaluate(passZero);
  await page.getByText("Time is up").waitFor();
  await screen.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
  await until("her vote", async () => (await pointsOfAna(id)) === 1, 10_000);
  await takeDown(id);
});

test("the first picture needs only the page and one call", async () => {
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  const token = cluster.token({ role: "viewer", room: "room0" });
  // The edge leaves out a picture that is late, as on a busy machine, so the page gets an answer that has one.
  const json = await until("a picture", async () => {
    const answer = await (
      await fetch(`${cluster.edges[0]}/v1/battles/${id}/edges?opening=portrait&token=${token}`)
    ).json();
    return answer.picture && answer;
  });
  await page.route("**/edges?opening=portrait&*", (route) => route.fulfill({ json }));
  await page.addInitScript(() => Object.assign(AbortSignal, { timeout: () => undefined }));
  await page.route(/\.(js|css|mp4)|battles\/\w+\?/, () => {});
  // The player's script never comes, and the page may count as loading until then.
  await page.goto(`${cluster.edges[0]}/player/#battle=${id}&token=${token}`, { waitUntil: "commit" });
  await page.waitForFunction(() => document.querySelector("video")?.readyState >= 2);
  await takeDown(id);
});

test("a browser that lacks a function says so, and plays HLS if it can", async () => {
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await page.addInitScript(() => delete Array.prototype.findLast);
  await visit(id);
  await page.getByText("This browser cannot run the player").waitFor();
  await page.getByText("Watch without voting").tap();
  await page.waitForFunction(() => document.querySelector("video").videoWidth > 0);

  await page.close();
  page = await newPage(browser);
  await page.addInitScript(() => {
    for (const name of ["MediaSource", "AbortSignal"]) delete window[name];
    HTMLMediaElement.prototype.canPlayType = () => "";
  });
  await visit(id);
  await page.getByText("This browser cannot run the player").waitFor();
  assert.ok(await page.locator("#play").isHidden());
  await takeDown(id);
});
