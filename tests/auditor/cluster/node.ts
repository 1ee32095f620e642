import { readFileSync } from "node:fs";
import { rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { admin, busiest, copyDisk, startNode, stopNode, sum, valuesIn, writeFleetFile } from "../../bugs/lab/node.mjs";
import type { Child } from "../../bugs/lab/process.mjs";
import { binary } from "../binary.ts";
import { PATIENCE_MS, until } from "../clients/session.ts";
import type { NodeEntry } from "../fleet-file.ts";
import { now, type Recorder } from "../record.ts";
import { cut, part, partFromNodes } from "./network.ts";

export { busiest };

export type Action =
  "kill" | "pause" | "cut" | "isolate" | "half cut" | "split" | "slow" | "old file" | "old disk" | "empty disk";

/** A slow node runs for one such step in five. */
const SLOW_STEP_MS = 200;

/** One `duelcast node` process, and the harm that can come to it. */
export class Node {
  name;
  role;
  child!: Child;
  stopping = true;
  #disk;
  #file;
  #home;
  #mendLinks?: () => Promise<unknown>;
  #slowing?: NodeJS.Timeout;

  constructor(
    public entry: NodeEntry,
    readonly folder: string,
    readonly record: Recorder,
    /** Tells it from an earlier holder of its name. */
    life = "",
  ) {
    this.name = entry.name;
    this.role = entry.role;
    this.#home = join(folder, `data${life}`);
    this.#disk = join(this.#home, this.name);
    this.#file = join(folder, "copies", `${this.name}${life}.toml`);
  }

  get address() {
    return String(this.entry.address);
  }

  get running() {
    return !this.stopping;
  }

  /** Replaces its copy of the fleet file. */
  takeFile(path: string) {
    writeFleetFile(this.#file, readFileSync(path));
  }

  start() {
    const files = { fleet: this.#file, data: this.#home, log: join(this.folder, `${this.name}.log`) };
    // Detached, or the kernel would send a paused node SIGHUP when the shell that started the auditor exits.
    startNode(this, { name: this.entry.name, program: binary, detached: true, ...files }, (how) =>
      this.record.add("crashed", { node: this.name, cause: String(how) }),
    );
  }

  /** Gives the signal or the exit status. */
  kill = async (signal?: NodeJS.Signals) => String(await stopNode(this, signal));

  /** Drains the node. One that never exits is killed, so that the run can end. */
  async stop() {
    const from = now();
    const timer = setTimeout(() => this.kill(), PATIENCE_MS);
    const cause = await this.kill("SIGTERM");
    clearTimeout(timer);
    this.record.add("stopped", { node: this.name, from, cause });
  }

  /** Keeps a copy of the disk, for a later return on an old one. */
  backUp = () => copyDisk(this, this.#disk, `${this.#disk}.old`);
  cloneTo = (clone: Node) => copyDisk(this, this.#disk, clone.#disk);

  /** A half cut or a split parts it from `peers` alone. With an old file, it only misses the edits until it is healed. */
  async harm(action: Action, peers: Node[] = [], served?: string[]) {
    this.record.add("fault", { node: this.name, action, served });
    const others = peers.map(({ address }) => address);
    let steps = 0;
    if (action === "cut") this.#mendLinks = await cut(this.address);
    else if (action === "isolate") this.#mendLinks = await partFromNodes(this.address);
    else if (action === "half cut" || action === "split") this.#mendLinks = await part(this.address, others);
    else if (action === "pause") this.child.kill("SIGSTOP");
    else if (action === "slow")
      this.#slowing = setInterval(() => this.child.kill(++steps % 5 ? "SIGSTOP" : "SIGCONT"), SLOW_STEP_MS);
    else if (action !== "old file") await this.kill();
    if (action === "empty disk") await rm(this.#disk, { recursive: true });
    if (action !== "old disk") return;
    await rename(this.#disk, `${this.#disk}.newer`);
    await rename(`${this.#disk}.old`, this.#disk);
    await rename(`${this.#disk}.newer`, `${this.#disk}.old`);
  }

  async heal() {
    const from = now();
    clearInterval(this.#slowing);
    if (this.#mendLinks) await this.#mendLinks();
    else if (this.running) this.child.kill("SIGCONT");
    else this.start();
    this.#mendLinks = undefined;
    this.record.add("healed", { node: this.name, from });
  }

  async awaitReady() {
    const ready = await until(async () => (await this.ask("/readyz")).status === 200, undefined, 100);
    this.record.add("ready", { node: this.name, ready });
  }

  async loadOf(battle: string): Promise<number> {
    return (await this.ask(`/status?battle=${battle}`)).json?.load ?? 0;
  }

  /** The battles for which its load is at least this. A stage node's is 2 for what it leads. */
  async serves(battles: string[], least = 1) {
    const loads: number[] | undefined = (await this.ask("/loads", battles.join("\n"))).json;
    return loads && battles.filter((_, place) => loads[place] >= least);
  }

  /** The sum of some metrics, or NaN if one is missing. */
  async sumOf(metrics: string[]) {
    const { data } = await this.ask("/metrics");
    return sum(metrics.map((name) => valuesIn(data, `${name}(?=[{ ])`)[0] ?? NaN));
  }

  ask = (path: string, text?: string) =>
    admin(this.entry, path, { method: text === undefined ? "GET" : "POST", text, ms: 2000 });
}
