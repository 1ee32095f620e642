// A limit on free votes and a ban, as the JavaScript client meets them on real nodes.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import WebSocket from "ws";
import { GRID, Viewer } from "../../web/client/index.js";
import { voteUnenrolled } from "../support/careless-app.js";
import { Cluster, until } from "../support/cluster.js";

voteUnenrolled(Viewer);

globalThis.WebSocket = WebSocket;
const LIMIT = { timeout: 30_000 };
const cluster = new Cluster();

before(() => cluster.start());
after(() => cluster.stop());

async function watching(t, battle, edge, claims, listener = {}) {
  const viewer = await Viewer.connect([edge], cluster.token({ role: "viewer", battle, ...claims }), battle, listener);
  t.after(() => viewer.close());
  viewer.join(battle, { focus: GRID, size: 0 });
  await until("a picture", () => viewer.served);
  return viewer;
}

test("viewers who tap on a phone at each edge get their limit, while a tally member dies", LIMIT, async (t) => {
  const battle = await cluster.create(["Ana", "Bo"], { free_votes_per_viewer: 25 });
  const phonesOf = (sub) => Promise.all(cluster.edges.map((edge) => watching(t, battle, edge, { sub, jti: edge })));
  const people = await Promise.all(["a", "b", "c", "d"].map(phonesOf));
  const tap = (phones) => phones.flatMap((phone) => Array.from({ length: 10 }, () => phone.vote(battle, 0)));
  const taps = people.map(tap);
  await taps[0][0];
  const killed = cluster.killBusiest("tally", battle);
  for (let round = 0; round < 3; round++) {
    for (const [person, phones] of people.entries()) taps[person].push(...tap(phones));
    await killed;
  }
  for (const own of taps) {
    const verdicts = (await Promise.all(own)).map(({ verdict }) => verdict.replace("already_", "")).sort();
    assert.deepEqual(verdicts, [...Array(25).fill("counted"), ...Array(own.length - 25).fill("forbidden")]);
  }
  const close = () => cluster.call("POST", `battles/${battle}/close`);
  await until("the final", async () => (await close()).outcome === "exact");
  assert.equal((await close()).hosts[0].points, 100);
});

test("a banned viewer's client stops at each edge, and another's goes on", LIMIT, async (t) => {
  const battle = await cluster.create(["Ana", "Bo"]);
  const codes = [];
  const listener = { ended: (code) => codes.push(code) };
  await Promise.all(cluster.edges.map((edge) => watching(t, battle, edge, { sub: 666 }, listener)));
  const fan = await watching(t, battle, cluster.edges[0], { sub: 667 }, listener);
  await cluster.call("PUT", `battles/${battle}/bans/666`);
  await until("their ends", () => codes.length >= cluster.edges.length);
  assert.match((await fan.vote(battle, 1)).verdict, /counted/);
  assert.deepEqual(codes, Array(cluster.edges.length).fill("forbidden"));
});
