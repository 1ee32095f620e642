// Stock players. Each takes an address, and gives a function that tells how many seconds of video and of sound it has played.
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { start } from "../../tests/bugs/lab/process.mjs";

export const FPS = 30;
const SOUND_FRAMES_PER_S = 48_000 / 1024;
const count = (text, part) => text.split(part).length - 1;
const seconds = (frames, soundFrames) => ({ video: frames / FPS, sound: soundFrames / SOUND_FRAMES_PER_S });

/** A browser's sound counts in spans of 2 s in which it has decoded any. */
async function inPage({ browser, blank }, url, script, open) {
  const page = await browser.newPage();
  await page.goto(blank);
  if (script) await page.evaluate(script);
  await page.evaluate(() => {
    // Chromium takes a namespace for offline, and hls.js then waits for a network instead of trying again.
    Object.defineProperty(navigator, "onLine", { value: true });
    document.body.innerHTML = "<video muted autoplay width=720></video>";
    window.video = document.querySelector("video");
    window.heard = { seconds: 0, bytes: 0 };
    setInterval(() => {
      const bytes = window.video.webkitAudioDecodedByteCount;
      window.heard = { seconds: window.heard.seconds + (bytes > window.heard.bytes ? 2 : 0), bytes };
    }, 2000);
  });
  await page.evaluate(open, url);
  return () =>
    page.evaluate((fps) => {
      const { video, heard, hls } = window;
      const played = video.getVideoPlaybackQuality().totalVideoFrames / fps;
      return {
        video: played,
        sound: heard.seconds,
        notes: { height: video.videoHeight, behind: hls?.latency.toFixed(1), error: video.error?.message },
      };
    }, FPS);
}

const chromium = (url, rig) => inPage(rig, url, "", (src) => void Object.assign(window.video, { src }));

const hlsJs = (url, rig) =>
  inPage(rig, url, readFileSync("node_modules/hls.js/dist/hls.min.js", "utf8"), (src) => {
    window.hls = new window.Hls();
    window.hls.loadSource(src);
    window.hls.attachMedia(window.video);
  });

const copy = (...input) =>
  start("ffmpeg", ["-nostdin", "-v", "error", ...input, ..."-c copy -flush_packets 1 -f framecrc -".split(" ")]);
const copied = (text) => seconds(count(text, "\n0,"), count(text, "\n1,"));

function ffmpeg(url) {
  const child = copy("-i", url);
  return () => copied(child.text);
}

/** `playbin` has GStreamer's older HLS reader, and `playbin3` the newer. */
const gstreamer = (element) => (url) => {
  const sinks = ["video", "audio"].map((kind) => `${kind}-sink=fakesink name=${kind} sync=true silent=false`);
  const child = start("gst-launch-1.0", ["-v", element, `uri=${url}`, ...sinks]);
  return () => seconds(count(child.text, "(video:sink) ("), count(child.text, "(audio:sink) ("));
};

/** It pulls the address as a source. Its reader over RTSP connects again whenever it is dropped. */
function mediamtx(url, { folder }) {
  const address = `127.0.0.1:${Number(new URL(url).port) + 1000}`;
  const off = ["rtmp", "hls", "webrtc", "srt"].map((protocol) => `${protocol}: no\n`).join("");
  const file = join(folder, `${address}.yml`);
  writeFileSync(file, `${off}rtspTransports: [tcp]\nrtspAddress: ${address}\npaths:\n  battle:\n    source: ${url}\n`);
  const server = start("mediamtx", [file]);
  const readers = [];
  (async () => {
    for (; ; await sleep(300)) {
      readers.push(copy("-rtsp_transport", "tcp", "-analyzeduration", "0", "-i", `rtsp://${address}/battle`));
      await readers.at(-1).done;
    }
  })();
  return () => ({
    ...copied(readers.map(({ text }) => text).join("")),
    notes: { error: server.text.match(/(?<=ERR ).*/g)?.at(-1) },
  });
}

export const PLAYERS = {
  chromium,
  hls_js: hlsJs,
  ffmpeg,
  playbin: gstreamer("playbin"),
  playbin3: gstreamer("playbin3"),
  mediamtx,
};
