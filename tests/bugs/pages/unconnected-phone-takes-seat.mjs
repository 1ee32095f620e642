#!/usr/bin/env node
// A host taps "Go live" on a phone whose network has just gone. It does not get through, so she goes live on a second phone.
// The first phone's network returns. CONTROL=1: the first phone had been live before its network went.
import("./lab.mjs").then(({ main, sleep, until, CONTROL }) =>
  main(async (lab) => {
    const id = await lab.create(["Ana", "Bo"]);
    const open = (browser) => lab.open(browser, "host", id, lab.token({ role: "host", sub: "ana" }));
    const first = await open(await lab.browser());
    await first.locator("#live:enabled").waitFor();
    if (!CONTROL) lab.offline("reset");
    await first.tap("#live");
    if (CONTROL) {
      await first.says(/You are live/);
      lab.offline("reset");
    }
    await first.says(/not getting through/);
    const second = await open(await lab.browser(await lab.slowPath(0, "127.0.0.8")));
    await second.tap("#live");
    await second.says(/You are live/);
    await sleep(Number(process.env.LATER_S ?? 5) * 1000);
    lab.offline(false);
    await until("the first phone's answer", async () =>
      /You are live|another device/.test(Object.values(await first.words()).join()),
    );
    await sleep(3000);
    const [left, chosen] = [await first.words(), await second.words()];
    const held = chosen.status === "You are live" && left.status !== "You are live";
    return [
      held,
      `the phone that she had left ${held ? "stays off the air" : "took her seat"} and says "${left.status}", "${left.notice}"; the one in her hand says "${chosen.status}", "${chosen.notice}"`,
    ];
  }),
);
