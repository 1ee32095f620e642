// A fleet that has [join]: each machine is a `duelcast machine` with a loopback address and a data folder of its own.
import fs from "node:fs";
import { tmpdir } from "node:os";
import { parse } from "smol-toml";
import { program, range, run, until } from "./case.mjs";
import { startWithLog } from "./process.mjs";

export class Joinable {
  program = program;
  folder = tmpdir();
  /** The operator's copy. */
  fleet = `${this.folder}/fleet.toml`;
  /** Each has a name, an address and a zone, and may be lasting. */
  machines = [];
  #addresses = 0;

  newAddress() {
    const number = this.#addresses++;
    return `127.2.${number >> 7}.${(number & 127) + 1}`;
  }

  add(more = {}) {
    const number = this.machines.length;
    this.machines.push({ name: `m${number}`, address: this.newAddress(), zone: "abc"[number % 3], ...more });
    return this.machines[number];
  }

  /** Runs `duelcast` on the operator's copy. */
  command(args, env = {}) {
    const where = { DUELCAST_FLEET: this.fleet, DUELCAST_JOIN: this.machines[0].address };
    return run(this.program, args, { env: { ...process.env, ...where, ...env } });
  }

  /** Plans that many lasting machines, starts them and founds the cells. `edit` changes the file's text before. */
  async found(count, edit = (text) => text) {
    const first = range(count).map(() => this.add({ lasting: true }));
    const names = first.map(({ zone, name, address }) => `${zone}/${name}=${address}`).join();
    const counts = ["--cell-size", "--edges", "--mixers"].flatMap((option) => [option, String(count)]);
    await this.command(["fleet", this.fleet, "--joinable", "--codec", "synthetic", "--machines", names, ...counts]);
    fs.writeFileSync(this.fleet, edit(fs.readFileSync(this.fleet, "utf8")));
    const { secrets } = parse(fs.readFileSync(this.fleet, "utf8"));
    Object.assign(this, { secret: secrets.node, key: secrets.platform_keys[0], tokenKey: secrets.token_keys[0] });
    this.start(first[0], ["--fleet", this.fleet]);
    for (const machine of first.slice(1)) this.start(machine);
    await this.command(["found"]);
    await this.awaitWell();
  }

  /** It joins through another lasting machine that runs, or else the first. */
  start(machine, more = [], secret = this.secret) {
    const { name, address, zone, lasting } = machine;
    const seed = this.machines.find((other) => other !== machine && other.lasting && this.runs(other));
    const options = { data: this.data(machine), join: (seed ?? this.machines[0]).address, address, zone, cores: "2" };
    const args = Object.entries(options).flatMap(([option, value]) => [`--${option}`, value]);
    machine.child = startWithLog(
      `${this.data(machine)}.log`,
      this.program,
      ["machine", name, ...args, ...(lasting ? ["--lasting"] : []), ...more],
      { cwd: this.folder, env: { ...process.env, DUELCAST_SECRET: secret } },
    );
    return machine.child.done;
  }

  /** Its nodes die with it. */
  stop(machine, signal = "SIGKILL") {
    machine.child.kill(signal);
    return machine.child.done;
  }

  runs(machine) {
    return machine.child !== undefined && machine.child.status === undefined;
  }

  data(machine) {
    return `${this.folder}/${machine.folder ?? machine.name}`;
  }

  /** The fleet file that its nodes run on. */
  fileOn(machine) {
    return parse(fs.readFileSync(`${this.data(machine)}/fleet.live/fleet.toml`, "utf8"));
  }

  /** By the file on `witness`. Undefined for one that is not listed. */
  stateOf(machine, witness = this.machines[0]) {
    return this.fileOn(witness).machine?.find(({ name }) => name === machine.name)?.state;
  }

  async awaitWell(ms = 30_000) {
    let last;
    const isWell = async () => {
      last = await this.command(["status"]).catch((error) => error);
      return !last.code && !/^(joining|leaving): /m.test(last.stdout);
    };
    if (!(await until(isWell, ms, 300))) throw new Error(`the fleet is not well:\n${last.stdout}${last.stderr}`);
    return last.stdout;
  }
}
