#!/usr/bin/env tests/bugs/clients/in-namespace
// As srt-intra-refresh-airs-the-break.mjs, but the next refresh begins over 10 s after the loss. CONTROL=1: nothing is lost.
import { BREAK, ON_AIR, startCamera, untilTheBreak } from "./breaks.mjs";
import { control, main, run, sleep, until } from "./lab.mjs";

const REFRESH_FRAMES = 250;

await main(async () => {
  const film = (url) => startCamera(url, ON_AIR, 15, `-g ${REFRESH_FRAMES} -intra-refresh 1 -sc_threshold 0`);
  const { sender, createNext, judge } = await untilTheBreak(film);
  sender.luma = BREAK;
  await sleep(1500);
  await until(() => sender.frame % REFRESH_FRAMES >= 5 && sender.frame % REFRESH_FRAMES < 15, 30_000, 10);
  if (!control)
    await run("nft", ["table ip cut { chain input { type filter hook input priority 0; meta l4proto udp drop; }; }"]);
  sender.luma = ON_AIR;
  await sleep(1500);
  await createNext();
  if (!control) setTimeout(() => run("nft", ["delete table ip cut"]), 1500);
  return judge(80, "iw*0.9:ih*0.3");
});
