#!/usr/bin/env node
// A host follows from battle to battle. In the second, her app puts that battle in the address. In the third it renews her token,
// and leaves the address's battle as it is. She must stay on the air. CONTROL=1: the address names the first battle throughout.
import("./lab.mjs").then(({ main, sleep, until, CONTROL, LIGHT }) =>
  main(async (lab) => {
    const ids = [];
    for (const rival of ["Bo", "Cy", "Di"]) ids.push(await lab.create(["Ana", rival], { ...LIGHT, result_s: 1 }));
    const token = () => lab.token({ role: "host", sub: "ana" });
    const feeds = async (id) => (await lab.read(id)).feeding.includes("ana");
    const page = await lab.open(await lab.browser(), "host", ids[0], token());
    await page.tap("#live");
    await page.says(/You are live/);
    for (const round of [1, 2]) {
      await lab.call("POST", `battles/${ids[round - 1]}/end`, { next: ids[round] });
      await until(`her feed in round ${round + 1}`, () => feeds(ids[round]));
      await page.address(ids[CONTROL ? 0 : 1], token());
      await sleep(4000);
    }
    // Her feed reaches a battle before her page does, so only this renewal surely comes in the third.
    await page.address(ids[CONTROL ? 0 : 1], token());
    await sleep(4000);
    const [held, { status, notice }] = [await feeds(ids[2]), await page.words()];
    return [
      held,
      `a new token ${held ? "kept her on" : "took her off"} the air, and the page says "${status}", "${notice}"`,
    ];
  }),
);
