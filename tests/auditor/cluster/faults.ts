// The seeded schedule. Each role fails by itself, so the faults of different roles overlap.
import { setTimeout as sleep } from "node:timers/promises";
import type { Session } from "../clients/session.ts";
import { jamsEdge } from "../history.ts";
import { now } from "../record.ts";
import { cellsOf } from "./fleet.ts";
import { type Action, busiest, type Node } from "./node.ts";

const TALLY_OUTAGE_MS = 6000;
/** Twice the age that a bar may have, so that a picture which stops for this long is noticed. */
const LAST_NODE_MS = 6000;
/** A battle uses this many mixers, and an edge this many relays. */
const NEAREST = 4;
const LOSS_MS = 4000;
/** Time for a jam to end. */
const CALM_MS = 12_000;
const KEEPS_DISK: Action[] = ["kill", "pause", "cut"];

async function strike(session: Session, victims: Node[], action: Action, ms: number, outage?: string) {
  await Promise.all(victims.map((node) => node.harm(action)));
  const from = now();
  await sleep(ms);
  if (outage) session.record.add("outage", { of: outage, from, nodes: victims.map(({ name }) => name) });
  await Promise.all(victims.map((node) => node.heal(action)));
  // Until then a member may still be old or empty, and counts against its cell's minority.
  await Promise.all(victims.map((node) => node.awaitReady()));
}

export const killEverything = (session: Session, nodes: Node[], ms: number) =>
  strike(session, nodes, "kill", ms, "all");

async function troubleRole(session: Session, nodes: Node[], stopAt: number, newestBattle: () => string) {
  const { role } = nodes[0];
  const { faults } = session.plan;
  const random = session.random(`${role} faults`);
  const hasDisk = role === "stage" || role === "tally";
  const kinds: Action[] = hasDisk ? [...KEEPS_DISK, "old disk", "empty disk"] : [...KEEPS_DISK];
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
      const lost = (ofAll ? cells : [random.pick(cells)]).flatMap((order) => order.slice(hasDisk ? minority : 0));
      const outage = ofAll ? role : `${role} cell`;
      await strike(session, lost, random.pick(KEEPS_DISK), role === "tally" ? TALLY_OUTAGE_MS : ms, outage);
      continue;
    }
    if (losesNearest && turn % 4 === 2) {
      await strike(session, cells[0].slice(1), random.pick(KEEPS_DISK), LAST_NODE_MS);
      continue;
    }
    const victims =
      role === "mixer"
        ? [await busiest(nodes, (node) => node.loadOf(newestBattle()))]
        : cells.flatMap((order) => order.slice(0, hasDisk ? 1 + random.below(minority) : 1));
    await strike(session, victims, actions[turn % actions.length], ms);
  }
}

/** The busiest edge loses some of its clients' packets, again and again, and the last time around the close. */
async function jamEdges(session: Session, nodes: Node[], closeAt: number) {
  const edges = nodes.filter(({ role }) => role === "edge");
  const jamAt = async (at: number) => {
    await sleep(Math.max(0, at - now()));
    await strike(session, [await busiest(edges, (edge) => edge.sumOf(["viewers"]))], "loss", LOSS_MS);
  };
  const lastAt = closeAt - LOSS_MS + 1000;
  for (let at = now() + 2000; at + LOSS_MS + CALM_MS < lastAt; at += LOSS_MS + CALM_MS) await jamAt(at);
  await jamAt(lastAt);
}

export async function playFaults(session: Session, nodes: Node[], closeAt: number, newestBattle: () => string) {
  if (jamsEdge(session.plan)) return jamEdges(session, nodes, closeAt);
  const { faults } = session.plan;
  const roles = nodes
    .map((node) => node.role)
    .filter((role) => faults === "all" || faults === "minority" || faults === role);
  const random = session.random("finale");
  const blackoutAt = closeAt + random.between(-1500, 300);
  const stopAt = faults === "all" ? blackoutAt - 500 : closeAt + 3000;
  await Promise.all(
    [...new Set(roles)].map((role) =>
      troubleRole(
        session,
        nodes.filter((node) => node.role === role),
        stopAt,
        newestBattle,
      ),
    ),
  );
  if (faults !== "all") return;
  await sleep(Math.max(0, blackoutAt - now()));
  await killEverything(session, nodes, random.between(500, 2000));
}
