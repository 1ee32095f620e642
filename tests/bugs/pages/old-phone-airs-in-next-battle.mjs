#!/usr/bin/env node
// A live phone loses its network. The host goes live on a second phone, and later taps Stop. The next battle begins, and the
// forgotten phone's network returns. CONTROL=1: it returns before the first battle ends.
import("./lab.mjs").then(({ main, sleep, until, happens, CONTROL, LIGHT }) =>
  main(async (lab) => {
    const [id, next] = [await lab.create(["Ana", "Bo"], { ...LIGHT, result_s: 1 }), await lab.create(["Ana", "Cy"])];
    const feeds = async (battle) => (await lab.read(battle)).feeding.includes("ana");
    const goLive = async (browser) => {
      const page = await lab.open(browser, "host", id, lab.token({ role: "host", sub: "ana" }));
      await page.tap("#live");
      await page.says(/You are live/);
      await until("her feed", () => feeds(id));
      return page;
    };
    const first = await goLive(await lab.browser());
    lab.offline("reset");
    await until("the phone's silence", async () => !(await feeds(id)));
    const second = await goLive(await lab.browser(await lab.slowPath(0, "127.0.0.8")));
    await second.tap("#live");
    await sleep(2000);
    await until("the second phone's silence", async () => !(await feeds(id)));
    if (!CONTROL) {
      await lab.call("POST", `battles/${id}/end`, { next });
      await until("the end", async () => (await lab.read(id)).phase === "ended");
    }
    lab.offline(false);
    const airs = await happens(() => feeds(CONTROL ? id : next), 10_000);
    await sleep(1000);
    const { status, notice } = await first.words();
    return [
      !airs,
      `the phone that she had left ${airs ? "went on air by itself" : "stays off the air"}, and says "${status}", "${notice}"`,
    ];
  }),
);
