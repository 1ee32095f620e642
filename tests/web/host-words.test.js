// What the hosts' pages say in each state.
import assert from "node:assert/strict";
import { test } from "node:test";
import { callPageWords, callTroubleWords, hostPageWords } from "../../web/host-words.js";

const WELL = { muted: false, faults: [], interrupted: [] };
const [FREE, MUTED, BLANKED] = [
  { muted: false, blanked: false },
  { muted: true, blanked: false },
  { muted: false, blanked: true },
];
const TAKEN = { isTaken: true };
const EXPIRED = "This link has expired.";
const CONNECTED = { stage: "connected" };

/** Every state that has one of the values for each key. */
const product = (choices) =>
  Object.entries(choices).reduce(
    (states, [key, values]) => states.flatMap((state) => values.map((value) => ({ ...state, [key]: value }))),
    [{}],
  );

function assertTable(wordsOf, rows) {
  for (const [state, status, notice] of rows) {
    const said = wordsOf({ devices: WELL, ...state });
    assert.equal(said[0], status, JSON.stringify(state));
    assert.match(said[1], notice, JSON.stringify(state));
  }
}

test("the host's page has the words of its state", () => {
  assertTable(hostPageWords, [
    [{}, "This device is off air", /^$/],
    [{ name: "Ana", elsewhere: "none" }, "Ana, you are off air", /^$/],
    [{ elsewhere: "none", ending: "displaced" }, "You are off air", /stopped from another device/],
    [{ elsewhere: "none", ending: "displaced", linkTrouble: EXPIRED }, "You are off air", /expired/],
    [{ elsewhere: "none", bar: BLANKED }, "You are off air", /hidden you/],
    [{ elsewhere: "encoder", bar: FREE }, "You are live on your encoder", /^Viewers get/],
    [{ elsewhere: "encoder", bar: MUTED }, "You are live on your encoder", /^A moderator has muted you.$/],
    [{ elsewhere: "app", bar: BLANKED }, "Nobody sees or hears you", /hidden you/],
    [{ feed: {} }, "Connecting", /^$/],
    [{ feed: { isOverdue: true } }, "Connecting", /not getting through/],
    [{ feed: { awaitsToken: true }, tokenTrouble: EXPIRED }, "Waiting for a valid link", /expired/],
    [{ feed: TAKEN, bar: FREE }, "You are live", /^$/],
    [{ feed: TAKEN, bar: MUTED }, "You are live", /muted you/],
    [{ feed: { ...TAKEN, viewStalls: true } }, "You are sending", /stalled.*cannot tell/],
    [{ feed: { ...TAKEN, wasBlanked: true } }, "You are sending", /^$/],
    [{ feed: { ...TAKEN, refusal: "it is damaged" } }, "You are live", /cannot be shown: it is damaged/],
    [{ feed: TAKEN, devices: { ...WELL, muted: true } }, "You are live", /microphone is off/],
    [{ feed: TAKEN, devices: { ...WELL, interrupted: ["audio"] } }, "Nobody hears you", /taken your microphone/],
    [
      { feed: TAKEN, devices: { ...WELL, faults: ["noMicrophone", "otherCameraBusy"] } },
      "You are live",
      /No microphone.*other camera/,
    ],
  ]);
});

test("the call's page has the words of its state", () => {
  const out = { stage: "out" };
  assertTable(callPageWords, [
    [{ call: out }, "You are not in the call", /^Wear headphones/],
    [{ call: out, waits: true }, "Waiting for your next battle", /^Wear headphones/],
    [{ call: out, waits: true, linkTrouble: EXPIRED }, "Waiting for a valid link", /expired/],
    [{ call: out, linkTrouble: "The battle has ended." }, "You are not in the call", /has ended/],
    [{ call: { ...out, ending: "unsupported" } }, "You are not in the call", /no call/],
    [
      { call: out, devices: { ...WELL, faults: ["microphoneLost"] } },
      "You are not in the call",
      /^Your microphone has/,
    ],
    [{ call: { stage: "connecting" } }, "Connecting", /^Wear headphones/],
    [{ call: { stage: "connecting", tokenTrouble: EXPIRED } }, "Waiting for a valid link", /^Wear headphones/],
    [{ call: CONNECTED, bar: FREE, linkTrouble: EXPIRED }, "You are in the call", /^Wear headphones/],
    [{ call: CONNECTED, bar: MUTED, devices: { ...WELL, muted: true } }, "Nobody hears you", /muted you.*is off/],
  ]);
});

test("a call that is late says what it waits for", () => {
  const late = { stage: "connecting", isLate: true };
  assert.equal(callTroubleWords({ stage: "connecting", blocked: true }), "");
  assert.equal(callTroubleWords({ ...CONNECTED, tokenTrouble: EXPIRED }), "");
  assert.equal(callTroubleWords(late), "The call is connecting.");
  assert.match(callTroubleWords({ ...late, blocked: true }), /network blocks/);
  assert.equal(callTroubleWords({ ...late, blocked: true, tokenTrouble: EXPIRED }), EXPIRED);
});

test("in no state is a barred host told that viewers get her, or that she is in the call", () => {
  const devices = product({ muted: [false, true], faults: [[], ["noMicrophone"]], interrupted: [[], ["video"]] });
  const feeds = product({ isTaken: [false, true], viewStalls: [false, true], wasBlanked: [false, true] });
  const states = { devices, bar: [MUTED, BLANKED], elsewhere: [undefined, "none", "app", "encoder"] };
  for (const state of product({ ...states, feed: [undefined, ...feeds] })) {
    const said = hostPageWords(state).join(" ");
    assert.doesNotMatch(said, state.bar.blanked ? /Viewers get|are live/ : /Viewers get/, JSON.stringify(state));
    assert.match(callPageWords({ ...state, call: CONNECTED }).join(" "), /^Nobody hears you A moderator/);
  }
});
