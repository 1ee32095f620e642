// The page's rules that need no browser.
import assert from "node:assert/strict";
import { test } from "node:test";
import { LEADER, tilesOf } from "../../web/client/layouts.js";
import { placeVotes } from "../../web/places.js";
import { ScreenClock } from "../../web/screen-clock.js";

test("each vote button has a cell of its own, which keeps its distance from the lower edge as seats fill", () => {
  for (let first = 1; first <= 6; first++) {
    const fromBelow = ({ rows, columns, places }) => places.map(([row, column]) => [rows - row, column, columns]);
    const atFirst = fromBelow(placeVotes(first, first));
    for (let most = first; most <= 6; most++) {
      const { rows, columns, places } = placeVotes(first, most);
      assert.equal(new Set(places.map(String)).size, Math.max(most, 2));
      assert.ok(places.every(([row, column]) => row >= 1 && row <= rows && column >= 1 && column <= columns));
      assert.deepEqual(fromBelow({ rows, columns, places }).slice(0, atFirst.length), atFirst);
    }
  }
});

test("the screen's clock has time while a playing picture has, and for at most 2 s after the countdown", () => {
  const clock = new ScreenClock();
  clock.set(0, 250, true);
  clock.set(250, 0, true);
  assert.equal(clock.leftMs(600, 0, 250), 250);
  assert.equal(clock.leftMs(600, 0, 0), 0);
  clock.set(2250, 0, true);
  assert.equal(clock.leftMs(2250, 0, 250), 0);
});

test("the screen's clock has no time after an early close, or for a viewer who comes after zero", () => {
  const clock = new ScreenClock();
  clock.set(0, 0, true);
  assert.equal(clock.leftMs(0, 0, 250), 0);
  clock.set(0, 60_000, true);
  clock.set(250, 0, false);
  assert.equal(clock.leftMs(250, 0, 60_000), 0);
});

test("following the lead has the best host of the best team big, as the mixer has", () => {
  const hosts = [..."abcd"].map((id) => ({ id }));
  const teams = [{ hosts: ["b", "d"] }, { hosts: ["a", "c"] }];
  const big = (counts, seating, battle = { hosts, teams, media: { codec_version: 7 } }) =>
    tilesOf({ layout: { focus: LEADER, size: 1 }, seating, counts }, undefined, battle)[0].seat;
  assert.equal(big([40, 29, 0, 30], [0, 1, 2, 3]), 3);
  assert.equal(big([40, 29, 0, 30], [0, 1, 2, null]), 1);
  assert.equal(big([30, 20, 10, 20], [0, 1, 2, null]), 0);
  assert.equal(big([40, 29, 0, 30], [0, 1, 2, 3], { hosts, teams, media: { codec_version: 6 } }), 0);
  assert.equal(big([5, 9, 9, 0], [0, 1, 2, 3], { hosts, media: { codec_version: 7 } }), 1);
});
