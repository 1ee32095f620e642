import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, copyFileSync, openSync, renameSync } from "node:fs";
import { cp, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { binary } from "../binary.ts";
import { PATIENCE_MS, until } from "../clients/session.ts";
import type { NodeEntry } from "../fleet-file.ts";
import { now, type Recorder } from "../record.ts";
import type { LinkFault, Network } from "./network.ts";

export type Action =
  "kill" | "pause" | "cut" | "isolate" | "half cut" | "split" | "slow" | "old file" | "old disk" | "empty disk";

/** A slow node runs for one such step in five. */
const SLOW_STEP_MS = 200;

/** One `duelcast node` process, and the harm that can come to it. */
export class Node {
  name;
  role;
  running = false;
  #child!: ChildProcess;
  /** Gives the signal or the exit status. */
  #exited!: Promise<string>;
  #disk;
  #file;
  #home;
  /** What the firewall holds for it. */
  #cuts?: [LinkFault, ...string[]];
  #slowing?: NodeJS.Timeout;

  constructor(
    public entry: NodeEntry,
    readonly folder: string,
    readonly network: Network,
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

  /** Replaces its copy of the fleet file in one step. */
  takeFile(path: string) {
    copyFileSync(path, `${this.#file}.new`);
    renameSync(`${this.#file}.new`, this.#file);
  }

  start() {
    const log = openSync(join(this.folder, `${this.name}.log`), "a");
    const options = ["node", this.entry.name, "--fleet", this.#file, "--data", this.#home];
    // Detached, or the kernel would send a paused node SIGHUP when the shell that started the auditor exits.
    this.#child = spawn(binary, options, { stdio: ["ignore", log, log], detached: true });
    closeSync(log);
    this.running = true;
    this.#exited = once(this.#child, "exit").then(([status, signal]) => {
      const cause = String(signal ?? status);
      if (this.running) this.record.add("crashed", { node: this.name, cause });
      return cause;
    });
  }

  kill(signal: NodeJS.Signals = "SIGKILL") {
    this.running = false;
    this.#child.kill(signal);
    return this.#exited;
  }

  /** Drains the node. One that never exits is killed, so that the run can end. */
  async stop() {
    const from = now();
    const timer = setTimeout(() => this.kill(), PATIENCE_MS);
    const cause = await this.kill("SIGTERM");
    clearTimeout(timer);
    this.record.add("stopped", { node: this.name, from, cause });
  }

  /** Keeps a copy of the disk, for a later return on an old one. */
  backUp = () => this.#copyDisk(`${this.#disk}.old`);
  cloneTo = (clone: Node) => this.#copyDisk(clone.#disk);

  async #copyDisk(to: string) {
    this.#child.kill("SIGSTOP");
    await cp(this.#disk, to, { recursive: true });
    this.#child.kill("SIGCONT");
  }

  /** A half cut or a split parts it from `peers` alone. With an old file, it only misses the edits until it is healed. */
  async harm(action: Action, peers: Node[] = [], served?: string[]) {
    this.record.add("fault", { node: this.name, action, served });
    if (action === "cut" || action === "isolate") this.#cuts = [action, this.address];
    if (action === "half cut" || action === "split")
      this.#cuts = ["pairs", ...peers.map(({ address }) => `${this.address} . ${address}`)];
    let steps = 0;
    if (this.#cuts) await this.network.cut(...this.#cuts);
    else if (action === "pause") this.#child.kill("SIGSTOP");
    else if (action === "slow")
      this.#slowing = setInterval(() => this.#child.kill(++steps % 5 ? "SIGSTOP" : "SIGCONT"), SLOW_STEP_MS);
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
    if (this.#cuts) await this.network.heal(...this.#cuts);
    else if (this.running) this.#child.kill("SIGCONT");
    else this.start();
    this.#cuts = undefined;
    this.record.add("healed", { node: this.name, from });
  }

  async awaitReady() {
    const ready = await until(async () => (await this.ask("readyz"))?.ok, undefined, 100);
    this.record.add("ready", { node: this.name, ready });
  }

  async loadOf(battle: string) {
    const status = (await (await this.ask(`status?battle=${battle}`))?.json()) as { load: number } | undefined;
    return status?.load ?? 0;
  }

  /** The battles for which its load is at least this. A stage node's is 2 for what it leads. */
  async serves(battles: string[], least = 1) {
    const loads = (await (await this.ask("loads", battles.join("\n")))?.json().catch(() => undefined)) as
      | number[]
      | undefined;
    return loads && battles.filter((_, place) => loads[place] >= least);
  }

  /** The sum of some metrics, or NaN if one is missing. */
  async sumOf(metrics: string[]) {
    const text = await (await this.ask("metrics"))?.text();
    return metrics.reduce((sum, name) => sum + Number(text?.match(`\nduelcast_${name}(?:\\{.*\\})? (.*)`)?.[1]), 0);
  }

  ask = (path: string, body?: string) =>
    fetch(`http://${this.address}:${this.entry.admin_port}/${path}`, {
      method: body === undefined ? "GET" : "POST",
      body,
      signal: AbortSignal.timeout(2000),
    }).catch(() => undefined);
}

export async function busiest(nodes: Node[], loadOf: (node: Node) => Promise<number>) {
  const loads = await Promise.all(nodes.map(loadOf));
  return nodes[loads.indexOf(Math.max(...loads))];
}
