// The web client passes the conformance traces, and a copy of it that breaks one rule does not.
import assert from "node:assert/strict";
import { cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { CODES } from "../../web/client/messages.js";
import { loadClient, playTrace, titles } from "./traces.js";

const FOLDER = new URL("../../web/client/", import.meta.url);
const client = await loadClient(FOLDER);

// Waits and the order of edges are random.
const REPEATS = 20;

for (const title of titles) {
  test(title, async () => {
    for (let count = 0; count < REPEATS; count++) await playTrace(title, client);
  });
}

const BROKEN_RULES = [
  ["drops an attempt when it races it", "dialer", "ATTEMPT_LIFE_MS = 4000", "ATTEMPT_LIFE_MS = 400"],
  ["tries one edge twice at once", "dialer", "edge !== this.#attempts[0]?.edge", "true"],
  ["races a connection with two attempts", "dialer", "? 0 : 1)", "? 1 : 1)"],
  ["does not double its rest", "dialer", "2 * this.#restMs", "this.#restMs"],
  ["does not double its turn", "dialer", "2 * this.#turnMs", "this.#turnMs"],
  ["ignores how long its path is", "dialer", "this.#handshakeMs < Infinity", "false"],
  ["waits long for edges that are not full", "dialer", 'code === "overloaded"', "true"],
  ["does not spare full edges", "dialer", 'code === "overloaded"', "false"],
  ["does not spare edges that are not ready", "dialer", "wasOpen ?", "false ?"],
  ["goes back to the edge that failed", "dialer", "behindLast(b) - behindLast(a)", "behindLast(a) - behindLast(b)"],
  ["shuffles each round", "dialer", "this.#places.set(edge, place);", ""],
  ["backs off with open votes", "viewer", "inAHurry: () => this.#votes.size > 0", "inAHurry: () => false"],
  ["never gives a slow path its time", "dialer", "USUAL_TURN_EVERY = 7", "USUAL_TURN_EVERY = 700"],
  ["ignores the edges of a Goodbye", "connection", "message.code, message.edges", "message.code"],
  ["goes on after a lasting Goodbye", "connection", "if (isTransient(code))", "if (true)"],
  ["ignores the stated silence", "connection", "(this.terms.silenceMs,", "(1300,"],
  ["keeps the terms of an old connection", "connection", "this.terms = FIRST_TERMS;", ""],
  ["moves without Ready", "connection", 'message.type === "ready" &&', ""],
  ["leaves an edge that is not silent", "connection", "(this.racing || this.#inLine))", "true)"],
  ["learns nothing from a false alarm", "connection", "? 2 : 1", "? 1 : 1"],
  ["stays patient for good", "connection", "PATIENT_FOR_MS = 5000", "PATIENT_FOR_MS = Infinity"],
  ["takes answers for a picture", "connection", '"voteAnswers", "switched", ', ""],
  ["takes a Probe for a picture", "connection", ', "probe"]', "]"],
  ["goes on with a visit that it has ended", "viewer", "= [newVisit(), false]", "= [this.#visit, false]"],
  ["echoes before its pooled votes", "viewer", "!vote.sent || !onFirst", "false"],
  ["dials for ever on a narrow link", "viewer", "MOST_PATIENCE = 8", "MOST_PATIENCE = 1"],
  ["lets its votes linger at edges that are cut off", "connection", " || this.#seeksForVotes", ""],
  ["ignores the vote gap", "viewer", "this.#connection.terms.voteGapMs", "0"],
  ["does not resume after bridges", "viewer", "run.nextIndex = s", "if (!segment.bridge) run.nextIndex = s"],
  ["lets a bridge answer a tap", "viewer", "&& !segment.bridge", ""],
  ["resumes with the size on its screen", "viewer", "focus: message.layout.focus", "...message.layout"],
  ["shows the segments of an old run", "viewer", '"segment" && run?.served', '"segment" && run'],
  ["hides the age of its last segment", "viewer", "this.#lastSegmentAt = performance.now()", ""],
  ["trusts an edge that left a tap unanswered", "viewer", "this.#connection.suspect();", ""],
  ["ignores Receipts", "connection", "first.unheedingBeats++", "0"],
  ["needs Receipts", "connection", "this.receipted ?? this.sent", "this.receipted ?? 0"],
  ["lets no segment cross a message", "connection", "DEAF_BEATS = 2", "DEAF_BEATS = 1"],
  ["waits for TCP after a long silence", "connection", "SHORT_SILENCE_MS = 3000", "SHORT_SILENCE_MS = 9000"],
  ["leaves an edge that heard it in a long silence", "connection", "first.stuck &&", "first.unreceipted &&"],
  ["does not dial a deaf edge again", "connection", "this.#dialer.prefer([first.edge])", ""],
  ["takes any edge for the deaf one", "connection", " && line.edge === this.#first.edge", ""],
  ["is patient with a deaf edge", "connection", " && !this.#first.deaf ?", " ?"],
  ["lets a vote wait for TCP", "viewer", "UNHEARD_MS = 1300", "UNHEARD_MS = Infinity"],
  ["keeps a second that does not hear", "viewer", "second.unheardSince ??= performance.now()", ""],
  ["shows an overdue first picture", "viewer", "undefined ? askedMs", "undefined ? 0"],
  ["asks for one picture for ever", "viewer", "this.#askedAt = performance.now();", ""],
  ["hides its narrow link from the edge", "viewer", "ageMs + unseenMs", "ageMs"],
  ["repeats a tap as if it were new", "viewer", "tap.layout, ageMs", "tap.layout, 0"],
  [
    "repeats a tap under its old number",
    "viewer",
    "tap.number = this.#nextNumber();",
    "tap.number ||= this.#nextNumber();",
  ],
  ["shows an overdue picture", "viewer", "this.#dropsOverdue = true;", ""],
  ["shows pictures that have fallen behind", "viewer", "lateMs > 0 &&", "false &&"],
  ["shows nothing on a path that stays slow", "viewer", "&& lateMs <= OVERDUE_MS", ""],
  ["takes retry for an answer", "viewer", '(verdict === "retry")', "(false)"],
  ["dials for a slow answer", "viewer", 'message.type === "receipt" ||', ""],
  ["evades the rate limit at another edge", "viewer", '(verdict === "retry")', "(isTransient(verdict))"],
  ["dials while the tally is silent", "viewer", "this.#stale = segment.stale;", ""],
  ["closes a second connection that it needs", "viewer", "if (first.fails)", "if (false)"],
  ["leaves its votes behind", "viewer", "this.#sendVotes([...this.#votes]);", ""],
  ["leaves a full edge before its answers", "viewer", '"overloaded" && this.#votes.size > 0', '"never"'],
  ["trusts a new edge with its votes", "viewer", "TRIAL_OF_EDGE_MS = 600", "TRIAL_OF_EDGE_MS = 6000"],
  ["lets a tap wait out a long silence", "viewer", "this.#taps.length === 0", "true"],
  ["does not wait in line", "viewer", "(message.inLine &&", "(false &&"],
  ["joins before it is called", "viewer", "if (hasTicket) return this.#lineUp();", ""],
  ["waits in line for good", "viewer", "LONGEST_IN_LINE_MS = 100_000", "LONGEST_IN_LINE_MS = 1e6"],
  ["keeps dialling while it waits", "connection", 'return "inLine";', 'return "usual";'],
  ["lets TCP repeat each dial", "dialer", "SHORT_LIFE_MS = 900", "SHORT_LIFE_MS = 4000"],
  ["backs off for good on a long path", "dialer", "WHOLE_LIFE_EVERY = 4", "WHOLE_LIFE_EVERY = 400"],
  ["backs off though it was just watching", "viewer", "CUTS_KEPT_MS = 120_000", "CUTS_KEPT_MS = 0"],
  ["waits at a full edge for good", "viewer", "FULL_EDGE_KEPT_MS = 1300", "FULL_EDGE_KEPT_MS = Infinity"],
  ["takes its seat back from a later device", "feed", "this.#battle, this.#since", "this.#battle, 0"],
  ["passes an old choice for a new one", "feed", "this.#since, this.#waitedS()", "this.#since"],
  ["yields to its own first connection", "feed", "givenUpAt <= this.#unconfirmedChoice", "false"],
  ["sends chunks into a silence", "feed", " && !this.#connection.racing", ""],
  ["fights its successor for good", "feed", "LATEST_START_MS = 30_000", "LATEST_START_MS = Infinity"],
  ["yields to its own old connection", "feed", "this.#unconfirmed.push(performance.now())", "0"],
  ["counts down from a segment's arrival", "countdown", "DRIFT = 0.01", "DRIFT = 1000"],
  ["holds a stopped clock for good", "countdown", "clockStopped ? segmentMs", "clockStopped ? Infinity"],
  ["does not count sleep", "countdown", "+ this.#sleptMs", ""],
  ["runs a stopped clock", "messages", "flags & 8", "false"],
];

for (const [fault, module, right, wrong] of BROKEN_RULES) {
  test(`the traces fail a client that ${fault}`, async (t) => {
    const folder = mkdtempSync(join(tmpdir(), "duelcast-"));
    t.after(() => rmSync(folder, { recursive: true }));
    cpSync(FOLDER, folder, { recursive: true });
    writeFileSync(join(folder, "package.json"), '{"type": "module"}');
    const source = readFileSync(join(folder, `${module}.js`), "utf8");
    assert.ok(source.includes(right), "the client has changed, and this fault must follow it");
    writeFileSync(join(folder, `${module}.js`), source.replace(right, wrong));
    const broken = await loadClient(pathToFileURL(`${folder}/`));
    await assert.rejects(async () => {
      for (const title of titles) await playTrace(title, broken);
    }, /\.txt:\d+|it did more/);
  });
}

test("a socket that says Goodbye in the same turn as it opens is left, as with the ws package", async (t) => {
  const dialled = [];
  const { WebSocket } = globalThis;
  globalThis.WebSocket = class {
    constructor(url) {
      if (dialled.push(url) > 1) return;
      setImmediate(() => {
        this.onopen();
        this.onmessage({ data: Uint8Array.of(3, CODES.indexOf("draining"), 0, 0).buffer });
      });
    }
    send() {}
    close() {}
  };
  const viewer = new client.Viewer(["http://edge1", "http://edge2"], "token", {});
  t.after(() => {
    viewer.close();
    globalThis.WebSocket = WebSocket;
  });
  viewer.join("0".repeat(32), { focus: 0, size: 0 });
  while (dialled.length < 2) await sleep(10);
  assert.equal(viewer.served, false);
  assert.match(dialled[1], /edge2/);
});

test("a feed whose token's key is removed tries the token that it has been given since, once", async (t) => {
  const { Edges } = await import("../../web/client/edges.js");
  const { Feed } = await import("../../web/client/feed.js");
  const [edges, tokens, { WebSocket }] = [new Edges(["http://edge1"], "first"), [], globalThis];
  t.after(() => Object.assign(globalThis, { WebSocket }));
  globalThis.WebSocket = class {
    constructor(url) {
      tokens.push(new URL(url).searchParams.get("token"));
      setImmediate(() => {
        this.onopen();
        edges.setToken("second");
        this.onmessage({ data: Uint8Array.of(3, CODES.indexOf("unauthorized"), 0, 0).buffer });
      });
    }
    send() {}
    close() {}
  };
  const code = await new Promise((stopped) => new Feed(edges, { stopped }).start("0".repeat(32)));
  assert.deepEqual([code, ...tokens], ["unauthorized", "first", "second"]);
});
