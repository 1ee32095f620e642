// HLS with players and a cache that exist today.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Cluster, until } from "../support/cluster.js";
import { startHlsCache } from "../support/nginx.js";
import { bigSeatIs, openPhone, playHls, soundIs } from "./browser.js";

const FPS = 10;
// Segments of 250 ms then have two and three frames in turn. These are their times in each half second, at 90 kHz.
const TICKS = [0, 11_250, 22_500, 30_000, 37_500];
const frameAt = (ticks) => Math.floor(ticks / 45_000) * TICKS.length + TICKS.indexOf(ticks % 45_000);
const cluster = new Cluster();
let battle;
let cache;

const playlist = (origin, sub, id = battle) =>
  `${origin}/v1/battles/${id}/hls/seat1.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle: id, sub })}`;

/** Decodes four seconds, and gives each frame's checksum by its number on the timeline. */
async function decode(url) {
  const output = ["-an", "-frames:v", `${4 * FPS}`, "-fps_mode", "passthrough", "-enc_time_base", "1:90000"];
  output.push("-f", "framemd5", "-");
  const { stdout } = await promisify(execFile)("ffmpeg", ["-v", "error", "-xerror", "-copyts", "-i", url, ...output]);
  const rows = stdout.split("\n").filter((line) => line.startsWith("0,"));
  const frames = new Map(rows.map((row) => row.split(/, */)).map((cells) => [frameAt(Number(cells[2])), cells[5]]));
  const [first] = frames.keys();
  assert.deepEqual(
    [...frames.keys()],
    Array.from({ length: 4 * FPS }, (_, i) => first + i),
  );
  return frames;
}

before(async () => {
  await cluster.start();
  battle = await cluster.create(["Amber", "Blue"], { media: { codec: "h264", fps: FPS } });
  for (const number of [0, 1]) cluster.feed(battle, number);
  cache = await startHlsCache(cluster);
  await until("a few segments", async () => (await cluster.call("GET", `battles/${battle}`)).newest_index > 8);
});

after(() => cluster.stop());

test("ffmpeg decodes the same consecutive frames from an edge and through the cache", async () => {
  const urls = [playlist(cluster.edges[1], "one"), playlist(cache, "two"), playlist(cache, "three")];
  const [direct, cached] = await Promise.all(urls.map(decode));
  const shared = [...direct.keys()].filter((number) => cached.has(number));
  assert.ok(shared.length >= FPS);
  for (const number of shared) assert.equal(cached.get(number), direct.get(number));
  assert.ok(new Set(direct.values()).size > FPS, "the picture moves");

  // Two viewers with their own tokens cost the edge each segment once.
  const log = readFileSync(join(cluster.folder, "duelcast-hls.log"), "utf8");
  const missed = log.match(/(?<=^(?:MISS|EXPIRED) ).*\.m4s$/gm);
  assert.equal(new Set(missed).size, missed.length);
  assert.match(log, /^HIT .*\.m4s$/m);
  assert.doesNotMatch(log, /token/);
});

test("the cache serves neither playlist nor segment 2 s after a take-down, and fetches no segment twice", async () => {
  const own = await cluster.create(["Cy", "Di"], { media: { codec: "h264", fps: FPS } });
  const lastIn = async (url) => new URL((await (await fetch(url)).text()).trim().split("\n").at(-1), url);
  const list = await lastIn(playlist(cache, "one", own));
  const segment = await lastIn(list);
  const size = async () => (await (await fetch(segment)).arrayBuffer()).byteLength;
  const first = await size();
  await sleep(2100);
  assert.equal(await size(), first);
  const log = () => readFileSync(join(cluster.folder, "duelcast-hls.log"), "utf8");
  await until("the log's line", () => log().includes(`REVALIDATED 200 ${segment.pathname}`));
  await cluster.call("POST", `battles/${own}/take-down`);
  await sleep(2100);
  for (const url of [list, segment]) assert.equal((await fetch(url)).status, 410);
});

test("joins do not queue behind each other in the cache", async () => {
  const began = performance.now();
  const joins = Array.from({ length: 60 }, async (_, viewer) => (await fetch(playlist(cache, `${viewer}`))).text());
  for (const text of await Promise.all(joins)) assert.match(text, /av.m3u8/);
  const log = readFileSync(join(cluster.folder, "duelcast-hls.log"), "utf8");
  assert.doesNotMatch(log, /^[A-Z]+ .*portrait0\.m3u8$/m, `they took ${performance.now() - began} ms`);
});

test("ffmpeg hears the hosts' tune with no click, through a mixer's crash", async () => {
  const options = ["-v", "error", "-live_start_index", "-2", "-i", playlist(cluster.edges[0], "ear"), "-t", "5"];
  const decoding = promisify(execFile)("ffmpeg", [...options, "-f", "s16le", "-"], { encoding: "buffer" });
  await sleep(2000);
  await cluster.killBusiest("mixer", battle);
  const { stdout } = await decoding;
  const samples = new Int16Array(new Uint8Array(stdout).buffer).subarray(2048);
  const most = (value) => samples.reduce((best, _, at) => Math.max(best, Math.abs(value(at)) || 0), 0);
  assert.ok(samples.length > 4.5 * 48_000 && most((at) => samples[at]) > 2000);
  assert.ok(most((at) => samples[at] - 2 * samples[at - 1] + samples[at - 2]) < 300);
});

test("hls.js plays from an edge and through the cache", async (t) => {
  const { browser, page } = await openPhone("--autoplay-policy=no-user-gesture-required");
  t.after(() => browser.close());
  for (const origin of [cluster.edges[0], cache]) {
    await playHls(page, cluster.edges[0], playlist(origin, "browser"));
    await page.waitForFunction((count) => window.frames_shown.length > count, 3 * FPS);
    await bigSeatIs(page, 1);
    await soundIs(page, true);
    assert.equal(await page.evaluate(() => window.frames_shown.at(-1).ranges), 1);
  }
});
