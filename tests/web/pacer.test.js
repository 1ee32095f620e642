// How a host spreads her chunks over time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Pacer } from "../../web/client/pacer.js";

const CHUNK = Uint8Array.from({ length: 60_000 }, (_, place) => place % 251);

/** Sends so many chunks over an uplink of that rate. Gives the last one's spread and its longest queue, in ms. */
function play(t, pacer, bytesPerMs, chunks) {
  let [now, last] = [0, {}];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => now);
  for (let count = 0; count < chunks; count++) {
    const [began, parts] = [now, []];
    let freeAt = now;
    last = { queueMs: 0 };
    pacer.send(CHUNK, 210, (part, isLast) => {
      parts.push(part);
      freeAt = Math.max(freeAt, now) + part.length / bytesPerMs;
      last.queueMs = Math.max(last.queueMs, freeAt - now);
      if (!isLast) return;
      last.spreadMs = now - began;
      pacer.learn(CHUNK.length, last.spreadMs, freeAt - now);
    });
    while (++now < began + 250) t.mock.timers.tick(1);
    assert.ok(Buffer.concat(parts).equals(CHUNK));
  }
  t.mock.reset();
  return last;
}

test("a chunk goes at once on a fast uplink, is spread on a slow one, and goes at once again when that clears", (t) => {
  const pacer = new Pacer();
  assert.equal(play(t, pacer, 10_000, 5).spreadMs, 0);
  const { spreadMs, queueMs } = play(t, pacer, 400, 5);
  assert.ok(queueMs < 35 && spreadMs < 170, `it took ${spreadMs} ms, with a queue of ${queueMs}`);
  assert.equal(play(t, pacer, 10_000, 400).spreadMs, 0);
});

test("the rest of a chunk goes before the next one, and none of it after it was dropped", () => {
  const [pacer, ends] = [new Pacer(), []];
  pacer.learn(CHUNK.length, 100, 100);
  for (const name of ["first", "second"]) pacer.send(CHUNK, 210, (_, isLast) => isLast && ends.push(name));
  pacer.drop();
  pacer.flush();
  assert.deepEqual(ends, ["first"]);
});
