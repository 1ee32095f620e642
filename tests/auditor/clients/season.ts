import { setTimeout as sleep } from "node:timers/promises";
import { phoneAddress } from "../cluster/network.ts";
import { now } from "../record.ts";
import { Contest, type Ending } from "./contest.ts";
import { freshId, type Session, until } from "./session.ts";
import { Viewer } from "./viewer.ts";

const ROUND_S = 25;

/** The last battles close at `closeAt`, unless `goesOn` then asks for another round. Each is added to `contests`. */
export type Schedule = { closeAt: number; goesOn(): boolean; contests: Contest[] };

/**
 * The viewers of a room's first two hosts. One in three takes the automatic size.
 * They take turns at `lagsMs`.
 */
export function gather(session: Session, name: string, room: string, count: number, lagsMs = [0]) {
  return Array.from({ length: count }, (_, number) => {
    const ownSeat = number % 2;
    const token = session.token({ role: "viewer", room: `${room}-${ownSeat}`, sub: `${name}.${number}` });
    return new Viewer(session, `viewer ${name}.${number}`, token, {
      ownSeat,
      automatic: number % 3 === 1,
      behindMs: lagsMs[Math.floor(number / 2) % lagsMs.length],
      address: session.plan.fleet ? undefined : phoneAddress(session.nextNumber()),
    });
  });
}

export async function dismiss(session: Session, viewers: Viewer[]) {
  await until(() => viewers.every((viewer) => viewer.done));
  for (const viewer of viewers) {
    if (!viewer.done)
      session.record.add("failure", { what: `${viewer.client} still waits for a run's end or a verdict` });
    viewer.stop();
  }
}

/** One audience's battles, one after another. */
export async function playSeason(session: Session, season: number, { closeAt, goesOn, contests }: Schedule) {
  const { plan } = session;
  const room = freshId();
  const random = session.random(`season${season}`);
  const viewers = gather(session, String(season), room, Math.ceil(plan.viewers / plan.battles));
  const rounds = plan.codec === "h264" ? 1 : Math.max(2, Math.round(plan.seconds / ROUND_S));
  const seconds = plan.seconds / rounds;
  const endings: Ending[] = ["end", "timer", "take-down", "close"];
  const finishing = [];
  let last: Contest | undefined;
  for (let round = 0; round < rounds || goesOn(); round++) {
    const contest = new Contest(
      session,
      `battle${season}.${round}`,
      room,
      seconds,
      endings[(season * 2 + round) % endings.length],
    );
    await contest.create();
    contests.push(contest);
    finishing.push(last?.finish(contest.battle));
    for (const viewer of viewers) viewer.watch(contest);
    await sleep(Math.max(0, closeAt - (rounds - round - 1) * seconds * 1000 - 2000 - now()));
    const storm = random.pick(contest.layouts);
    for (const viewer of viewers) viewer.switchTo(contest.battle, storm);
    await sleep(2000);
    last = contest;
  }
  await Promise.all([...finishing, last?.finish()]);
  await dismiss(session, viewers);
}
