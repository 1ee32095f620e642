// A browser sends no request while six that were given up still dial. WebSockets get through.
import { test } from "node:test";
import { Viewer } from "../../web/client/index.js";
import { until } from "../support/cluster.js";

const JOIN = 16;

test("a viewer whose requests all hang joins once the network is back", async (t) => {
  let dark = true;
  const sent = [];
  globalThis.fetch = (_, { signal }) => {
    dark = false;
    return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  };
  globalThis.WebSocket = class {
    constructor() {
      setTimeout(() => (dark ? this.onerror() : this.onopen()));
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
});
