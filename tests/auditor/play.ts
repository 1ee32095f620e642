import { join } from "node:path";
import type { Contest } from "./clients/contest.ts";
import { playSeason } from "./clients/season.ts";
import { Session, until } from "./clients/session.ts";
import { listenForResults } from "./clients/webhook.ts";
import { killEverything, playFaults } from "./cluster/faults.ts";
import { startFleet } from "./cluster/fleet.ts";
import { now, type Plan, Recorder } from "./record.ts";

function playBattles(session: Session, closeAt: number, contests: Contest[]) {
  return Promise.all(
    Array.from({ length: session.plan.battles }, (_, season) => playSeason(session, season, closeAt, contests)),
  );
}

async function playOnOwnFleet(plan: Plan, folder: string, record: Recorder) {
  const webhook = await listenForResults(record);
  const { path, nodes } = await startFleet(folder, plan.cellSize, webhook.settings, record);
  const session = new Session(plan, record, path);
  const contests: Contest[] = [];
  const closeAt = now() + plan.seconds * 1000;
  await Promise.all([
    playBattles(session, closeAt, contests),
    playFaults(session, nodes, closeAt, () => contests.at(-1)?.battle ?? ""),
  ]);
  await killEverything(session, nodes, 0);
  await Promise.all(contests.map((contest) => contest.revisit("read after restart")));
  await until(() => contests.every(({ battle }) => webhook.delivered.has(battle)));
  await Promise.all(nodes.map((node) => node.kill()));
}

/** Plays the plan, and gives the path of its record. It judges nothing. */
export async function play(plan: Plan, folder: string) {
  const path = join(folder, "record.jsonl");
  const record = new Recorder(path);
  record.add("plan", plan);
  try {
    if (plan.fleet) await playBattles(new Session(plan, record, plan.fleet), now() + plan.seconds * 1000, []);
    else await playOnOwnFleet(plan, folder, record);
    record.add("finished", {});
  } catch (error) {
    record.add("failure", { what: String(error) });
  }
  await record.close();
  return path;
}
