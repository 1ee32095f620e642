// node bench/elastic/parts.mjs PROGRAM PART. CYCLES repeats the growth, MACHINES sets its top, and BATTLES the load.
import fs from "node:fs";
import { now, range, sleep, until } from "../../tests/bugs/lab/case.mjs";
import { isolate } from "../../tests/bugs/lab/process.mjs";

isolate();
if (process.env.KEEP) fs.mkdirSync(process.env.KEEP, { recursive: true });
const { LoadedFleet } = await import("./fleet.mjs");
const fleet = new LoadedFleet();
const part = process.argv[3];
const seconds = (ms) => Math.round(ms / 10) / 100;

async function expect(what, test, ms = 60_000) {
  if (!(await until(test, ms, 200))) throw new Error(`no ${what}`);
}

/** Two start each second. */
async function grow(size) {
  const fresh = range(size - fleet.machines.filter((machine) => fleet.runs(machine)).length).map(() => fleet.add());
  for (const machine of fresh) {
    fleet.start(machine);
    await sleep(500);
  }
  await expect("growth", () => fresh.every((machine) => fleet.stateOf(machine) === "serving"));
}

/** From a machine's start until a newcomer who follows the directions has a picture from it. */
async function timeOneMore() {
  const [machine, started] = [fleet.add(), now()];
  fleet.start(machine);
  const first = () => fleet.joins.find(({ host }) => host === machine.address);
  await expect("viewer", first);
  return seconds(first().began + first().ms - started);
}

const joinsBetween = (from, to) =>
  fleet.joins
    .filter(({ began }) => began >= from && began < to)
    .map(({ ms }) => ms)
    .sort((a, b) => a - b);

const PARTS = {
  async growth() {
    const times = await fleet.withManyBattles(async () => [
      await timeOneMore(),
      await timeOneMore(),
      await timeOneMore(),
    ]);
    let longestStop = 0;
    const cycles = Number(process.env.CYCLES ?? 1);
    for (const _ of range(cycles)) {
      await grow(Number(process.env.MACHINES ?? 50));
      await sleep(20_000);
      const from = now();
      const passing = fleet.machines.filter((machine) => !machine.lasting && fleet.runs(machine));
      const statuses = await Promise.all(passing.map((machine) => fleet.stop(machine, "SIGTERM")));
      if (statuses.some((status) => status !== 0)) throw new Error(`machines have exited with ${statuses}`);
      longestStop = Math.max(longestStop, now() - from);
      await expect("shrinking", () => fleet.fileOn(fleet.machines[0]).machine.length === 5);
      await sleep(5000);
    }
    const join_s = Math.max(...times);
    const slowest = seconds(joinsBetween(0, Infinity).at(-1));
    return [join_s <= 15, { join_s, cycles, shrink_s: seconds(longestStop), growth_slowest_join_s: slowest }];
  },

  async vanish() {
    await grow(Number(process.env.MACHINES ?? 50));
    await sleep(25_000);
    const passing = fleet.machines.filter((machine) => !machine.lasting);
    const lost = await fleet.loseForGood(fleet.play.dice.some(passing, Math.ceil(passing.length / 3)));
    await sleep(55_000);
    const [before, after] = [joinsBetween(lost - 20_000, lost - 2000), joinsBetween(lost + 30_000, lost + 48_000)];
    const p95 = (times) => seconds(times[Math.floor(times.length * 0.95)]);
    // A dial to a dead edge costs more than this.
    const slow = fleet.joins.filter(({ began, ms }) => began > lost && ms > 1000 * p95(before) + 200);
    const slowUntil = seconds(Math.max(lost, ...slow.map(({ began }) => began)) - lost);
    return [
      slowUntil <= 30 && p95(before) < 1,
      { joins_slow_until_s: slowUntil, join_p95_before_s: p95(before), join_p95_after_s: p95(after) },
    ];
  },

  async lost() {
    const [victim, spare] = [fleet.machines[1], fleet.add({ lasting: true, zone: "b" })];
    fleet.start(spare);
    await expect("spare", () => fleet.stateOf(spare) === "serving");
    const lost = await fleet.loseForGood([victim]);
    const members = () => fleet.fileOn(fleet.machines[0]).node.filter(({ cell }) => cell);
    await expect("new members", () => members().every(({ machine }) => machine !== victim.name), 300_000);
    await fleet.awaitWell(60_000);
    const whole = seconds(now() - lost);
    // Every majority now has the new members.
    await fleet.loseForGood([fleet.machines[2], fleet.machines[3]]);
    await sleep(10_000);
    return [whole <= 300, { cells_whole_s: whole }];
  },

  async writer() {
    const [restarted, ...victims] = fleet.machines.slice(2);
    await fleet.loseForGood(victims);
    await fleet.restart(restarted, { whole: true });
    await sleep(15_000);
    const newcomer = fleet.add();
    fleet.start(newcomer);
    const spares = victims.map(({ zone }) => fleet.add({ lasting: true, zone }));
    const edit = ["fleet", fleet.fleet];
    for (const [n, { zone, name, address }] of spares.entries())
      edit.push("--replace", victims[n].name, `${zone}/${name}=${address}`);
    const refusal = await fleet.command(edit).catch((error) => error);
    if (!refusal.stderr.includes("--without-writer")) throw new Error(`the fleet has a writer: ${refusal.stderr}`);
    const forced = now();
    await fleet.command([...edit, "--without-writer"]);
    for (const spare of spares) fleet.start(spare);
    await expect("join", () => fleet.stateOf(newcomer) === "serving");
    const writes = seconds(now() - forced);
    await fleet.awaitWell(60_000);
    const whole = seconds(now() - forced);
    // Every majority now has the new members.
    await fleet.loseForGood([fleet.machines[1], restarted]);
    await sleep(10_000);
    return [true, { forced_join_s: writes, forced_cells_whole_s: whole }];
  },
};

await fleet.begin(Number(process.env.SEED ?? 1));
const [held, figures] = await PARTS[part]();
const verdict = await fleet.judge(part);
console.log(JSON.stringify({ ...figures, ...verdict }));
// The checker excuses a late close beside any pause of its own.
const onTime = part !== "growth" || verdict.growth_latest_close_s <= 1;
process.exit(held && onTime && verdict[`${part}_broken`].length === 0 ? 0 : 1);
