// The auditor's own fleet. `duelcast fleet` writes its file, and each node has a machine, an address and a copy to itself,
// except in an upgrade.
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parse, stringify } from "smol-toml";
import { run } from "../../bugs/lab/process.mjs";
import { binary } from "../binary.ts";
import { until } from "../clients/session.ts";
import { type NodeEntry, readFleet } from "../fleet-file.ts";
import { groupBy, keepIdsSeconds, upgrades } from "../history.ts";
import type { Plan, Recorder, Size } from "../record.ts";
import { Machine } from "./machine.ts";
import { Node } from "./node.ts";

/** Members by cell. Nodes with no cell make one group. */
export const cellsOf = (nodes: Node[]) => [...groupBy(nodes, ({ entry }) => entry.cell).values()];

export class Fleet {
  nodes: Node[] = [];
  /** Only in an upgrade. */
  machines: Machine[] = [];
  path;
  #machines = 0;

  /** Writes a fleet file into `folder`, starts its nodes and founds its cells. */
  static async start(folder: string, plan: Plan, webhook: object, record: Recorder) {
    const fleet = new Fleet(folder, plan.cellSize, record);
    mkdirSync(join(folder, "copies"));
    const nodes = await (upgrades(plan) ? fleet.#planWholeMachines(plan) : fleet.add(plan));
    const settings = {
      // All the machines share this one's cores.
      mixer_threads: 1,
      // Small, so that a short run has snapshots and a returning member needs one.
      log_snapshot_bytes: 65536,
      // So that renditions change their encoder.
      ...(plan.codec === "h264" && !upgrades(plan) && { crowd_viewers: 2 }),
      ...(upgrades(plan) && { keep_vote_ids_s: keepIdsSeconds(plan), cut_window_s: keepIdsSeconds(plan) }),
    };
    writeFileSync(fleet.path, stringify({ ...parse(readFileSync(fleet.path, "utf8")), settings, webhook }));
    if (upgrades(plan)) for (const machine of fleet.machines) machine.start();
    else await fleet.copyTo(nodes);
    await fleet.found(nodes);
    for (const node of nodes) if (node.entry.cell && node.running) await node.backUp();
    return fleet;
  }

  private constructor(
    readonly folder: string,
    readonly cellSize: number,
    readonly record: Recorder,
  ) {
    this.path = join(folder, "fleet.toml");
  }

  ofRole = (role: string) => this.nodes.filter((node) => node.role === role);

  newMachine() {
    const number = this.#machines++;
    return `m${number}=127.0.${1 + Math.floor(number / 250)}.${1 + (number % 250)}`;
  }

  /** Runs `duelcast fleet`, and gives the nodes that it added. No node sees the edit before `copyTo`. */
  async edit(...options: unknown[]) {
    const attempt = () => run(binary, ["fleet", this.path, ...options.map(String)]);
    // It refuses a risky edit until the cells have settled.
    const refusedForNow = (error: Error) => (/try again later/.test(error.message) ? false : Promise.reject(error));
    if (!(await until(() => attempt().then(() => true, refusedForNow), undefined, 200))) await attempt();
    return this.#read();
  }

  #read() {
    const before = this.nodes;
    this.nodes = readFleet(this.path).node.map((entry) => {
      const known = before.find(({ name }) => name === entry.name);
      return Object.assign(known ?? new Node(entry, this.folder, this.record), { entry });
    });
    return this.nodes.filter((node) => !before.includes(node));
  }

  /**
   * Gives a member's seat to a new node at another address, which is a new machine with an empty disk, or a clone
   * with a copy of its disk and its machine's name. The member runs on, but is no longer among the nodes.
   */
  async succeed(member: Node, how: "replaced" | "cloned") {
    const machine = this.newMachine();
    if (how === "replaced")
      await run(binary, ["fleet", this.path, "--replace", String(member.entry.machine), machine, "--unchecked"]);
    const file = readFleet(this.path);
    const entry = file.node.find(({ name }) => name === member.name) as NodeEntry;
    entry.address = machine.split("=")[1];
    writeFileSync(this.path, stringify(file));
    const successor = new Node(entry, this.folder, this.record, `-${this.#machines}`);
    if (how === "cloned") await member.cloneTo(successor);
    this.nodes[this.nodes.indexOf(member)] = successor;
    member.name += ` that was ${how}`;
    return successor;
  }

  #plan({ edges, relays, mixers, cells }: Size, machines: string[]) {
    const { cellSize } = this;
    const options = {
      machines,
      edges,
      relays,
      mixers,
      "stage-cells": cells,
      "tally-cells": cells,
      "cell-size": cellSize,
      shards: cellSize,
      lanes: cellSize,
    };
    return run(binary, [
      "fleet",
      this.path,
      ...Object.entries(options).flatMap(([name, value]) => [`--${name}`, `${value}`]),
    ]);
  }

  /** One for each edge, with a relay, a mixer and its share of the cells. */
  async #planWholeMachines({ edges, cells }: Size) {
    await this.#plan(
      { edges, relays: edges, mixers: edges, cells },
      Array.from({ length: edges }, () => this.newMachine()),
    );
    for (const [name, nodes] of groupBy(this.#read(), ({ entry }) => String(entry.machine)))
      this.machines.push(new Machine(name, nodes, this.folder, this.record));
    for (const machine of this.machines) machine.install(binary);
    return this.nodes;
  }

  /** Brings the file up to these totals. */
  async add(size: Size) {
    const missing = size.edges + size.relays + size.mixers + 2 * size.cells * this.cellSize - this.nodes.length;
    const machines = Array.from({ length: missing }, () => this.newMachine());
    await this.#plan(size, machines);
    // The planner puts relays and mixers beside edges, but the firewall tells nodes apart by their addresses.
    const file = readFleet(this.path);
    const added = file.node.filter((entry) => !this.nodes.some(({ name }) => name === entry.name));
    for (const [place, entry] of added.entries()) [entry.machine, entry.address] = machines[place].split("=");
    writeFileSync(this.path, stringify(file));
    return this.#read();
  }

  /** Gives the nodes the file one by one over `ms`, and starts those that are not running. */
  async copyTo(nodes: Node[], ms = 0) {
    for (const node of nodes) {
      await sleep(ms / nodes.length);
      node.takeFile(this.path);
      if (!node.running) node.start();
    }
  }

  /** Founds the cells of new nodes, and waits for all those nodes. */
  async found(nodes: Node[]) {
    const cells = cellsOf(nodes).flatMap(([{ entry }]) => entry.cell ?? []);
    await run(binary, ["found", "--fleet", this.path, ...cells.map(String)]);
    await Promise.all(nodes.map((node) => node.awaitReady()));
  }

  /** Whether `duelcast status` exits 0. */
  isWell = () =>
    run(binary, ["status", "--fleet", this.path]).then(
      () => true,
      () => false,
    );
}
