// The call's own page, by itself and beside the host's page in another tab.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { Cluster, until } from "../support/cluster.js";
import { openPhone } from "./browser.js";

const LIGHT = { media: { codec: "h264", fps: 4 }, sizes: ["portrait0"], result_s: 0.5 };

const cluster = new Cluster();
let browser;
/** One phone, whose tabs share their storage. */
let phone;
let errors;
/** Each test has a host of its own, since the fleet remembers a host's devices. */
let room;

const sees = (tab, text) => tab.getByText(text).first().waitFor();
const says = (tab, status) => tab.locator("#status", { hasText: new RegExp(`^${status}$`) }).waitFor();
const tap = (tab, name) => tab.getByRole("button", { name, exact: true }).tap();
/** Both taps are made in one turn of the page, so that a busy machine cannot part them. */
const tapTwice = (tab, id) => tab.$eval(`#${id}`, (button) => [button.click(), button.click()]);
const microphoneOf = (tab) =>
  tab.evaluate(() => {
    const track = window.streams.at(-1)?.getAudioTracks()[0];
    return track?.readyState !== "live" ? "closed" : track.enabled ? "open" : "muted";
  });
const microphoneIs = (tab, state) =>
  until(`a ${state} microphone`, async () => (await microphoneOf(tab)) === state, 8000);

async function create(others = ["Bo"]) {
  const { id } = await cluster.call("POST", "battle-ids");
  const hosts = [{ id: "ana", name: "Ana", room }, ...others.map((name, number) => ({ id: `host${number}`, name }))];
  await cluster.call("PUT", `battles/${id}`, { ...LIGHT, hosts });
  return id;
}

function keepStreams() {
  const { getUserMedia } = MediaDevices.prototype;
  Object.assign(window, { streams: [], denies: () => false });
  MediaDevices.prototype.getUserMedia = async function (wanted) {
    if (window.denies(wanted)) throw new DOMException("", "NotFoundError");
    window.streams.push(await getUserMedia.call(this, wanted));
    return window.streams.at(-1);
  };
}

async function openTab(path, id) {
  const tab = await phone.newPage();
  tab.on("pageerror", (error) => errors.push(error));
  await tab.addInitScript(keepStreams);
  const token = cluster.token({ role: "host", room, sub: "ana" });
  await tab.goto(`${cluster.edges[0]}/${path}#battle=${id}&token=${token}`);
  return tab;
}

async function join(id) {
  const tab = await openTab("host/call", id);
  await tap(tab, "Join the call");
  await says(tab, "You are in the call");
  return tab;
}

async function goLive(tab) {
  await tap(tab, "Go live");
  await says(tab, "You are live");
  return tab;
}

async function pidOf(node) {
  return JSON.parse(await cluster.admin(node, "status")).pid;
}

before(async () => {
  await cluster.start("--cell-size", "1", "--edges", "2");
  ({ browser } = await openPhone(
    "--use-fake-device-for-media-stream=device-count=2",
    "--use-fake-ui-for-media-stream",
    "--allow-loopback-in-peer-connection",
  ));
});

beforeEach(async () => {
  phone = await browser.newContext({ viewport: { width: 390, height: 664 }, hasTouch: true, isMobile: true });
  [errors, room] = [[], crypto.randomUUID()];
});

afterEach(async () => {
  await phone.close();
  const { battles } = await cluster.call("GET", "battles");
  for (const { id } of battles) await cluster.call("POST", `battles/${id}/take-down`);
  assert.deepEqual(errors, []);
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

test("a double tap on the call's page undoes nothing", async () => {
  const tab = await openTab("host/call", await create());
  await tab.locator("#join:enabled").waitFor();
  await tapTwice(tab, "microphone");
  await tap(tab, "Join the call");
  await says(tab, "You are in the call");
  assert.equal(await microphoneOf(tab), "muted");
  await tab.locator("#join:not([aria-disabled=true])").waitFor();
  await tapTwice(tab, "join");
  await says(tab, "You are not in the call");
  assert.equal(await tab.evaluate(() => window.streams.length), 1);
});

test("her mute in one tab silences the other at once, and her unmuting does not", async () => {
  const id = await create();
  const live = await goLive(await openTab("host/", id));
  const call = await join(id);
  await tap(live, "Mute me");
  await microphoneIs(call, "muted");
  await sees(call, "Your microphone is off.");
  await tap(live, "Unmute me");
  await microphoneIs(live, "open");
  assert.equal(await microphoneOf(call), "muted");
  await tap(call, "Unmute me");
  await tap(call, "Mute me");
  await microphoneIs(live, "muted");
});

test("an unmuting elsewhere unmutes neither a tab that is reloaded nor a new one of the other page", async () => {
  const id = await create();
  const [first, second, call] = [await openTab("host/", id), await openTab("host/", id), await join(id)];
  await tap(first, "Mute me");
  await tap(call, "Unmute me");
  await sees(await openTab("host/", id), "Unmute me");
  await tap(second, "Unmute me");
  await sees(second, /^Mute me$/);
  await first.reload();
  assert.equal(await microphoneOf(await goLive(first)), "muted");
});

test("a page that has left the call for another can join it again", async () => {
  const id = await create();
  const live = await goLive(await openTab("host/", id));
  await live.locator("#guests figure").waitFor();
  const call = await join(id);
  await sees(live, "You joined the call on another device");
  await tap(live, "Join the call");
  await live.locator("#guests figure").waitFor();
  assert.equal(await live.textContent("#call-trouble"), "");
  await says(call, "You are not in the call");
  await microphoneIs(call, "closed");
});

test("both pages name a moderator's bar while another device of hers is on air", async () => {
  const id = await create();
  await goLive(await openTab("host/", id));
  const [second, call] = [await openTab("host/", id), await join(id)];
  await cluster.call("POST", `battles/${id}/hosts/ana/mute`);
  await Promise.all([second, call].map((tab) => sees(tab, "A moderator has muted you.")));
  await cluster.call("POST", `battles/${id}/hosts/ana/blank`);
  await Promise.all([says(second, "Nobody sees or hears you"), sees(call, "A moderator has hidden you.")]);
});

test("a call that cannot come back without a new token says so", async () => {
  const tab = await join(await create());
  await tab.route(/\/v1\/battles\//, (route) => route.fulfill({ status: 401, json: { error: "unauthorized" } }));
  for (const node of cluster.fleet.node) if (node.role === "ingest") process.kill(await pidOf(node), "SIGKILL");
  await tab.locator("#call-trouble", { hasText: /^This link/ }).waitFor();
  await says(tab, "Waiting for a valid link");
});

test("a microphone that is taken away ends her call", async () => {
  const tab = await join(await create());
  await tab.evaluate(() => window.streams[0].getTracks()[0].dispatchEvent(new Event("ended")));
  await says(tab, "You are not in the call");
  assert.equal(await tab.textContent("#notice"), "Your microphone has stopped.");
});

for (const [call, notice] of [
  ["end", "The battle has ended."],
  ["hosts/ana/remove", "You have no seat in this battle."],
]) {
  test(`after ${call} her microphone is closed, and she waits for nothing`, async () => {
    const id = await create(["Bo", "Cy"]);
    const tab = await join(id);
    await cluster.call("POST", `battles/${id}/${call}`);
    await sees(tab, notice);
    await microphoneIs(tab, "closed");
    await says(tab, "You are not in the call");
  });
}

test("the warning of a missing microphone outlasts a turn, and an unplugged camera is not asked for again", async () => {
  const tab = await openTab("host/", await create());
  await tab.evaluate(() => {
    window.denies = ({ audio }) => audio;
  });
  await goLive(tab);
  await tap(tab, "Turn camera");
  await tab.waitForFunction(() => document.getElementById("mirror").srcObject.getTracks()[0].label === "fake_device_1");
  await tab.evaluate(() => new Promise(requestAnimationFrame));
  assert.match(await tab.textContent("#notice"), /No microphone was found/);
  await tap(tab, "Stop");
  await tab.evaluate(() => {
    window.denies = ({ video }) => video.deviceId;
  });
  await goLive(tab);
});

test("she goes live again though the edge that served her page is frozen", async () => {
  const tab = await goLive(await openTab("host/", await create()));
  const pid = await pidOf(cluster.fleet.node.find(({ role }) => role === "edge"));
  process.kill(pid, "SIGSTOP");
  try {
    await tap(tab, "Stop");
    await goLive(tab);
  } finally {
    process.kill(pid, "SIGCONT");
  }
});

test("the captions of five guests break no word, and leave most of each tile free", async () => {
  const names = ["Alexandria Wolfeschlegelstein-Hausen", "Bartholomew", "Cy", "Konstantinopoulos", "Ed"];
  const tab = await goLive(await openTab("host/", await create(names)));
  await tab.locator("#guests figure").nth(4).waitFor();
  for (const [width, height] of [
    [320, 568],
    [667, 375],
  ]) {
    await tab.setViewportSize({ width, height });
    if (process.env.SCREENSHOTS) await tab.screenshot({ path: `${process.env.SCREENSHOTS}/guests-${width}.png` });
    const captions = await tab.$$eval("#guests figcaption", (all) =>
      all.map((each) => [each.offsetHeight / each.parentElement.offsetHeight, each.scrollWidth - each.clientWidth]),
    );
    for (const [share, overflow] of captions) assert.ok(share < 0.6 && overflow === 0, `${share} and ${overflow}`);
  }
});
