// What the host's page says of her other devices and of the battles that follow hers.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { Cluster, until } from "../support/cluster.js";
import { openPhone } from "./browser.js";

const LIGHT = { media: { codec: "h264", fps: 4 }, sizes: ["portrait0"], result_s: 0.5 };

const cluster = new Cluster();
let browser;
/** One phone, whose tabs share their storage. */
let phone;
let page;
let errors;
/** Each test has a host of its own, since the fleet remembers a host's devices. */
let room;

const token = (claims) => cluster.token({ role: "host", room, sub: "ana", ...claims });
const feeding = async (id) => (await cluster.call("GET", `battles/${id}`)).feeding.includes("ana");
const sees = (text, on = page) => on.getByText(text).waitFor();
const saysLive = (on = page) => on.locator("#status", { hasText: /^You are live$/ }).waitFor();
const tap = (name, on = page) => on.getByRole("button", { name, exact: true }).tap();
const words = (on = page) => Promise.all(["#status", "#battle", "#notice"].map((id) => on.textContent(id)));
const isHeard = (on) => on.evaluate(() => document.getElementById("mirror").srcObject.getAudioTracks()[0].enabled);
const ana = () => ({ id: "ana", name: "Ana", room });
const screenshot = (name, on = page) =>
  process.env.SCREENSHOTS && on.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });

async function create(settings, first = ana()) {
  const { id } = await cluster.call("POST", "battle-ids");
  await cluster.call("PUT", `battles/${id}`, { ...LIGHT, hosts: [first, { id: "bo", name: "Bo" }], ...settings });
  return id;
}

const withoutHer = (settings) => create({ rooms: [room], ...settings }, { id: "cy", name: "Cy" });

async function endWith(id, host, points) {
  await cluster.call("POST", `battles/${id}/votes`, { id: "1".repeat(32), host, points });
  await cluster.call("POST", `battles/${id}/end`);
}

/** As on a busy fleet, the first feed's connection is given up between StartFeed and its answer. */
function loseFirstStart(on) {
  let dials = 0;
  return on.routeWebSocket(/feed/, (socket) => {
    socket.connectToServer();
    if (++dials === 1) socket.onMessage(() => socket.close());
  });
}

async function openTab(id, prepare) {
  const tab = await phone.newPage();
  await prepare?.(tab);
  tab.on("pageerror", (error) => errors.push(error));
  await tab.goto(`${cluster.edges[0]}/host/#battle=${id}&token=${token()}`);
  return tab;
}

async function goLive(on = page) {
  await tap("Go live", on);
  await saysLive(on);
}

before(async () => {
  await cluster.start("--cell-size", "1");
  ({ browser } = await openPhone("--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"));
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

test("a second tab says that she is live elsewhere, claims no mute, and can take her off the air", async () => {
  const id = await create();
  page = await openTab(id, loseFirstStart);
  await goLive();
  const second = await openTab(id);
  await sees("Ana, you are live on another device", second);
  await tap("Mute this page", second);
  await sees("Unmute this page", second);
  assert.match((await words(second))[2], /This page mutes only this browser/);
  await screenshot("host-elsewhere", second);
  await tap("Take me off air", second);
  await sees("Ana, you are off air", second);
  await sees("This page was stopped from another device.");
  await until("her picture to go", async () => !(await feeding(id)));
});

test("her mute holds in a new tab, and in one that was open already", async () => {
  const id = await create();
  const early = await openTab(id);
  page = await openTab(id);
  await tap("Mute me");
  await page.close();
  for (const tab of [await openTab(id), early]) {
    await goLive(tab);
    assert.equal(await isHeard(tab), false);
  }
});

test("the word of her other device ends when that stops, and does not hide the battle's end", async () => {
  const id = await create();
  page = await openTab(id, loseFirstStart);
  await goLive();
  const second = await openTab(id);
  await goLive(second);
  await sees("Ana, you are live on another device");
  await tap("Stop", second);
  await sees("Ana, you are off air");
  assert.equal((await words())[2], "");
  await cluster.call("POST", `battles/${id}/end`);
  await sees("The battle has ended.");
});

test("an encoder that she has left stays off the air until she taps its button", async () => {
  const id = await create();
  const { address, rtmp_port } = cluster.fleet.node.find(({ role }) => role === "ingest");
  const source = "-v quiet -nostdin -re -f lavfi -i testsrc2=size=160x90:rate=10 -c:v libx264 -tune zerolatency";
  const url = `rtmp://${address}:${rtmp_port}/live/${token({ jti: "obs" })}`;
  const dial = () => cluster.spawn("ffmpeg", [...source.split(" "), "-pix_fmt", "yuv420p", "-f", "flv", url]);
  const first = dial();
  page = await openTab(id, loseFirstStart);
  await sees("Ana, you are live on your encoder");
  await goLive();
  await until("the encoder's end", () => first.exitCode !== null);
  const redial = dial();
  await sees("Go live on my encoder");
  await screenshot("host-encoder");
  // A stall changes these words for a moment. A page that has lost her seat never shows them again.
  await saysLive();
  await tap("Go live on my encoder");
  await sees("Ana, you are live on your encoder");
  await until("her encoder's picture", () => feeding(id));
  redial.kill();
  await sees("Ana, you are off air");
});

test("the page claims nothing of her other devices while it cannot ask", async () => {
  page = await openTab(await create());
  await sees("Ana, you are off air");
  await page.route(/devices\?/, (route) => route.abort());
  await sees("This device is off air");
});

test("her last frame goes as soon as she stops", async () => {
  const id = await create();
  page = await openTab(id);
  await goLive();
  await until("her picture", () => feeding(id));
  await tap("Stop");
  await until("her picture to go", async () => !(await feeding(id)), 1500);
});

test("she is told when the system takes her microphone or her camera", async () => {
  page = await openTab(await create());
  await goLive();
  const interrupt = (kinds) =>
    page.evaluate((taken) => {
      for (const track of document.getElementById("mirror").srcObject.getTracks())
        Object.defineProperty(track, "muted", { value: taken.includes(track.kind), configurable: true });
    }, kinds);
  await interrupt(["audio"]);
  await sees("Nobody hears you");
  await interrupt(["audio", "video"]);
  await sees("The system has taken your camera and microphone");
  await interrupt([]);
  await sees("You are live");
});

for (const [method, call] of [
  ["POST", "/remove"],
  ["DELETE", ""],
]) {
  test(`she has no seat and no old win after ${method} hosts/ana${call} in the rematch`, async () => {
    const rematch = await create();
    const first = await create({ next: rematch });
    page = await openTab(first);
    await goLive();
    await endWith(first, "ana", 7);
    await page.locator("#battle", { hasText: "left" }).waitFor();
    await cluster.call(method, `battles/${rematch}/hosts/ana${call}`);
    await sees("You have no seat in this battle.");
    await page.waitForResponse((response) => response.url().includes(`${rematch}?`));
    await page.waitForResponse((response) => response.url().includes(`${rematch}?`));
    assert.deepEqual((await words()).slice(1), ["", "You have no seat in this battle."]);
  });
}

test("her old win is marked as such, and gives way to the result of a rematch that she sat out", async () => {
  const rematch = await withoutHer();
  const first = await create({ next: rematch });
  page = await openTab(first);
  await goLive();
  await endWith(first, "ana", 7);
  await sees("The battle has ended.");
  await cluster.call("PUT", `battles/${rematch}/hosts/ana`, { name: "Ana", room });
  await sees("Ana, you are off air");
  assert.equal((await words())[1], "Last battle: Ana wins with 7");
  await endWith(rematch, "bo", 9);
  await page.locator("#battle", { hasText: /^Bo wins with 9$/ }).waitFor();
});

test("after a reload she has her own result, and not that of a next battle without her", async () => {
  const next = await withoutHer();
  const hers = await create({ next });
  await endWith(hers, "bo", 3);
  await endWith(next, "cy", 9);
  await until("the ends", async () => (await cluster.call("GET", `battles/${next}`)).phase === "ended");
  page = await openTab(hers);
  await sees("The battle has ended.");
  assert.equal((await words())[1], "Last battle: Bo wins with 3");
});

test("a host who was removed from one battle can go live in the rematch", async () => {
  const rematch = await create();
  const first = await create({ next: rematch });
  await cluster.call("POST", `battles/${first}/hosts/ana/remove`);
  page = await openTab(first);
  await sees("You have no seat in this battle.");
  await cluster.call("POST", `battles/${first}/end`);
  await sees("Ana, you are off air");
  await goLive();
  await until("her picture", () => feeding(rematch));
});
