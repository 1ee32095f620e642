// An operator's changes, by the commands of docs/operations.md. Only the deaths before a replacement count as faults,
// so no other step excuses anything.
import { setTimeout as sleep } from "node:timers/promises";
import { PATIENCE_MS, type Session, until } from "../clients/session.ts";
import { type Entry, now } from "../record.ts";
import { cellsOf, type Fleet } from "./fleet.ts";
import { busiest, type Node } from "./node.ts";

/** The file takes this long to reach every machine, and meanwhile the nodes disagree on placement. */
const COPY_MS = 1500;
const KEEP_VOTE_IDS_MS = 120_000;
/** A run this long has time to wait for a drained tally cell's vote IDs to expire. */
const REMOVES_CELL_S = 180;

/** Each is 0 on an idle node of the role. */
const WORK: Record<string, string[]> = {
  edge: ["viewers", "feeds"],
  relay: ["subscriptions"],
  mixer: ["subscriptions"],
  tally: ["tally_vote_ids"],
};

const workOf = (node: Node) => node.sumOf(WORK[node.role]);
const namesOf = (nodes: Node[]) => nodes.map(({ name }) => name);

export class Operator {
  busy = true;
  #random;
  #drainedTally: Node[] = [];

  constructor(
    readonly session: Session,
    readonly fleet: Fleet,
    readonly battles: () => string[],
  ) {
    this.#random = session.random("changes");
  }

  async play() {
    const steps = [() => this.#replace(), () => this.#grow().then(() => this.#shrink()), () => this.#restart()];
    try {
      for (const step of this.#random.shuffled(steps)) {
        await sleep(this.#random.between(1000, 2000));
        await step();
      }
      if (this.session.plan.seconds >= REMOVES_CELL_S) {
        const members = this.#drainedTally;
        await this.#remove(members, [members[0].entry.cell], KEEP_VOTE_IDS_MS + PATIENCE_MS);
      }
    } finally {
      this.busy = false;
    }
  }

  /** A member of a stage cell and one of a tally cell die, and return empty at other addresses. */
  async #replace() {
    const { fleet } = this;
    const dead = ["stage", "tally"].map((role) => this.#random.pick(fleet.ofRole(role)));
    await Promise.all(dead.map((node) => node.harm("empty disk")));
    await sleep(this.#random.between(1000, 3000));
    for (const node of dead) await fleet.edit("--replace", node.entry.machine, fleet.newMachine());
    await this.#publish("replace", dead);
    await Promise.all(dead.map((node) => node.awaitReady()));
  }

  async #grow() {
    const { edges, relays, mixers, cells } = this.session.plan;
    const added = await this.fleet.add({ edges: edges + 2, relays: relays + 1, mixers: mixers + 2, cells: cells + 1 });
    await this.#publish("add", added);
    await this.fleet.found(added);
  }

  /** Retires the busiest edge, relay and mixer, and drains the oldest cell of each role. */
  async #shrink() {
    const { fleet, session } = this;
    const leaving = await Promise.all(["edge", "relay", "mixer"].map((role) => busiest(fleet.ofRole(role), workOf)));
    const [stage, tally] = ["stage", "tally"].map((role) => cellsOf(fleet.ofRole(role))[0]);
    this.#drainedTally = tally;
    await fleet.edit("--drain", ...namesOf(leaving), stage[0].entry.cell, tally[0].entry.cell);
    await this.#publish("drain", [...leaving, ...stage, ...tally]);
    await sleep(1000);
    const got = String((await leaving[0].ask("/readyz")).status);
    session.record.add("probe", { what: "a draining edge's readiness", expected: "503", got });
    const before = this.battles().length;
    await this.#remove(leaving, namesOf(leaving), PATIENCE_MS);
    await this.#notePlacement(before);
  }

  async #remove(nodes: Node[], targets: unknown[], limitMs: number) {
    for (const node of nodes) {
      const idle = await until(async () => (await workOf(node)) === 0, limitMs, 200);
      if (!idle) this.session.record.add("failure", { what: `${node.name} is drained, but not idle` });
    }
    await this.fleet.edit("--remove", ...targets);
    await this.#publish("remove", nodes);
    await Promise.all(nodes.map((node) => node.stop()));
  }

  /** An upgrade: one node at a time, and the next once `duelcast status` is content. */
  async #restart() {
    for (const node of this.#random.shuffled(this.fleet.nodes)) {
      await node.stop();
      node.start();
      this.session.record.add("ready", { node: node.name, ready: await until(this.fleet.isWell, undefined, 200) });
    }
  }

  /** Tells the clients and every machine of an edit. */
  async #publish(action: Entry<"edit">["action"], nodes: Node[]) {
    const from = now();
    this.session.readEdges();
    await this.fleet.copyTo(this.#random.shuffled(this.fleet.nodes), COPY_MS);
    this.session.record.add("edit", { action, from, nodes: namesOf(nodes) });
  }

  /** Records where the next battles' work goes, once the first `old` battles have their results. */
  async #notePlacement(old: number) {
    const { fleet, session } = this;
    const { battles, seconds } = session.plan;
    await until(() => this.battles().length >= old + battles, seconds * 1000 + PATIENCE_MS);
    for (const battle of this.battles().slice(0, old))
      await until(async () => (await session.call("read", "GET", battle))?.outcome !== "pending", undefined, 200);
    const [stages, tallies] = ["stage", "tally"].map(fleet.ofRole);
    const voteIds = () => Promise.all(tallies.map(workOf));
    await sleep(500);
    const before = await voteIds();
    await sleep(2000);
    const after = await voteIds();
    session.record.add("voting", { nodes: namesOf(tallies.filter((_, place) => after[place] > before[place])) });
    for (const battle of this.battles().slice(old)) {
      const loads = await Promise.all(stages.map((node) => node.loadOf(battle)));
      session.record.add("placed", { battle, nodes: namesOf(stages.filter((_, place) => loads[place] > 0)) });
    }
  }
}
