import { join } from "node:path";
import { playMatch } from "./clients/match.ts";
import { playSeason, type Schedule } from "./clients/season.ts";
import { Session, until } from "./clients/session.ts";
import { listenForResults } from "./clients/webhook.ts";
import { Operator } from "./cluster/changes.ts";
import { playDrills } from "./cluster/drills.ts";
import { killEverything, playFaults } from "./cluster/faults.ts";
import { Fleet } from "./cluster/fleet.ts";
import { watchLeaders } from "./cluster/leaders.ts";
import { Upgrade } from "./cluster/upgrade.ts";
import { changesFleet, playsMatch, upgrades } from "./history.ts";
import { now, type Plan, Recorder } from "./record.ts";

function playBattles(session: Session, schedule: Schedule) {
  return Promise.all(
    Array.from({ length: session.plan.battles }, (_, season) => playSeason(session, season, schedule)),
  );
}

const scheduleOf = (plan: Plan): Schedule => ({
  closeAt: now() + plan.seconds * 1000,
  goesOn: () => false,
  contests: [],
});

async function playOnOwnFleet(plan: Plan, folder: string, record: Recorder) {
  const webhook = await listenForResults(record);
  const fleet = await Fleet.start(folder, plan, webhook.settings, record);
  const session = new Session(plan, record, fleet.path);
  const stopWatching = watchLeaders(session, fleet);
  const schedule = scheduleOf(plan);
  const { contests, closeAt } = schedule;
  const battles = () => contests.map(({ battle }) => battle);
  const upgrade = upgrades(plan) ? new Upgrade(session, fleet) : undefined;
  if (plan.faults === "drills") await playDrills(session, fleet, contests);
  else if (upgrade || changesFleet(plan)) {
    const operator = upgrade ?? new Operator(session, fleet, battles);
    await Promise.all([playBattles(session, { ...schedule, goesOn: () => operator.busy }), operator.play()]);
  } else {
    await Promise.all([
      playBattles(session, schedule),
      playsMatch(plan) && playMatch(session),
      playFaults(session, fleet.nodes, closeAt, () => battles().at(-1) ?? ""),
    ]);
  }
  stopWatching();
  const { nodes } = fleet;
  await (upgrade ? upgrade.finish() : killEverything(session, nodes, 0));
  await Promise.all(contests.map((contest) => contest.revisit("read after restart")));
  await until(() => contests.every(({ battle }) => webhook.delivered.has(battle)));
  await Promise.all(upgrade ? fleet.machines.map((machine) => machine.stop()) : nodes.map((node) => node.kill()));
}

/** Plays the plan, and gives the path of its record. It judges nothing. */
export async function play(plan: Plan, folder: string) {
  const path = join(folder, "record.jsonl");
  const record = new Recorder(path);
  record.add("plan", plan);
  try {
    if (plan.fleet) await playBattles(new Session(plan, record, plan.fleet), scheduleOf(plan));
    else await playOnOwnFleet(plan, folder, record);
    record.add("finished", {});
  } catch (error) {
    record.add("failure", { what: String(error) });
  }
  await record.close();
  return path;
}
