#!/usr/bin/env node
// A live host is muted and hidden. Her token expires, which leaves her feed on. The moderator then undoes both.
// Her page must not go on saying that she is hidden or muted. CONTROL=1: the token lasts.
import("./lab.mjs").then(({ main, sleep, happens, until, CONTROL }) =>
  main(async (lab) => {
    const id = await lab.create(["Ana", "Bo"]);
    const browser = await lab.browser();
    const expires = Date.now() + 15_000;
    const page = await lab.open(
      browser,
      "host",
      id,
      lab.token({ role: "host", sub: "ana", seconds: CONTROL ? 3600 : 15 }),
    );
    await page.tap("#live");
    await page.says(/You are live/);
    const moderate = async (...calls) => {
      for (const call of calls) await lab.call("POST", `battles/${id}/hosts/ana/${call}`);
    };
    await moderate("mute", "blank");
    await page.says(/hidden you/);
    await sleep(expires + 1000 - Date.now());
    await moderate("unmute", "unblank");
    const held = await happens(async () => !/moderator/.test((await page.words()).notice), 15_000);
    // The cuts dropped her chunks while she was hidden, so she is `feeding` only from the cut after her next one.
    const onAir = ({ feeding, hosts }) => feeding.includes("ana") && !hosts[0].muted;
    await until("her to be on the air", async () => onAir(await lab.read(id)), 2000);
    const { status, notice } = await page.words();
    return [held, `she is seen and heard, and her page says "${status}", "${notice}"`];
  }),
);
