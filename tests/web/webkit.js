// WebKitGTK on a screen of its own, driven through WebDriver. It plays as iPhones do, through ManagedMediaSource.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { tmpdir } from "node:os";
import { assertIsolated } from "../bugs/lab/process.mjs";
import { until } from "../support/cluster.js";

const PORT = 4455;
const PATIENCE_MS = 60_000;

async function ask(method, path, body) {
  const response = await fetch(`http://127.0.0.1:${PORT}${path}`, {
    method,
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const { value } = await response.json();
  assert.ok(response.ok, JSON.stringify(value));
  return value;
}

/** The browser ends with the test's own network and processes. */
export async function openWebKit() {
  assertIsolated();
  const screen = spawn("Xvfb", "-displayfd 1 -screen 0 400x800x24 -nolisten tcp".split(" "));
  const [display] = await once(screen.stdout, "data");
  const env = {
    PATH: process.env.PATH,
    HOME: tmpdir(),
    DISPLAY: `:${String(display).trim()}`,
    DBUS_SESSION_BUS_ADDRESS: "disabled:",
    // There is no loudspeaker, and no GPU.
    GST_PLUGIN_FEATURE_RANK: "pulsesink:0,alsasink:0,fakeaudiosink:300",
    LP_NUM_THREADS: "1",
  };
  const driver = spawn("WebKitWebDriver", [`--port=${PORT}`], { env, stdio: "ignore" });
  await until("WebKit's driver", () => ask("GET", "/status").catch(() => {}));
  const session = `/session/${(await ask("POST", "/session", { capabilities: {} })).sessionId}`;
  const evaluate = (action, ...args) =>
    ask("POST", `${session}/execute/sync`, { script: `return (${action})(...arguments)`, args });
  return {
    evaluate,
    goto: (url) => ask("POST", `${session}/url`, { url }),
    waitFor: (what, look, ...args) => until(what, () => evaluate(look, ...args), PATIENCE_MS),
    async close() {
      for (const child of [driver, screen]) child.kill();
    },
  };
}
