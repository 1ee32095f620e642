#!/usr/bin/env node
// The page waits for a next battle that is named and not yet created. Then all its packets are dropped for 50 s, and meanwhile that
// battle begins. A picture is due within 2 s + t / 10 of the end. CONTROL=1: the first battle ends only after the outage has begun.
// DARK_S sets t, and EDGES the number of edges.
import("./lab.mjs").then(({ main, sleep, until, CONTROL, LIGHT }) =>
  main(
    async (lab) => {
      const darkS = Number(process.env.DARK_S ?? 50);
      const settings = { ...LIGHT, voting_s: 1000, result_s: 1 };
      const [id, next] = [await lab.create(["Ana", "Bo"], settings), (await lab.call("POST", "battle-ids")).id];
      const page = await lab.open(await lab.browser(), "player", id, lab.token({}));
      await page.says(/left/);
      await sleep(3000);
      const end = () => lab.call("POST", `battles/${id}/end`, { next });
      if (!CONTROL) await end().then(() => page.says(/Waiting for the next battle/));
      lab.offline(true);
      const dark = sleep(darkS * 1000);
      if (CONTROL) await end();
      await sleep(5000);
      await lab.create(["Ana", "Cy"], settings, next);
      await dark;
      lab.offline(false);
      const backAt = Date.now();
      const live = async () => !(await page.words()).trouble && (await page.textContent("#votes")).includes("Cy");
      await until("the picture", live, 90_000);
      const [tookS, limitS] = [(Date.now() - backAt) / 1000, 2 + darkS / 10];
      return [tookS <= limitS, `after ${darkS} s the picture took ${tookS.toFixed(1)} s, and the limit is ${limitS} s`];
    },
    ["--cell-size", "1", "--edges", process.env.EDGES ?? "2"],
  ),
);
