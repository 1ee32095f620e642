// What the host's page puts on air, and what it says of that.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { Cluster, until } from "../support/cluster.js";
import { newPage, openPhone } from "./browser.js";

const LIGHT = { media: { codec: "h264", fps: 4 }, sizes: ["portrait0"], result_s: 0.5 };
const [CHUNK_ANSWER, BAD_CHUNK] = [35, 16];

const cluster = new Cluster();
let browser;
let page;
let errors;

const token = (claims, key) => cluster.token({ role: "host", room: "room0", sub: "host0", ...claims }, key);
const only = (battle) => token({ room: undefined, battle });
const feeding = async (id) => (await cluster.call("GET", `battles/${id}`)).feeding.length > 0;
const sees = (text, on = page) => on.getByText(text).waitFor();
const visit = (id, given = token(), on = page) => on.goto(`${cluster.edges[0]}/host/#battle=${id}&token=${given}`);
const create = () => cluster.create(["Ana", "Bo"], LIGHT);

async function goLive(id, given, on = page) {
  await visit(id, given, on);
  await on.tap("#live");
  await sees("You are live", on);
}

function held() {
  const gate = {};
  gate.promise = new Promise((resolve) => Object.assign(gate, { resolve }));
  return gate;
}

const isHeard = () => page.evaluate(() => document.getElementById("mirror").srcObject.getAudioTracks()[0].enabled);
const screenshot = (name) =>
  process.env.SCREENSHOTS && page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });
/** Both taps are made in one turn of the page, so that a busy machine cannot part them. */
const tapBoth = (...ids) => page.evaluate((all) => all.map((id) => document.getElementById(id).click()), ids);
const settled = (id) => page.locator(`#${id}[aria-disabled=false]`).waitFor();

before(async () => {
  await cluster.start("--cell-size", "1");
  ({ browser } = await openPhone(
    "--use-fake-device-for-media-stream=device-count=2",
    "--use-fake-ui-for-media-stream",
  ));
});

beforeEach(async () => {
  [page, errors] = [await newPage(browser), []];
  page.on("pageerror", (error) => errors.push(error));
});

afterEach(async () => {
  await page.close();
  const { battles } = await cluster.call("GET", "battles");
  for (const { id } of battles) await cluster.call("POST", `battles/${id}/take-down`);
  assert.deepEqual(errors, []);
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

test("a link to another battle takes her off the air until she taps, and so does a lost camera", async () => {
  const [old, fresh] = [await create(), await create()];
  await goLive(old);
  await visit(fresh);
  await sees("Ana, you are off air");
  await page.getByRole("button", { name: "Go live" }).tap();
  await until("the move", async () => (await feeding(fresh)) && !(await feeding(old)));
  await page.evaluate(() =>
    document.getElementById("mirror").srcObject.getVideoTracks()[0].dispatchEvent(new Event("ended")),
  );
  await sees("Your camera or microphone has stopped.");
  assert.equal(await page.textContent("#status"), "Ana, you are off air");
});

test("a bad link is named before the camera is on, and her preview goes to nobody", async () => {
  const id = await create();
  await visit(id, token({ exp: 1000 }));
  await sees("This link has expired.");
  await visit(id, token({ room: "another" }));
  await sees("You have no seat in this battle.");
  await visit(id);
  let sockets = 0;
  page.on("websocket", (socket) => socket.url().includes("/feed") && sockets++);
  await page.tap("#look");
  await page.waitForFunction(() => document.getElementById("mirror").currentTime > 0.5);
  assert.deepEqual([sockets, await page.textContent("#notice")], [0, ""]);
  await page.tap("#live");
  await sees("You are live");
  await page.tap("#microphone");
  await sees("Unmute me");
});

test("an early link opens, a host of any name is told that she is hidden, and she sees the result", async () => {
  const id = await create();
  await cluster.call("PUT", `battles/${id}/hosts/zoë`, { name: "Zoë", room: "room2" });
  await goLive(id, token({ sub: "zoë", room: "room2", nbf: Math.floor(Date.now() / 1000) + 63 }));
  await cluster.call("POST", `battles/${id}/hosts/zoë/blank`);
  await sees("A moderator has hidden you.");
  await cluster.call("POST", `battles/${id}/votes`, { id: "1".repeat(32), host: "zoë", points: 7 });
  await cluster.call("POST", `battles/${id}/end`);
  await sees("Zoë wins with 7");
});

test("off the air she sees the lobby and then the clock, in the battle's own shape", async () => {
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, sizes: ["landscape0"], start: "manual" });
  await visit(id);
  await sees("Starting soon");
  await page.waitForFunction(() => document.getElementById("picture").videoWidth > 0);
  await page.locator("#stage.landscape").waitFor();
  await cluster.call("POST", `battles/${id}/start`);
  await sees(/\d:\d\d left/);
  await screenshot("host-lobby");
  await page.tap("#live");
  await sees("You are live");
  await page.tap("#live");
  await sees("Ana, you are off air");
  const stoppedAt = await page.evaluate(() => document.getElementById("picture").currentTime);
  await page.waitForFunction((at) => document.getElementById("picture").currentTime > at + 1, stoppedAt);
});

test("no button is offered before the script has run, nor a start before her link is checked", async () => {
  const id = await create();
  const [script, check] = [held(), held()];
  await page.route("**/host.js", (route) => script.promise.then(() => route.continue()));
  await page.route(`**/battles/${id}?*`, (route) => check.promise.then(() => route.continue()));
  await page.goto(`${cluster.edges[0]}/host/#battle=${id}&token=${token()}`, { waitUntil: "commit" });
  await page.locator("footer").waitFor();
  assert.equal(await page.getByRole("button").count(), 0);
  script.resolve();
  await sees("Mute me");
  assert.ok(await page.isDisabled("#live"));
  check.resolve();
  await page.locator("#live:enabled").waitFor();
});

test("she turns to her other camera and stays on the air", async () => {
  const id = await create();
  const still = async () => {
    const headers = { Authorization: `Bearer ${cluster.fleet.secrets.platform_keys[0]}` };
    return (await fetch(`${cluster.edges[0]}/v1/battles/${id}/hosts/host0/still.jpg`, { headers })).text();
  };
  const cameras = () =>
    page.evaluate(() =>
      document
        .getElementById("mirror")
        .srcObject.getVideoTracks()
        .map(({ label }) => label),
    );
  await goLive(id);
  assert.deepEqual(await cameras(), ["fake_device_0"]);
  await page.getByRole("button", { name: "Turn camera" }).tap();
  await until("the other camera", async () => (await cameras()).join() === "fake_device_1");
  const stills = new Set();
  await until("her moving picture", async () => stills.add(await still()).size > 6);
  assert.equal(await page.textContent("#status"), "You are live");
});

test("she is told the winner after her token has expired", async () => {
  const id = await create();
  const exp = Math.floor(Date.now() / 1000) + 6;
  await goLive(id, token({ exp }));
  await page.locator("#guests figure").waitFor();
  await until(
    "its expiry",
    async () => (await fetch(`${cluster.edges[0]}/v1/battles/${id}?token=${token({ exp })}`)).status === 401,
  );
  await cluster.call("POST", `battles/${id}/votes`, { id: "1".repeat(32), host: "host1", points: 7 });
  await cluster.call("POST", `battles/${id}/end`);
  await sees("Winner: Bo");
});

test("she is told that the battle was taken down", async () => {
  const id = await create();
  await goLive(id);
  await cluster.call("POST", `battles/${id}/take-down`);
  await page.locator("#notice", { hasText: "The battle" }).waitFor();
  assert.equal(await page.textContent("#notice"), "The battle was taken down.");
});

for (const file of ["client/camera.js", "player.css"]) {
  test(`the page loads again if ${file} was lost`, async () => {
    await page.route(`**/player/${file}`, (route) => route.abort(), { times: 1 });
    await page.addInitScript(() => {
      sessionStorage.loads = Number(sessionStorage.loads ?? 0) + 1;
    });
    await page.goto(`${cluster.edges[0]}/host/#battle=${await create()}&token=${token()}`, { waitUntil: "commit" });
    await page.waitForFunction(() => sessionStorage.loads === "2" && document.readyState === "complete");
    await page.tap("#live");
    await sees("You are live");
  });
}

test("a page whose stylesheet stays away loads once, and goes on the air", async () => {
  await page.route("**/player/player.css", (route) => route.fulfill({ status: 404 }));
  await page.addInitScript(() => {
    sessionStorage.loads = Number(sessionStorage.loads ?? 0) + 1;
  });
  const askedAgain = page.waitForResponse((response) => response.request().resourceType() === "fetch");
  await page.goto(`${cluster.edges[0]}/host/#battle=${await create()}&token=${token()}`);
  await askedAgain;
  await page.tap("#live");
  await sees("You are live");
  assert.equal(await page.evaluate(() => sessionStorage.loads), "1");
});

test("she stays on the air through a rotation of keys", async () => {
  const key = { id: "old", secret: "o".repeat(64) };
  await cluster.edit(({ secrets }) => secrets.token_keys.push(key));
  const id = await create();
  await goLive(id, token({}, key));
  await visit(id);
  const redialled = page.waitForEvent("websocket", (socket) => socket.url().includes("/feed"));
  await cluster.edit(({ secrets }) => secrets.token_keys.pop());
  await (await redialled).waitForEvent("framereceived", ({ payload }) => payload[0] === CHUNK_ANSWER);
  await sees("You are live");
});

test("on a slow uplink her picture shrinks, and on one that delivers nothing she is not called live", async () => {
  let delivers = true;
  const refusals = [];
  await page.routeWebSocket(/feed/, (socket) => {
    const server = socket.connectToServer();
    server.onMessage((message) => {
      if (message[0] === CHUNK_ANSWER && message[5] === BAD_CHUNK) refusals.push(`${message}`);
      if (message[0] !== CHUNK_ANSWER) socket.send(message);
      else if (delivers) setTimeout(() => socket.send(message), 800);
    });
  });
  await page.addInitScript(() => {
    const { configure } = VideoEncoder.prototype;
    window.pixels = [];
    VideoEncoder.prototype.configure = function (form) {
      window.pixels.push(form.width * form.height);
      configure.call(this, form);
    };
  });
  await goLive(await create());
  await page.waitForFunction(() => window.pixels.at(-1) < Math.max(...window.pixels) / 4);
  delivers = false;
  await sees("Your picture is not getting through.");
  assert.equal(await page.textContent("#status"), "Connecting");
  assert.deepEqual(refusals, []);
});

test("she goes on air with an encoder that holds its frames back, as Firefox's does", async () => {
  await page.addInitScript(() => {
    window.VideoEncoder = class extends VideoEncoder {
      constructor({ output, error }) {
        const held = [];
        super({ output: (frame) => held.push(frame) > 42 && output(held.shift()), error });
        this.flush = () => super.flush().then(() => held.splice(0).forEach(output));
      }
    };
  });
  const id = await create();
  await goLive(id);
  await until("her feed", () => feeding(id));
});

test("the screen stays awake while she is live, also after the page was hidden", async () => {
  await page.addInitScript(() => {
    window.locks = new Set();
    navigator.wakeLock.request = async () => {
      const lock = { release: async () => locks.delete(lock) };
      locks.add(lock);
      return lock;
    };
  });
  const holds = (count) => page.waitForFunction((wanted) => locks.size === wanted, count);
  await goLive(await create());
  await holds(1);
  await page.evaluate(() => {
    locks.clear();
    document.dispatchEvent(new Event("visibilitychange"));
  });
  await holds(1);
  await page.tap("#live");
  await holds(0);
});

test("a double tap undoes nothing, and her mute outlasts a stop and a reload", async () => {
  await page.addInitScript(() => {
    const { getUserMedia } = MediaDevices.prototype;
    window.asked = 0;
    MediaDevices.prototype.getUserMedia = function (wanted) {
      window.asked++;
      return getUserMedia.call(this, wanted);
    };
  });
  await goLive(await create());
  await tapBoth("microphone", "microphone");
  assert.equal(await isHeard(), false);
  await sees("Your microphone is off.");
  await settled("live");
  await tapBoth("live", "live", "look");
  assert.equal(await page.evaluate(() => window.asked), 1);
  for (const reloads of [false, true]) {
    if (reloads) await page.reload();
    await sees("Ana, you are off air");
    await page.tap("#live");
    await sees("You are live");
    assert.equal(await isHeard(), false);
  }
  await page.tap("#microphone");
  assert.equal(await isHeard(), true);
});

test("she is not called live while she is hidden or her view stalls, and her clock runs on", async () => {
  let delivers = true;
  await page.routeWebSocket(
    (url) => !url.pathname.includes("feed"),
    (socket) => socket.connectToServer().onMessage((message) => delivers && socket.send(message)),
  );
  const id = await create();
  await goLive(id);
  await cluster.call("POST", `battles/${id}/hosts/host0/blank`);
  await sees("Nobody sees or hears you");
  await cluster.call("POST", `battles/${id}/hosts/host0/unblank`);
  await sees("You are live");
  delivers = false;
  await sees("The battle's picture has stalled.");
  assert.notEqual(await page.textContent("#status"), "You are live");
  const clock = await page.textContent("#battle");
  await page.locator("#battle", { hasText: "left", hasNotText: clock }).waitFor();
  await screenshot("host-stalled");
});

test("she comes back after the browser has suspended her sound", async () => {
  await page.addInitScript(() => {
    window.AudioContext = class extends AudioContext {
      constructor(options) {
        super(options);
        window.context = this;
      }
    };
  });
  await goLive(await create());
  const stoppedAt = await page.evaluate(() => context.suspend().then(() => context.currentTime));
  await page.waitForFunction((time) => context.currentTime > time + 1, stoppedAt);
  await sees("You are live");
});

test("her own camera covers neither the battle nor the controls", async () => {
  await goLive(await cluster.create(["Ana", "Bo"], { ...LIGHT, style: { top_percent: 10 } }));
  await page.waitForFunction(() => document.getElementById("picture").videoWidth > 0);
  const apart = (a, b) => a.x + a.width <= b.x + 1 || a.y + a.height <= b.y + 1;
  for (const [width, height] of [
    [390, 720],
    [720, 390],
  ]) {
    await page.setViewportSize({ width, height });
    const [own, ...others] = await Promise.all(
      ["#mirror", "#picture", "footer"].map((id) => page.locator(id).boundingBox()),
    );
    assert.ok(
      others.every((box) => apart(own, box) || apart(box, own)),
      JSON.stringify([own, others]),
    );
    await screenshot(`host-${width}`);
  }
});

test("she keeps the result when the next battle goes on, with or without her", async () => {
  const { id: without } = await cluster.call("POST", "battle-ids");
  await cluster.call("PUT", `battles/${without}`, { ...LIGHT, hosts: [{ id: "cy" }, { id: "di" }], rooms: ["room0"] });
  const rematch = await cluster.create(["Ana", "Bo"], { ...LIGHT, result_s: 0, next: without });
  const first = await cluster.create(["Ana", "Bo"], { ...LIGHT, result_s: 0, next: rematch });
  await goLive(first);
  for (const [id, points] of [
    [first, 7],
    [rematch, 9],
  ]) {
    await until("her feed", () => feeding(id));
    await cluster.call("POST", `battles/${id}/votes`, { id: "1".repeat(32), host: "host1", points });
    await cluster.call("POST", `battles/${id}/end`);
    await sees(`Last battle: Bo wins with ${points}`);
  }
  await sees("The battle has ended.");
  await sees("Last battle: Bo wins with 9");
});

test("a link that cannot put her on air says so and offers no start, until it can", async () => {
  const [ended, takenDown, unseated] = [await create(), await create(), await create()];
  await cluster.call("POST", `battles/${ended}/end`);
  await cluster.call("POST", `battles/${takenDown}/take-down`);
  await cluster.call("DELETE", `battles/${unseated}/hosts/host0`);
  for (const [id, ...texts] of [
    [ended, "The battle has ended.", "A tie at 0"],
    [takenDown, "The battle was taken down."],
    [await cluster.create(["Ana", "Bo"]), "This battle takes no real video."],
    [unseated, "You have no seat in this battle."],
  ]) {
    await visit(id);
    for (const text of texts) await sees(text);
    assert.ok(await page.isDisabled("#live"));
  }
  await cluster.call("PUT", `battles/${unseated}/hosts/host0`, { name: "Ana", room: "room0" });
  await page.locator("#live:enabled").waitFor();
  assert.equal(await page.textContent("#notice"), "");
});

test("the words on her devices name the one that is missing, and go when it works", async () => {
  await page.addInitScript(() => {
    const { getUserMedia } = MediaDevices.prototype;
    MediaDevices.prototype.getUserMedia = function (wanted) {
      const [device, name] = window.fault;
      return wanted[device] ? Promise.reject(new DOMException("", name)) : getUserMedia.call(this, wanted);
    };
  });
  const check = async (...fault) => {
    await page.evaluate((given) => Object.assign(window, { fault: given }).fault, fault);
    await page.getByRole("button", { name: "Check my camera" }).tap();
  };
  await visit(await create());
  await check("video", "NotFoundError");
  await sees("No free camera was found.");
  await check("video", "NotAllowedError");
  await sees("Allow the camera and the microphone.");
  await check();
  await sees("Camera off");
  assert.equal(await page.textContent("#notice"), "");
  await screenshot("host-preview");
  await page.tap("#look");
  await check("audio", "NotReadableError");
  await sees("Another app has your microphone");
  await page.evaluate(() =>
    document.getElementById("mirror").srcObject.getTracks()[0].dispatchEvent(new Event("ended")),
  );
  await sees("Your camera or microphone has stopped.");
  await check("audio", "NotFoundError");
  await sees("No microphone was found");
  await page.tap("#live");
  await sees("You are live");
});

test("her link for the next battle keeps her on air in both, and her viewer's link takes her off", async () => {
  const next = await cluster.create(["Ana", "Bo"], { ...LIGHT, start: "manual" });
  const first = await cluster.create(["Ana", "Bo"], { ...LIGHT, next });
  await goLive(first, only(first));
  await visit(next, only(next));
  await cluster.call("POST", `battles/${first}/hosts/host0/mute`);
  await sees("A moderator has muted you.");
  await cluster.call("POST", `battles/${first}/end`);
  await until("her move", () => feeding(next));
  await sees("Starting soon");
  await visit(next, token({ role: "viewer" }));
  await sees("This device is off air");
});

test("a renewal and a second tap while the camera opens put her on air once", async () => {
  await page.addInitScript(() => {
    const { getUserMedia } = MediaDevices.prototype;
    window.prompts = [];
    MediaDevices.prototype.getUserMedia = function (wanted) {
      return new Promise((allow) => prompts.push(allow)).then(() => getUserMedia.call(this, wanted));
    };
  });
  const id = await create();
  await visit(id);
  await page.tap("#live");
  await visit(id, token({ jti: "renewed" }));
  await page.waitForFunction(() => document.getElementById("live").ariaDisabled !== "true");
  await tapBoth("live", "live");
  assert.equal(await page.evaluate(() => prompts.map((allow) => allow()).length), 1);
  await sees("You are live");
});

test("after a stop, her link for the next battle lets her go live there", async () => {
  const next = await cluster.create(["Anna", "Bo"], { ...LIGHT, start: "manual" });
  const first = await cluster.create(["Ana", "Bo"], { ...LIGHT, next });
  await goLive(first, only(first));
  await visit(next, only(next));
  await page.tap("#live");
  await sees("Anna, you are off air");
  await page.tap("#live");
  await until("her feed", () => feeding(next));
});

test("her link for the next battle works though her token for this one has lapsed", async () => {
  const key = { id: "lapsing", secret: "l".repeat(64) };
  await cluster.edit(({ secrets }) => secrets.token_keys.push(key));
  const next = await cluster.create(["Ana", "Bo"], { ...LIGHT, start: "manual" });
  const first = await cluster.create(["Ana", "Bo"], { ...LIGHT, next });
  await goLive(first, token({ room: undefined, battle: first }, key));
  await page.locator("#battle", { hasText: "left" }).waitFor();
  const checked = page.waitForResponse((response) => new URL(response.url()).pathname.endsWith(first));
  await visit(next, only(next));
  await checked;
  await cluster.edit(({ secrets }) => secrets.token_keys.pop());
  await until("her move", () => feeding(next));
});

test("an app's renewal comes before her token for the next battle", async () => {
  const key = { id: "renewed", secret: "r".repeat(64) };
  await cluster.edit(({ secrets }) => secrets.token_keys.push(key));
  const next = await cluster.create(["Ana", "Bo"], { ...LIGHT, start: "manual" });
  const first = await cluster.create(["Ana", "Bo"], { ...LIGHT, next });
  await visit(first);
  await page.evaluate(
    async ([battle, lapsing, later, renewal]) => {
      const { Host } = await import("/player/client/index.js");
      window.starts = [];
      const listener = { started: (id) => starts.push(id), token: async () => (starts.length ? renewal : lapsing) };
      const stream = await navigator.mediaDevices.getUserMedia({ video: true });
      new Host(location.origin, lapsing, battle, stream, listener).setToken(later);
    },
    [first, token({ room: undefined, battle: first }, key), only(next), only(first)],
  );
  await page.waitForFunction(() => starts.length > 0);
  await cluster.edit(({ secrets }) => secrets.token_keys.pop());
  await page.waitForFunction(() => starts.length > 1);
  assert.equal(await page.evaluate(() => starts.at(-1)), first);
});

test("she is told of a moderator's mute after her token has expired", async () => {
  const id = await create();
  await goLive(id);
  await visit(id, token({ exp: Math.floor(Date.now() / 1000) + 3 }));
  const expired = new URLSearchParams(new URL(page.url()).hash.slice(1)).get("token");
  await until(
    "the expiry",
    async () => (await fetch(`${cluster.edges[0]}/v1/battles/${id}?token=${expired}`)).status === 401,
  );
  await cluster.call("POST", `battles/${id}/hosts/host0/mute`);
  await sees("A moderator has muted you.");
  await cluster.call("POST", `battles/${id}/hosts/host0/blank`);
  await sees("A moderator has hidden you.");
});

test("in a frame, her mute outlasts a reload of the page around it", async () => {
  const body = `<iframe src="/host/#battle=${await create()}&token=${token()}" width="380" height="600"></iframe>`;
  await page.goto(`${cluster.edges[0]}/player/player.css`);
  const frame = page.frameLocator("iframe");
  const embed = async () => {
    await page.reload();
    await page.evaluate((html) => document.body.insertAdjacentHTML("afterbegin", html), body);
    await sees("Ana, you are off air", frame);
  };
  await embed();
  await frame.locator("#microphone").dispatchEvent("click");
  await embed();
  assert.equal(await frame.locator("#microphone").textContent(), "Unmute me");
});

test("a link on her way keeps her on air though it is an earlier one, or the page cannot read her battle", async () => {
  const next = await cluster.create(["Ana", "Bo"], { ...LIGHT, start: "manual" });
  const hers = await cluster.create(["Ana", "Bo"], { ...LIGHT, next });
  const earlier = await cluster.create(["Ana", "Bo"], { ...LIGHT, next: hers });
  let answers = 0;
  page.on("websocket", (socket) => {
    if (socket.url().includes("/feed"))
      socket.on("framereceived", ({ payload }) => (answers += payload[0] === CHUNK_ANSWER));
  });
  const staysOnAir = async () => {
    const enough = answers + 16;
    await until("her further chunks", () => answers >= enough);
    assert.equal(await page.textContent("#live"), "Stop");
  };
  await goLive(hers);
  await visit(earlier);
  await staysOnAir();
  const reads = (url) => url.pathname.endsWith(hers);
  const expired = { status: 401, json: { error: "unauthorized", message: "the token has expired" } };
  for (const fault of [(route) => route.abort(), (route) => route.fulfill(expired)]) {
    await visit(hers);
    await page.route(reads, fault);
    await visit(next, only(next));
    await staysOnAir();
    await page.unroute(reads);
  }
});
