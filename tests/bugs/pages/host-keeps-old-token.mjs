#!/usr/bin/env node
// A host goes live with a battle's token, and is then given a room's token in the fragment. A rematch follows.
// CONTROL=1: she has a room's token from the start.
import("./lab.mjs").then(({ main, sleep, happens, CONTROL, LIGHT }) =>
  main(async (lab) => {
    const [id, next] = [await lab.create(["Ana", "Bo"], { ...LIGHT, result_s: 1 }), await lab.create(["Ana", "Cy"])];
    const token = (more) => lab.token({ role: "host", sub: "ana", ...more });
    const page = await lab.open(await lab.browser(), "host", id, token(CONTROL ? {} : { battle: id, room: undefined }));
    await page.tap("#live");
    await page.says(/You are live/);
    await page.address(id, token());
    await sleep(1500);
    await lab.call("POST", `battles/${id}/end`, { next });
    const feeds = await happens(async () => (await lab.read(next)).feeding.includes("ana"), 10_000);
    const [moves, { status, notice }] = [await page.moves(), await page.words()];
    return [
      feeds,
      `she ${feeds ? "feeds" : "does not feed"} the rematch; her view ${moves ? "plays it" : "stands"}, and the page says "${status}", "${notice}"`,
    ];
  }),
);
