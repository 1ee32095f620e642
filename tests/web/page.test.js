// The player's page on small screens, with awkward names, links and endings.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { decode } from "../../web/client/messages.js";
import { Cluster, until } from "../support/cluster.js";
import { newPage, openPhone, suspend } from "./browser.js";

const LIGHT = { media: { codec: "h264", fps: 4 }, sizes: ["portrait0", "landscape0"], result_s: 0.5 };
const [JOIN, VOTE, VOTE_ANSWERS, RUN_ENDED, VOTES, TOKEN_ANSWER] = [16, 18, 23, 24, 25, 31];
const [LEAVE, JOIN_REFUSED, FINAL] = [19, 21, 43];
const READY = 5;
const [OVERLOADED, OUT_OF_WINDOW, ENDED] = [10, 14, 15];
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
    return document.querySelector('#tiles [data-seat="2"]').ariaBusy;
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

/** While `link.dark` is set, the page's sockets break at once. The next Join gets `link.refusal`, if that is set. */
async function breakableLink() {
  const sockets = [];
  const link = {
    dark: false,
    cut() {
      link.dark = true;
      for (const socket of sockets.splice(0)) socket.close();
    },
  };
  await page.routeWebSocket(/watch/, (socket) => {
    if (link.dark) return socket.close();
    const server = socket.connectToServer();
    sockets.push(server, socket);
    socket.onMessage((message) => {
      if (!link.refusal || message[0] !== JOIN) return server.send(message);
      socket.send(Buffer.of(JOIN_REFUSED, message[1], message[2], link.refusal));
      link.refusal = undefined;
    });
  });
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

test("a winner who is removed after the close stays the winner, also for those who come later", async () => {
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, result_s: 30 });
  await Promise.all([gift(id, "host0", 100), gift(id, "host1", 10)]);
  await cluster.call("POST", `battles/${id}/close`);
  await cluster.call("POST", `battles/${id}/hosts/host0/remove`);
  await open(id);
  await sees("wins with");
  assert.equal(await page.textContent("#status"), "Ana wins with 100");
  await cluster.call("POST", `battles/${id}/take-down`);
});

test("each tap is one vote, by any number of fingers, a mouse or a key", async () => {
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id);
  await page.waitForSelector("#votes button:enabled");
  const middle = ({ x, y, width, height }, finger) => ({ x: x + width / 2, y: y + height / 2, id: finger });
  const [left, right] = [middle(await placeOf(0), 0), middle(await placeOf(1), 1)];
  const input = await page.context().newCDPSession(page);
  // Each event names the fingers that come down, move or lift.
  const touch = (type, ...touchPoints) => input.send("Input.dispatchTouchEvent", { type, touchPoints });
  const wanted = [0, 0];
  async function adds(what, ana, bo, action) {
    await action();
    [wanted[0], wanted[1]] = [wanted[0] + ana, wanted[1] + bo];
    await page
      .getByText(new RegExp(`Your votes: ${wanted[0] + wanted[1]}$`))
      .waitFor({ timeout: 5000 })
      .catch(() => assert.fail(`${what}: ${wanted} votes were due`));
  }

  await adds("two thumbs in turn", 4, 3, async () => {
    await touch("touchStart", left);
    for (let round = 0; round < 3; round++) {
      await touch("touchStart", left, right);
      await touch("touchEnd", left);
      await touch("touchStart", right, left);
      await touch("touchEnd", right);
    }
    await touch("touchEnd");
  });
  await adds("two fingers on one button at once", 2, 0, async () => {
    await touch("touchStart", left, { ...left, x: left.x + 40, id: 1 });
    await touch("touchEnd");
  });
  await adds("a tap beside a finger that strays over the picture", 0, 1, async () => {
    await touch("touchStart", { x: 100, y: 300, id: 0 });
    await touch("touchMove", { x: 100, y: 360, id: 0 });
    await touch("touchStart", { x: 100, y: 360, id: 0 }, right);
    await touch("touchEnd", right);
    await touch("touchEnd");
  });
  await adds("a finger that slides off, and one that taps", 0, 1, async () => {
    await touch("touchStart", left);
    await touch("touchMove", { ...left, y: 300 });
    await touch("touchEnd");
    await vote(1);
  });
  await adds("a double click", 2, 0, () => page.mouse.dblclick(left.x, left.y));
  await adds("two keys, one of them held", 0, 2, async () => {
    await page.focus('#votes button[data-seat="1"]');
    await page.keyboard.press("Space");
    for (let repeat = 0; repeat < 3; repeat++) await page.keyboard.down("Enter");
    await page.keyboard.up("Enter");
  });
  await finish(id);
  assert.deepEqual(
    (await read(id)).hosts.map(({ points }) => points),
    wanted,
  );
});

test("a viewer who has been away for longer than the cuts are kept is not told that time is up", async () => {
  let viewerSide;
  let holds = false;
  let joinedAgain;
  const rejoin = new Promise((resolve) => {
    joinedAgain = resolve;
  });
  await page.routeWebSocket(/watch/, (socket) => {
    const server = socket.connectToServer();
    viewerSide = socket;
    server.onMessage((message) => holds || socket.send(message));
    socket.onMessage((message) =>
      holds && message[0] === JOIN ? joinedAgain(() => server.send(message)) : server.send(message),
    );
  });
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id);
  holds = true;
  viewerSide.send(Buffer.from([RUN_ENDED, OUT_OF_WINDOW, 0]));
  const passOnJoin = await rejoin;
  await page.evaluate(() => new Promise(requestAnimationFrame));
  assert.notEqual(await page.textContent("#status"), "Time is up");
  holds = false;
  passOnJoin();
  await sees(/\d:\d\d left/);
  await cluster.call("POST", `battles/${id}/take-down`);
});

test("a viewer who is turned out is told why, and joins again once her votes are answered", async () => {
  let viewerSide;
  let [joins, slow] = [0, false];
  await page.routeWebSocket(/watch/, (socket) => {
    const server = socket.connectToServer();
    viewerSide ??= socket;
    socket.onMessage((message) => {
      if (message[0] === JOIN) joins++;
      if (!slow || ![JOIN, VOTE, VOTES].includes(message[0])) server.send(message);
    });
  });
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id);
  slow = true;
  await vote(0);
  joins = 0;
  viewerSide.send(Buffer.from([RUN_ENDED, OVERLOADED, 0, 1]));
  await sees("Too many are watching");
  await sees("1 vote is waiting");
  // A Join before the edge has called her would only cost it time.
  assert.equal(joins, 0);
  slow = false;
  await sees("Counted for Ana");
  viewerSide.send(Buffer.from([READY]));
  await sees(/\d:\d\d left/);
  await takeDown(id);
});

test("a viewer who has been away for long goes on at live, and misses no index", async () => {
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  const indexes = new Set();
  page.on("websocket", (socket) =>
    socket.on("framereceived", ({ payload }) => {
      const { segment } = decode(payload);
      if (segment) indexes.add(segment.index);
    }),
  );
  await open(id);
  await suspend(browser, 18_000);
  await page.waitForFunction(() => document.querySelector("video").currentTime > 17);
  await cluster.call("POST", `battles/${id}/take-down`);
  const missed = Math.max(...indexes) - Math.min(...indexes) + 1 - indexes.size;
  assert.equal(missed, 0);
});

test("no vote button covers another control, even under an app's header on a small phone", async () => {
  await page.setViewportSize({ width: 320, height: 520 });
  const id = await cluster.create(SIX, { ...LIGHT, style: { top_percent: 20 } });
  await open(id);
  const { y, height } = await page.locator("nav").boundingBox();
  assert.ok((await placeOf(0)).top >= y + height);
  assert.ok((await placeOf(5)).bottom <= 520);
  await cluster.call("POST", `battles/${id}/take-down`);
});

test("the winner is still named when the next battle follows at once", async () => {
  for (const role of ["viewer", "spectator"]) {
    const [id, next] = [
      await cluster.create(["Ana", "Bo"], { ...LIGHT, result_s: 0 }),
      await cluster.create(["Cy", "Di"], LIGHT),
    ];
    await open(id, viewer({ role }));
    // Its final is read more slowly than the next battle.
    await page.route(`**/battles/${id}?*`, (route) => sleep(300).then(() => route.continue()));
    await cluster.call("POST", `battles/${id}/votes`, { id: randomUUID(), host: "host1", points: 7 });
    await finish(id, next);
    await page.getByText("Last battle: Bo wins with 7").waitFor({ timeout: 8000 });
    await cluster.call("POST", `battles/${next}/take-down`);
  }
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

const pointsOf = async (id) => (await read(id)).hosts.map(({ points }) => points);
const takeDown = (...ids) => Promise.all(ids.map((id) => cluster.call("POST", `battles/${id}/take-down`)));
const shoot = (name) => process.env.SCREENSHOTS && page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });

test("votes that wait outlast a reload, and stay with the sub that tapped them", async () => {
  const link = await breakableLink();
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, free_votes_per_viewer: 3 });
  await open(id, viewer({ sub: "guest" }));
  link.cut();
  for (const seat of [0, 0, 1]) await vote(seat);
  await sees("3 votes are waiting");
  await page.goto("about:blank");
  link.dark = false;
  await open(id, viewer({ sub: "user" }));
  await until("the votes", async () => `${await pointsOf(id)}` === "2,1");
  await vote(1);
  await sees("Counted for Bo. Your votes: 1");
  await open(id, viewer({ sub: "guest" }));
  await sees("No votes left. Your votes: 3");
  await finish(id);
  assert.deepEqual(await pointsOf(id), [2, 2]);
});

test("a page that is reloaded while its votes wait is heard to the end", async () => {
  const link = await breakableLink();
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, voting_s: 5 });
  await open(id);
  link.cut();
  for (const seat of [0, 1]) await vote(seat);
  await page.reload();
  link.dark = false;
  await until("the close", async () => (await read(id)).voters !== null);
  assert.deepEqual([await pointsOf(id), (await read(id)).unheard_voters], [[1, 1], 0]);
});

test("a page that is hidden is no voter until it is shown again", async () => {
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, voting_s: 4 });
  const setHidden = (value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  };
  await open(id);
  await page.evaluate(setHidden, true);
  await page.waitForSelector("#votes button:disabled");
  await page.evaluate(setHidden, false);
  await vote(0);
  await page.evaluate(setHidden, true);
  await suspend(browser, 10_000);
  const { voters, unheard_voters, outcome } = await read(id);
  assert.deepEqual([await pointsOf(id), outcome, voters, unheard_voters], [[1, 0], "exact", 2, 0]);
});

/** Gives how many of two waiting votes count. */
async function reloadWithoutStorage(reload) {
  await page.addInitScript(() =>
    Object.defineProperty(window, "sessionStorage", {
      get() {
        throw new DOMException("denied", "SecurityError");
      },
    }),
  );
  const link = await breakableLink();
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id);
  link.cut();
  for (const seat of [0, 0]) await vote(seat);
  await sees("2 votes are waiting");
  await reload(link, id);
  await vote(1);
  await sees("Counted for");
  await finish(id);
  return (await pointsOf(id))[0];
}

test("a vote that waits outlasts the player's own reload without storage", async () => {
  const points = await reloadWithoutStorage(async (link) => {
    await page.reload();
    link.dark = false;
    await sees("Your votes: 2");
  });
  assert.equal(points, 2);
});

// It is expected to fail: see docs/known-issues.md. The parent's reload gives the player a new entry in the history.
test("a vote that waits outlasts a reload without storage", async (t) => {
  const points = await reloadWithoutStorage(async (link, id) => {
    await page.goto("about:blank");
    link.dark = false;
    await open(id);
  });
  if (points === 2) return t.skip("KNOWN BUG DID NOT SHOW");
  assert.equal(points, 0);
});

test("a vote that waits outlasts a reload with full storage", async () => {
  const link = await breakableLink();
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id);
  await page.evaluate(() => {
    for (let size = 1 << 23; size > 0; size >>= 1) {
      try {
        sessionStorage.setItem(`${size}`, "x".repeat(size));
      } catch {}
    }
  });
  link.cut();
  await vote(0);
  await sees("1 vote is waiting");
  await page.reload();
  link.dark = false;
  await sees("Your votes: 1");
  await takeDown(id);
});

test("another battle's player in the tab leaves a kept vote to its own, whose token was renewed", async () => {
  const link = await breakableLink();
  const [id, other] = [await cluster.create(["Ana", "Bo"], LIGHT), await cluster.create(["Cy", "Di"], LIGHT)];
  await open(id, viewer({ sub: "a" }));
  link.cut();
  await vote(0);
  await sees("1 vote is waiting");
  await page.goto(`${cluster.edges[0]}/player/`);
  // The vote's token expires.
  await page.evaluate(
    (token) => {
      const key = Object.keys(sessionStorage).find((each) => each.startsWith("duelcast.vote."));
      sessionStorage[key] = JSON.stringify({ ...JSON.parse(sessionStorage[key]), token });
    },
    viewer({ sub: "a", exp: 1e9 }),
  );
  link.dark = false;
  await open(other, cluster.token({ role: "viewer", battle: other, sub: "a" }));
  await sees("1 vote may not have counted");
  await open(id, viewer({ sub: "a" }));
  await sees("Your votes: 1");
  await takeDown(id, other);
});

test("a kept vote without a sub stays with the first sub that sends it", async () => {
  let [sends, hears] = [false, false];
  await page.routeWebSocket(/watch/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((message) => (!sends && [VOTE, VOTES].includes(message[0])) || server.send(message));
    server.onMessage((message) => (!hears && message[0] === VOTE_ANSWERS) || socket.send(message));
  });
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, free_votes_per_viewer: 3 });
  await open(id);
  await vote(0);
  await page.goto("about:blank");
  sends = true;
  await open(id, viewer({ sub: "a" }));
  await until("the vote", async () => (await pointsOf(id))[0] === 1);
  await page.goto("about:blank");
  hears = true;
  await open(id, viewer({ sub: "b" }));
  await page.waitForFunction(() => !Object.keys(sessionStorage).some((key) => key.startsWith("duelcast.vote.")));
  await finish(id);
  assert.deepEqual(await pointsOf(id), [1, 0]);
});

test("a viewer learns that another device has used up her votes, and the next sub has its own", async () => {
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, free_votes_per_viewer: 2 });
  const body = JSON.stringify({ id: randomUUID(), host: "host0" });
  await fetch(`${cluster.edges[0]}/v1/battles/${id}/votes?visit=${id}&token=${viewer({ sub: "a" })}`, {
    method: "POST",
    body,
  });
  await open(id, viewer({ sub: "a" }));
  await vote(0);
  await sees("Your votes: 1");
  await vote(0);
  await sees("1 vote did not count. No votes left. Your votes: 1");
  await page.reload();
  await sees("No votes left. Your votes: 1");
  await visit(id, viewer({ sub: "b" }));
  for (const seat of [1, 1]) await vote(seat);
  await sees("No votes left. Your votes: 2");
  await takeDown(id);
});

test("a vote with no answer is not said to wait once the battle has its result", async () => {
  await page.routeWebSocket(/watch/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((message) => [VOTE, VOTES].includes(message[0]) || server.send(message));
  });
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, result_s: 30 });
  await open(id);
  await vote(0);
  await sees("1 vote is waiting");
  await cluster.call("POST", `battles/${id}/close`);
  await sees(/^1 vote may not have counted.$/);
  await takeDown(id);
});

test("the last battle's winner is named beside another notice", async () => {
  const next = await cluster.create(["Cy", "Di"], { ...LIGHT, free_votes_per_viewer: 0 });
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, result_s: 0 });
  await open(id, viewer({ sub: "fan" }));
  await gift(id, "host1", 7);
  await Promise.all([finish(id, next), sees(/Last battle: Bo wins with 7\sOnly gifts count/)]);
  await shoot("last-battle");
  await takeDown(next);
});

test("a viewer who was offline over the end is told the winner in the next battle", async () => {
  const link = await breakableLink();
  const [id, next] = [await cluster.create(["Ana", "Bo"], LIGHT), await cluster.create(["Cy", "Di"], LIGHT)];
  await open(id);
  link.cut();
  await gift(id, "host1", 7);
  await finish(id, next);
  link.refusal = ENDED;
  link.dark = false;
  await sees("Last battle: Bo wins with 7");
  await takeDown(next);
});

test("no vote button lies over the picture or moves, as a battle grows from two hosts to six", async () => {
  for (const [width, height] of [
    [390, 844],
    [390, 664],
    [320, 568],
  ]) {
    await page.setViewportSize({ width, height });
    const id = await cluster.create(SIX.slice(0, 2), LIGHT);
    await open(id);
    await page.tap("#grid");
    const first = await placeOf(0);
    await shoot(`two-${height}`);
    for (const seat of [2, 3, 4, 5]) await cluster.call("PUT", `battles/${id}/hosts/host${seat}`, { name: SIX[seat] });
    await page.waitForSelector('#tiles [data-seat="5"]');
    await page.waitForSelector('#votes [data-seat="5"]:enabled');
    await shoot(`grown-${height}`);
    assert.deepEqual(await placeOf(0), first);
    const picture = await page.locator("#stage").boundingBox();
    for (const seat of SIX.keys()) {
      const { top, bottom } = await placeOf(seat);
      assert.ok(top >= picture.y + picture.height && bottom <= height, `seat ${seat} at ${width}x${height}`);
    }
    const covered = await page.$$eval("#tiles button", (tiles) =>
      tiles.filter((tile) => {
        const { x, y, width, height } = tile.getBoundingClientRect();
        return document.elementFromPoint(x + width / 2, y + height / 2) !== tile;
      }),
    );
    assert.equal(covered.length, 0);
    await takeDown(id);
  }
});

test("no vote button moves when the hosts of another row leave", async () => {
  for (const [atFirst, leavers, stays] of [
    [3, [2], 0],
    [2, [2], 0],
    [2, [0, 1], 2],
  ]) {
    const id = await cluster.create(SIX.slice(0, atFirst), LIGHT);
    await open(id);
    if (atFirst === 2) await cluster.call("PUT", `battles/${id}/hosts/host2`, {});
    await page.waitForSelector('#votes [data-seat="2"]');
    const place = await placeOf(stays);
    for (const seat of leavers) {
      await cluster.call("DELETE", `battles/${id}/hosts/host${seat}`);
      await page.waitForSelector(`#votes [data-seat="${seat}"]`, { state: "detached" });
    }
    assert.deepEqual(await placeOf(stays), place);
    await takeDown(id);
  }
});

test("a swipe along a vote button is no vote, even if it comes back, but a tap may slip a little", async () => {
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id);
  await page.waitForSelector("#votes button:enabled");
  const input = await page.context().newCDPSession(page);
  const touch = (type, ...touchPoints) => input.send("Input.dispatchTouchEvent", { type, touchPoints });
  async function move(seat, ...path) {
    const { x, y } = await placeOf(seat);
    await touch("touchStart", { x: x + 14, y: y + 22 });
    for (const px of path) await touch("touchMove", { x: x + 14 + px, y: y + 22 });
    await touch("touchEnd");
  }
  await move(0, 30, 60, 90);
  await move(0, 40, 80, 40, 0);
  await move(1, 18);
  await sees("Counted for Bo.");
  await finish(id);
  assert.deepEqual(await pointsOf(id), [0, 1]);
});

test("a tile offers no view that its battle lacks", async () => {
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, focuses: ["grid", "seat1"] });
  await open(id);
  await page.tap("#grid");
  await page.waitForSelector('#tiles [data-seat="0"][aria-label^="Make"]');
  assert.deepEqual(await page.$$eval("#tiles button", (tiles) => tiles.map(({ disabled }) => disabled)), [true, false]);
  await takeDown(id);
});

test("the clock and both teams' totals fit on a small phone, whatever the teams are called", async () => {
  const teams = [0, 1].map((n) => ({ id: `team${n}`, name: `WWW Wolfeschlegelstein ${n}`, hosts: [`host${n}`] }));
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, teams });
  await Promise.all([gift(id, "host0", 1_234_567), gift(id, "host1", 7_654_321)]);
  await open(id);
  await sees("7,654,321");
  for (const [width, height] of [
    [320, 568],
    [667, 300],
  ]) {
    await page.setViewportSize({ width, height });
    await shoot(`teams-${width}`);
    const over = (status) => [status.scrollWidth - status.clientWidth, status.scrollHeight - status.clientHeight];
    assert.deepEqual(await page.$eval("#status", over), [0, 0]);
  }
  await takeDown(id);
});

test("a spectator who signs in is offered no vote until the edge has confirmed it", async () => {
  let held = [];
  await page.routeWebSocket(/watch/, (socket) => {
    const server = socket.connectToServer();
    server.onMessage((message) =>
      held && message[0] === TOKEN_ANSWER ? held.push(() => socket.send(message)) : socket.send(message),
    );
  });
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id, viewer({ role: "spectator" }));
  await visit(id);
  await until("the edge's answer", () => held.length > 0);
  await page.waitForSelector("#votes button");
  assert.equal(await page.locator("#votes button:disabled").count(), 2);
  for (const send of held) send();
  held = undefined;
  await page.waitForSelector("#votes button:enabled");
  await takeDown(id);
});

test("a viewer who goes to another page is not counted as unheard", async () => {
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, start: "manual", voting_s: 1 });
  await open(id);
  await page.goto("about:blank");
  await cluster.call("POST", `battles/${id}/start`);
  await until("the final", async () => (await read(id)).voters !== null);
  const { voters, unheard_voters } = await read(id);
  assert.deepEqual([voters, unheard_voters], [1, 0]);
});

// It is expected to fail: see docs/known-issues.md. Only the battle names the winner, and reading that needs a token.
test("a viewer whose token has expired is told the winner", async (t) => {
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id);
  await page.route(/\/v1\/battles\//, (route) => route.fulfill({ status: 401, json: { error: "unauthorized" } }));
  await gift(id, "host0", 5);
  await finish(id);
  const notice = page.getByText(/Voting has closed|wins/).first();
  const words = await notice.textContent();
  if (/Ana wins/.test(words)) return t.skip("KNOWN BUG DID NOT SHOW");
  assert.match(words, /Voting has closed/);
});

test("a link that does not leave the page costs no vote", async () => {
  const id = await cluster.create(["Ana", "Bo"], LIGHT);
  await open(id);
  await page.waitForSelector('#votes button[data-seat="0"]:enabled');
  await page.evaluate(async () => {
    dispatchEvent(new Event("beforeunload"));
    await new Promise(requestAnimationFrame);
    document.querySelector('#votes button[data-seat="0"]').click();
  });
  await sees("Your votes: 1");
  await takeDown(id);
});

/** Gives the result's voters and unheard voters, after its only viewer has left a page that loses her Leave. */
async function leaveAsInFirefox() {
  await page.addInitScript(() => Object.defineProperty(navigator, "userAgent", { value: "Gecko/128.0 Firefox/128.0" }));
  await page.addInitScript((leave) => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (message) {
      if (message[0] !== leave) send.call(this, message);
    };
  }, LEAVE);
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, voting_s: 1, start: "manual" });
  await open(id);
  await page.goto(`${cluster.edges[0]}/player/`);
  await cluster.call("POST", `battles/${id}/start`);
  await until("the close", async () => (await read(id)).voters !== null);
  const { voters, unheard_voters } = await read(id);
  return [voters, unheard_voters];
}

test("a viewer who leaves in Firefox is heard though her Leave is lost", async () => {
  assert.deepEqual(await leaveAsInFirefox(), [1, 0]);
});

test("a viewer whose Leave and beacon are both lost counts as unheard", async () => {
  await page.addInitScript(() => Object.defineProperty(navigator, "sendBeacon", { value: () => true }));
  assert.deepEqual(await leaveAsInFirefox(), [1, 1]);
});

test("in a later battle a reload keeps her view, and after a ban it shows no other battle's result", async () => {
  const later = await cluster.create(["Ana", "Bo", "Cy"], LIGHT);
  const first = await cluster.create(["Ana", "Bo"], { ...LIGHT, next: later });
  await gift(first, "host0", 5);
  await finish(first);
  await open(first, viewer({ sub: "val" }));
  await page.tap("#leader");
  await page.waitForFunction(() => Object.keys(sessionStorage).some((key) => key.includes("focus")));
  await page.reload();
  await page.waitForSelector("#tiles button");
  assert.equal(await page.getAttribute("#leader", "aria-pressed"), "true");
  await cluster.call("PUT", `battles/${later}/bans/val`);
  await sees("This link does not open this battle.");
  await page.reload();
  await sees("This link does not open this battle.");
  assert.equal(await page.textContent("#status"), "");
  await takeDown(later);
});

test("a viewer in line is offered no view, and is told the winner", async () => {
  // She asks other edges too, but joins only at this one.
  let viewerSide;
  await page.routeWebSocket(/watch/, (socket) => {
    socket.onMessage((message) => {
      if (message[0] !== JOIN) return;
      viewerSide = socket;
      socket.send(Buffer.of(JOIN_REFUSED, message[1], message[2], OVERLOADED, 0, 1));
    });
  });
  const id = await cluster.create(["Ana", "Bo"], { ...LIGHT, result_s: 60 });
  await visit(id);
  await sees("Too many are watching");
  assert.deepEqual([await page.isDisabled("#grid"), await page.isDisabled("#leader")], [true, true]);
  await gift(id, "host1", 5);
  await cluster.call("POST", `battles/${id}/close`);
  await until("the page's result", async () => {
    viewerSide.send(Buffer.of(FINAL, 0, 2, 0, 5));
    return (await page.textContent("#status")) === "Bo wins with 5";
  });
  await takeDown(id);
});
