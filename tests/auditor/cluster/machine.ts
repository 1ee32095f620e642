import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, rmSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { type Child, startWithLog } from "../../bugs/lab/process.mjs";
import { PATIENCE_MS } from "../clients/session.ts";
import { now, type Recorder } from "../record.ts";
import type { Node } from "./node.ts";

/** It hands a command to the auditor, and waits until that has carried it out. */
const SUDO = 'sudo() { echo "sudo $*"; read -r; }';

/** One `duelcast machine` with its nodes. It stands in for the machine's apt and systemd. */
export class Machine {
  home;
  /** The installed one, which need not be the one that runs. */
  program;
  #child!: Child;

  constructor(
    readonly name: string,
    readonly nodes: Node[],
    readonly folder: string,
    readonly record: Recorder,
  ) {
    this.home = join(folder, name);
    this.program = join(this.home, "duelcast");
    mkdirSync(this.home);
  }

  install(program: string) {
    rmSync(this.program, { force: true });
    symlinkSync(program, this.program);
  }

  start() {
    const options = ["machine", this.name, "--fleet", "fleet.toml", "--data", this.home];
    this.#child = startWithLog(`${this.home}.log`, this.program, options, { cwd: this.folder });
  }

  async stop() {
    const from = now();
    this.#child.kill("SIGTERM");
    const cause = String(await this.#child.done);
    for (const { name } of this.nodes) this.record.add("stopped", { node: name, from, cause });
  }

  /** Its nodes die with it. */
  async kill() {
    for (const { name } of this.nodes) this.record.add("fault", { node: name, action: "kill" });
    this.#child.kill("SIGKILL");
    await this.#child.done;
  }

  async revive() {
    const from = now();
    this.start();
    for (const { name } of this.nodes) this.record.add("healed", { node: name, from });
    await Promise.all(this.nodes.map((node) => node.awaitReady()));
  }

  /** Runs lines of the manual in a shell. `packages` has the program in each that they may install. */
  async follow(lines: string, packages: Record<string, string>) {
    const shell = spawn("bash", ["--norc", "-ec", `${SUDO}\n${lines}`], {
      cwd: this.folder,
      env: { PATH: `${this.home}:${process.env.PATH}` },
      stdio: ["pipe", "pipe", "inherit"],
      timeout: PATIENCE_MS,
    });
    const exited = once(shell, "exit");
    for await (const line of createInterface(shell.stdout)) {
      if (!line.startsWith("sudo ")) continue;
      const program = packages[line.match(/^sudo apt install (?:--allow-downgrades )?(\S+)$/)?.[1] ?? ""];
      if (program) this.install(program);
      else if (line === "sudo systemctl restart duelcast") await this.stop().then(() => this.start());
      else throw new Error(`the auditor cannot stand in for ${line}`);
      shell.stdin.write("\n");
    }
    if ((await exited)[0] !== 0) throw new Error(`${this.name} failed at:\n${lines}`);
  }
}
