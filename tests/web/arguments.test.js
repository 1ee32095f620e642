// What the web client does with an app's mistakes, and with a wall clock that is stepped.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Countdown } from "../../web/client/countdown.js";
import { Viewer } from "../../web/client/index.js";

const battle = "ab".repeat(16);

test("a new vote of a viewer who is not enrolled is not sent", async (t) => {
  const viewer = new Viewer(["http://127.0.0.1:1"], "token", {});
  t.after(() => viewer.close());
  assert.equal((await viewer.vote(battle, 1)).verdict, "not_enrolled");
  viewer.join(battle, { focus: 0, size: 0 });
  assert.equal((await viewer.vote(battle, 1)).verdict, "not_enrolled");
});

test("what would be sent as another host, vote or layout is thrown back", (t) => {
  const viewer = new Viewer(["http://127.0.0.1:1"], "token", {});
  t.after(() => viewer.close());
  for (const host of ["bo", "1", undefined, null, 256, 32, -1, 0.5, Number.NaN, true, [1]]) {
    assert.throws(() => viewer.vote(battle, host), /TypeError: a host's number/);
  }
  for (const id of ["gift-17", "", null, 17, "z".repeat(32), `${battle}00`, `${battle}\n`]) {
    assert.throws(() => viewer.vote(battle, 1, id), /TypeError: a vote's ID/);
    assert.throws(() => viewer.vote(id, 1), /TypeError: a battle's ID/);
    assert.throws(() => viewer.join(id, { focus: 0, size: 0 }), /TypeError: a battle's ID/);
  }
  for (const layout of ["grid.portrait1", undefined, { focus: "seat1", size: 0 }, { focus: 0, size: 256 }]) {
    assert.throws(() => viewer.join(battle, layout), /TypeError: a layout's/);
    assert.throws(() => viewer.switchTo(layout), /TypeError: a layout's/);
  }
});

/** A countdown from 100 s, whose wall clock has just jumped. `next` brings a segment after so many milliseconds. */
function afterJump(t, jumpMs) {
  let [now, ahead, index] = [0, 0, 0];
  t.mock.method(performance, "now", () => now);
  t.mock.method(Date, "now", () => now + ahead);
  const countdown = new Countdown();
  const next = (afterMs, bridge = false) => {
    now += afterMs;
    countdown.set({ phase: "voting", cutMs: 500 * index, countdown: 200 - index++, bridge }, 500);
    return Math.round(countdown.leftMs / 1000);
  };
  next(0);
  ahead = jumpMs;
  return next;
}

for (const stepMs of [60_000, 86_400_000, -60_000]) {
  test(`the countdown follows the picture after the wall clock is stepped by ${stepMs} ms`, (t) => {
    const next = afterJump(t, stepMs);
    assert.deepEqual([500, 500, 500, 500].map((ms) => next(ms)).slice(2), [99, 98]);
  });
}

test("after a sleep, neither old pictures nor bridges give the time back", (t) => {
  const next = afterJump(t, 60_000);
  for (const afterMs of [0, 20, 20]) assert.equal(next(afterMs), 40);
  for (let bridge = 0; bridge < 20; bridge++) assert.ok(next(100, true) <= 40);
});
