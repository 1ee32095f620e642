import { barChecks } from "./checks/bar.ts";
import { battleChecks } from "./checks/battles.ts";
import { bitrateChecks } from "./checks/bitrate.ts";
import { bridgeChecks } from "./checks/bridges.ts";
import { changeChecks } from "./checks/changes.ts";
import { closeChecks } from "./checks/close.ts";
import { matchChecks } from "./checks/match.ts";
import { pictureChecks } from "./checks/pictures.ts";
import { runChecks } from "./checks/runs.ts";
import { soundChecks } from "./checks/sound.ts";
import { switchChecks } from "./checks/switches.ts";
import { troubleChecks } from "./checks/troubles.ts";
import { videoChecks } from "./checks/video.ts";
import { voteChecks } from "./checks/votes.ts";
import { type Check, groupBy, History } from "./history.ts";
import type { Entry } from "./record.ts";
import { isBridge } from "./wire.ts";

export const CHECKS: Record<string, Check> = {
  ...voteChecks,
  ...closeChecks,
  ...barChecks,
  ...runChecks,
  ...bridgeChecks,
  ...switchChecks,
  ...pictureChecks,
  ...videoChecks,
  ...soundChecks,
  ...bitrateChecks,
  ...battleChecks,
  ...matchChecks,
  ...changeChecks,
  ...troubleChecks,
};

const EXAMPLES = 3;

export type Finding = { promise: string; checked: number; violations: number; excuses: string[]; examples: string[] };

export function judge(entries: Entry[], promises = Object.keys(CHECKS)): Finding[] {
  const history = new History(entries);
  return promises
    .filter((promise) => CHECKS[promise].applies?.(history.plan) ?? true)
    .map((promise) => {
      const finding: Finding = { promise, checked: 0, violations: 0, excuses: [], examples: [] };
      CHECKS[promise].run(history, (holds, at, evidence) => {
        finding.checked++;
        if (typeof holds === "string") finding.excuses.push(holds);
        if (holds || ++finding.violations > EXAMPLES) return;
        const load =
          history
            .all("stall")
            .findLast((stall) => stall.at < at)
            ?.loadAverage.toFixed(0) ?? "unknown";
        const drill = history.all("drill").findLast((each) => each.at <= at)?.name;
        finding.examples.push(
          `at ${((at - history.plan.at) / 1000).toFixed(2)} s${drill ? ` in ${drill}` : ""}, load average ${load}: ${JSON.stringify(evidence)}`,
        );
      });
      return finding;
    })
    .filter(({ promise, checked }) => checked > 0 || (CHECKS[promise].exercised?.(history.plan) ?? true));
}

const counts = (names: string[]) =>
  [...groupBy(names.sort(), (name) => name)].map(([name, all]) => `${name} ${all.length}`).join(", ");

export function report(findings: Finding[]) {
  const kept = ({ checked, violations }: Finding) => checked > 0 && violations === 0;
  const row = (name: string, ...cells: unknown[]) =>
    name.padEnd(18) + cells.map((cell) => String(cell).padStart(12)).join("");
  const line = ({ promise, checked, violations, excuses }: Finding) =>
    `${row(promise, checked, violations, excuses.length)}  ${checked ? counts(excuses) : "NOT CHECKED"}`.trimEnd();
  // What failed comes last, where a log that is cut short still shows it.
  const failed = findings.filter((finding) => !kept(finding));
  const evidence = failed.flatMap(({ promise, examples }) => examples.map((example) => `${promise} ${example}`));
  const names = failed.map(({ promise, checked }) => (checked ? promise : `${promise} (not checked)`));
  const passed = failed.length === 0;
  const verdict = passed ? "PASSED" : `FAILED: ${names.join(", ")}`;
  const heading = row("promise", "checked", "violations", "excused");
  return { passed, text: [heading, ...findings.map(line), ...evidence, verdict].join("\n") };
}

/** What the run held, and how much of it the auditor's own stalls hid from the checks of time. */
export function summarise(entries: Entry[]) {
  const history = new History(entries);
  const [from, to] = [history.plan.at, entries[entries.length - 1].at];
  const bridges = history.all("segment").filter(({ hash }) => isBridge(history.content(hash)));
  return [
    `Faults: ${counts(history.all("fault").map(({ action }) => action)) || "none"}`,
    `Outages: ${counts(history.all("outage").map(({ of }) => of)) || "none"}`,
    `Changes: ${counts([...history.all("edit").map(({ action }) => action), ...history.all("stopped").map(() => "SIGTERM")]) || "none"}`,
    `Switches: ${counts([...history.all("switched").map(({ code }) => code), ...history.all("gaveUp").map(() => "given up")])}`,
    `Bridges: ${bridges.length} of ${history.all("segment").length} segments`,
    `The auditor itself stalled for ${(history.stalledMs(from, to) / 1000).toFixed(1)} s of ${((to - from) / 1000).toFixed(1)} s`,
  ].join("\n");
}
