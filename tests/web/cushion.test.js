// The player's cushion, against a model of a device whose sound is delayed.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Cushion } from "../../web/cushion.js";

const PERIOD_S = 0.25;

/** Segments come on time, except as `lateS` says. Gives the times of the stalls, and the lead of each segment. */
function play({ seconds, delayS = () => 0.05, lateS = () => 0, oneRate = false }) {
  const cushion = new Cushion();
  const [stalls, aheads] = [[], []];
  let aheadS = cushion.seconds(0);
  for (let at = 0; at < seconds; at += PERIOD_S) {
    if (aheadS - lateS(at) < delayS(at)) {
      stalls.push(at);
      cushion.stalled(1000 * at, delayS(at));
      aheadS = delayS(at) + lateS(at) + PERIOD_S;
    }
    aheads.push(aheadS);
    const pace = cushion.pace(aheadS, 1000 * at, oneRate);
    aheadS = pace === "skip" ? cushion.seconds(1000 * at) : aheadS + (1 - pace) * PERIOD_S;
  }
  return { stalls, aheads, aheadAt: (at) => aheads[at / PERIOD_S] };
}

test("a device that needs no more stays a quarter of a second behind", () => {
  const { stalls, aheads } = play({ seconds: 600 });
  assert.deepEqual([stalls, new Set(aheads)], [[], new Set([0.25])]);
});

test("a delayed sound stalls once, and then ever more seldom", () => {
  for (const oneRate of [false, true]) {
    for (const delayS of [0.3, 0.36, 0.6, 1]) {
      const { stalls, aheads } = play({ seconds: 1200, delayS: () => delayS, oneRate });
      assert.ok(stalls.length <= 4 && (stalls[1] ?? Infinity) > 80, `${delayS} s: stalls at ${stalls}`);
      assert.ok(Math.max(...aheads) <= delayS + 0.3);
    }
  }
});

test("it shrinks again once the headphones are off", () => {
  const { aheadAt } = play({ seconds: 120, delayS: (at) => (at < 30 ? 0.36 : 0.05) });
  assert.ok(aheadAt(30) > 0.5 && aheadAt(100) < 0.33);
});

test("one late segment is forgotten within 20 s", () => {
  const { stalls, aheadAt } = play({ seconds: 60, lateS: (at) => (at === 10 ? 0.3 : 0) });
  assert.deepEqual(stalls, [10]);
  assert.ok(aheadAt(30) < 0.33);
});

test("a link that is often late gets a cushion that hides it", () => {
  const { stalls } = play({ seconds: 300, lateS: (at) => (at % 8 === 0 ? 0.5 : 0) });
  assert.ok(stalls.length <= 7, `38 late segments made stalls at ${stalls}`);
});

test("no stalls put the picture so far behind that a vote on it could miss the close", () => {
  const cushion = new Cushion();
  for (let second = 0; second < 100; second += 2) cushion.stalled(1000 * second, 5);
  assert.equal(cushion.seconds(100_000), 1.25);
});
