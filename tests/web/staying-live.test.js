// The web player through what befalls a phone, on a real cluster in a network of its own.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { BRIDGE } from "../../web/client/layouts.js";
import { decode } from "../../web/client/messages.js";
import { isolate } from "../bugs/lab/process.mjs";
import { Cluster, until } from "../support/cluster.js";
import { oneNameRecipe, startNginx } from "../support/nginx.js";
import { bigSeatIs, makeBig, newPage, openPhone, recordFrames, suspend } from "./browser.js";
import { Link } from "./link.js";

isolate();

const NAMES = ["Amber", "Blue"];
const SEGMENT_S = 0.25;
// Light enough for two cores.
const LIGHT = { media: { codec: "h264", fps: 10 }, sizes: ["portrait0", "portrait1", "landscape0"], result_s: 1 };

const cluster = new Cluster();
let link;
let browser;
let page;
let battle;
let errors;
let sockets;
let segments;

async function startBattle(settings = {}) {
  const id = await cluster.create(NAMES, { ...LIGHT, ...settings });
  for (const number of NAMES.keys()) cluster.feed(id, number);
  return id;
}

const fullNoise = () => randomBytes(90 * 160 * 1.5);
// It fills plain segments as well, with a seventh of the mixer's time. Taps in full noise take half a core.
const greyNoise = () =>
  Buffer.concat([randomBytes(90 * 160).map((byte) => 80 + (byte % 96)), Buffer.alloc(90 * 80, 128)]);

/** Writes a video that fills any rung, as the test picture does not. */
function noise(frame = fullNoise) {
  const frames = Array.from({ length: 10 }, () => [Buffer.from("FRAME\n"), frame()]);
  const path = join(cluster.folder, "noise.y4m");
  writeFileSync(path, Buffer.concat([Buffer.from("YUV4MPEG2 W90 H160 F10:1 Ip A1:1 C420\n"), ...frames.flat()]));
  return path;
}

const tokenFor = (key) => cluster.token({ role: "viewer", room: "room1" }, key);
const setAddress = (id, token) => page.evaluate((to) => location.assign(to), `#battle=${id}&token=${token}`);
const read = (id) => cluster.call("GET", `battles/${id}`);
const points = async (id) => (await read(id)).hosts.map((host) => host.points);
const vote = (seat) => page.tap(`#votes button[data-seat="${seat}"]`);
const bridges = () => segments.filter(({ focus }) => focus === BRIDGE).length;
const kbitOf = (some) =>
  Math.round(some.reduce((sum, { bytes }) => sum + bytes * 8, 0) / some.length / SEGMENT_S / 1e3);

async function sees(text, name) {
  await page.getByText(text).waitFor();
  if (name && process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });
}

async function open(id = battle, token = tokenFor(), edge = cluster.edges[0]) {
  await page.goto(`${edge}/player/#battle=${id}&token=${token}`);
  await page.waitForSelector("#tiles button");
  await page.evaluate(recordFrames);
}

async function playsOn() {
  const shown = await page.evaluate(() => window.frames_shown.length);
  await page.waitForFunction((before) => window.frames_shown.length > before + 5, shown);
}

/** Gives the seconds until the picture is within 2.5 s of the battle's newest cut. */
async function backToLive(id = battle) {
  const began = performance.now();
  await until("a live picture", async () => {
    const newest = (await read(id)).newest_index * SEGMENT_S;
    return newest - (await page.evaluate(() => window.frames_shown.at(-1)?.mediaTime)) < 2.5;
  });
  const seconds = (performance.now() - began) / 1000;
  await playsOn();
  return seconds.toFixed(1);
}

async function signal(name, isChosen) {
  for (const node of cluster.fleet.node.filter(isChosen)) {
    node.pid ??= JSON.parse(await cluster.admin(node, "status")).pid;
    process.kill(node.pid, name);
    if (name !== "SIGSTOP") delete node.pid;
  }
}

before(async () => {
  link = await Link.open();
  await cluster.start("--cell-size", "1");
  battle = await startBattle({ voting_s: 3000 });
  ({ browser } = await openPhone());
});

beforeEach(async () => {
  [page, errors, sockets, segments] = [await newPage(browser), [], [], []];
  page.on("pageerror", (error) => errors.push(error));
  page.on("websocket", (socket) => {
    sockets.push(socket.url());
    socket.on("framereceived", ({ payload }) => {
      if (payload[0] === 1) {
        const { layout, index } = decode(payload).segment;
        segments.push({ ...layout, index, bytes: payload.length });
      }
    });
  });
});

afterEach(async () => {
  await link.heal();
  await page.close();
  assert.deepEqual(errors, []);
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

test("on a link of 450 kbit/s it plays the lowest rung, on one connection", async (t) => {
  const noisy = await cluster.create(NAMES, { ...LIGHT, sizes: ["portrait0", "portrait1", "portrait2"] });
  const video = noise();
  for (const number of NAMES.keys()) cluster.feed(noisy, number, "--video", video);
  await link.impair("slow", cluster.edges);
  await open(noisy);
  await until("48 segments", () => segments.length >= 48);
  await backToLive(noisy);
  await cluster.call("POST", `battles/${noisy}/take-down`);
  t.diagnostic(`${kbitOf(segments)} kbit/s in sizes ${segments.map((s) => s.size)}`);
  assert.ok(segments.filter(({ size }) => size === 0).length > segments.length / 2);
  assert.deepEqual([sockets.length, bridges()], [1, 0]);
});

test("behind nginx on a link of 900 kbit/s it keeps to the rungs that fit, and its taps are served", async (t) => {
  const noisy = await cluster.create(NAMES, { ...LIGHT, sizes: ["portrait0", "portrait1", "portrait2"] });
  const video = noise(greyNoise);
  for (const number of NAMES.keys()) cluster.feed(noisy, number, "--video", video);
  const used = new Set();
  page.on("websocket", (socket) => socket.on("framesent", () => used.add(socket)));
  const proxy = await startNginx(cluster, { http: oneNameRecipe(cluster) });
  await page.route("**/edges?*", (route) => route.fulfill({ json: { edges: [`${proxy}/edge0`] } }));
  await open(noisy, tokenFor(), `${proxy}/edge0`);
  await until("the top rung", () => segments.at(-1).size === 2);
  assert.equal(sockets.length, 1);
  await link.narrow(proxy, 900);
  const narrowed = segments.length;
  const isLower = () => segments.at(-1).size < 2;
  // Packets' headers leave 860 kbit/s. The top rung's plain segments take 1,100, but its chain fits and may stay.
  const topFits = () => {
    const last = segments.slice(narrowed).slice(-16);
    return last.filter(({ focus }) => focus !== BRIDGE).length === 16 && kbitOf(last) < 860;
  };
  await until("a rung that fits", () => isLower() || topFits());
  if (!isLower()) {
    t.diagnostic(`the top rung fits with ${kbitOf(segments.slice(-16))} kbit/s, so the link dips`);
    await link.narrow(proxy, 600);
    await until("a lower rung", isLower);
    await link.narrow(proxy, 900);
  }
  // A link that has just narrowed can outlast the terms' silence, upon which the protocol has a second dialled.
  const dialled = sockets.length;
  await sleep(2000);
  const [from, stalls] = [segments.length, await page.evaluate(() => window.stalls)];
  for (const seat of [0, 1, 0, 1]) {
    await page.tap(`#tiles button[data-seat="${seat}"][aria-label^="Make"]`);
    await page.waitForSelector(`#tiles button[data-seat="${seat}"][aria-label="Show everyone"]`);
    await sleep(1000);
  }
  const later = segments.slice(from);
  t.diagnostic(`sizes ${later.map(({ size }) => size)}, ${(await page.evaluate(() => window.stalls)) - stalls} stalls`);
  await backToLive(noisy);
  await cluster.call("POST", `battles/${noisy}/take-down`);
  assert.ok(later.filter(({ size }) => size < 2).length > later.length * 0.8);
  assert.deepEqual([used.size, sockets.length, later.filter(({ focus }) => focus === BRIDGE).length], [1, dialled, 0]);
});

test("on a link that loses packets, each frame has the big tile that its segment names", async () => {
  await link.impair("lossy", cluster.edges);
  await open();
  for (let tap = 0; tap < 6; tap++) await makeBig(page, tap % 2);
  const frames = await page.evaluate(() => window.frames_shown);
  const named = ({ mediaTime }) =>
    segments.find(({ index }) => index === Math.floor(mediaTime / SEGMENT_S + 1e-3)).focus - 1;
  assert.deepEqual(
    frames.filter((frame) => frame.big !== named(frame)),
    [],
  );
});

test("a dark link is named, votes wait, the countdown runs on, and it returns to live with its view", async (t) => {
  await open();
  const [earlier] = await points(battle);
  await makeBig(page, 0);
  await vote(0);
  await sees("Your votes: 1");

  await link.impair("dark", cluster.edges);
  const dark = sleep(5000);
  await sees("Reconnecting");
  const countdown = await page.textContent("#status");
  await vote(0);
  await vote(0);
  await sees("2 votes are waiting. Your votes: 1", "reconnecting");
  await dark;
  await until("the countdown", async () => (await page.textContent("#status")) < countdown);
  await link.heal();

  t.diagnostic(`live ${await backToLive()} s after the link`);
  await sees("Counted for Amber. Your votes: 3", "back");
  await bigSeatIs(page, 0);
  await until("the votes", async () => (await points(battle))[0] === earlier + 3);
  assert.equal(await page.textContent("#trouble"), "");
  assert.ok(bridges() > 0);
  const frames = await page.evaluate(() => window.frames_shown);
  const since = frames.slice(frames.findIndex(({ big }) => big === 0));
  assert.ok(
    since.every(({ big }) => big === 0),
    "a bridge was shown",
  );
});

test("after a suspension of 10 s it returns to live with its view and its votes", async (t) => {
  await open();
  await makeBig(page, 0);
  await vote(1);
  await sees("Your votes: 1");
  await suspend(browser, 10_000);
  t.diagnostic(`live ${await backToLive()} s after it woke`);
  // There are no bridges if the kernel has kept every segment, and the page reads them before its timer rings.
  for (const { index } of segments.filter(({ focus }) => focus === BRIDGE).slice(-1)) {
    const gapEnd = (index + 1) * SEGMENT_S;
    const shown = await page.evaluate((end) => window.frames_shown.find(({ mediaTime }) => mediaTime >= end), gapEnd);
    assert.ok(shown.mediaTime < gapEnd + 1.5, "the first pictures after the bridges were not shown");
  }
  await bigSeatIs(page, 0);
  await vote(1);
  await sees("Your votes: 2");
});

for (const version of ["0.10.0"]) {
  test(`the player of ${version} plays and votes through an interruption with bridges`, async () => {
    const archive = fileURLToPath(new URL(`../fixtures/web-${version}.tar.gz`, import.meta.url));
    // A page that no server sent counts as a public one.
    await page.context().grantPermissions(["local-network-access"]);
    await page.route("**/player/**", async (route) => {
      const name = new URL(route.request().url()).pathname.slice("/player/".length) || "index.html";
      const contentType = { html: "text/html", css: "text/css", js: "text/javascript" }[name.split(".")[1]];
      await route.fulfill({ contentType, body: execFileSync("tar", ["-xzOf", archive, `web/${name}`]) });
    });
    await open();
    await makeBig(page, 0);
    await link.impair("dark", cluster.edges);
    await vote(0);
    await sleep(5000);
    await link.heal();
    await backToLive();
    assert.ok(bridges() > 0);
    await bigSeatIs(page, 0);
    await makeBig(page, 1);
    await vote(1);
    await sees("Your votes: 2");
  });
}

test("it plays though each file and request fails once, also on the way to the next battle", async () => {
  const [first, next] = [await startBattle(), await startBattle()];
  const failed = new Set();
  const isChosen = ({ pathname }) => /^\/v1\/|player\.js/.test(pathname);
  await page.route(isChosen, (route) => {
    const { pathname } = new URL(route.request().url());
    if (failed.has(pathname)) return route.continue();
    failed.add(pathname);
    return pathname.endsWith("edges") ? route.fulfill({ status: 502, body: "Bad Gateway" }) : route.abort();
  });
  await open(first);
  await playsOn();
  await cluster.call("POST", `battles/${first}/end`, { next });
  await until("the next battle", () => failed.has(`/v1/battles/${next}/init/portrait0.mp4`));
  await sees(/\d left/);
  await backToLive(next);
  await cluster.call("POST", `battles/${next}/take-down`);
  await sees("The battle was taken down.", "taken-down");
  assert.equal(await page.locator("#votes button:enabled").count(), 0);
  assert.equal(await page.evaluate(() => document.querySelector("video").videoWidth), 0);
});

test("it plays though the best edge is down", async () => {
  const [dead, alive] = cluster.edges;
  await page.route("**/edges?*", (route) => route.fulfill({ json: { edges: [`${dead}/`, alive] } }));
  await page.addInitScript(() => {
    window.tried = [];
    const construct = (Real, [url]) => window.tried.push(new URL(url).host) && new Real(url);
    window.WebSocket = new Proxy(WebSocket, { construct });
  });
  await link.impair("dark", [dead]);
  await open(battle, tokenFor(), alive);
  await playsOn();
  assert.deepEqual(
    (await page.evaluate(() => window.tried)).slice(0, 2),
    [dead, alive].map((url) => new URL(url).host),
  );
});

test("a tap plays it when autoplay is refused, and when it is paused from outside", async () => {
  await page.addInitScript(() => {
    const { play } = HTMLMediaElement.prototype;
    HTMLMediaElement.prototype.play = function () {
      return window.event?.isTrusted ? play.call(this) : Promise.reject(new DOMException("", "NotAllowedError"));
    };
  });
  await open();
  for (let count = 0; count < 2; count++) {
    await sees("Tap to play", "paused");
    await sleep(1000);
    await (count === 0 ? page.touchscreen.tap(195, 200) : page.tap("#play span"));
    await page.locator("#play").waitFor({ state: "hidden" });
    await backToLive();
    await makeBig(page, count);
    await page.evaluate(() => document.querySelector("video").pause());
  }
});

test("a new address shows its battle and takes the votes, and a waiting vote still goes to the old one", async () => {
  const other = await cluster.create(["Cedar", "Dune"], LIGHT);
  await open();
  const [earlier] = await points(battle);
  await link.impair("dark", cluster.edges);
  await vote(0);
  await setAddress(other, tokenFor());
  await sees("Joining");
  assert.equal(await page.locator("#votes button").count(), 0);
  await link.heal();
  await sees("Dune");
  await vote(1);
  await sees("Counted for Dune. Your votes: 1");
  await until("both votes", async () => (await points(other))[1] === 1 && (await points(battle))[0] === earlier + 1);
  assert.deepEqual(await points(other), [0, 1]);
  await cluster.call("POST", `battles/${other}/take-down`);
});

test("a turned phone gets the other orientation, in the same view and with no gap", async () => {
  await open();
  await makeBig(page, 0);
  for (const [width, height, shape] of [
    [844, 390, "landscape"],
    [390, 844, "portrait"],
  ]) {
    await page.setViewportSize({ width, height });
    await page.waitForSelector(`#stage.${shape} [data-seat="0"][aria-label="Show everyone"]`);
    await playsOn();
    await sees(/\d left/, shape);
    const isWide = () => document.querySelector("video").videoWidth > document.querySelector("video").videoHeight;
    assert.equal(await page.evaluate(isWide), width > height);
  }
  assert.deepEqual([sockets.length, await page.evaluate(() => window.frames_shown.at(-1).ranges)], [1, 1]);
});

test("a refused token is named when a host is seated, the edge drains or a battle follows, until it is replaced", async () => {
  const keys = ["a", "b", "c"].map((id) => ({ id, secret: id.repeat(64) }));
  await cluster.edit(({ secrets }) => secrets.token_keys.push(...keys));
  const refuseOldest = () => cluster.edit(({ secrets }) => secrets.token_keys.splice(1, 1));
  const [first, next] = [await startBattle(), await cluster.create(["Elm", "Fern"], LIGHT)];
  await open(first, tokenFor(keys[0]));

  await refuseOldest();
  await cluster.call("PUT", `battles/${first}/hosts/host2`, { name: "Cedar", room: "room2" });
  await sees("This link has expired", "expired");
  await vote(2);
  await sees("1 vote is waiting");
  await setAddress(first, tokenFor(keys[1]));
  await sees(/Counted for .* Your votes: 1/);
  await page.getByLabel("Vote for Cedar").waitFor();
  assert.equal(sockets.length, 1);

  await refuseOldest();
  await signal("SIGTERM", (node) => node.role === "edge" && node.address === new URL(sockets[0]).hostname);
  await sees("This link has expired");
  await vote(0);
  await sees("1 vote is waiting");
  await setAddress(first, tokenFor(keys[2]));
  await sees("Counted for Amber. Your votes: 2");
  await backToLive(first);

  await refuseOldest();
  await cluster.call("POST", `battles/${first}/end`, { next });
  await until("the result's end", async () => (await page.locator("#votes button").count()) === 0);
  await sees("This link has expired");
  await setAddress(first, tokenFor());
  await sees("Fern");
  await cluster.call("POST", `battles/${next}/take-down`);
});

test("the clock is shown as stopped while the battle cannot take votes", async (t) => {
  await open();
  const isTally = ({ role }) => role === "tally";
  t.after(() => signal("SIGCONT", isTally));
  await signal("SIGSTOP", isTally);
  await sees("Clock stopped at");
  const stopped = await page.textContent("#status");
  await vote(0);
  await sleep(1500);
  await sees("1 vote is waiting", "stopped");
  assert.equal(await page.textContent("#status"), stopped);
  await signal("SIGCONT", isTally);
  await sees(/\d left/);
  await sees("Your votes: 1");
});
