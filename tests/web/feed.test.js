// What a host's feed takes along from one battle to the next.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { Edges } from "../../web/client/edges.js";
import { Feed } from "../../web/client/feed.js";
import { CODES } from "../../web/client/messages.js";

const [GOODBYE, READY, CHUNK, FEED_STARTED, MODERATION, MARK] = [3, 5, 33, 34, 37, 41];
const u32 = (...values) => [...new Uint8Array(Uint32Array.from(values).buffer)];
const MEDIA = [0, 1, 0, 244, 1, 30, ...u32(300_000, 600_000, 1_200_000, 2_500_000, 200)];

for (const [state, blanked, muted, expected] of [
  ["blanked", 1, 0, [2]],
  ["muted", 0, 1, [2]],
  ["just unmuted", 0, 0, [2]],
  ["on air", 0, 0, [1, 2]],
]) {
  test(`if she is ${state} at a battle's end, the next one gets ${expected.length} of two chunks`, async (t) => {
    let socket;
    const tracks = [];
    globalThis.WebSocket = class {
      constructor() {
        socket = this;
      }
      send(message) {
        if (message[0] === CHUNK) tracks.push(message[6]);
      }
      close() {}
    };
    const receive = (...bytes) => socket.onmessage({ data: Uint8Array.from(bytes).buffer });
    const feed = new Feed(new Edges(["http://edge"], "token"), { started() {}, answered() {}, stopped() {} });
    t.after(() => feed.close());
    const start = async (battle) => {
      feed.start(battle.repeat(32));
      await settle();
      socket.onopen();
      receive(READY);
      receive(FEED_STARTED, 0, ...MEDIA, ...u32(100_000));
    };

    await start("a");
    receive(MODERATION, blanked, muted);
    const beforeTheEnd = performance.now();
    if (state === "just unmuted") receive(MARK, 1);
    receive(GOODBYE, CODES.indexOf("ended"), 0, 0);
    await settle();
    await start("b");
    feed.send(Uint8Array.of(1), beforeTheEnd);
    await settle();
    feed.send(Uint8Array.of(2), performance.now());
    await settle();
    assert.deepEqual(tracks, expected);
  });
}
