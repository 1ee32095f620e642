// When the web client leaves its region.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Dialer } from "../../web/client/dialer.js";

/** Gives the edges that were tried, up to the first that `opens`. The others hang. */
function dial(opens, abroadAnswers) {
  const tried = [];
  return new Promise((resolve, refused) => {
    new Dialer({
      edges: () => ["a", "b", "c", "d", "e"],
      trySpare: async (_signal, abroad) => (abroad && abroadAnswers(tried.length) ? "far" : undefined),
      attempt: (edge) => new Promise((open) => opens(edge, tried.push(edge)) && open(edge)),
      pace: () => "steady",
      won: () => resolve(tried),
      refused,
    }).start("a");
  });
}

test("a client whose edges are dead moves to another region", { timeout: 60_000 }, async () => {
  const tried = await dial(
    (edge) => edge === "far",
    () => true,
  );
  assert.equal(tried.length, 5);
});

test("one whose own link was down stays, though the other region answers first", { timeout: 60_000 }, async () => {
  const tried = await dial(
    (_edge, attempt) => attempt >= 6,
    (attempts) => attempts >= 4,
  );
  assert.ok(!tried.includes("far"));
});
