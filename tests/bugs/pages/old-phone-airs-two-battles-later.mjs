#!/usr/bin/env node
// A live phone loses its network. In the next battle the host goes live on a second phone, and taps Stop. A third battle
// begins, and the forgotten phone's network returns. CONTROL=1: she uses no second phone, so the first must follow.
import("./lab.mjs").then(({ main, sleep, until, happens, CONTROL, LIGHT }) =>
  main(async (lab) => {
    const create = () => lab.create(["Ana", "Bo"], { ...LIGHT, result_s: 1 });
    const [first, second, third] = [await create(), await create(), await create()];
    const feeds = async (battle) => (await lab.read(battle)).feeding.includes("ana");
    const goLive = async (browser, battle) => {
      const page = await lab.open(browser, "host", battle, lab.token({ role: "host", sub: "ana" }));
      await page.tap("#live");
      await page.says(/You are live/);
      return page;
    };
    const end = async (battle, next) => {
      await lab.call("POST", `battles/${battle}/end`, { next });
      await until("the end", async () => (await lab.read(battle)).phase === "ended");
    };
    const phone = await goLive(await lab.browser(), first);
    lab.offline("reset");
    await end(first, second);
    if (!CONTROL) await (await goLive(await lab.browser(await lab.slowPath(0, "127.0.0.8")), second)).tap("#live");
    await end(second, third);
    lab.offline(false);
    const stopped = async () => /another device/.test((await phone.words()).notice);
    await happens(async () => (await feeds(third)) || stopped(), 30_000);
    await sleep(1000);
    const airs = await feeds(third);
    return [
      CONTROL ? airs : !airs && (await stopped()),
      `the first phone ${airs ? "is on air" : "is off the air"}, and says "${(await phone.words()).notice}"`,
    ];
  }),
);
