import { randomInt } from "node:crypto";
import { mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { isolate } from "../bugs/lab/process.mjs";
import { DRILLS } from "./cluster/drills.ts";
import { judge, report, summarise } from "./judge.ts";
import { play } from "./play.ts";
import { type Plan, readRecord } from "./record.ts";

const USAGE = `Usage: npm run audit -- [OPTIONS]
  --seed N         Of the faults and the clients' choices; a fresh one by default
  --seconds N      Until the last battles close (60)
  --viewers N      In all (60)
  --battles N      At a time (3)
  --edges N        (4, or 6 for zero-doors), and likewise --relays (2, or 3 for the fair drills) and --mixers (3)
  --cells N        Stage cells, and as many tally cells (1, or 4 for the apart drills)
  --cell-size 3|5  (3, or 5 for the fair drills)
  --segment-ms 500|250|1000
  --codec synthetic|h264
  --faults all|minority|mixer|changes|upgrade|drills|none
  --drills A,B     Only the drills whose names start like these, such as close,live-dark. It implies --faults drills
  --outage-s N     How long a drill's interruption lasts, up to 60 (10)
  --fleet FILE     Audit this running fleet, with no faults
  --out FOLDER     A new folder for the record and the nodes' logs. Without it, only a failed run's are kept
  --check RECORD   Only judge this record`;

function refuse(cause: string): never {
  console.error(`${cause}\n${USAGE}`);
  process.exit(2);
}

function readOptions() {
  const type = "string";
  try {
    return parseArgs({
      options: {
        seed: { type },
        seconds: { type },
        viewers: { type },
        battles: { type },
        edges: { type },
        relays: { type },
        mixers: { type },
        cells: { type },
        "cell-size": { type },
        "segment-ms": { type },
        codec: { type },
        faults: { type },
        drills: { type },
        "outage-s": { type },
        fleet: { type },
        out: { type },
        check: { type },
        help: { type: "boolean" },
      },
    }).values;
  } catch (error) {
    refuse(String(error));
  }
}

const options = readOptions();

function whole(name: keyof typeof options, usual: number, least: number, most = Infinity) {
  const value = Number(options[name] ?? usual);
  return Number.isInteger(value) && value >= least && value <= most
    ? value
    : refuse(`--${name} takes a whole number ${most < Infinity ? `from ${least} to ${most}` : `of at least ${least}`}`);
}

function chooseDrills(starts: string[]) {
  const names = Object.keys(DRILLS);
  for (const start of starts)
    if (!names.some((name) => name.startsWith(start))) refuse(`There is no drill ${start}, only ${names.join(", ")}`);
  return names.filter((name) => starts.some((start) => name.startsWith(start)));
}

function oneOf<T extends string>(name: "cell-size" | "segment-ms" | "codec" | "faults", ...choices: T[]) {
  return (
    choices.find((choice) => choice === (options[name] ?? choices[0])) ??
    refuse(`--${name} takes ${choices.join(" or ")}`)
  );
}

async function check(path: string) {
  const entries = await readRecord(path);
  const { text, passed } = report(judge(entries));
  console.log(`${summarise(entries)}\n${text}`);
  return passed;
}

function newFolder() {
  if (options.out) mkdirSync(options.out);
  return options.out ?? mkdtempSync(join(tmpdir(), "duelcast-audit-"));
}

async function main() {
  if (options.help) {
    console.log(USAGE);
    return 0;
  }
  if (options.check) return (await check(options.check)) ? 0 : 1;
  const faults = options.fleet
    ? oneOf("faults", "none")
    : options.drills
      ? oneOf("faults", "drills")
      : oneOf("faults", "all", "minority", "mixer", "changes", "upgrade", "drills", "none");
  const drills = faults === "drills" ? chooseDrills(options.drills?.split(",") ?? [""]) : [];
  const apart = drills.some((name) => name.startsWith("apart"));
  const fair = drills.some((name) => name.startsWith("fair"));
  const plan: Plan = {
    seed: whole("seed", randomInt(1e9), 0),
    seconds: whole("seconds", 60, 10),
    viewers: whole("viewers", 60, 1),
    battles: whole("battles", 3, 1),
    // Only a battle's third edge uses a relay.
    edges: drills.includes("zero-doors") ? whole("edges", 6, 6) : whole("edges", 4, 2),
    relays: whole("relays", fair ? 3 : 2, 1),
    mixers: whole("mixers", 3, 2),
    cells: apart ? whole("cells", 4, 3) : whole("cells", 1, 1),
    cellSize: Number(fair ? oneOf("cell-size", "5", "3") : oneOf("cell-size", "3", "5")),
    segmentMs: Number(oneOf("segment-ms", "500", "250", "1000")),
    codec: oneOf("codec", "synthetic", "h264"),
    faults,
    drills,
    outageSeconds: whole("outage-s", 10, 4, 60),
    fleet: options.fleet,
  };
  // It is made outside the namespaces, whose temporary files go with them.
  process.env.AUDIT_FOLDER ??= newFolder();
  const folder = process.env.AUDIT_FOLDER;
  if (!plan.fleet) isolate();
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
  console.log(JSON.stringify(plan));
  const passed = await check(await play(plan, folder));
  if (passed && !options.out) rmSync(folder, { recursive: true });
  else console.log(`The record and the logs are in ${folder}`);
  return passed ? 0 : 1;
}

process.exit(await main());
