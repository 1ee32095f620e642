import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync } from "node:fs";
import { cp, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { binary } from "../binary.ts";
import { until } from "../clients/session.ts";
import type { Recorder } from "../record.ts";
import type { Network } from "./network.ts";

export type Action = "kill" | "pause" | "cut" | "isolate" | "old disk" | "empty disk";
export const PORTS = { link_port: 7000, admin_port: 7001 };

/** One `duelcast node` process, and the harm that can come to it. */
export class Node {
  #child!: ChildProcess;
  #exited!: Promise<unknown>;
  #killed = false;
  #disk;

  constructor(
    readonly name: string,
    readonly role: string,
    readonly address: string,
    readonly folder: string,
    readonly network: Network,
    readonly record: Recorder,
  ) {
    this.#disk = join(folder, "data", name);
  }

  start() {
    const log = openSync(join(this.folder, `${this.name}.log`), "a");
    const options = [
      "node",
      this.name,
      "--fleet",
      join(this.folder, "fleet.toml"),
      "--data",
      join(this.folder, "data"),
    ];
    // Detached, or the kernel would send a paused node SIGHUP when the shell that started the auditor exits.
    this.#child = spawn(binary, options, { stdio: ["ignore", log, log], detached: true });
    closeSync(log);
    this.#killed = false;
    this.#exited = once(this.#child, "exit").then(([status, signal]) => {
      if (!this.#killed) this.record.add("crashed", { node: this.name, cause: String(signal ?? status) });
    });
  }

  async kill() {
    this.#killed = true;
    this.#child.kill("SIGKILL");
    await this.#exited;
  }

  /** Keeps a copy of the disk, for a later return on an old one. */
  async backUp() {
    this.#child.kill("SIGSTOP");
    await cp(this.#disk, `${this.#disk}.old`, { recursive: true });
    this.#child.kill("SIGCONT");
  }

  async harm(action: Action) {
    this.record.add("fault", { node: this.name, action });
    if (action === "pause") this.#child.kill("SIGSTOP");
    else if (action === "cut" || action === "isolate") await this.network.cut(action, this.address);
    else await this.kill();
    if (action === "empty disk") await rm(this.#disk, { recursive: true });
    if (action !== "old disk") return;
    await rename(this.#disk, `${this.#disk}.newer`);
    await rename(`${this.#disk}.old`, this.#disk);
    await rename(`${this.#disk}.newer`, `${this.#disk}.old`);
  }

  async heal(action: Action) {
    if (action === "pause") this.#child.kill("SIGCONT");
    else if (action === "cut" || action === "isolate") await this.network.heal(action, this.address);
    else this.start();
    this.record.add("healed", { node: this.name });
  }

  async awaitReady() {
    const ready = await until(async () => (await this.#ask("readyz"))?.ok, undefined, 100);
    this.record.add("ready", { node: this.name, ready });
  }

  async loadOf(battle: string) {
    const status = (await (await this.#ask(`status?battle=${battle}`))?.json()) as { load: number } | undefined;
    return status?.load ?? 0;
  }

  #ask = (path: string) =>
    fetch(`http://${this.address}:${PORTS.admin_port}/${path}`, { signal: AbortSignal.timeout(2000) }).catch(
      () => undefined,
    );
}
