// Scripted situations, one after another on one fleet. Each has its own battles and viewers.
import { setTimeout as sleep } from "node:timers/promises";
import type { Contest } from "../clients/contest.ts";
import { flood } from "../clients/flood.ts";
import { prepareInquiries } from "../clients/inquiries.ts";
import { freshId, type Session, until } from "../clients/session.ts";
import type { Viewer } from "../clients/viewer.ts";
import { now } from "../record.ts";
import { type Blow, KEEPS_DISK, majorityOf, NEEDS, strike } from "./faults.ts";
import { cellsOf, type Fleet } from "./fleet.ts";
import { MEMBER_DRILLS } from "./member-drills.ts";
import { cut, makeLossy } from "./network.ts";
import type { Action, Node } from "./node.ts";
import { type Drill, LAGS_MS, named, Scene } from "./scene.ts";
import { ZERO_DRILLS } from "./zero-drills.ts";

const GRACE_MS = 5000;
const SHORTEST_INTERRUPTION_MS = 5000;
/** Long enough to tell a trouble that spreads from one that does not. */
const CELL_TROUBLE_MS = 4000;
/** Chance can put all battles in one stage cell, which leaves none to spare. So many sets of them are tried. */
const MOST_DEALS = 4;

/** A timed close, with a blow between 2 s before zero and the last tap of the viewer who is furthest behind. */
const timedClose =
  (lagsMs: number[], blow?: (scene: Scene, contest: Contest) => Blow | Promise<Blow>): Drill =>
  (scene) =>
    scene.play({ ending: "timer", lagsMs }, async ([contest]) => {
      if (!blow) return;
      const chosen = await blow(scene, contest);
      const at = contest.zeroAt + scene.random.between(-2000, Math.max(...lagsMs));
      await scene.sleepUntil(at);
      await strike(scene.session, chosen, Math.max(scene.outageMs, contest.zeroAt + GRACE_MS + 1000 - now()));
    });

/** These edges and relays lose the tally across the close, while the stage reaches both. */
const closeApart = (edges: number, relays: number) =>
  timedClose(LAGS_MS, ({ fleet, random }) => ({
    victims: [
      ...random.shuffled(fleet.ofRole("edge")).slice(0, edges),
      ...random.shuffled(fleet.ofRole("relay")).slice(0, relays),
    ],
    action: "half cut",
    peers: fleet.ofRole("tally"),
  }));

const ALL_BUT_ONE = -1;

/** The last picture shows a stopped clock, and the stage goes on to the close with no mixer. */
const closeUnseen: Drill = (scene) =>
  scene.play({ ending: "timer", votingS: 8, lagsMs: LAGS_MS }, async ([contest]) => {
    const { session, fleet } = scene;
    await scene.sleepUntil(contest.zeroAt - 5000);
    const tallyOut = strike(session, scene.outageOf("tally"), 3000);
    await sleep(3000);
    const blow: Blow = { victims: fleet.ofRole("mixer"), action: "kill", outage: "mixer" };
    await Promise.all([tallyOut, strike(session, blow, () => contest.closes().then(() => sleep(2000)))]);
  });

/** The battle's stage leader cannot reach the tally member that does most for it. */
const closeWithoutLane: Drill = (scene) =>
  scene.play({ ending: "timer", votingS: 10, lagsMs: LAGS_MS }, async ([contest]) => {
    // In a new fleet, leaders still move.
    await scene.sleepUntil(contest.zeroAt - 2000);
    const [leader, lane] = await Promise.all(["stage", "tally"].map((role) => scene.busiestOf(role, contest)));
    await strike(scene.session, { victims: [leader], action: "half cut", peers: [lane] }, () => contest.closes());
  });

/** The member that first leads the battle is gone for 0.7 s in every 4 s, until the close. */
const closeFlapping =
  (action: Action): Drill =>
  (scene) =>
    scene.play({ ending: "timer", votingS: 15, lagsMs: LAGS_MS }, async ([contest]) => {
      const victims = [await scene.busiestOf("stage", contest)];
      let closed = false;
      const closing = contest.closes().then(() => (closed = true));
      while (!closed)
        await Promise.all([strike(scene.session, { victims, action }, 700), Promise.race([sleep(4000), closing])]);
    });

/** The drill's own battles must not notice the flood. */
const greedyToken: Drill = (scene) =>
  scene.play({}, async (contests) => {
    const { session } = scene;
    await Promise.all([flood(session, session.nextEdge(), 8000), confine(scene, "token", contests, contests, [])]);
  });

const closeInTallyOutage: Drill = (scene) =>
  scene.play({}, (contests) =>
    strike(scene.session, scene.outageOf("tally"), async () => {
      await sleep(1000);
      for (const contest of contests) contest.finish();
      await sleep(scene.outageMs - 1000);
    }),
  );

/** Each viewer has an interruption of its own length. */
const ownInterruptions =
  (how: "dark" | "lossy" | "stalled"): Drill =>
  (scene) =>
    scene.play({}, async (_, viewers) => {
      const { session, random, outageMs } = scene;
      const harmLink = async ({ habits: { address = "" } }: Viewer, ms: number) => {
        const heal = await (how === "dark" ? cut : makeLossy)(address);
        await sleep(ms);
        await heal();
      };
      const shortestMs = Math.min(SHORTEST_INTERRUPTION_MS, outageMs);
      await Promise.all(
        random.shuffled(viewers).map(async (viewer, place) => {
          const ms = outageMs - ((outageMs - shortestMs) * place) / viewers.length;
          await sleep(place * 50);
          await until(() => viewer.watching);
          const from = now();
          await (how === "stalled" ? viewer.stall(ms) : harmLink(viewer, ms));
          session.record.add("trouble", { client: viewer.client, how, from });
        }),
      );
      await scene.recover();
    });

/** Half of the viewers tap just before its end, so that a cold layout meets the backlog. */
const interruption =
  (role: string): Drill =>
  (scene) =>
    scene.play({}, async (contests, viewers) => {
      await strike(scene.session, scene.outageOf(role), async () => {
        await sleep(scene.outageMs);
        for (const viewer of scene.random.shuffled(viewers).slice(viewers.length >> 1))
          for (const { battle, layouts } of contests) viewer.switchTo(battle, scene.random.pick(layouts));
      });
      await scene.recover();
    });

/** The node of a role that does most for a battle loses some other roles. */
const starve =
  (role: string, lost: string[]): Drill =>
  (scene) =>
    scene.play({}, async ([contest]) => {
      const blow: Blow = {
        victims: [await scene.busiestOf(role, contest)],
        action: "half cut",
        peers: lost.flatMap(scene.fleet.ofRole),
      };
      await strike(scene.session, blow, scene.outageMs);
    });

/** A majority of one stage cell is slow or gone, and the other cells' battles close meanwhile. */
const stageApart =
  (slow: boolean, deals = MOST_DEALS): Drill =>
  async (scene) => {
    let struck = false;
    await scene.play({ battles: 2 * scene.session.plan.cells }, async (contests) => {
      const { session, fleet, random } = scene;
      const homes = await Promise.all(contests.map(async (each) => (await scene.busiestOf("stage", each)).entry.cell));
      const members = fleet.ofRole("stage").filter(({ entry }) => entry.cell === homes[0]);
      const spared = contests.filter((_, place) => homes[place] !== homes[0]);
      if (spared.length === 0) return;
      struck = true;
      const blow: Blow = slow
        ? { victims: members, action: "slow" }
        : { victims: majorityOf(members), action: random.pick(KEEPS_DISK), outage: "stage cell" };
      await strike(session, blow, () => confine(scene, "stage", contests, spared, spared));
    });
    if (struck || deals === 1) return;
    await stageApart(slow, deals - 1)(new Scene(`${scene.name}-anew`, scene.session, scene.fleet, scene.contests));
  };

/** Each tally cell in turn loses its majority, so that chance has no say in how many battles are touched in all. */
const tallyApart: Drill = (scene) =>
  scene.play({ battles: 2 * scene.session.plan.cells }, async (contests) => {
    const cells = cellsOf(scene.fleet.ofRole("tally"));
    for (const members of cells) {
      const blow = { victims: majorityOf(members), action: scene.random.pick(KEEPS_DISK), outage: "tally cell" };
      const closing = members === cells.at(-1) ? contests : [];
      await strike(scene.session, blow, () => confine(scene, "tally", contests, [], closing));
      await sleep(2000);
    }
  });

async function confine({ session }: Scene, role: string, all: Contest[], spared: Contest[], closing: Contest[]) {
  const from = now();
  await sleep(CELL_TROUBLE_MS);
  for (const contest of closing) contest.finish();
  if (closing.length > 0) await sleep(CELL_TROUBLE_MS);
  const ids = (contests: Contest[]) => contests.map(({ battle }) => battle);
  session.record.add("confined", { role, from, battles: ids(all), spared: ids(spared) });
}

/** Seats a guest whom the edge may not know, and asks it about the guest. It gives a function that asks again. */
async function inquire(scene: Scene, edge: Node, contest: Contest) {
  const room = freshId();
  const guest = { battle: contest.battle, number: await contest.seatGuest(room), room };
  const ask = await prepareInquiries(scene.session, scene.edgeOf(edge), guest);
  await ask(false);
  return () => ask(true);
}

const seatUnseen: Drill = (scene) =>
  scene.play({}, async ([contest]) => {
    const edge = await scene.busiestOf("edge", contest);
    let askAgain: () => unknown = () => {};
    await strike(
      scene.session,
      { victims: [edge], action: "half cut", peers: scene.fleet.ofRole("stage") },
      async () => {
        askAgain = await inquire(scene, edge, contest);
      },
    );
    await askAgain();
  });

/** New battles go to new cells, which an edge and every mixer but one have not been told of. */
const cellsUnseen: Drill = async (scene) => {
  const { session, fleet } = scene;
  const [edge, freshEdge] = scene.random.shuffled(fleet.ofRole("edge"));
  const behind = [edge, ...scene.random.shuffled(fleet.ofRole("mixer")).slice(1)];
  const oldCells = cellsOf(fleet.nodes).flatMap(([{ entry }]) => entry.cell ?? []);
  const informed = () => fleet.nodes.filter((node) => !behind.includes(node));
  await Promise.all(behind.map((node) => node.harm("old file")));
  const added = await fleet.add({ ...session.plan, cells: session.plan.cells + 1 });
  await fleet.copyTo(informed());
  await fleet.found(added);
  await fleet.edit("--drain", ...oldCells);
  await fleet.copyTo(informed());
  await sleep(1500);
  await scene.play({ mintAt: scene.edgeOf(freshEdge) }, async ([contest]) => {
    if (!added.includes(await scene.busiestOf("stage", contest)))
      session.record.add("failure", { what: "a new battle went to a drained cell" });
    const askAgain = await inquire(scene, edge, contest);
    await fleet.copyTo(behind);
    await Promise.all(behind.map((node) => node.heal().then(() => node.awaitReady())));
    await askAgain();
  });
};

export const DRILLS: Record<string, Drill> = {
  "close-calm": timedClose(LAGS_MS),
  "close-one-edge": timedClose(LAGS_MS, async (scene, contest) => ({
    victims: [await scene.busiestOf("edge", contest)],
    action: scene.random.pick(KEEPS_DISK),
  })),
  ...named(["edge", "stage", "tally", "all", "blackout"], (role) => [
    `close-${role}`,
    timedClose(LAGS_MS, (scene) => scene.outageOf(role)),
  ]),
  "close-by-call": closeInTallyOutage,
  "fair-all-edges": closeApart(Infinity, Infinity),
  "fair-one-edge": closeApart(1, Infinity),
  "fair-last-relay": closeApart(Infinity, ALL_BUT_ONE),
  "fair-isolated": timedClose(LAGS_MS, async (scene, contest) => ({
    victims: [await scene.busiestOf("edge", contest)],
    action: "isolate",
  })),
  "fair-unseen": closeUnseen,
  "fair-lane": closeWithoutLane,
  ...named(["pause", "kill"] as const, (action) => [`fair-flapping-${action}`, closeFlapping(action)]),
  ...ZERO_DRILLS,
  "greedy-token": greedyToken,
  "live-dark": ownInterruptions("dark"),
  "live-lossy": ownInterruptions("lossy"),
  "live-stalled": ownInterruptions("stalled"),
  ...named(["edge", "relay", "mixer", "stage", "all", "blackout"], (role) => [`live-${role}`, interruption(role)]),
  ...named(
    [...Object.entries(NEEDS).flatMap(([role, all]) => all.map((lost) => [role, lost])), ["edge", "media"]],
    ([role, lost]) => [`starved-${role}-${lost}`, starve(role, lost === "media" ? ["relay", "mixer"] : [lost])],
  ),
  "starved-edge-all": starve("edge", ["relay", "mixer", "stage", "tally"]),
  "apart-slow-stage": stageApart(true),
  "apart-stage": stageApart(false),
  "apart-tally": tallyApart,
  ...MEMBER_DRILLS,
  "authority-seat": seatUnseen,
  // It drains the first cells, so it comes last.
  "authority-file": cellsUnseen,
};

export async function playDrills(session: Session, fleet: Fleet, contests: Contest[]) {
  for (const name of session.plan.drills) await DRILLS[name](new Scene(name, session, fleet, contests));
}
