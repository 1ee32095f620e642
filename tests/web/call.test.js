// What ends a Call, with made-up edges and connections.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Call } from "../../web/client/call.js";

globalThis.MediaStream = class {};
globalThis.RTCPeerConnection = class {
  connectionState = "connected";
  addTransceiver = () => ({ receiver: {} });
  getTransceivers = () => [];
  createOffer = async () => ({ sdp: "offer" });
  setLocalDescription() {}
  setRemoteDescription() {}
  set onconnectionstatechange(listener) {
    listener();
  }
  getStats = async () => new Map([[0, { type: "candidate-pair", bytesReceived: performance.now() }]]);
  close() {}
};

const [FIRST, NEXT] = ["a", "b"].map((digit) => digit.repeat(32));
const unknown = () => Response.json({ error: "unknown_battle", message: "" }, { status: 404 });

/** Resolves with "entered" or the code of its end. Its node names `NEXT`, which exists from its third dial on. */
function outcome(t, battle) {
  let dials = 0;
  return new Promise((resolve) => {
    t.mock.method(globalThis, "fetch", async (url) => {
      if (url.includes(`${NEXT}/call`) && ++dials < 3) return unknown();
      if (url.includes(`${NEXT}/call`)) resolve("entered");
      if (url.includes("/call")) return new Response("answer", { status: 201, headers: { Location: "id" } });
      if (!url.includes("after=0")) return new Promise(() => {});
      return Response.json({ revision: 1, battle: NEXT, since: 1, should_move: dials === 0, hosts: [], winners: [] });
    });
    const call = new Call("http://edge", "token", battle, {}, { ended: resolve });
    t.after(() => call.close());
  });
}

test("a call that must move between two battles waits until the next is created", async (t) => {
  assert.equal(await outcome(t, FIRST), "entered");
});

test("a first dial for a battle that does not exist ends it", async (t) => {
  assert.equal(await outcome(t, NEXT), "unknown_battle");
});
