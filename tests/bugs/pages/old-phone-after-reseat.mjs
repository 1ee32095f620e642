#!/usr/bin/env node
// A live phone loses its network, and the host goes live on a second one. She leaves her seat, which stops that phone, and is
// seated again. The forgotten phone's network returns. CONTROL=1: she keeps her seat, and taps Stop.
import("./lab.mjs").then(({ main, sleep, until, happens, CONTROL }) =>
  main(async (lab) => {
    const id = await lab.create(["Ana", "Bo"]);
    const feeds = async () => (await lab.read(id)).feeding.includes("ana");
    const goLive = async (browser) => {
      const page = await lab.open(browser, "host", id, lab.token({ role: "host", sub: "ana" }));
      await page.tap("#live");
      await page.says(/You are live/);
      await until("her feed", feeds);
      return page;
    };
    const first = await goLive(await lab.browser());
    lab.offline("reset");
    await until("the phone's silence", async () => !(await feeds()));
    const second = await goLive(await lab.browser(await lab.slowPath(0, "127.0.0.8")));
    if (CONTROL) await second.tap("#live");
    else await lab.call("DELETE", `battles/${id}/hosts/ana`);
    await sleep(2000);
    await lab.call("PUT", `battles/${id}/hosts/ana`, { name: "Ana", room: "room0" });
    await until("the second phone's silence", async () => !(await feeds()));
    lab.offline(false);
    const airs = await happens(feeds, 10_000);
    await sleep(1000);
    const { status, notice } = await first.words();
    return [
      !airs,
      `the phone that she had left ${airs ? "went on air by itself" : "stays off the air"}, and says "${status}", "${notice}"`,
    ];
  }),
);
