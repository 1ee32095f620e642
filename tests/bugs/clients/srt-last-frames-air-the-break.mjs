#!/usr/bin/env tests/bugs/clients/in-namespace
// An SRT sender with 30 frames a second films the break between two battles. Its uplink is down for 3 s, and halfway through that the
// next battle is created. That battle must show nothing that arrived in the break. CONTROL=1: the uplink stays up.
// CASE=killed: the sender has one frame a second, and is killed 1.5 s before the next battle, which a new sender then feeds.
import { BREAK, ON_AIR, startCamera, untilTheBreak } from "./breaks.mjs";
import { control, main, run, sleep } from "./lab.mjs";

const killed = process.env.CASE === "killed";
const film = (url) => startCamera(url, ON_AIR, Number(process.env.FPS ?? (killed ? 1 : 30)));

await main(async () => {
  const { url, sender, createNext, judge } = await untilTheBreak(film);
  await sleep(1000);
  sender.luma = BREAK;
  await sleep(5000);

  if (killed) sender.kill("SIGKILL");
  else if (!control)
    await run("nft", ["table ip cut { chain input { type filter hook input priority 0; meta l4proto udp drop; }; }"]);
  sender.luma = ON_AIR;
  await sleep(killed && control ? 12_000 : 1500);
  await createNext();
  if (killed) setTimeout(() => film(url), 4000);
  else if (!control) setTimeout(() => run("nft", ["delete table ip cut"]), 1500);
  return judge(killed ? 80 : 40);
});
