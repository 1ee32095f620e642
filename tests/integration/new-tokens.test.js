// What the JavaScript client makes of new tokens, and of what stands between it and an edge.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { personOf } from "../../web/client/claims.js";
import { GRID, Viewer } from "../../web/client/index.js";
import { decode, encodeVotes } from "../../web/client/messages.js";
import { voteUnenrolled } from "../support/careless-app.js";
import { binary, Cluster, until } from "../support/cluster.js";

voteUnenrolled(Viewer);

globalThis.WebSocket = WebSocket;
const LAYOUT = { focus: GRID, size: 0 };
const [VOTE, LEAVE, ECHO] = [18, 19, 27];
const LIMIT = { timeout: 30_000 };

const cluster = new Cluster();
let battle;

const tokenFor = (claims, key) => cluster.token({ role: "viewer", battle, ...claims }, key);

async function watching(t, token, listener = {}, Client = Viewer) {
  const viewer = await Client.connect(cluster.edges, token, battle, listener);
  t.after(() => viewer.close());
  viewer.join(battle, LAYOUT);
  await until("a picture", () => viewer.served);
  return viewer;
}

/** Gives what `use` makes of a token, which has lapsed by then. */
async function withLapsedToken(use, claims = {}) {
  const key = { id: "brief", secret: "b".repeat(64) };
  await cluster.edit(({ secrets }) => secrets.token_keys.push(key));
  const made = await use(tokenFor(claims, key));
  await cluster.edit(({ secrets }) => secrets.token_keys.pop());
  return made;
}

before(async () => {
  await cluster.start("--cell-size", "1");
  battle = await cluster.create(["Ana", "Bo"]);
});

after(() => cluster.stop());

test("an open vote gets its true verdict though the new token is for another battle", LIMIT, async (t) => {
  const viewer = await watching(t, tokenFor());
  const other = await cluster.create(["Cy", "Di"]);
  const answer = viewer.vote(battle, 1);
  viewer.setToken(tokenFor({ battle: other }));
  assert.match((await answer).verdict, /counted/);
  assert.equal((await viewer.vote(battle, 1)).verdict, "forbidden");
});

test("the token listener may fail with an error page, and end its token with a newline", LIMIT, async (t) => {
  const answers = ["<p>Bad gateway</p>".repeat(400), `${tokenFor()}\n`];
  const viewer = await withLapsedToken((brief) => watching(t, brief, { token: async () => answers.shift() }));
  assert.equal((await viewer.vote(battle, 0)).verdict, "counted");
});

test("a refusal of the old token that crosses the new one stops nothing", LIMIT, async (t) => {
  const viewer = await withLapsedToken((brief) => watching(t, brief, { token: () => new Promise(() => {}) }));
  const dials = t.mock.method(globalThis, "WebSocket");
  const answer = viewer.vote(battle, 0);
  viewer.setToken(tokenFor());
  assert.equal((await answer).verdict, "counted");
  assert.equal(dials.mock.callCount(), 0);
  assert.equal((await viewer.get(battle)).status, 200);
});

test("a new token that the edge puts off is shown again", LIMIT, async (t) => {
  const viewer = await watching(t, tokenFor({ role: "spectator" }));
  for (let count = 0; count < 100; count++) viewer.switchTo(LAYOUT);
  viewer.setToken(tokenFor());
  assert.equal((await viewer.vote(battle, 0)).verdict, "counted");
});

test("a voter who signs out and in again on a dead link is not enrolled", LIMIT, async (t) => {
  const viewer = await watching(t, tokenFor());
  const heard = t.mock.method(WebSocket.prototype, "send");
  viewer.setToken(tokenFor({ role: "spectator" }));
  await until("its Echo", () => heard.mock.calls.some((call) => call.arguments[0][0] === ECHO));
  heard.mock.mockImplementation(() => {});
  viewer.setToken(tokenFor());
  await sleep(500);
  assert.equal(viewer.enrolled, false);
  heard.mock.restore();
  viewer.setToken(tokenFor({ jti: "again" }));
  await until("its enrolment", () => viewer.enrolled, 10_000);
});

test("a voter that ignores TokenAnswer is made to reconnect, and today's client is not", LIMIT, async (t) => {
  const [old, viewer] = await withLapsedToken(async (brief) => {
    const socket = new WebSocket(`${cluster.edges[0].replace("http", "ws")}/v1/watch?token=${brief}`);
    const voter = new Viewer(cluster.edges, brief, {});
    await Promise.all([once(socket, "open"), voter.vote(battle, 0)]);
    return [socket, voter];
  });
  const waiting = viewer.vote(battle, 0);
  const [vote] = encodeVotes([[1, { battle, id: "2".repeat(32), host: 0 }]], false);
  const resends = setInterval(() => old.send(vote), 1000);
  t.after(() => [clearInterval(resends), old.close(), viewer.close()]);
  const messages = [];
  old.on("message", (bytes) => messages.push(decode(Uint8Array.from(bytes).buffer)));
  assert.equal(
    (await until("a Goodbye", () => messages.find(({ type }) => type === "goodbye"), 10_000)).code,
    "timeout",
  );
  viewer.setToken(tokenFor());
  assert.equal((await waiting).verdict, "counted");
});

test("a gateway's error in JSON is no lasting refusal", LIMIT, async (t) => {
  const body = JSON.stringify({ error: "Bad Gateway", message: "no upstream" });
  const gateway = createServer((_, response) => response.writeHead(502, { connection: "close" }).end(body));
  await once(gateway.listen(0, "127.0.0.1"), "listening");
  t.after(() => gateway.close());
  const viewer = new Viewer([`http://127.0.0.1:${gateway.address().port}`, ...cluster.edges], tokenFor(), {});
  t.after(() => viewer.close());
  assert.equal((await viewer.get(battle)).status, 200);
});

async function finalPoints(id) {
  const close = () => cluster.call("POST", `battles/${id}/close`);
  await until("the final", async () => (await close()).outcome === "exact");
  return (await close()).hosts.map(({ points }) => points);
}

test("no Leave overtakes a vote that waits for a token which the edge has put off", LIMIT, async (t) => {
  const viewer = await watching(t, tokenFor({ sub: "a" }));
  const sends = t.mock.method(WebSocket.prototype, "send");
  const sent = () =>
    sends.mock.calls.map((call) => call.arguments[0][0]).filter((type) => [VOTE, LEAVE].includes(type));
  for (let count = 0; count < 100; count++) viewer.switchTo(LAYOUT);
  viewer.setToken(tokenFor({ sub: "b" }));
  const answer = viewer.vote(battle, 0);
  viewer.leave();
  assert.deepEqual(sent(), []);
  assert.match((await answer).verdict, /counted/);
  await until("the Leave", () => sent().includes(LEAVE));
  assert.equal(sent()[0], VOTE);
});

test("under a limit, a vote counts once and for the sub that tapped it", LIMIT, async (t) => {
  battle = await cluster.create(["Ana", "Bo"], { free_votes_per_viewer: 1 });
  const viewer = await watching(t, tokenFor({ sub: "guest" }));
  const answers = [viewer.vote(battle, 0)];
  // The edge puts the new token off, and would take the next vote for the guest's.
  for (let count = 0; count < 100; count++) viewer.switchTo(LAYOUT);
  viewer.setToken(tokenFor({ sub: "user" }));
  answers.push(viewer.vote(battle, 1));
  for (const answer of answers) assert.match((await answer).verdict, /counted/);
  viewer.setToken(tokenFor({ sub: "third" }));
  const last = viewer.vote(battle, 1);
  viewer.setToken(tokenFor({ sub: "fourth" }));
  assert.match((await last).verdict, /counted/);
  assert.deepEqual(await finalPoints(battle), [1, 2]);
});

test("a vote whose token has lapsed passes to another sub only where it cannot count twice", LIMIT, async (t) => {
  for (const [settings, verdict, points] of [
    [{}, /counted/, 1],
    [{ free_votes_per_viewer: 3 }, /retry/, 0],
  ]) {
    battle = await cluster.create(["Ana", "Bo"], settings);
    const listener = { token: async () => tokenFor({ sub: "user" }) };
    const viewer = await withLapsedToken((brief) => watching(t, brief, listener), { sub: "guest" });
    assert.match((await viewer.vote(battle, 0)).verdict, verdict);
    assert.deepEqual(await finalPoints(battle), [points, 0]);
  }
});

test("under a limit, `duelcast vote --id` counts once however often it is repeated", LIMIT, async () => {
  const id = await cluster.create(["Ana", "Bo"], { free_votes_per_viewer: 10 });
  for (const vote of ["ab".repeat(16), "ab".repeat(16), "ABABABAB-ABAB-ABAB-ABAB-ABABABABABAB"])
    execFileSync(binary, ["vote", "--fleet", cluster.fleetPath, id, "host0", "--id", vote]);
  assert.deepEqual(await finalPoints(id), [1, 0]);
});

test("a read and a Join that the old token did not open are repeated with the new one", LIMIT, async (t) => {
  const other = await cluster.create(["Cy", "Di"]);
  battle = await cluster.create(["Ana", "Bo"]);
  let ending;
  const viewer = await watching(t, tokenFor(), { ended: (code) => (ending = code) });
  const ask = globalThis.fetch;
  t.mock.method(globalThis, "fetch").mock.mockImplementationOnce((...request) => {
    viewer.join(other, LAYOUT);
    viewer.setToken(tokenFor({ battle: other }));
    return ask(...request);
  });
  assert.equal((await viewer.get(other)).status, 200);
  await until("the Join's answer", () => viewer.served || ending);
  assert.equal(ending, undefined);
});

test("a path may have a query of its own", LIMIT, async (t) => {
  battle = await cluster.create(["Ana", "Bo"]);
  const viewer = await watching(t, tokenFor());
  const answer = await viewer.get(`${battle}/segments/grid.portrait0/newest?visit=${"v".repeat(16)}`);
  assert.equal(answer.status, 200);
});

test("two long numbers are two subs", () => {
  const person = (sub) => personOf(`h.${Buffer.from(`{"role":"viewer","sub":${sub}}`).toString("base64url")}.s`);
  assert.deepEqual(["9007199254740992", "9007199254740993"].map(person), ["9007199254740992", "9007199254740993"]);
});

test(
  "a voter whose vote is given up with its lapsed token is unheard, whether it stays or leaves",
  LIMIT,
  async (t) => {
    battle = await cluster.create(["Ana", "Bo"], { voting_s: 3, start: "manual" });
    const viewers = await withLapsedToken((token) => Promise.all([watching(t, token), watching(t, token)]));
    await cluster.call("POST", `battles/${battle}/start`);
    const answers = viewers.map((viewer) => viewer.vote(battle, 0));
    for (const viewer of viewers) viewer.setToken(tokenFor({ role: "spectator" }));
    viewers[0].leave();
    for (const answer of answers) assert.equal((await answer).verdict, "retry");
    const read = () => cluster.call("GET", `battles/${battle}`);
    await until("the close", async () => (await read()).voters !== null);
    assert.equal((await read()).unheard_voters, 2);
  },
);

/** The Viewer of 0.9.0, from this repository's history. */
async function releasedViewer() {
  const cwd = new URL("../..", import.meta.url);
  const input = execFileSync("git", ["archive", "608fd728", "package.json", "web/client"], { cwd });
  execFileSync("tar", ["-x", "-C", cluster.folder], { input });
  return (await import(join(cluster.folder, "web/client/index.js"))).Viewer;
}

test("clients of 0.9.0 are unheard, and one that renews its token has its vote counted", LIMIT, async (t) => {
  const Released = await releasedViewer();
  const other = await cluster.create(["Cy", "Di"]);
  battle = await cluster.create(["Ana", "Bo"], { voting_s: 3, start: "manual" });
  const four = (token) => Promise.all([0, 1, 2, 3].map(() => watching(t, token, {}, Released)));
  const [renewer, ...others] = await withLapsedToken(four, { sub: "a" });
  await cluster.call("POST", `battles/${battle}/start`);
  const [renewed, ...givenUp] = [renewer, ...others].map((viewer) => viewer.vote(battle, 0));
  renewer.setToken(tokenFor({ sub: "a" }));
  for (const viewer of others.slice(1)) viewer.setToken(tokenFor({ role: "spectator" }));
  others[0].setToken(tokenFor({ battle: other }));
  assert.match((await renewed).verdict, /counted/);
  for (const answer of givenUp) assert.equal((await answer).verdict, "retry");
  others[1].leave();
  const read = () => cluster.call("GET", `battles/${battle}`);
  await until("the close", async () => (await read()).voters !== null);
  assert.equal((await read()).unheard_voters, 4);
});

test("a vote beyond the limit is forbidden after a renewal too, and its voter is heard", LIMIT, async (t) => {
  battle = await cluster.create(["Ana", "Bo"], { voting_s: 3, start: "manual", free_votes_per_viewer: 1 });
  const viewer = await withLapsedToken((token) => watching(t, token), { sub: "a" });
  await cluster.call("POST", `battles/${battle}/start`);
  const answers = [viewer.vote(battle, 0), viewer.vote(battle, 0)];
  viewer.setToken(tokenFor({ sub: "a" }));
  assert.deepEqual((await Promise.all(answers)).map(({ verdict }) => verdict).sort(), ["counted", "forbidden"]);
  const read = () => cluster.call("GET", `battles/${battle}`);
  await until("the close", async () => (await read()).voters !== null);
  assert.equal((await read()).unheard_voters, 0);
});

test("a vote behind a token that the edge refuses is not judged by the spectator's before it", LIMIT, async (t) => {
  battle = await cluster.create(["Ana", "Bo"]);
  const token = () => sleep(1000).then(() => tokenFor({ sub: "a" }));
  const viewer = await watching(t, tokenFor({ role: "spectator" }), { token });
  viewer.setToken(tokenFor({ sub: "a", exp: 1 }));
  assert.equal((await viewer.vote(battle, 0)).verdict, "counted");
});

test("a late refusal of a spectator is not taken for the verdict under a token that was put off", LIMIT, async (t) => {
  battle = await cluster.create(["Ana", "Bo"], { media: { fps: 4, rungs_kbit: [20, 40, 80, 160] } });
  const viewer = await watching(t, tokenFor({ role: "spectator" }));
  await sleep(1000);
  // So many that the edge puts off the token, and their answers hold up the vote's.
  const tap = () => {
    for (let taps = 0; taps < 100; taps++) viewer.switchTo({ focus: taps % 3, size: 0 });
  };
  tap();
  viewer.setToken(tokenFor({ sub: "a" }));
  const answer = viewer.vote(battle, 0);
  await sleep(990);
  tap();
  assert.match((await answer).verdict, /counted/);
});
