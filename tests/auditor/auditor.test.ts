import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { changeChecks } from "./checks/changes.ts";
import { jamChecks } from "./checks/jams.ts";
import { DOCTORED, putBehind } from "./doctored.ts";
import { History } from "./history.ts";
import { CHECKS, judge, report } from "./judge.ts";
import { readRecord } from "./record.ts";

const folder = mkdtempSync(join(tmpdir(), "duelcast-audit-"));
let allPassed = true;
after(() => allPassed && rmSync(folder, { recursive: true }));

function audit(name: string, options: string) {
  const main = fileURLToPath(new URL("main.ts", import.meta.url));
  const command = ["--import", "tsx", main, "--out", join(folder, name), ...options.split(" ")];
  const { status, stdout, stderr } = spawnSync(process.execPath, command, { encoding: "utf8" });
  allPassed &&= status === 0;
  assert.equal(status, 0, stdout + stderr);
}

const recordOf = (name: string) => readRecord(join(folder, name, "record.jsonl"));

test("cells of 3 keep every promise through faults, a tally outage and a finale in which every node dies", () =>
  audit("three", "--seed 1 --seconds 26 --viewers 12 --battles 2"));

test("cells of 5 keep every promise while minorities fail", () =>
  audit("five", "--seed 2 --seconds 20 --viewers 12 --battles 2 --cell-size 5 --faults minority"));

test("an H.264 battle keeps every promise through mixer crashes", () =>
  audit("video", "--seed 3 --seconds 10 --viewers 3 --battles 1 --codec h264 --faults mixer"));

test("a fleet keeps every promise while it is changed and restarted", () =>
  audit("changes", "--seed 4 --seconds 16 --viewers 12 --battles 2 --faults changes"));

test("an edge that lost packets jam keeps every promise, and recovers", () =>
  audit("jam", "--seed 5 --seconds 22 --viewers 36 --battles 1 --edges 2 --segment-ms 250 --faults jam"));

function runFor(promise: string) {
  if (promise in changeChecks) return "changes";
  if (promise in jamChecks) return "jam";
  return promise === "video" ? "video" : "three";
}

for (const promise of Object.keys(CHECKS)) {
  test(`the ${promise} check fails on a doctored record`, async () => {
    const entries = await recordOf(runFor(promise));
    const [honest] = judge(entries, [promise]);
    for (const [lie, doctor] of Object.entries(DOCTORED[promise])) {
      const copy = new History(structuredClone(entries));
      doctor(copy);
      assert.ok(judge(copy.entries, [promise])[0].violations > honest.violations, `it missed ${lie}`);
    }
  });
}

test("the no_majority check allows a backlog from an earlier outage", async () => {
  const copy = new History(await recordOf("three"));
  putBehind(copy);
  assert.deepEqual(judge(copy.entries, ["no_majority"])[0].examples, []);
});

test("a promise that nothing checked fails the run", async () => {
  const entries = (await recordOf("three")).filter(({ kind }) => kind !== "copy");
  const findings = judge(entries, ["identical"]);
  assert.equal(findings[0].violations, 0);
  assert.equal(report(findings).passed, false);
});
