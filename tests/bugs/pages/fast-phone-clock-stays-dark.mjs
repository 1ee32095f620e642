#!/usr/bin/env node
// A phone's clock is ahead by more than its token's life, and the page knows one origin. For 58 s all its packets are dropped, and
// meanwhile its edge restarts. A picture is due within 2 s + t / 10 of the end. CONTROL=1: the clock is right.
import("./lab.mjs").then(({ main, sleep, until, CONTROL, LIGHT }) =>
  main(
    async (lab) => {
      const darkS = 58;
      const id = await lab.create(["Ana", "Bo"], { ...LIGHT, voting_s: 1000 });
      const setAhead = (ms) => {
        const { now } = Date;
        Date.now = () => now() + ms;
      };
      const page = await lab.open(await lab.browser(), "player", id, lab.token({ seconds: 600 }), (blank) =>
        blank.addInitScript(setAhead, CONTROL ? 0 : 3_600_000),
      );
      await page.says(/left/);
      await sleep(3000);
      lab.offline(true);
      await lab.killEdgeOf(page);
      await sleep(darkS * 1000);
      lab.offline(false);
      const backAt = Date.now();
      await until("the picture", async () => !(await page.words()).trouble, 80_000);
      const [tookS, limitS] = [(Date.now() - backAt) / 1000, 2 + darkS / 10];
      return [tookS <= limitS, `after ${darkS} s the picture took ${tookS.toFixed(1)} s, and the limit is ${limitS} s`];
    },
    ["--cell-size", "1", "--edges", "1"],
  ),
);
