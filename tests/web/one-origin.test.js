// A browser has one WebSocket connecting to an address at a time. The socket here does the same.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Viewer } from "../../web/client/index.js";
import { voteUnenrolled } from "../support/careless-app.js";

voteUnenrolled(Viewer);

/** Gives the edge that has opened within 3.5 s, and those whose sockets had their turn. */
async function dial(t, { roundTripMs, hung }) {
  const [queue, served] = [[], []];
  let opened;
  const serve = ([socket]) => {
    if (!socket || served.includes(socket)) return;
    served.push(socket);
    if (socket.edge !== hung) setTimeout(() => queue[0] === socket && opened(socket.edge), 3 * roundTripMs);
  };
  t.mock.method(globalThis, "fetch", () => sleep(roundTripMs));
  globalThis.WebSocket = class {
    constructor(url) {
      this.edge = url.match(/edge\d/)[0];
      queue.push(this);
      serve(queue);
    }
    close() {
      queue.splice(queue.indexOf(this), 1);
      serve(queue);
    }
  };
  const viewer = new Viewer(["http://live.test/edge0", "http://live.test/edge1"], "token", {});
  t.after(() => viewer.close());
  const edge = await new Promise((resolve) => {
    opened = resolve;
    setTimeout(resolve, 3500).unref();
    viewer.vote("0".repeat(32), 0);
  });
  return [edge, served.map((socket) => socket.edge)];
}

test("behind one name, a hung edge does not hold up the next for an attempt's whole life", async (t) => {
  assert.deepEqual(await dial(t, { roundTripMs: 10, hung: "edge0" }), ["edge1", ["edge0", "edge1"]]);
});

test("a long path keeps its first attempt", async (t) => {
  assert.deepEqual(await dial(t, { roundTripMs: 300 }), ["edge0", ["edge0"]]);
});
