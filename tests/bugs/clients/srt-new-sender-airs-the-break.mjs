#!/usr/bin/env tests/bugs/clients/in-namespace
// In the break between two battles, an SRT sender connects anew. It has 5 frames a second, so it is probed for some seconds. The next
// battle is created 2.7 s later, and must show nothing that arrived before that. CONTROL=1: the sender connects 12 s before it.
// FPS and BEFORE_S set those.
import { BREAK, ON_AIR, startCamera, untilTheBreak } from "./breaks.mjs";
import { control, main, sleep } from "./lab.mjs";
import { startSender } from "./pictures.mjs";

await main(async () => {
  const { url, sender: first, createNext, judge } = await untilTheBreak((to) => startSender(to, ON_AIR));
  first.kill("SIGINT");
  await sleep(2000);

  const sender = startCamera(url, BREAK, Number(process.env.FPS ?? 5));
  await sleep(1000 * Number(process.env.BEFORE_S ?? (control ? 12 : 2)));
  sender.luma = ON_AIR;
  // So that what was filmed in the break has also arrived in it.
  await sleep(700);
  await createNext();
  return judge(48);
});
