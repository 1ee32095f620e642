// How a browser's camera gets in step with the cuts.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Stepping } from "../../web/client/stepping.js";

const RATE = 48_000;
const tone = (i) => 0.5 * Math.sin((2 * Math.PI * 440 * i) / RATE);

function play(stepping, seconds, sampleAt) {
  const blocks = Array.from({ length: (seconds * RATE) / 384 }, (_, block) =>
    Float32Array.from({ length: 384 }, (_, i) => sampleAt(384 * block + i)),
  );
  return blocks.flatMap((block) => [...stepping.shorten(block)]);
}

test("a pause is shortened, and no sound is lost", () => {
  const stepping = new Stepping(RATE);
  stepping.advise(200);
  const given = play(stepping, 2, (i) => (i < RATE ? 0 : tone(i)));
  assert.equal(given.length, 1.8 * RATE);
  assert.deepEqual(given.slice(-RATE), [...Float32Array.from({ length: RATE }, (_, i) => tone(RATE + i))]);
});

test("sound without a pause is played a little fast, with no seam", () => {
  const stepping = new Stepping(RATE);
  stepping.advise(20);
  const given = play(stepping, 10, tone);
  assert.equal(given.length, 10 * RATE - 960);
  assert.ok(given.every((sample, i) => i === 0 || Math.abs(sample - given[i - 1]) < 1.01 * tone(1)));
});

test("an answer for a chunk from before a move brings no second one", () => {
  const stepping = new Stepping(RATE);
  const lengths = [0, 1].map(() => {
    stepping.advise(200);
    return play(stepping, 1, () => 0).length;
  });
  assert.deepEqual(lengths, [0.8 * RATE, RATE]);
});
