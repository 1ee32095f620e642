// Headless Chromium at a phone's size, and what a test can see of the player in it.
import { execFileSync } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

export async function openPhone(...flags) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", ...flags] });
  return { browser, page: await newPage(browser) };
}

export const newPage = (browser) =>
  browser.newPage({ viewport: { width: 390, height: 844 }, deviceScaleFactor: 2, hasTouch: true, isMobile: true });

/**
 * Runs in the page. For every frame that is shown it notes the time, and whose test picture fills the big tile, from
 * the decoded pixels. Test pictures have their seat's colour.
 */
export function recordFrames() {
  const colours = [
    [220, 40, 40],
    [40, 100, 230],
    [30, 150, 50],
    [200, 140, 0],
    [170, 50, 210],
    [0, 160, 170],
  ];
  const video = document.querySelector("video");
  const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  // Brightness varies over a test picture, so only the differences between the channels count.
  const tint = ([red, green, blue]) => [red - green, blue - green];
  const seatAt = (frame, x, y) => {
    canvas.drawImage(frame, x * frame.displayWidth, y * frame.displayHeight, 8, 8, 0, 0, 1, 1);
    const [u, v] = tint(canvas.getImageData(0, 0, 1, 1).data);
    return colours.map(tint).findIndex(([seatU, seatV]) => Math.hypot(u - seatU, v - seatV) < 45);
  };
  window.frames_shown = [];
  window.taps = [];
  window.stalls = 0;
  addEventListener("click", () => window.taps.push(performance.now()), true);
  video.addEventListener("waiting", () => window.stalls++);
  const onFrame = (_, { expectedDisplayTime, mediaTime: told }) => {
    // The video may have gone on since this call was due, so the time and the pixels come from one frame.
    const frame = new VideoFrame(video);
    const mediaTime = frame.timestamp / 1e6;
    // The moving square can cover one of the four corners.
    const corners = [0.05, 0.9].flatMap((x) => [0.2, 0.7].map((y) => seatAt(frame, x, y)));
    frame.close();
    const big = corners.find((seat) => seat >= 0 && corners.filter((other) => other === seat).length >= 3);
    // The still that stands until the video plays is no part of the run.
    if (video.played.length > 0)
      window.frames_shown.push({ at: expectedDisplayTime, mediaTime, told, big, ranges: video.buffered.length });
    video.requestVideoFrameCallback(onFrame);
  };
  video.requestVideoFrameCallback(onFrame);
}

/** Runs in the page. It notes the loudness of each 20 ms that the video element plays, with the time. */
export async function recordSound() {
  const context = new AudioContext({ sampleRate: 48_000 });
  const analyser = new AnalyserNode(context, { fftSize: 1024 });
  context.createMediaElementSource(document.querySelector("video")).connect(analyser).connect(context.destination);
  await context.resume();
  const samples = new Float32Array(analyser.fftSize);
  window.heard = [];
  setInterval(() => {
    analyser.getFloatTimeDomainData(samples);
    window.heard.push({ at: performance.now(), level: Math.max(...samples) });
  }, 10);
}

/** Plays an address with hls.js, in the player's empty page, and records it. */
export async function playHls(page, edge, address) {
  await page.goto(`${edge}/player/`);
  await page.addScriptTag({ path: fileURLToPath(import.meta.resolve("hls.js/dist/hls.min.js")) });
  await page.evaluate(recordFrames);
  await page.evaluate(recordSound);
  await page.evaluate((url) => {
    const [hls, video] = [new window.Hls({ liveSyncDuration: 2 }), document.querySelector("video")];
    hls.loadSource(url);
    hls.attachMedia(video);
    return video.play();
  }, address);
}

/** Waits until the loudest of the last 2.2 s is above or below a whisper. */
export const soundIs = (page, loud) =>
  page.waitForFunction((wanted) => {
    const recent = window.heard.filter(({ at }) => at > performance.now() - 2200);
    return recent.length < window.heard.length && recent.some(({ level }) => level > 0.02) === wanted;
  }, loud);

export const bigSeatIs = (page, seat) =>
  page.waitForFunction((wanted) => window.frames_shown.at(-1)?.big === wanted, seat, { polling: 10 });

/** Taps a small tile, and gives the seconds until the decoded picture had that host big. */
export async function makeBig(page, seat) {
  await page.tap(`#tiles button[data-seat="${seat}"][aria-label^="Make"]`);
  await bigSeatIs(page, seat);
  return page.evaluate((wanted) => {
    const tapped = window.taps.at(-1);
    return (window.frames_shown.find(({ at, big }) => at > tapped && big === wanted).at - tapped) / 1000;
  }, seat);
}

/** Stops all of the browser's processes for a time, as a phone does to an app in the background. */
export async function suspend(browser, ms) {
  const session = await browser.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  for (const { id } of processInfo) process.kill(id, "SIGSTOP");
  await sleep(ms);
  for (const { id } of processInfo) process.kill(id, "SIGCONT");
}
