#!/usr/bin/env tests/bugs/clients/in-namespace
// As srt-last-frames-air-the-break.mjs, but the sender refreshes its picture column by column, and sends no keyframes.
// CONTROL=1: it sends keyframes.
import { BREAK, ON_AIR, startCamera, untilTheBreak } from "./breaks.mjs";
import { control, main, run, sleep, until } from "./lab.mjs";

await main(async () => {
  const film = (url) => startCamera(url, ON_AIR, 30, control ? "-g 60" : "-g 60 -intra-refresh 1");
  const { sender, createNext, judge } = await untilTheBreak(film);
  await sleep(1000);
  sender.luma = BREAK;
  await sleep(4000);
  await until(() => sender.frame % 60 >= 15 && sender.frame % 60 < 20, 20_000, 10);
  await run("nft", ["table ip cut { chain input { type filter hook input priority 0; meta l4proto udp drop; }; }"]);
  sender.luma = ON_AIR;
  await sleep(1500);
  await createNext();
  setTimeout(() => run("nft", ["delete table ip cut"]), 1500);
  // The right side is refreshed last.
  return judge(48, "iw*0.9:ih*0.3");
});
