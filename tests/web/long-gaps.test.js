// A player that was away for over a minute joins afresh, in place of fetching a bridge for each index.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Viewer } from "../../web/client/index.js";

const JOIN = 16;
// Synthetic, with segments of 500 ms.
const MEDIA = [0, 1, 0, 244, 1, 30, ...Array(20).fill(1)];
const SEGMENT_10 = [1, 0, 0, 10, 0, 0, 0, 100, 1, 0, 1, 255, 255, 255, 255, 2, 0, 0, 0];

/** Whether the Join on the next connection resumes the run, once the phone has slept for so long. */
async function resumesAfter(t, sleptMs) {
  const joins = [];
  const { WebSocket } = globalThis;
  globalThis.WebSocket = class {
    constructor() {
      setImmediate(() => this.onopen());
    }
    send(message) {
      if (message[0] === JOIN) joins.push({ socket: this, message });
    }
    close() {}
  };
  const viewer = Object.assign(new Viewer(["http://edge1"], "token", {}), { skipsLongGaps: true });
  t.after(() => {
    viewer.close();
    globalThis.WebSocket = WebSocket;
  });
  viewer.join("0".repeat(32), { focus: 0, size: 0 });
  while (joins.length < 1) await sleep(5);
  const [{ socket, message }] = joins;
  for (const bytes of [[20, message[1], message[2], 0, 0, ...MEDIA], SEGMENT_10])
    socket.onmessage({ data: Uint8Array.from(bytes).buffer });
  const { now } = Date;
  t.mock.method(Date, "now", () => now() + sleptMs);
  socket.onclose();
  while (joins.length < 2) await sleep(5);
  // Its type, request, battle and layout come first.
  return joins[1].message[1 + 2 + 16 + 2] === 1;
}

test("a run that is a little behind is resumed", async (t) => assert.equal(await resumesAfter(t, 20_000), true));
test("one that is over a minute behind begins anew", async (t) => assert.equal(await resumesAfter(t, 61_000), false));
