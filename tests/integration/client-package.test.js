// The JavaScript client as an app gets it: packed, installed, checked by TypeScript and run.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import WebSocket from "ws";
import { Cluster } from "../support/cluster.js";

const APP = `
import { GRID, type Segment, seatFocus, Viewer, type VoteAnswer } from "duelcast-client";
import { sizeName } from "duelcast-client/layouts.js";

export async function watch(edge: string, token: string, battle: string) {
  let show: (segment: Segment) => void = () => {};
  const next = () => new Promise<Segment>((resolve) => { show = resolve; });
  const viewer = await Viewer.connect(edge, token, battle, { segment: (segment) => show(segment) });
  viewer.join(battle, { focus: GRID, size: 0 });
  await next();
  const answer: VoteAnswer = await viewer.vote(battle, 1);
  const switched: string = await viewer.switchTo({ focus: seatFocus(1), size: 1 });
  let segment = await next();
  while (segment.counts[1] === 0) segment = await next();
  viewer.close();
  return [answer.verdict, switched, sizeName(segment.layout.size), segment.counts];
}

export function mistakes(viewer: Viewer, segment: Segment) {
  // @ts-expect-error A host is a number.
  viewer.vote("battle", "ana");
  // @ts-expect-error There is no such field.
  return segment.winner;
}`;

test("an app in TypeScript watches and votes with the packed client", { timeout: 120_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  const app = join(cluster.folder, "app");
  const inSource = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url));
  const run = (program, ...options) => {
    const { status, stdout, stderr } = spawnSync(program, options, { cwd: app, encoding: "utf8" });
    assert.equal(status, 0, stdout + stderr);
    return stdout.trim();
  };
  mkdirSync(app);
  writeFileSync(join(app, "package.json"), JSON.stringify({ type: "module" }));
  writeFileSync(join(app, "app.ts"), APP);
  const packed = run(process.execPath, inSource("packaging/pack-client.js"), cluster.folder);
  run("npm", "install", "--offline", "--no-audit", packed);
  assert.ok(existsSync(join(app, "node_modules/duelcast-client/conformance/hosting.txt")));
  run(inSource("node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "--target", "es2022", "app.ts");

  await cluster.start("--cell-size", "1");
  const battle = await cluster.create(["Ana", "Bo"]);
  globalThis.WebSocket ??= WebSocket;
  const { watch } = await import(pathToFileURL(join(app, "app.js")));
  const seen = await watch(cluster.edges[0], cluster.token({ role: "viewer", battle }), battle);
  assert.deepEqual(seen, ["counted", "ok", "portrait1", [0, 1]]);
});
