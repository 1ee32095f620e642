// What is left of a battle: its recording, stills, events, usage and the log of its runs.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { text as textOf } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { GRID, Viewer } from "../../web/client/index.js";
import { binary, Cluster, until } from "../support/cluster.js";

globalThis.WebSocket = WebSocket;
const VIDEO = { media: { codec: "h264", fps: 12 }, result_s: 2 };
const cluster = new Cluster();

before(() => cluster.start("--edges", "2", "--cell-size", "1"));
after(() => cluster.stop());

const get = (path) =>
  fetch(`${cluster.edges[1]}/v1/${path}`, {
    headers: { Authorization: `Bearer ${cluster.fleet.secrets.platform_keys[0]}` },
  });

test("a moderator gets a still of a blanked host, in her own colour", async () => {
  const battle = await cluster.create(["Ana", "Bo"], VIDEO);
  await cluster.call("POST", `battles/${battle}/hosts/host0/blank`);
  cluster.feed(battle, 0);
  const still = await until("a still", () =>
    get(`battles/${battle}/hosts/host0/still.jpg`).then((got) => got.ok && got),
  );
  const [red, green, blue] = execFileSync(
    "ffmpeg",
    "-v error -f mjpeg -i - -s 1x1 -pix_fmt rgb24 -f rawvideo -".split(" "),
    {
      input: Buffer.from(await still.arrayBuffer()),
    },
  );
  assert.ok(red > green + 80 && red > blue + 80, `${[red, green, blue]}`);
  assert.match(await (await get(`battles/${battle}/hosts/host1/still.jpg`)).text(), /sending no video/);
  assert.match(await (await get(`battles/${battle}/hosts/nobody/still.jpg`)).text(), /unknown_host/);
  await cluster.call("POST", `battles/${battle}/take-down`);
  assert.equal((await get(`battles/${battle}/hosts/host0/still.jpg`)).status, 404);
});

test("a battle's events, its gifts' times, its usage and a viewer's run can be read after its end", async (t) => {
  await cluster.edit((fleet) => {
    fleet.settings = { ...fleet.settings, log_runs_percent: 100 };
  });
  const battle = await cluster.create(["Ana", "Bo"]);
  const viewer = await Viewer.connect(
    cluster.edges,
    cluster.token({ role: "viewer", battle, sub: 'fan\n"7"' }),
    battle,
    {},
  );
  t.after(() => viewer.close());
  viewer.join(battle, { focus: GRID, size: 0 });
  await until("a picture", () => viewer.countdown.known);
  const sent = Date.now();
  await cluster.call("POST", `battles/${battle}/votes`, { id: crypto.randomUUID(), host: "host1", points: 50 });
  const answered = Date.now();
  await cluster.call("POST", `battles/${battle}/hosts/host0/mute`);
  await cluster.call("POST", `battles/${battle}/end`);
  await until("the usage", async () => (await cluster.call("GET", `battles/${battle}`)).usage.peak_viewers === 1);

  const [{ counted_ms }] = (await cluster.call("GET", `battles/${battle}/gifts`)).gifts;
  assert.ok(sent <= counted_ms && counted_ms <= answered);
  const { events, scores } = await cluster.call("GET", `battles/${battle}/events`);
  assert.deepEqual(
    events.map(({ kind, host }) => [kind, host]),
    [
      ["muted", "host0"],
      ["end", undefined],
    ],
  );
  assert.deepEqual(scores.at(-1).points, { host0: 0, host1: 50 });
  const logs = () => cluster.fleet.node.map(({ name }) => readFileSync(join(cluster.folder, "data", `${name}.log`)));
  const run = JSON.parse(
    (
      await until("the run's line", () =>
        logs()
          .join("")
          .match(/run (\{.*)/),
      )
    )[1],
  );
  assert.deepEqual([run.battle, run.sub, run.end, run.segments > 0], [battle, 'fan\n"7"', "ended", true]);
});

test("a recording has every frame through an edge's death, and follows to the next battle", async () => {
  const next = await cluster.create(["Ana", "Bo"], { ...VIDEO, start: "manual" });
  const battle = await cluster.create(["Ana", "Bo"], { ...VIDEO, next });
  cluster.feed(battle, 0);
  const file = join(cluster.folder, "evening.mp4");
  const recorder = cluster.spawn(binary, [
    "record",
    "--fleet",
    cluster.fleetPath,
    battle,
    file,
    "--layout",
    "grid.portrait0",
  ]);
  const exited = once(recorder, "close");
  let said = "";
  recorder.stdout.on("data", (text) => {
    said += text;
  });
  await until("the recording", () => said.includes(battle));
  const began = Date.now();
  await until("some time", () => Date.now() > began + 1500);
  const edge = cluster.fleet.node.find(({ role }) => role === "edge");
  process.kill(JSON.parse(await cluster.admin(edge, "status")).pid, "SIGKILL");
  await cluster.call("POST", `battles/${battle}/close`);
  await until("the next battle", () => said.includes(next));
  const { closed_ms } = await cluster.call("POST", `battles/${next}/close`);
  assert.equal((await exited)[0], 0);
  assert.doesNotMatch(said, /gone/);

  execFileSync("ffmpeg", ["-v", "error", "-xerror", "-i", file, "-f", "null", "-"]);
  for (const [track, longestS] of Object.entries({ v: 0.09, a: 0.045 })) {
    const probe = `-v error -select_streams ${track} -show_entries packet=pts_time -of json`.split(" ");
    const times = JSON.parse(execFileSync("ffprobe", [...probe, file])).packets.map(({ pts_time }) => Number(pts_time));
    assert.ok(
      times.slice(1).every((time, place) => time > times[place] && time - times[place] < longestS),
      track,
    );
    assert.ok(times.at(-1) > (closed_ms - began) / 1000 + 1, `${track} ends at ${times.at(-1)}`);
  }
});

/**
 * Records through a proxy, which first awaits `meddle` for each segment's index. That may give a refusal's name.
 * `hear` gets each address that the edge has answered.
 */
async function recordThrough(t, battle, meddle, layout = "grid.portrait0", hear = () => {}) {
  const proxy = createServer(async ({ url, headers: { authorization } }, response) => {
    const index = url.match(/segments\/.*\/(\d+)$/)?.[1];
    const error = index && (await meddle(Number(index)));
    if (error) return response.writeHead(410).end(JSON.stringify({ error, message: "" }));
    if (url.endsWith("/edges")) return response.end('{"edges": []}');
    const answer = await fetch(cluster.edges[1] + url, { headers: { authorization } }).catch(() => {});
    await hear(url);
    response.writeHead(answer?.status ?? 502).end(answer && Buffer.from(await answer.arrayBuffer()));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close());
  const file = join(cluster.folder, `${battle}.mp4`);
  const options = ["--layout", layout, "--edge", `http://127.0.0.1:${proxy.address().port}`];
  return textOf(cluster.spawn(binary, ["record", "--fleet", cluster.fleetPath, battle, file, ...options]).stdout);
}

test("a recorder whose every fetch takes longer than two segments keeps up, and is no voter", async (t) => {
  const battle = await cluster.create(["Ana", "Bo"], { ...VIDEO, voting_s: 3, result_s: 0 });
  let [open, most] = [0, 0];
  const said = await recordThrough(t, battle, async () => {
    most = Math.max(most, ++open);
    await sleep(600);
    open--;
  });
  assert.doesNotMatch(said, /gone/);
  assert.ok(most * 250 > 600, `it had ${most} fetches open`);
  assert.equal((await cluster.call("GET", `battles/${battle}`)).voters, 0);
});

test("a recorder names all that it lacks, also the end of a battle", async (t) => {
  const battle = await cluster.create(["Ana", "Bo"], VIDEO);
  let first;
  const said = await recordThrough(t, battle, async (index) => {
    first ??= index;
    if (index === first + 1) return "out_of_window";
    if (index > first + 2) return cluster.call("POST", `battles/${battle}/close`).then(() => "ended");
  });
  const { newest_index } = await cluster.call("GET", `battles/${battle}`);
  assert.match(said, new RegExp(`Segment ${first + 1} is gone.*\\nSegments ${first + 3} to ${newest_index} are gone`));
});

test("a recorder passes over a next battle that has ended before its turn", async (t) => {
  const next = await cluster.create(["Ana", "Bo"], VIDEO);
  const battle = await cluster.create(["Ana", "Bo"], { ...VIDEO, result_s: 0.5, next });
  await cluster.call("POST", `battles/${next}/end`);
  await until("its end", async () => (await cluster.call("GET", `battles/${next}`)).phase === "ended");
  const said = await recordThrough(t, battle, async () => void (await cluster.call("POST", `battles/${battle}/close`)));
  assert.match(said, new RegExp(`^Recording ${battle}\\n${next} was already over, and was left out\\nWrote`));
});

test("a recorder goes on in a second file without waiting for the first one's copy", async () => {
  const next = await cluster.create(["Ana", "Bo"], { media: { codec: "h264", fps: 8 }, result_s: 0 });
  const battle = await cluster.create(["Ana", "Bo"], { ...VIDEO, result_s: 0, next });
  const file = join(cluster.folder, "rates.mp4");
  const words = ["record", "--fleet", cluster.fleetPath, battle, file, "--layout", "grid.portrait0"];
  const recorder = cluster.spawn(binary, words);
  const exited = once(recorder, "close");
  let said = "";
  recorder.stdout.on("data", (text) => {
    said += text;
  });
  // The copy cannot begin until this has a reader.
  const copy = `${file}.${recorder.pid}.part`;
  execFileSync("mkfifo", [copy]);
  for (const id of [battle, next]) {
    await until(`the recording of ${id}`, () => said.includes(`Recording ${id}`));
    await cluster.call("POST", `battles/${id}/close`);
  }
  await readFile(copy);
  assert.equal((await exited)[0], 0);
  assert.match(said, /Wrote .*rates\.mp4\nWrote .*rates\.2\.mp4\n$/);
  for (const each of [file, file.replace(/mp4$/, "2.mp4")])
    execFileSync("ffmpeg", ["-v", "error", "-xerror", "-i", each, "-f", "null", "-"]);
});

test("a recorder waits for the host of its layout to be seated in the next battle", async (t) => {
  const next = await cluster.create(["Ana", "Bo"], { ...VIDEO, result_s: 0.5, start: "manual" });
  const battle = await cluster.create(["Ana", "Bo", "Cy"], { ...VIDEO, result_s: 0.5, next });
  let [watched, reads] = [battle, 0];
  const close = async () => void (await cluster.call("POST", `battles/${watched}/close`));
  const said = await recordThrough(t, battle, close, "seat2.portrait0", async (url) => {
    if (!url.endsWith(next) || ++reads !== 2) return;
    await cluster.call("PUT", `battles/${next}/hosts/host2`, {});
    watched = next;
  });
  assert.match(said, new RegExp(`Recording ${next}`));
  assert.equal((await cluster.call("GET", `battles/${next}`)).phase, "ended");
});
