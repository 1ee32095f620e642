#!/usr/bin/env tests/bugs/clients/in-namespace
// Chromium's own HLS player (a plain <video src>) opens a battle as soon as it is created, as an audience that follows `next` does.
// It must play. CONTROL=1: it opens the battle 3 s later. SEGMENT_MS sets the segments' length.
import { openPhone } from "../../web/browser.js";
import { Cluster, control, main, sleep } from "./lab.mjs";

main(async () => {
  const cluster = await Cluster.up();
  const [edge] = cluster.edges;
  const { page } = await openPhone("--autoplay-policy=no-user-gesture-required");
  await page.goto(`${edge}/player/`);
  const video = page.locator("video");
  if (!(await video.evaluate((it) => it.canPlayType("application/vnd.apple.mpegurl"))))
    throw new Error("this Chromium has no HLS");
  const media = { codec: "h264", fps: 10, segment_ms: Number(process.env.SEGMENT_MS ?? 500) };
  const battle = await cluster.create({ sizes: ["portrait0"], media });
  if (control) await sleep(3000);
  const url = `${edge}/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle })}`;
  await video.evaluate((it, src) => void Object.assign(it, { src, autoplay: true }), url);
  await sleep(10_000);
  const [playedS, error] = await video.evaluate((it) => [it.currentTime, it.error?.message]);
  return [playedS > 4 && !error, `in 10 s it played ${playedS.toFixed(1)} s, with ${error ?? "no error"}`];
});
