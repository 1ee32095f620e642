// The page knows one origin. For 60 s all its packets are dropped. Meanwhile its edge restarts and the next battle begins.
// A picture is due within 2 s + t / 10 of the end. CONTROL=1: the battle goes on. DARK_S sets t.
import { CONTROL, LIGHT, sleep, until } from "./lab.mjs";

export const ONE_EDGE = ["--cell-size", "1", "--edges", "1"];

export async function darkMinute(lab) {
  const darkS = Number(process.env.DARK_S ?? 60);
  const create = () => lab.create(["Ana", "Bo"], { ...LIGHT, voting_s: 1000 });
  const id = await create();
  const page = await lab.open(await lab.browser(), "player", id, lab.token({}));
  await page.says(/left/);
  await sleep(3000);
  lab.offline(true);
  await lab.killEdgeOf(page);
  const dark = sleep(darkS * 1000);
  await sleep((darkS - 25) * 1000);
  if (!CONTROL) await lab.call("POST", `battles/${id}/end`, { next: await create() });
  await dark;
  lab.offline(false);
  const backAt = Date.now();
  await until("the picture", async () => !(await page.words()).trouble, 80_000);
  const [tookS, limitS] = [(Date.now() - backAt) / 1000, 2 + darkS / 10];
  return [tookS <= limitS, `after ${darkS} s the picture took ${tookS.toFixed(1)} s, and the limit is ${limitS} s`];
}
