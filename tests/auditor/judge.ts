import { barChecks } from "./checks/bar.ts";
import { battleChecks } from "./checks/battles.ts";
import { bitrateChecks } from "./checks/bitrate.ts";
import { changeChecks } from "./checks/changes.ts";
import { jamChecks } from "./checks/jams.ts";
import { pictureChecks } from "./checks/pictures.ts";
import { runChecks } from "./checks/runs.ts";
import { switchChecks } from "./checks/switches.ts";
import { videoChecks } from "./checks/video.ts";
import { voteChecks } from "./checks/votes.ts";
import { type Check, groupBy, History } from "./history.ts";
import type { Entry } from "./record.ts";

export const CHECKS: Record<string, Check> = {
  ...voteChecks,
  ...barChecks,
  ...runChecks,
  ...switchChecks,
  ...pictureChecks,
  ...videoChecks,
  ...bitrateChecks,
  ...battleChecks,
  ...changeChecks,
  ...jamChecks,
};

const EXAMPLES = 3;

export type Finding = { promise: string; checked: number; violations: number; examples: string[] };

export function judge(entries: Entry[], promises = Object.keys(CHECKS)): Finding[] {
  const history = new History(entries);
  return promises
    .filter((promise) => CHECKS[promise].applies?.(history.plan) ?? true)
    .map((promise) => {
      const finding: Finding = { promise, checked: 0, violations: 0, examples: [] };
      CHECKS[promise].run(history, (holds, at, evidence) => {
        finding.checked++;
        if (holds || ++finding.violations > EXAMPLES) return;
        const load =
          history
            .all("stall")
            .findLast((stall) => stall.at < at)
            ?.loadAverage.toFixed(0) ?? "unknown";
        finding.examples.push(
          `at ${((at - history.plan.at) / 1000).toFixed(2)} s, load average ${load}: ${JSON.stringify(evidence)}`,
        );
      });
      return finding;
    });
}

export function report(findings: Finding[]) {
  const kept = ({ checked, violations }: Finding) => checked > 0 && violations === 0;
  const row = (name: string, checked: unknown, violations: unknown) =>
    `${name.padEnd(18)}${String(checked).padStart(9)}${String(violations).padStart(12)}`;
  const lines = findings.flatMap(({ promise, checked, violations, examples }) => [
    row(promise, checked, violations) + (checked ? "" : "  NOT CHECKED"),
    ...examples.map((example) => `    ${example}`),
  ]);
  const passed = findings.every(kept);
  return { passed, text: [row("promise", "checked", "violations"), ...lines, passed ? "PASSED" : "FAILED"].join("\n") };
}

/** What the run held, and how much of it the auditor's own stalls hid from the checks of time. */
export function summarise(entries: Entry[]) {
  const history = new History(entries);
  const [from, to] = [history.plan.at, entries[entries.length - 1].at];
  const counts = (names: string[]) =>
    [...groupBy(names.sort(), (name) => name)].map(([name, all]) => `${name} ${all.length}`).join(", ");
  return [
    `Faults: ${counts(history.all("fault").map(({ action }) => action)) || "none"}`,
    `Outages: ${counts(history.all("outage").map(({ of }) => of)) || "none"}`,
    `Changes: ${counts([...history.all("edit").map(({ action }) => action), ...history.all("stopped").map(() => "SIGTERM")]) || "none"}`,
    `Switches: ${counts([...history.all("switched").map(({ code }) => code), ...history.all("gaveUp").map(() => "given up")])}`,
    `Busy: before ${history.all("busy").length} of ${history.all("segment").length} segments`,
    `The auditor itself stalled for ${(history.stalledMs(from, to) / 1000).toFixed(1)} s of ${((to - from) / 1000).toFixed(1)} s`,
  ].join("\n");
}
