// A browser sends no request while six that were given up still dial. WebSockets get through.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Viewer } from "../../web/client/index.js";
import { until } from "../support/cluster.js";

const JOIN = 16;

test("a viewer whose requests all hang joins once the network is back", async (t) => {
  let dark = true;
  const sent = [];
  const openedAt = [];
  globalThis.fetch = (_, { signal }) => {
    dark = false;
    return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  };
  globalThis.WebSocket = class {
    constructor() {
      setTimeout(() => {
        if (dark) return this.onerror();
        openedAt.push(performance.now());
        this.onopen();
      });
    }
    send([type]) {
      sent.push(type);
    }
    close() {}
  };
  const viewer = new Viewer(["http://edge"], "token", {});
  t.after(() => viewer.close());
  viewer.join("ab".repeat(16), { focus: 0, size: 0 });
  await until("a Join", () => sent.includes(JOIN));
  // The scout's socket, and the viewer's, which does not wait out the 4 s of a request that hangs.
  assert.equal(openedAt.length, 2);
  assert.ok(openedAt[1] - openedAt[0] < 1000, `${openedAt}`);
});
