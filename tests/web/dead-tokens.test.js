// A voter whose token is refused gets its vote through in time. The edges and the clock are mocks.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { GRID, Viewer } from "../../web/client/index.js";
import { CODES, VERDICTS } from "../../web/client/messages.js";
import { voteUnenrolled } from "../support/careless-app.js";

voteUnenrolled(Viewer);

const BATTLE = "ab".repeat(16);
const ROUND_TRIP_MS = 250;
const GRACE_MS = 3500;
const [VOTE, VOTE_ANSWERS, VOTES, NEW_TOKEN, TOKEN_ANSWER] = [18, 23, 25, 30, 31];
const VOTE_BYTES = 35;

const keyOf = (token) => token.split(".")[0];

/** A voter with a token of the key `old`, and three edges. Each takes the tokens of its `keys`. */
function play(t, { renewsUnder = "new", renewalMs = 100, roundTripMs = ROUND_TRIP_MS, verdict = "counted" } = {}) {
  const edges = [0, 1, 2].map(() => ({ keys: ["old", "new"], dead: false }));
  const seen = { sockets: [], requests: 0, renewals: 0 };
  const edgeAt = (url) => edges[url.match(/edge(\d)/)[1]];
  const expired = new Set();
  const takes = (edge, token) => edge.keys.includes(keyOf(token)) && !expired.has(token);
  const handshakeMs = (edge) => (edge.dead ? 1 : 2) * roundTripMs;
  const tokenIn = (url) => new URL(url).searchParams.get("token");
  const sign = (key) => `${key}.${Buffer.from('{"role":"viewer","sub":"ana"}').toString("base64url")}.${seen.renewals}`;
  const after = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
  let now = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => now);
  let draws = 0;
  t.mock.method(Math, "random", () => (++draws * 0.618) % 1);
  t.mock.method(globalThis, "fetch", async (url, { signal }) => {
    seen.requests++;
    await after(handshakeMs(edgeAt(url)));
    signal.throwIfAborted();
    if (edgeAt(url).dead) throw new TypeError("fetch failed");
    const valid = takes(edgeAt(url), tokenIn(url));
    return { status: valid ? 400 : 401, json: async () => ({ error: valid ? "malformed" : "unauthorized" }) };
  });
  globalThis.WebSocket = class {
    constructor(url) {
      [this.edge, this.token] = [edgeAt(url), tokenIn(url)];
      seen.sockets.push(this);
      this.later(handshakeMs(this.edge), () => (this.valid && !this.edge.dead ? this.onopen() : this.onerror()));
    }
    get valid() {
      return takes(this.edge, this.token);
    }
    later(ms, action) {
      setTimeout(() => this.closed || action(), ms);
    }
    answer(...bytes) {
      this.later(roundTripMs, () => this.onmessage({ data: Uint8Array.from(bytes).buffer }));
    }
    send([type, ...body]) {
      if (type === VOTE) this.vote(body);
      for (let place = 0; type === VOTES && place < body[0]; place++) this.vote(body.slice(1 + place * VOTE_BYTES));
      if (type !== NEW_TOKEN) return;
      const token = Buffer.from(body.slice(1)).toString();
      const taken = takes(this.edge, token);
      if (taken) this.token = token;
      this.answer(TOKEN_ANSWER, CODES.indexOf(taken ? "ok" : "unauthorized"));
    }
    vote([low, high]) {
      if (!this.valid) this.answer(TOKEN_ANSWER, CODES.indexOf("unauthorized"));
      this.answer(VOTE_ANSWERS, 1, low, high, VERDICTS.indexOf(this.valid ? verdict : "retry"), 0);
    }
    close() {
      this.closed = true;
    }
  };
  const token = async () => {
    seen.renewals++;
    await after(renewalMs);
    return sign(renewsUnder);
  };
  const viewer = new Viewer(["http://edge0", "http://edge1", "http://edge2"], sign("old"), { token });
  t.after(() => viewer.close());

  /** Gives the verdict that a new vote has after so long. */
  async function vote(ms = GRACE_MS) {
    let answer;
    viewer.vote(BATTLE, 0).then((given) => (answer = given));
    for (const end = now + ms; now < end; t.mock.timers.tick(10)) {
      await settle();
      now += 10;
    }
    return answer?.verdict;
  }
  return { viewer, sign, edges, seen, vote, expire: () => expired.add(seen.sockets[0].token) };
}

/** Gives the verdict that a vote has after the grace, if its token's key has been removed and its edge has died. */
async function moveWithDeadToken({ edges, seen, vote }) {
  assert.equal(await vote(), "counted");
  for (const edge of edges) edge.keys = ["new"];
  edges[0].dead = true;
  seen.sockets[0].onclose();
  return vote();
}

test("a voter whose token has died unseen changes edges within the grace", async (t) => {
  assert.equal(await moveWithDeadToken(play(t)), "counted");
});

test("a voter whose token has died unseen changes edges within the grace on a slow path too", async (t) => {
  assert.equal(await moveWithDeadToken(play(t, { roundTripMs: 550 })), "counted");
});

test("a refused socket costs a valid token neither a renewal nor time", async (t) => {
  const { edges, seen, vote } = play(t);
  edges[0].dead = true;
  assert.equal(await vote(4 * ROUND_TRIP_MS + 100), "counted");
  assert.deepEqual([seen.requests, seen.renewals], [1, 0]);
});

test("one edge's refusal of a valid token makes no dial wait for the app", async (t) => {
  const { edges, seen, vote } = play(t, { renewalMs: 60_000 });
  edges[0].keys = [];
  edges[1].dead = edges[2].dead = true;
  await vote(1500);
  assert.equal(seen.renewals, 1);
  edges[1].dead = edges[2].dead = false;
  assert.equal(await vote(), "counted");
  edges[0].dead = true;
  seen.sockets.at(-1).onclose();
  assert.equal(await vote(), "counted");
});

for (const verdict of ["counted", "forbidden"]) {
  test(`votes are ${verdict} through another edge if their own lacks the new token's key`, async (t) => {
    const { edges, seen, vote, expire } = play(t, { verdict });
    edges[0].keys = ["old"];
    assert.equal(await vote(), verdict);
    expire();
    // The pause lets the second socket close, and the renewals slow down.
    for (const ms of [GRACE_MS, 10_000, GRACE_MS]) assert.equal(await vote(ms), verdict);
    assert.ok(!seen.sockets[0].closed);
  });
}

test("a renewal that the edge takes costs no socket", async (t) => {
  const { seen, vote, expire } = play(t);
  await vote();
  const dials = seen.sockets.length;
  expire();
  assert.equal(await vote(), "counted");
  assert.deepEqual([seen.sockets.length, seen.requests, seen.renewals], [dials, 0, 1]);
});

test("tokens that no edge takes leave the first socket open, and bring no storm", async (t) => {
  const { seen, vote, expire } = play(t, { renewsUnder: "wrong" });
  await vote();
  expire();
  assert.equal(await vote(60_000), undefined);
  t.diagnostic(`${seen.sockets.length} sockets, ${seen.requests} requests, ${seen.renewals} renewals`);
  assert.ok(!seen.sockets[0].closed);
  assert.ok(seen.sockets.length <= 8 && seen.requests <= 60 && seen.renewals <= 30);
});

test("a passing refusal of a watcher's only token holds back no later `forbidden`", async (t) => {
  const { viewer, seen, vote } = play(t, { verdict: "forbidden", renewalMs: 60_000 });
  viewer.join(BATTLE, { focus: GRID, size: 0 });
  await vote(1000);
  seen.sockets[0].answer(TOKEN_ANSWER, CODES.indexOf("unauthorized"));
  assert.equal(await vote(1000), "forbidden");
});

test("a late yes to an older token does not let that token's `forbidden` pass for a verdict", async (t) => {
  const { viewer, sign, seen, vote } = play(t, { verdict: "forbidden", renewalMs: 60_000 });
  await vote();
  const [socket] = seen.sockets;
  const { send } = socket;
  socket.send = (message) => message[0] === NEW_TOKEN || send.call(socket, message);
  for (const key of ["new", "wrong"]) viewer.setToken(sign(key));
  for (const code of ["unauthorized", "ok"]) socket.answer(TOKEN_ANSWER, CODES.indexOf(code));
  assert.equal(await vote(1000), undefined);
});

test("a voter that closes with no socket signs off by a beacon, unless a vote is open", async (t) => {
  const sendBeacon = t.mock.fn(() => true);
  Object.defineProperty(globalThis, "navigator", { value: { sendBeacon }, configurable: true });
  const { viewer, edges, seen, vote } = play(t);
  const closeOffline = async (votes) => {
    for (const edge of edges) edge.dead = false;
    assert.equal(await vote(), "counted");
    for (const edge of edges) edge.dead = true;
    seen.sockets.findLast((socket) => !socket.closed).onclose();
    if (votes) await vote(100);
    viewer.close();
  };
  await closeOffline(false);
  assert.match(sendBeacon.mock.calls[0].arguments[0], new RegExp(`${BATTLE}/sign-off\\?visit=socket-\\d+&`));
  await closeOffline(true);
  assert.equal(sendBeacon.mock.callCount(), 1);
});
