// Runs the commands of docs/integration.md as they stand there.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { dirname } from "node:path";
import { test } from "node:test";
import { isSigned } from "../../examples/backend/duelcast.ts";
import { binary, Cluster } from "../support/cluster.js";

const page = readFileSync(new URL("../../docs/integration.md", import.meta.url), "utf8");

test("the walkthrough's commands work, and print what it shows", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const script = [...page.matchAll(/^```sh\n(.*?)^```/gms)].map(([, block]) => block).join("");
  const env = {
    PATH: `${dirname(binary)}:${process.env.PATH}`,
    EDGE: cluster.edges[0],
    DUELCAST_FLEET: cluster.fleetPath,
  };
  const output = execFileSync("bash", ["--norc", "-euo", "pipefail", "-c", script], {
    cwd: cluster.folder,
    env,
    encoding: "utf8",
  });

  const shown = [...script.matchAll(/^#> (.*)$/gm)].map(([, line]) => line);
  assert.ok(shown.length > 10);
  const printed = output.split("\n");
  for (const line of shown) {
    assert.ok(printed.includes(line), `"${line}" is missing or out of turn in:\n${output}`);
    printed.splice(0, printed.indexOf(line) + 1);
  }
});

test("the example accepts the page's signature, but not altered or old", () => {
  const headers = { "duelcast-timestamp": "1800000000", "duelcast-signature": `v1=${page.match(/^#> (\w{64})$/m)[1]}` };
  const body = Buffer.from('{"id":"example"}');
  assert.ok(isSigned("a secret", headers, body, 1800000100_000));
  assert.ok(!isSigned("a secret", headers, body, 1800000400_000));
  assert.ok(!isSigned("a secret", headers, Buffer.from('{"id":"another"}'), 1800000100_000));
  assert.ok(!isSigned("a secret", {}, body, 1800000100_000));
});
