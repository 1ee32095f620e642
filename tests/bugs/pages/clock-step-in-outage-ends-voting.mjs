#!/usr/bin/env node
// A phone is offline for 4 s, and its wall clock is set 60 s forward meanwhile, as when it changes networks and learns the time. Back
// at live, its countdown must be that of a second phone, which was offline too, and it must take votes.
// CONTROL=1: the step comes 5 s before the outage. STEP_S sets it.
import("./lab.mjs").then(({ main, sleep, CONTROL, LIGHT }) =>
  main(async (lab) => {
    const id = await lab.create(["Ana", "Bo"], { ...LIGHT, voting_s: 70 });
    const browser = await lab.browser();
    const clock = (page) =>
      page.addInitScript(() => {
        const now = Date.now;
        window.stepMs = 0;
        Date.now = () => now() + window.stepMs;
      });
    const pages = [];
    for (const _ of [0, 1]) pages.push(await lab.open(browser, "player", id, lab.token({}), clock));
    for (const page of pages) await page.says(/left/);
    await sleep(2000);
    const step = () => pages[0].evaluate((ms) => (window.stepMs = ms), 1000 * Number(process.env.STEP_S ?? 60));
    if (CONTROL) await step().then(() => sleep(5000));
    lab.offline(true);
    await sleep(2000);
    if (!CONTROL) await step();
    await sleep(2000);
    lab.offline(false);
    await sleep(20_000);
    if (!(await pages[0].moves())) throw new Error("it is not back at live");
    const [stepped, other] = await Promise.all(pages.map(async (page) => (await page.words()).status));
    const seconds = (text) =>
      text
        .match(/(\d+):(\d+)/)
        ?.slice(1)
        .reduce((m, s) => 60 * m + Number(s)) ?? 0;
    const votes = await pages[0].isEnabled('#votes button[data-seat="0"]');
    return [
      votes && Math.abs(seconds(stepped) - seconds(other)) <= 2,
      `20 s after the outage the live page says "${stepped}" and takes ${votes ? "" : "no "}votes, and the other says "${other}"`,
    ];
  }),
);
