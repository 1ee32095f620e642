import assert from "node:assert/strict";
import { test } from "node:test";
import { Keyframes } from "../../web/client/keyframes.js";

/** Films so many chunks, and gives a letter for each: Keyframe, Following, or a dash for one that is not sent. */
function film(keyframes, from, count) {
  return Array.from({ length: count }, (_, k) => {
    const keys = [keyframes.take(from + k), false];
    return keyframes.admits(keys) ? "FK"[Number(keys[0])] : "-";
  }).join("");
}

test("a stream has a keyframe every 2 s, and one more when it is asked for", () => {
  const keyframes = new Keyframes({ segmentMs: 500, takesStreams: true });
  assert.equal(film(keyframes, 0, 6), "KFFFKF");
  keyframes.ask();
  assert.equal(film(keyframes, 6, 5), "KFFFK");
  assert.deepEqual(keyframes.linkOf([false, true]), { follows: true, hasKey: true });
});

test("no chunk is sent that follows a lost one", () => {
  const keyframes = new Keyframes({ segmentMs: 250, takesStreams: true });
  assert.equal(film(keyframes, 0, 2), "KF");
  // The next is being filmed already.
  const keys = [keyframes.take(2)];
  keyframes.noteLoss();
  assert.equal(keyframes.admits(keys), false);
  assert.equal(film(keyframes, 3, 2), "KF");
});

test("every chunk stands alone in a battle that takes no streams", () => {
  const keyframes = new Keyframes({ segmentMs: 250, takesStreams: false });
  assert.equal(film(keyframes, 0, 3), "KKK");
  assert.equal(keyframes.admits([false]), false);
  assert.equal(keyframes.linkOf([true]), undefined);
});
