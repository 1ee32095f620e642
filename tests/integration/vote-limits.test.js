// The limits on one token's and one battle's votes, against real nodes.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { after, before, test } from "node:test";
import WebSocket from "ws";
import { decode, encodeJoin, encodeVotes } from "../../web/client/messages.js";
import { Cluster, until } from "../support/cluster.js";

const RATE = 30;
const DEPTH = 70 * RATE;
const cluster = new Cluster();

before(() => cluster.start());
after(() => cluster.stop());

const freshIds = (count) => Array.from({ length: count }, () => randomBytes(16).toString("hex"));
const pointsOf = (battle, host) => battle.hosts[host].points;

/** Sends the votes on a new connection, which resumes a run if `resume`. Gives the first answers. */
async function sendOnNewSocket(token, battle, ids, host, resume) {
  const socket = new WebSocket(`${cluster.edges[0].replace("http", "ws")}/v1/watch?token=${token}`);
  const answered = new Promise((resolve) => {
    socket.on("message", (data) => {
      const message = decode(Uint8Array.from(data).buffer);
      if (message.type === "voteAnswers") resolve(message.answers);
    });
    socket.on("close", () => resolve([]));
  });
  await once(socket, "open");
  if (resume) socket.send(encodeJoin(1, battle, { focus: 0, size: 0 }, 0, Infinity));
  for (const message of encodeVotes(ids.map((id, tag) => [tag, { battle, id, host }]))) socket.send(message);
  const first = await answered;
  socket.close();
  return first;
}

async function sendOverHttp(token, battle, id) {
  const body = JSON.stringify({ id, host: "host0" });
  const response = await fetch(`${cluster.edges[0]}/v1/battles/${battle}/votes?visit=${battle}&token=${token}`, {
    method: "POST",
    body,
  });
  return (await response.json()).verdict;
}

async function close(battle) {
  await cluster.call("POST", `battles/${battle}/close`);
  return until("the final", async () => {
    const read = await cluster.call("GET", `battles/${battle}`);
    return read.outcome !== "pending" && read;
  });
}

test("a token that reconnects in a loop gets one bucket of votes, and another's backlog counts whole", async (t) => {
  const battle = await cluster.create(["Amber", "Blue"], { voting_s: 3600 });
  const greedy = cluster.token({ role: "viewer", battle, sub: "greedy" });
  const [first] = freshIds(1);
  const start = performance.now();
  await until("the first vote", () => sendOverHttp(greedy, battle, first));

  let connections = 0;
  const loop = async () => {
    for (; connections < 20 || performance.now() < start + 3000; connections++) {
      await sendOnNewSocket(greedy, battle, freshIds(2048), 0, true);
      await sendOverHttp(greedy, battle, freshIds(1)[0]);
    }
  };
  await Promise.all([loop(), loop(), loop(), loop()]);
  assert.equal(await until("a resend's answer", () => sendOverHttp(greedy, battle, first)), "already_counted");

  // It does not join, and sends again until they are in, as a client does.
  const honest = cluster.token({ role: "viewer", battle, sub: "honest" });
  const backlog = freshIds(1800);
  await until("the backlog", async () => {
    const answers = await sendOnNewSocket(honest, battle, backlog, 1, false);
    assert.ok(answers.every(({ verdict }) => verdict !== "rate_limited"));
    return pointsOf(await cluster.call("GET", `battles/${battle}`), 1) === backlog.length;
  });

  const final = await close(battle);
  const seconds = (performance.now() - start) / 1000;
  assert.equal(final.outcome, "exact");
  t.diagnostic(`${pointsOf(final, 0)} votes counted from ${connections} connections in ${seconds.toFixed(1)} s`);
  assert.ok(pointsOf(final, 0) >= DEPTH / 2 && pointsOf(final, 0) <= DEPTH + RATE * seconds);
  assert.equal(pointsOf(final, 1), backlog.length);
});

test("a battle that runs out of room is capped, and the next one's result is exact", async () => {
  await cluster.edit((fleet) => Object.assign(fleet.settings, { tally_vote_ids: 10_000 }));
  const [big, small] = [await cluster.create(["Amber", "Blue"]), await cluster.create(["Amber", "Blue"])];
  const vote = (battle, id) => cluster.call("POST", `battles/${battle}/votes`, { id, host: "host0" });
  for (const sub of ["a", "b", "c", "d", "e", "f"]) {
    await sendOnNewSocket(cluster.token({ role: "viewer", battle: big, sub }), big, freshIds(2000), 0, false);
  }
  await until("a refusal", async () => (await vote(big, freshIds(1)[0])).verdict === "full");
  assert.equal((await vote(small, freshIds(1)[0])).host, "host0");

  const [capped, exact] = [await close(big), await close(small)];
  assert.equal(capped.outcome, "capped");
  assert.ok(pointsOf(capped, 0) > 0 && pointsOf(capped, 0) <= 8000);
  assert.deepEqual([exact.outcome, pointsOf(exact, 0)], ["exact", 1]);
});
