import assert from "node:assert/strict";
import { test } from "node:test";
import WebSocket from "ws";
import { GRID, Viewer } from "../../web/client/index.js";
import { voteUnenrolled } from "../support/careless-app.js";
import { Cluster, until } from "../support/cluster.js";

voteUnenrolled(Viewer);

let sockets = 0;
globalThis.WebSocket = class extends WebSocket {
  constructor(url) {
    super(url);
    sockets++;
  }
};

test("a vote after a token's expiry counts only with a new token, and the run skips no index", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start("--cell-size", "1");
  const battle = await cluster.create(["Ana", "Bo"]);
  const exp = Date.now() / 1000 + 4;
  const brief = cluster.token({ role: "viewer", battle, exp });
  const indexes = [];
  const renewing = await Viewer.connect(cluster.edges, brief, battle, {
    segment: ({ index }) => indexes.push(index),
    token: async () => cluster.token({ role: "viewer", battle }),
  });
  let ending;
  const lapsing = await Viewer.connect(cluster.edges, brief, battle, { ended: (code) => (ending = code) });
  for (const viewer of [renewing, lapsing]) {
    t.after(() => viewer.close());
    viewer.join(battle, { focus: GRID, size: 0 });
  }
  await until("the expiry", () => renewing.served && lapsing.served && Date.now() > exp * 1000);

  const waiting = lapsing.vote(battle, 0);
  const began = performance.now();
  assert.equal((await renewing.vote(battle, 1)).verdict, "counted");
  t.diagnostic(`the vote took ${Math.round(performance.now() - began)} ms`);
  const seen = indexes.length;
  await until("more segments", () => indexes.length > seen + 4);
  assert.ok(lapsing.served && ending === undefined);
  assert.equal((await cluster.call("GET", `battles/${battle}`)).hosts[0].points, 0);
  lapsing.setToken(cluster.token({ role: "viewer", battle }));
  assert.equal((await waiting).verdict, "counted");
  assert.equal(sockets, 2, "no viewer has dialled again");
  assert.deepEqual(
    indexes,
    indexes.map((_, place) => indexes[0] + place),
  );
  await cluster.call("POST", `battles/${battle}/close`);
  const read = () => cluster.call("GET", `battles/${battle}`);
  await until("the final", async () => (await read()).outcome === "exact");
  const { hosts } = await read();
  assert.deepEqual(
    hosts.map(({ points }) => points),
    [1, 1],
  );
});
