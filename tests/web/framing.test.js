import assert from "node:assert/strict";
import { test } from "node:test";
import { Framing } from "../../web/client/framing.js";

test("a camera's chunks get as many frames as the segments that show them", () => {
  for (const fps of [30, 25, 5]) {
    const framing = new Framing({ segmentMs: 250, fps });
    const inChunk = (/** @type {number} */ chunk) => framing.firstFrame(chunk + 1) - framing.firstFrame(chunk);
    const inSegment = (/** @type {number} */ index) =>
      Math.floor(((index + 1) * fps) / 4) - Math.floor((index * fps) / 4);
    let chunk = 0;
    for (const offset of [1, 3, 4, -10, 1001]) {
      const begun = inChunk(chunk);
      framing.align(chunk, chunk + offset);
      assert.equal(inChunk(chunk), begun);
      // No chunk may be empty, so those of one frame take longer to get in step.
      const inStep = chunk + (fps === 5 ? 5 : 2);
      for (let later = chunk; later < inStep; later++) assert.ok(inChunk(later) > 0);
      for (let later = inStep; later < chunk + 10; later++) assert.equal(inChunk(later), inSegment(later + offset));
      for (const end = chunk + 10; chunk < end; chunk++) framing.forget(chunk);
    }
  }
});
