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
const feeding = async (id) => (await cluster.call("GET", `battles/${id}`)).feeding.length > 0;
const sees = (text, on = page) => on.getByText(text).waitFor();
const visit = (id, given = token(), on = page) => on.goto(`${cluster.edges[0]}/host/#battle=${id}&token=${given}`);
const create = () => cluster.create(["Ana", "Bo"], LIGHT);

async function goLive(id, given, on = page) {
  await visit(id, given, on);
  await on.tap("#live");
  await sees("You are live", on);
}

before(async () => {
  await cluster.start("--cell-size", "1");
  ({ browser } = await openPhone("--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"));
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
  await page.getByRole("button", { name: "Go live" }).tap();
  await until("the move", async () => (await feeding(fresh)) && !(await feeding(old)));
  await page.evaluate(() =>
    document.getElementById("mirror").srcObject.getVideoTracks()[0].dispatchEvent(new Event("ended")),
  );
  await sees("Your camera or microphone has stopped.");
  assert.equal(await page.textContent("#status"), "");
});

test("a bad link is named before the camera is on, and her preview goes to nobody", async () => {
  const id = await create();
  await visit(id, token({ exp: 1000 }));
  await sees("This link has expired.");
  await visit(id, token({ room: "another" }));
  await sees("You have no seat in this battle.");
  await visit(id);
  let sockets = 0;
  page.on("websocket", () => sockets++);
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
