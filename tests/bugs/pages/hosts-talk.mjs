#!/usr/bin/env node
// Two Chromiums talk from the lobby, through a battle and its rematch, across two ingest nodes. Meanwhile one's process
// crashes, a moderator bars her, her node freezes, and she goes on from the call's own page where UDP is blocked.
import assert from "node:assert/strict";
import { firewall } from "../lab/firewall.mjs";
import { addNetworkCard, getting, longestSilenceMs, nodesOf, pathOf, recordCall } from "./calling.mjs";
import { main, sleep, until } from "./lab.mjs";

const BATTLE = { media: { codec: "h264", fps: 4 }, sizes: ["portrait0"], result_s: 1 };
const ALL = "sound and picture";

main(
  async (lab) => {
    addNetworkCard();
    const rematch = await lab.create(["Ana", "Bo"], { ...BATTLE, start: "manual" });
    const first = await lab.create(["Ana", "Bo"], { ...BATTLE, start: "manual", next: rematch });
    const tokenOf = (sub, number) => lab.token({ role: "host", sub, room: `room${number}` });
    const record = (page) => page.addInitScript(recordCall);
    const comesTo = (page, what) => until(`a page to get ${what}`, async () => (await getting(page)) === what);
    const goLive = async (sub, number) => {
      const page = await lab.open(await lab.browser(), "host", first, tokenOf(sub, number), record);
      await page.tap("#live");
      await until("her connection", () => pathOf(page));
      return page;
    };
    const ana = await goLive("ana", 0);
    const bo = await goLive("bo", 1);
    await Promise.all([comesTo(ana, ALL), comesTo(bo, ALL)]);

    const nodes = () => nodesOf(lab.fleet, [ana, bo]);
    const bosDials = () => bo.evaluate(() => window.connections.length);
    /** The oldest process of that node crashes, and its caller alone dials the other. Gives their nodes. */
    const crashAt = (node, endTogether) => {
      process.kill(node.children[0], "SIGKILL");
      return until("a caller to move", async () => {
        const now = await nodes();
        return (now[0] === now[1]) === endTogether && now;
      });
    };
    // They begin on one node, but a caller who hears nothing for half a second moves, as when a browser starts beside her.
    const began = await nodes();
    const [shared] = began[0] === began[1] ? began : await crashAt(began[0], true);
    const dialsBefore = await bosDials();
    const [hers, his] = await crashAt(shared, false);
    await Promise.all([comesTo(ana, ALL), comesTo(bo, ALL)]);

    await lab.call("POST", `battles/${first}/start`);
    for (const [bar, left, words] of [
      ["mute", "picture", "Ana, muted"],
      ["blank", "nothing", "Ana, hidden"],
    ]) {
      await lab.call("POST", `battles/${first}/hosts/ana/${bar}`);
      await bo.getByText(words).waitFor();
      await sleep(500);
      assert.deepEqual(await Promise.all([getting(bo), getting(ana)]), [left, ALL]);
      assert.equal(await bo.locator("#guests .covered").count(), bar === "blank" ? 1 : 0);
      await lab.call("POST", `battles/${first}/hosts/ana/un${bar}`);
      await comesTo(bo, ALL);
    }

    const endedAt = Date.now();
    await lab.call("POST", `battles/${first}/end`);
    await until("the first battle's end", async () => (await lab.read(first)).phase === "ended");
    await lab.call("POST", `battles/${rematch}/start`);
    await Promise.all([comesTo(ana, ALL), comesTo(bo, ALL)]);
    const gapMs = await longestSilenceMs(bo, endedAt);
    assert.equal(await bosDials(), dialsBefore + (his.name === shared.name ? 0 : 1));

    const frozenAt = Date.now();
    process.kill(hers.pid, "SIGSTOP");
    await sleep(1000);
    await Promise.all([comesTo(ana, ALL), comesTo(bo, ALL)]);
    const outMs = await longestSilenceMs(bo, frozenAt);
    process.kill(hers.pid, "SIGCONT");

    const bosPort = (await pathOf(bo)).port;
    await firewall([`udp dport ${his.call_port} udp sport != ${bosPort} drop`]);
    const alone = await lab.open(ana.context().browser(), "host", rematch, tokenOf("ana", 0), record);
    await alone.goto(alone.url().replace("/host/", "/host/call"));
    await alone.tap("#join");
    await ana.getByText("You joined the call on another device").waitFor();
    await Promise.all([comesTo(alone, ALL), comesTo(bo, "sound")]);
    assert.equal((await pathOf(alone)).protocol, "tcp");
    assert.deepEqual((await lab.read(rematch)).feeding, ["ana", "bo"]);

    await lab.call("POST", `battles/${rematch}/hosts/ana/remove`);
    await alone.getByText("You have no seat").waitFor();
    assert.deepEqual(await Promise.all([getting(bo), getting(alone)]), ["nothing", "nothing"]);
    // `bench/run call` has the exact figures, from a machine that is not busy.
    return [
      gapMs < 1000 && outMs < 4000 && lab.errors.length === 0,
      `the rematch cost ${gapMs} ms of her sound, and her node's freeze ${outMs} ms`,
    ];
  },
  ["--cell-size", "1", "--ingests", "2"],
);
