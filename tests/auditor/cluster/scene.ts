// What a drill works with: its own battles and viewers, on the run's fleet.
import { setTimeout as sleep } from "node:timers/promises";
import { Contest, type Ending } from "../clients/contest.ts";
import { dismiss, gather } from "../clients/season.ts";
import { type Edge, freshId, type Session, until } from "../clients/session.ts";
import type { Viewer } from "../clients/viewer.ts";
import { now } from "../record.ts";
import { type Blow, KEEPS_DISK, majorityOf } from "./faults.ts";
import type { Fleet } from "./fleet.ts";
import { busiest, type Node } from "./node.ts";

const VOTING_S = 5;
/** Of one battle, so that it has every kind. */
const FEWEST_VIEWERS = 3;
/** How far behind their cuts the viewers of a timed close show their segments. */
export const LAGS_MS = [0, 2000, 4000];

/** The viewers take turns at starting on `seats`, if given. */
type Setting = {
  viewers?: number;
  seats?: Edge[];
  battles?: number;
  ending?: Ending;
  votingS?: number;
  lagsMs?: number[];
  mintAt?: Edge;
};
type Script = (contests: Contest[], viewers: Viewer[]) => Promise<unknown>;

export class Scene {
  random;
  outageMs;

  constructor(
    readonly name: string,
    readonly session: Session,
    readonly fleet: Fleet,
    readonly contests: Contest[],
  ) {
    this.random = session.random(name);
    this.outageMs = session.plan.outageSeconds * 1000;
  }

  /** Starts battles, plays the script once every viewer has a picture, and finishes them. */
  async play(
    {
      battles = this.session.plan.battles,
      viewers: audience = this.session.plan.viewers,
      seats,
      ending = "close",
      votingS = VOTING_S,
      lagsMs,
      mintAt,
    }: Setting,
    script: Script,
  ) {
    const { session } = this;
    session.record.add("drill", { name: this.name });
    const shows = await Promise.all(
      Array.from({ length: battles }, async (_, number) => {
        const [name, room] = [`${this.name}${number}`, freshId()];
        const contest = new Contest(session, name, room, votingS, ending, false);
        await contest.create(mintAt);
        const { edges } = session;
        session.edges = seats ?? edges;
        const viewers = gather(session, name, room, Math.max(FEWEST_VIEWERS, Math.ceil(audience / battles)), lagsMs);
        session.edges = edges;
        for (const viewer of viewers) viewer.watch(contest);
        return { contest, viewers };
      }),
    );
    const contests = shows.map(({ contest }) => contest);
    const viewers = shows.flatMap((show) => show.viewers);
    this.contests.push(...contests);
    await until(() => viewers.every((viewer) => viewer.watching));
    await sleep(1000);
    await script(contests, viewers);
    await Promise.all(contests.map((contest) => contest.finish()));
    await dismiss(session, viewers);
  }

  /** The loss of a role, of "all" nodes, or of the network in a "blackout". */
  outageOf(role: string): Blow {
    if (role === "all") return { victims: this.fleet.nodes, action: "kill", outage: role };
    if (role === "blackout") return { victims: this.fleet.nodes, action: "cut", outage: role };
    const victims = majorityOf(this.random.shuffled(this.fleet.ofRole(role)));
    return { victims, action: this.random.pick(KEEPS_DISK), outage: role };
  }

  busiestOf = (role: string, { battle }: Contest) => busiest(this.fleet.ofRole(role), (node) => node.loadOf(battle));
  edgeOf = (node: Node) => this.session.edges.find(({ name }) => name === node.name) as Edge;

  sleepUntil = (at: number) => sleep(Math.max(0, at - now()));

  /** Longer than the way back to live may take. */
  recover = () => sleep(3000 + this.outageMs / 3);
}

export type Drill = (scene: Scene) => Promise<unknown>;

export const named = <T>(items: readonly T[], drill: (item: T) => [string, Drill]) =>
  Object.fromEntries(items.map(drill));
