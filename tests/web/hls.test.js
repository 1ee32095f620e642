// HLS with players and a cache that exist today.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Cluster, until } from "../support/cluster.js";
import { startNginx } from "../support/nginx.js";
import { bigSeatIs, openPhone, recordFrames } from "./browser.js";

const FPS = 10;
const cluster = new Cluster();
let battle;
let cache;

/** A stock nginx cache in front of one edge. */
const startCache = () =>
  startNginx(cluster, {
    http: `log_format cache "$upstream_cache_status $uri"; access_log access.log cache;
      proxy_cache_path cache keys_zone=hls:1m;
      map $uri $second { ~live[.]m3u8$ $time_iso8601; }`,
    server: `location / { proxy_pass ${cluster.edges[0]}; proxy_cache hls; proxy_cache_lock on; proxy_cache_key $uri$second; }`,
  });

const playlist = (origin, viewer) =>
  `${origin}/v1/battles/${battle}/hls/seat1.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle, sub: viewer })}`;

/** Decodes four seconds, and gives each frame's checksum by its number on the timeline. */
async function decode(url) {
  const output = ["-frames:v", `${4 * FPS}`, "-fps_mode", "passthrough", "-f", "framemd5", "-"];
  const { stdout } = await promisify(execFile)("ffmpeg", ["-v", "error", "-xerror", "-copyts", "-i", url, ...output]);
  const rows = stdout.split("\n").filter((line) => line.startsWith("0,"));
  const frames = new Map(rows.map((row) => row.split(/, */)).map((cells) => [Number(cells[2]), cells[5]]));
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
  cache = await startCache();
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
  const log = readFileSync(join(cluster.folder, "access.log"), "utf8");
  const missed = log.match(/^MISS .*\.m4s$/gm);
  assert.equal(new Set(missed).size, missed.length);
  assert.match(log, /^HIT .*\.m4s$/m);
});

test("hls.js plays from an edge and through the cache", async (t) => {
  const { browser, page } = await openPhone();
  t.after(() => browser.close());
  for (const origin of [cluster.edges[0], cache]) {
    await page.goto(`${origin}/player/`);
    await page.addScriptTag({ path: fileURLToPath(import.meta.resolve("hls.js/dist/hls.min.js")) });
    await page.evaluate(recordFrames);
    await page.evaluate(
      (url) => {
        const [hls, video] = [new window.Hls({ liveSyncDuration: 1 }), document.querySelector("video")];
        hls.loadSource(url);
        hls.attachMedia(video);
        return video.play();
      },
      playlist(origin, "browser"),
    );
    await page.waitForFunction((count) => window.frames_shown.length > count, 3 * FPS);
    await bigSeatIs(page, 1);
    assert.equal(await page.evaluate(() => window.frames_shown.at(-1).ranges), 1);
  }
});
