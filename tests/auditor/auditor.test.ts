import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { availableParallelism, tmpdir } from "node:os";
import { join } from "node:path";
import { after, describe, test } from "node:test";
import { fileURLToPath } from "node:url";
import { run } from "../bugs/lab/process.mjs";
import { DOCTORED } from "./doctored.ts";
import { History } from "./history.ts";
import { CHECKS, judge, report } from "./judge.ts";
import { readRecord } from "./record.ts";

const CORES_FOR_A_RUN = 4;
const DRILL = "--outage-s 5 --viewers 12 --battles 2 --drills";

/** Each run's options, and the checks whose doctored records come from it rather than from the first. */
const RUNS: Record<string, [string, ...string[]]> = {
  "faults and a finale in which every node dies": ["--seed 1 --seconds 26 --viewers 12 --battles 2"],
  "minority faults in cells of 5": ["--seed 2 --seconds 20 --viewers 12 --battles 2 --cell-size 5 --faults minority"],
  "mixer crashes in H.264": ["--seed 3 --seconds 10 --viewers 3 --battles 1 --codec h264 --faults mixer"],
  "mixer crashes in H.264 chains": [
    "--seed 3 --seconds 16 --viewers 4 --battles 1 --codec h264 --segment-ms 250 --faults mixer",
    "chains",
  ],
  "a mixer outage in H.264": [
    "--seed 3 --outage-s 5 --viewers 3 --battles 1 --codec h264 --drills live-mixer",
    "video",
    "sound",
  ],
  "fleet changes": [
    "--seed 4 --seconds 16 --viewers 12 --battles 2 --faults changes",
    "drain_edge",
    "drain_cell",
    "hand_over",
    "stop",
  ],
  "timed closes": [
    `--seed 5 ${DRILL} close-calm,close-tally`,
    "timely_votes",
    "outcome",
    "time_left",
    "close_time",
    "no_majority",
  ],
  "dark links and starved nodes": [
    `--seed 6 ${DRILL} live-dark,starved-stage-tally,authority`,
    "bridge_cause",
    "back_to_live",
    "starved",
    "authority",
  ],
  "a cut at zero, and members that return after their replacement": [`--seed 9 ${DRILL} zero-all-cut,member-replaced`],
  "links that lose a quarter of their packets": [`--seed 8 ${DRILL} live-lossy`],
  "a slow stage cell": [`--seed 7 --cells 3 ${DRILL} apart-slow-stage`, "apart"],
};

const folder = mkdtempSync(join(tmpdir(), "duelcast-audit-"));
let allPassed = true;
after(() => allPassed && rmSync(folder, { recursive: true }));

const concurrency = Math.ceil(availableParallelism() / CORES_FOR_A_RUN);
describe("every promise holds through", { concurrency }, () => {
  const main = fileURLToPath(new URL("main.ts", import.meta.url));
  for (const [name, [options]] of Object.entries(RUNS)) {
    test(name, () =>
      run(process.execPath, ["--import", "tsx", main, "--out", join(folder, name), ...options.split(" ")]).then(
        () => {},
        ({ stdout, stderr }) => {
          allPassed = false;
          assert.fail(stdout + stderr);
        },
      ),
    );
  }
});

function recordFor(promise: string) {
  const names = Object.keys(RUNS);
  return readRecord(join(folder, names.find((name) => RUNS[name].includes(promise)) ?? names[0], "record.jsonl"));
}

for (const promise of Object.keys(CHECKS)) {
  test(`the ${promise} check fails on a doctored record`, async () => {
    const entries = await recordFor(promise);
    const [honest] = judge(entries, [promise]);
    for (const [lie, doctor] of Object.entries(DOCTORED[promise])) {
      const copy = new History(structuredClone(entries));
      doctor(copy);
      const caught = judge(copy.entries, [promise])[0].violations > (honest?.violations ?? 0);
      allPassed &&= caught;
      assert.ok(caught, `it missed ${lie}, in a record in ${folder}`);
    }
  });
}

test("a promise that nothing checked fails the run", async () => {
  const entries = (await recordFor("identical")).filter(({ kind }) => kind !== "copy");
  const findings = judge(entries, ["identical"]);
  assert.equal(findings[0].violations, 0);
  assert.equal(report(findings).passed, false);
});

test("an excuse covers only the viewer that it touched, and is counted", async () => {
  const entries = await recordFor("back_to_live");
  const [honest] = judge(entries, ["switch"]);
  assert.ok(honest.excuses.includes("the viewer's own link"));
  for (const entry of entries) if (entry.kind === "trouble") entry.client = "viewer of another battle";
  assert.ok(judge(entries, ["switch"])[0].violations > honest.violations);
});
