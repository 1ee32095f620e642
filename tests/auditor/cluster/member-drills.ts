// Members of cells that return when they no longer know all that their seat has confirmed.
import { copyFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { strike } from "./faults.ts";
import { cellsOf } from "./fleet.ts";
import { type Drill, named, type Scene } from "./scene.ts";

const CELL_ROLES = ["stage", "tally"];
/** For each node to read a new fleet file. */
const RELOAD_MS = 1500;

/** One member of the role's first cell, and the two halves of the others. */
function deal({ fleet, random }: Scene, role: string) {
  const [member, ...others] = random.shuffled(cellsOf(fleet.ofRole(role))[0]);
  return { member, some: others.slice(0, others.length / 2), rest: others.slice(others.length / 2) };
}

/**
 * A member returns on an old or empty disk, and meets only those that have missed the last seconds. Together they
 * would be a majority that lacks saved votes, so they must wait for the others.
 */
const forgetful =
  (role: string, action: "old disk" | "empty disk"): Drill =>
  (scene) =>
    scene.play({}, async (contests) => {
      const { session } = scene;
      const { member, some: lagging, rest: current } = deal(scene, role);
      await Promise.all(lagging.map((node) => node.harm("cut")));
      await sleep(3000);
      const reads: Promise<unknown>[] = [];
      await strike(session, { victims: current, action: "pause", outage: role }, async () => {
        await member.harm(action);
        await Promise.all([member, ...lagging].map((node) => node.heal()));
        await sleep(scene.outageMs / 2);
        reads.push(...contests.map((contest) => contest.revisit()));
        await sleep(scene.outageMs / 2);
      });
      await Promise.all([...[member, ...lagging].map((node) => node.awaitReady()), ...reads]);
      await scene.recover();
    });

/**
 * A stage member and a tally member are cut off, and successors take their seats. Then they return with their memory,
 * to half of their cells and an edge that have the old fleet file, while the rest of the fleet has the successors.
 */
const twoHolders =
  (how: "replaced" | "cloned"): Drill =>
  (scene) =>
    scene.play({}, async () => {
      const { session, fleet, random } = scene;
      const cells = CELL_ROLES.map((role) => deal(scene, role));
      const ghosts = cells.map(({ member }) => member);
      const oldFile = `${fleet.path}.old`;
      copyFileSync(fleet.path, oldFile);
      const successors = [];
      for (const ghost of ghosts) successors.push(await fleet.succeed(ghost, how));
      await Promise.all(ghosts.map((node) => node.harm("cut")));
      await fleet.copyTo(fleet.nodes);
      await Promise.all(successors.map((node) => node.awaitReady()));

      const stale = [...cells.flatMap(({ some }) => some), random.pick(fleet.ofRole("edge"))];
      const peers = fleet.nodes.filter((node) => !stale.includes(node));
      await strike(session, { victims: stale, action: "split", peers }, async () => {
        for (const node of stale) node.takeFile(oldFile);
        for (const node of ghosts) await node.heal().then(() => node.harm("split", peers));
        await sleep(RELOAD_MS + scene.outageMs);
        for (const node of ghosts) await node.heal();
        await sleep(RELOAD_MS);
        await fleet.copyTo(stale);
      });
      // They stay for a while on a whole network, and are then switched off.
      await scene.recover();
      await Promise.all(ghosts.map((node) => node.kill()));
      for (const { name } of ghosts) session.record.add("ready", { node: name, ready: true });
    });

export const MEMBER_DRILLS: Record<string, Drill> = {
  ...named(CELL_ROLES, (role) => [`member-old-${role}`, forgetful(role, "old disk")]),
  ...named(CELL_ROLES, (role) => [`member-empty-${role}`, forgetful(role, "empty disk")]),
  ...named(["replaced", "cloned"] as const, (how) => [`member-${how}`, twoHolders(how)]),
};
