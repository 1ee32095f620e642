#!/usr/bin/env node
// A live host waits for a next battle that is named and not yet created. Then all her packets are dropped for 50 s, and meanwhile that
// battle begins. Her feed is due within 2 s + t / 10 of the end. CONTROL=1: nothing is dropped.
import("./lab.mjs").then(({ main, sleep, until, CONTROL, LIGHT }) =>
  main(
    async (lab) => {
      const darkS = 50;
      const settings = { ...LIGHT, voting_s: 1000, result_s: 1 };
      const [id, next] = [await lab.create(["Ana", "Bo"], settings), (await lab.call("POST", "battle-ids")).id];
      const feeds = async (battle) => (await lab.read(battle)).feeding.includes("ana");
      const page = await lab.open(await lab.browser(), "host", id, lab.token({ role: "host", sub: "ana" }));
      await page.tap("#live");
      await until("her feed", () => feeds(id));
      await lab.call("POST", `battles/${id}/end`, { next });
      await until("the end", async () => (await lab.read(id)).phase === "ended");
      await sleep(3000);
      if (!CONTROL) lab.offline(true);
      const dark = sleep(darkS * 1000);
      await sleep(5000);
      await lab.create(["Ana", "Cy"], settings, next);
      await dark;
      if (!CONTROL) lab.offline(false);
      const backAt = Date.now();
      await until("her next feed", () => feeds(next), 90_000);
      const [tookS, limitS] = [(Date.now() - backAt) / 1000, 2 + darkS / 10];
      return [tookS <= limitS, `after ${darkS} s her feed took ${tookS.toFixed(1)} s, and the limit is ${limitS} s`];
    },
    ["--cell-size", "1", "--edges", "2"],
  ),
);
