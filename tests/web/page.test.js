// The player's page on small screens, with awkward names, links and endings.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, until } from "../support/cluster.js";
import { newPage, openPhone } from "./browser.js";

const LIGHT = { media: { codec: "h264", fps: 4 }, sizes: ["portrait0", "landscape0"], result_s: 0.5 };
const [VOTE, VOTES] = [18, 25];
const SIX = ["Alexandra", "Alexander", "Alexandria Wolfeschlegelstein-Hausen the Third", "Alexa", "Alexei", "Alexis"];

const cluster = new Cluster();
let browser;
let page;
let errors;

const viewer = (claims) => cluster.token({ role: "viewer", room: "room0", ...claims });
const read = (id) => cluster.call("GET", `battles/${id}`);
const sees = (text) => page.getByText(text).waitFor();
const visit = (id, token = viewer()) => page.goto(`${cluster.edges[0]}/player/#battle=${id}&token=${token}`);
const placeOf = (seat) =>
  page.evaluate(
    (selector) => document.querySelector(selector).getBoundingClientRect().toJSON(),
    `#votes button[data-seat="${seat}"]`,
  );

async function open(id, token) {
  await page.goto("about:blank");
  await visit(id, token);
  await page.waitForSelector("#tiles button");
}

async function finish(id, next) {
  await cluster.call("POST", `battles/${id}/end`, { next });
  await until("the end", async () => (await read(id)).phase === "ended");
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

test("taps on one spot count for one host, whatever the page says and whoever comes or goes", async () => {
  for (const [width, height] of [
    [320, 568],
    [667, 300],
  ]) {
    await page.setViewportSize({ width, height });
    const id = await cluster.create(SIX.slice(0, 4), LIGHT);
    await open(id);
    const place = await placeOf(2);
    const changes = [
      ["PUT", "host4", { name: SIX[4] }],
      ["PUT", "host5", { name: SIX[5] }],
      ["DELETE", "host0"],
    ];
    for (let count = 1; count <= 10; count++) {
      await page.touchscreen.tap(place.x + place.width / 2, place.y + 4);
      await sees(`Your votes: ${count}`);
      const [method, host, body] = changes.shift() ?? [];
      if (method) await cluster.call(method, `battles/${id}/hosts/${host}`, body);
      await sleep(150);
      assert.deepEqual(await placeOf(2), place);
    }
    assert.ok((await placeOf(5)).y >= 0);
    if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/six-${width}.png` });
    await finish(id);
    await sees("Alexandria Wolf… wins with 10");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
  }
});

test("every vote button has a contrast of 4.5, and pauses when its seat changes hands", async () => {
  const id = await cluster.create(SIX, LIGHT);
  await open(id);
  const styles = await page.$$eval("#votes button", (buttons) =>
    buttons.map(getComputedStyle).map(({ color, backgroundColor }) => [color, backgroundColor]),
  );
  const linear = (value) => (value <= 10 ? value / 3294.6 : ((value / 255 + 0.055) / 1.055) ** 2.4);
  const light = (colour) =>
    colour.match(/\d+/g).reduce((sum, value, i) => sum + linear(value) * [0.2126, 0.7152, 0.0722][i], 0.05);
  assert.equal(styles.length, 6);
  for (const pair of styles) assert.ok(Math.max(...pair.map(light)) / Math.min(...pair.map(light)) >= 4.5, `${pair}`);

  await cluster.call("DELETE", `battles/${id}/hosts/host3`);
  await cluster.call("PUT", `battles/${id}/hosts/host6`, { name: "Newcomer" });
  await page.waitForSelector('#votes button[value="6"]:disabled');
  await page.waitForSelector('#votes button[value="6"]:enabled');
  await finish(id);
});

test("a tap shows at once, and the grid replaces a big tile whose host has left", async () => {
  const id = await cluster.create(SIX.slice(0, 3), LIGHT);
  await open(id);
  const busy = await page.$eval('#tiles [data-seat="2"]', async (tile) => {
    tile.click();
    await new Promise(requestAnimationFrame);
    return tile.ariaBusy;
  });
  assert.equal(busy, "true");
  await page.waitForSelector('#tiles [data-seat="2"][aria-label="Show everyone"]');
  await cluster.call("POST", `battles/${id}/hosts/host2/remove`);
  await page.waitForSelector('#grid[aria-pressed="true"]');
  await finish(id);
});

test("an old link leads to the running battle, a late one is waited for, and the view stays", async () => {
  const [first, second] = [await cluster.create(["A", "B"], LIGHT), await cluster.create(["C", "D"], LIGHT)];
  const third = await cluster.create(["Elm", "Fern"], LIGHT);
  await Promise.all([finish(first, second), finish(second, third)]);
  await open(first);
  await sees("Fern");
  await page.tap("#leader");
  await page.waitForSelector('#leader[aria-pressed="true"]');
  await sleep(1200);

  const { id: late } = await cluster.call("POST", "battle-ids");
  await finish(third, late);
  await sees("Waiting for the next battle");
  const hosts = ["Gum", "Hazel"].map((name, number) => ({ id: name, room: `room${number}` }));
  await cluster.call("PUT", `battles/${late}`, { hosts, ...LIGHT });
  await sees("Hazel");
  assert.equal(await page.getAttribute("#leader", "aria-pressed"), "true");

  await page.tap('#votes button[data-seat="1"]');
  await sees("Your votes: 1");
  await finish(late);
  await page.reload();
  await sees("Hazel wins with 1");
  await sees("The battle has ended.");
});

test("votes that miss the close are said not to count", async () => {
  const id = await cluster.create(["A", "B"], { ...LIGHT, result_s: 30 });
  let lost = true;
  await page.routeWebSocket(/watch/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((message) => (lost && [VOTE, VOTES].includes(message[0])) || server.send(message));
  });
  await open(id);
  for (let count = 0; count < 4; count++) await page.tap('#votes button[data-seat="0"]');
  await cluster.call("POST", `battles/${id}/close`);
  await sees("A tie at 0");
  lost = false;
  await sees("4 votes did not count");
  await cluster.call("POST", `battles/${id}/take-down`);
});

test("each kind of link gets a true message, and a spectator who is given a viewer's token can vote", async () => {
  const id = await cluster.create(["A", "B"], LIGHT);
  for (const [token, words] of [
    [viewer().slice(0, -9), "This link is incomplete"],
    [viewer({ nbf: Math.floor(Date.now() / 1000) + 600 }), "This link is not valid yet"],
    [viewer({ role: "spectator" }), "This link is for watching"],
  ]) {
    await page.goto("about:blank");
    await visit(id, token);
    await sees(words);
  }
  await page.waitForSelector("#tiles button");
  await visit(id);
  await page.tap('#votes button[data-seat="0"]');
  await sees("Your votes: 1");
});

/** While `link.dark` is set, the page's sockets break at once. */
async function breakableLink() {
  const sockets = [];
  const link = {
    dark: false,
    cut() {
      link.dark = true;
      for (const socket of sockets.splice(0)) socket.close();
    },
  };
  await page.routeWebSocket(/watch/, (socket) =>
    link.dark ? socket.close() : sockets.push(socket.connectToServer(), socket),
  );
  return link;
}

const gift = (id, host, points) => cluster.call("POST", `battles/${id}/votes`, { id: randomUUID(), host, points });
const vote = (seat) => page.tap(`#votes button[data-seat="${seat}"]`);

test("a removed host is not named the winner from an old copy of the battle", async () => {
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, result_s: 30 });
  await Promise.all([gift(id, "host0", 100), gift(id, "host1", 10)]);
  await open(id);
  await page.route(/v1\/battles/, (route) => route.abort());
  await cluster.call("POST", `battles/${id}/hosts/host0/remove`);
  await cluster.call("POST", `battles/${id}/close`);
  await sees("Voting has closed");
  await page.unrouteAll();
  await sees("Bo wins with 10");
  await cluster.call("POST", `battles/${id}/take-down`);
});

test("after an outage over the end, no picture from before the result stays", async () => {
  const link = await breakableLink();
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id);
  link.cut();
  await gift(id, "host1", 30);
  await finish(id);
  await sleep(2000);
  link.dark = false;
  await sees("The battle has ended.");
  await sees("Bo wins with 30");
  assert.equal(await page.getAttribute("video", "src"), null);
});

test("a newcomer's button takes no tap that was meant for what was in its place", async () => {
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id);
  const firstState = page.waitForFunction(() => document.querySelector('#votes [data-seat="2"]')?.disabled.toString());
  await cluster.call("PUT", `battles/${id}/hosts/cy`, { name: "Cy", room: "room2" });
  assert.equal(await (await firstState).jsonValue(), "true");
  await cluster.call("POST", `battles/${id}/take-down`);
});

test("refused votes are told though a later one counts and another battle follows", async () => {
  const link = await breakableLink();
  const [id, next] = [await cluster.create(["Ana", "Bo", "Cy"], LIGHT), await cluster.create(["Ana", "Elm"], LIGHT)];
  await open(id);
  link.cut();
  for (const seat of [2, 2, 0]) await vote(seat);
  await cluster.call("POST", `battles/${id}/hosts/host2/remove`);
  link.dark = false;
  await sees("2 votes did not count. Your votes: 1");
  await visit(next);
  await sees("Elm");
  assert.match(await page.textContent("#notice"), /2 votes did not count/);
  await Promise.all([id, next].map((each) => cluster.call("POST", `battles/${each}/take-down`)));
});

test("votes that wait for a token go to their battle when the next link names another", async () => {
  const key = { id: "brief", secret: "b".repeat(64) };
  await cluster.edit(({ secrets }) => secrets.token_keys.push(key));
  const [id, other] = [await cluster.create(["Ana", "Bo"], LIGHT), await cluster.create(["Ana", "Cy"], LIGHT)];
  await open(id, cluster.token({ role: "viewer", room: "room0" }, key));
  await cluster.edit(({ secrets }) => secrets.token_keys.pop());
  await vote(1);
  await sees("1 vote is waiting");
  await visit(other);
  await until("the vote", async () => (await read(id)).hosts[1].points === 1);
  await Promise.all([id, other].map((each) => cluster.call("POST", `battles/${each}/take-down`)));
});

test("an old link leads past a take-down, and a wrong one is not called expired", async () => {
  const next = await cluster.create(["Ana", "Cy"], LIGHT);
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, next });
  await cluster.call("POST", `battles/${id}/take-down`);
  await until("the end", async () => (await read(id)).phase === "ended");
  for (const [battle, token, words] of [
    [id, viewer(), "Cy"],
    [next, viewer({ aud: "other" }), "This link is not valid. "],
    [next.slice(0, 20), viewer(), "This link is incomplete"],
  ]) {
    await page.goto("about:blank");
    await visit(battle, token);
    await sees(words);
  }
  await cluster.call("POST", `battles/${next}/take-down`);
});
