// The seeded schedule. Each role fails by itself, so the faults of different roles overlap.
import { setTimeout as sleep } from "node:timers/promises";
import type { Session } from "../clients/session.ts";
import { now } from "../record.ts";
import { cellsOf } from "./fleet.ts";
import { type Action, busiest, type Node } from "./node.ts";

const TALLY_OUTAGE_MS = 6000;
/** Twice the age that a bar may have, so that a picture which stops for this long is noticed. */
const LAST_NODE_MS = 6000;
/** A battle uses this many mixers, and an edge this many relays. */
const NEAREST = 4;
export const KEEPS_DISK: Action[] = ["kill", "pause", "cut"];

/** The other roles that each one works with. */
export const NEEDS: Record<string, string[]> = {
  edge: ["relay", "mixer", "stage", "tally"],
  relay: ["edge", "mixer", "stage", "tally"],
  mixer: ["edge", "relay", "stage"],
  stage: ["edge", "mixer", "tally"],
  tally: ["edge", "relay", "stage"],
};

/** `outage` names what the victims' loss amounts to. A half cut parts them from `peers`. */
export type Blow = { victims: Node[]; action: Action; outage?: string; peers?: Node[] };

/** Harms the victims for a time, or while something is done. */
export async function strike(
  session: Session,
  { victims, action, outage, peers }: Blow,
  meanwhile: number | (() => Promise<unknown>),
) {
  const upstream = (node: Node) => ["relay", "mixer", "stage"].includes(node.role);
  const served = await Promise.all(victims.map((node) => (upstream(node) ? node.serves(session.battles) : undefined)));
  await Promise.all(victims.map((node, place) => node.harm(action, peers, served[place])));
  const from = now();
  await (typeof meanwhile === "number" ? sleep(meanwhile) : meanwhile());
  if (outage) session.record.add("outage", { of: outage, from, nodes: victims.map(({ name }) => name) });
  await Promise.all(victims.map((node) => node.heal()));
  // Until then a member may still be old or empty, and counts against its cell's minority.
  await Promise.all(victims.map((node) => node.awaitReady()));
}

/** All of these nodes of one role, or just a majority of each of their cells. */
export const majorityOf = (nodes: Node[]) =>
  cellsOf(nodes).flatMap((members) => members.slice(members[0].entry.cell ? members.length >> 1 : 0));

export const killEverything = (session: Session, nodes: Node[], ms: number) =>
  strike(session, { victims: nodes, action: "kill", outage: "all" }, ms);

async function troubleRole(session: Session, fleet: Node[], role: string, stopAt: number, newestBattle: () => string) {
  const nodes = fleet.filter((node) => node.role === role);
  const { faults } = session.plan;
  const random = session.random(`${role} faults`);
  const hasDisk = role === "stage" || role === "tally";
  const kinds: Action[] = [...KEEPS_DISK, "half cut"];
  if (hasDisk) kinds.push("old disk", "empty disk");
  if (role === "edge") kinds.push("isolate");
  const actions = faults === "mixer" ? (["kill"] as const) : random.shuffled(kinds);
  const minority = Math.floor((session.plan.cellSize - 1) / 2);
  const losesNearest = faults !== "mixer" && (role === "relay" || role === "mixer") && nodes.length > NEAREST;
  for (let turn = 0; ; turn++) {
    await sleep(hasDisk ? random.between(1000, 3000) : random.between(2000, 5000));
    const ms = random.between(300, 3000);
    const cells = cellsOf(nodes).map((members) => random.shuffled(members));
    if (now() + ms > stopAt) return;
    const ofAll = turn % 8 === (role === "tally" ? 1 : 4);
    const ofOne = cells.length > 1 && turn % 8 === (role === "tally" ? 4 : 1);
    if (faults === "all" && (ofAll || ofOne)) {
      const victims = majorityOf(ofAll ? cells.flat() : random.pick(cells));
      const blow = { victims, action: random.pick(KEEPS_DISK), outage: ofAll ? role : `${role} cell` };
      await strike(session, blow, role === "tally" ? TALLY_OUTAGE_MS : ms);
      continue;
    }
    if (losesNearest && turn % 4 === 2) {
      await strike(session, { victims: cells[0].slice(1), action: random.pick(KEEPS_DISK) }, LAST_NODE_MS);
      continue;
    }
    const victims =
      role === "mixer"
        ? [await busiest(nodes, (node) => node.loadOf(newestBattle()))]
        : cells.flatMap((order) => order.slice(0, hasDisk ? 1 + random.below(minority) : 1));
    const lostRole = random.pick(NEEDS[role]);
    const peers = fleet.filter((node) => node.role === lostRole);
    await strike(session, { victims, action: actions[turn % actions.length], peers }, ms);
  }
}

export async function playFaults(session: Session, nodes: Node[], closeAt: number, newestBattle: () => string) {
  const { faults } = session.plan;
  const roles = nodes
    .map((node) => node.role)
    .filter((role) => faults === "all" || faults === "minority" || faults === role);
  const random = session.random("finale");
  const blackoutAt = closeAt + random.between(-1500, 300);
  const stopAt = faults === "all" ? blackoutAt - 500 : closeAt + 3000;
  await Promise.all([...new Set(roles)].map((role) => troubleRole(session, nodes, role, stopAt, newestBattle)));
  if (faults !== "all") return;
  await sleep(Math.max(0, blackoutAt - now()));
  await killEverything(session, nodes, random.between(500, 2000));
}
