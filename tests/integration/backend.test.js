// The example back end against a real cluster.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { cpSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import WebSocket from "ws";
import { Duelcast, signToken } from "../../examples/backend/duelcast.ts";
import { OWN_ROOM, Viewer } from "../../web/client/index.js";
import { voteUnenrolled } from "../support/careless-app.js";
import { binary, Cluster, until } from "../support/cluster.js";

voteUnenrolled(Viewer);

globalThis.WebSocket ??= WebSocket;

/** Takes the cluster's webhooks and leaves them unanswered, for the test to pass on. */
async function holdPosts(t) {
  const posts = [];
  const server = createServer(async (request, response) => {
    const headers = Object.entries(request.headers).filter(([name]) => name.startsWith("duelcast-"));
    posts.push({ headers, body: await buffer(request), response });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => {
    server.close();
    server.closeAllConnections();
  });
  return { posts, url: `http://127.0.0.1:${server.address().port}/` };
}

/** Gives a function that waits for a pattern in the back end's output. */
function startBackend(cluster, program = "main.ts", variables = {}) {
  const { platform_keys, token_keys } = cluster.fleet.secrets;
  // A copy, as an installed one has nothing of the checkout above it.
  cpSync(fileURLToPath(new URL("../../examples/backend", import.meta.url)), join(cluster.folder, "backend"), {
    recursive: true,
  });
  const main = join(cluster.folder, "backend", program);
  const backend = cluster.spawn(process.execPath, ["--import", "tsx", main], {
    EDGES: cluster.edges.join(),
    PLATFORM_KEY: platform_keys[0],
    TOKEN_KEY_ID: token_keys[0].id,
    TOKEN_SECRET: token_keys[0].secret,
    WEBHOOK_SECRET: cluster.fleet.webhook?.secret,
    RESULT_S: "0.5",
    VOTING_S: "3600",
    PORT: "0",
    ...variables,
  });
  let output = "";
  backend.stdout.on("data", (text) => {
    output += text;
  });
  return (pattern) => until(pattern, () => output.match(pattern));
}

test("viewers of one room get tokens of their own, and each stays one voter when hers is renewed", () => {
  const sign = (fan) => signToken({ id: "key1", secret: "secret" }, { role: "viewer", room: "room-1", sub: `${fan}` });
  assert.equal(new Set(Array.from({ length: 30 }, (_, fan) => sign(fan))).size, 30);
  const { sub, jti } = JSON.parse(Buffer.from(sign(7).split(".")[1], "base64url"));
  assert.deepEqual([sub, jti], ["7", undefined]);
});

test("an attempt that timed out at a paused edge does not undo the back end's next call", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start("--edges", "2", "--cell-size", "1");
  const duelcast = new Duelcast(cluster.edges, cluster.fleet.secrets.platform_keys[0]);
  const battle = await cluster.create(["Ana", "Bo"]);
  const blanked = async (method, path) => (await duelcast.call(method, `battles/${battle}${path}`)).hosts[0].blanked;
  assert.equal(await blanked("POST", "/hosts/host0/blank"), true);
  const edge = cluster.fleet.node.find(({ role }) => role === "edge");
  const { pid } = JSON.parse(await cluster.admin(edge, "status"));
  process.kill(pid, "SIGSTOP");
  try {
    assert.equal(await blanked("POST", "/hosts/host0/unblank"), false);
    assert.equal(await blanked("POST", "/hosts/host0/blank"), true);
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await sleep(1000);
  assert.equal(await blanked("GET", ""), true);
});

test("a gift for a mistyped host is refunded, and holds up neither the sign-off nor the close", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start("--cell-size", "1");
  const duelcast = new Duelcast(cluster.edges, cluster.fleet.secrets.platform_keys[0]);
  const battle = await cluster.create(["Ana", "Bo"], { voting_s: 1, await_sign_off: true });
  const gifts = ["host0", "hots1"].map((host) => duelcast.gift(battle, { id: randomUUID(), host, points: 5 }));
  assert.deepEqual(await Promise.all(gifts), ["counted", "refund"]);
  await duelcast.call("POST", `battles/${battle}/sign-off`, {});
  const { outcome, signed_off } = await duelcast.until(battle, (read) => read.outcome !== "pending");
  assert.deepEqual([outcome, signed_off], ["exact", true]);
});

test("a call outlasts an outage of every edge, but not a lasting refusal", async (t) => {
  let calls = 0;
  const edge = createServer((request, response) => {
    response.writeHead(request.url.endsWith("wrong") ? 400 : ++calls > 44 ? 200 : 503).end("{}");
  });
  await once(edge.listen(0, "127.0.0.1"), "listening");
  t.after(() => edge.close().closeAllConnections());
  t.mock.method(console, "error", () => {});
  const duelcast = new Duelcast([`http://127.0.0.1:${edge.address().port}`], "key");
  assert.deepEqual(await duelcast.call("GET", "battles"), {});
  await assert.rejects(duelcast.call("GET", "wrong"), /GET wrong failed/);
});

test("a result that comes twice, across a stage failover, starts one next round", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const { posts, url } = await holdPosts(t);
  await cluster.edit((fleet) => {
    fleet.webhook = { url, secret: "hook" };
  });
  const prints = startBackend(cluster);
  const [, webhook] = await prints(/Webhook: (.*)\n/);
  const [, token] = await prints(/Viewer token: (.*)\n/);
  const [, first] = await prints(/Round 1 is battle (\w+)\. Ana's gift: (already_)?counted/);
  const passOn = async ({ headers, body }) => (await fetch(webhook, { method: "POST", headers, body })).status;

  await cluster.call("POST", `battles/${first}/close`);
  await until("the result", () => posts[0]);
  // The leader dies before it hears that the platform has the result.
  await cluster.killBusiest("stage", first);
  const beforeTheFailover = posts.length;
  assert.equal(await passOn({ ...posts[0], body: posts[0].body.toString().replace("round-1", "round-9") }), 401);
  assert.equal(await passOn(posts[0]), 204);
  await prints(/Round 1: Ana 0 free \+ 100 gift, Bo 0 free \+ 0 gift \(exact\)\nAna wins\n/);
  const [, second] = await prints(/Round 2 is battle (\w+)/);
  assert.equal((await cluster.call("GET", `battles/${first}`)).phase, "ended", "the audience is free for round 2");

  const again = await until("the new leader's post", () => posts[beforeTheFailover]);
  assert.deepEqual(JSON.parse(again.body).hosts, JSON.parse(posts[0].body).hosts);
  assert.equal(await passOn(again), 204);
  again.response.end();

  const { battles } = await cluster.call("GET", "battles");
  assert.deepEqual(
    battles.map(({ id }) => id).filter((id) => id !== first),
    [second],
  );
  assert.equal((await cluster.call("GET", `battles/${first}`)).next, second);
  assert.equal((await fetch(`${cluster.edges[0]}/v1/battles/${second}?token=${token}`)).status, 200);
  await cluster.call("POST", `battles/${second}/close`);
  const result = await until("round 2", () =>
    posts.map(({ body }) => JSON.parse(body)).find(({ id }) => id === second),
  );
  assert.equal(result.hosts[0].gift_points, 200);
});

test("the audiences of both semi-finals, the losers' too, follow to the final and vote in it", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start("--cell-size", "1");
  const prints = startBackend(cluster, "bracket.ts");
  const fans = [];
  for (const name of ["Ana", "Bo", "Cy", "Di"]) {
    const [, battle, token] = await prints(new RegExp(`${name}'s fans watch at .*battle=(\\w+)&token=(.*)\\n`));
    const fan = { battle, segments: 0 };
    fan.viewer = await Viewer.connect(cluster.edges, token, battle, {
      segment: () => fan.segments++,
      ended: (_, next) => Object.assign(fan, { next, segments: 0 }),
    });
    t.after(() => fan.viewer.close());
    fan.viewer.join(battle, { focus: OWN_ROOM, size: 0 });
    await until("a picture", () => fan.segments);
    fans.push(fan);
  }
  await fans[1].viewer.vote(fans[1].battle, 1);
  await fans[2].viewer.vote(fans[2].battle, 1);
  await cluster.call("POST", `battles/${fans[2].battle}/hosts/di/remove`);
  for (const { battle } of fans) await cluster.call("POST", `battles/${battle}/close`);
  const [, final] = await prints(/The final is (\w+)/);
  const finalists = (await cluster.call("GET", `battles/${final}`)).hosts.map(({ id }) => id);
  assert.deepEqual(finalists, ["bo", "cy"], "a removed host cannot win");
  for (const fan of fans) {
    assert.equal(await until("the next battle", () => fan.next), final);
    fan.viewer.join(final, { focus: OWN_ROOM, size: 0 });
    await until("the final's picture", () => fan.segments);
    assert.equal((await fan.viewer.vote(final, 1)).verdict, "counted");
  }
  await cluster.call("POST", `battles/${final}/close`);
  await prints(new RegExp(`Cy wins ${final}`));
  const { hosts } = await cluster.call("GET", `battles/${final}`);
  assert.deepEqual(
    hosts.map(({ name, points }) => `${name} ${points}`),
    ["Bo 0", "Cy 4"],
  );
});

test("the evening goes from a lobby through overtime to a rematch that is given up", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const prints = startBackend(cluster, "evening.ts", {
    VOTING_S: "2",
    RESULT_S: "2",
    RECORDS: cluster.folder,
    DUELCAST: binary,
  });
  const [, battle, token] = await prints(/Ana hosts at .*battle=(\w+)&token=(.*)\n/);
  cluster.spawn(binary, ["host", battle, "--edge", cluster.edges[0], "--token", token]).stdout.resume();
  const [, fan] = await prints(/A fan watches at .*token=(.*)\n/);
  const viewer = new Viewer(cluster.edges, fan, {});
  t.after(() => viewer.close());
  viewer.join(battle, { focus: 0, size: 1 });
  const [, still] = await prints(/The moderator sees (.*)\n/);
  await prints(/Overtime\n/);
  await prints(/Blue wins: Red 1000, Blue 1050\n/);
  await prints(
    /Its events: banned, unblanked, started, extended, signed_off, overtime, banner, signed_off, timed_close\n/,
  );
  await prints(/Its last gift counted at 20/);
  await prints(/Red wins: bo gave up\n/);
  const [, recording] = await prints(/The recording is (.*)\n/);
  const probe = (file, entries) =>
    String(execFileSync("ffprobe", ["-v", "error", "-show_entries", entries, "-of", "csv=p=0", file]));
  assert.equal(probe(still, "stream=codec_name"), "mjpeg\n");
  assert.equal(probe(recording, "stream=codec_name"), "h264\naac\n");
  // Both countdowns with their graces and the result take 18 s, and the rematch 3 s more.
  assert.ok(Number(probe(recording, "format=duration")) > 19);
  await prints(/The match had 1 viewers at its peak, [1-9]\d+ viewer-seconds and [1-9]\d+ bytes\n/);
});
