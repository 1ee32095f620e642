#!/usr/bin/env node
// A host has a round trip of 300 ms and no limit on her uplink, in a battle of 250 ms segments. Her picture must not shrink as on
// a slow uplink. CONTROL=1: the round trip is 100 ms.
import("./lab.mjs").then(({ main, sleep, CONTROL, LIGHT }) =>
  main(async (lab) => {
    const id = await lab.create(["Ana", "Bo"], { ...LIGHT, media: { ...LIGHT.media, segment_ms: 250 } });
    const browser = await lab.browser(await lab.slowPath(CONTROL ? 100 : 300));
    const page = await lab.open(browser, "host", id, lab.token({ role: "host", sub: "ana" }), (blank) =>
      blank.addInitScript(() => {
        const { configure } = VideoEncoder.prototype;
        VideoEncoder.prototype.configure = function (form) {
          window.form = form;
          configure.call(this, form);
        };
      }),
    );
    await page.tap("#live");
    await page.says(/You are live/);
    await sleep(20_000);
    const { width, height, bitrate } = await page.evaluate(() => window.form);
    return [
      bitrate >= 600_000,
      `after 20 s on an unlimited uplink she sends ${width}x${height} at ${bitrate / 1000} kbit/s`,
    ];
  }),
);
