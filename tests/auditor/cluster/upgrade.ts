// An upgrade by the manual's own lines, to the build that is one format ahead: a canary, its way back, all machines,
// and the finalizing. Only the machines that are killed meanwhile count as faults.
import { readFileSync } from "node:fs";
import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { run } from "../../bugs/lab/process.mjs";
import { ahead, binary, madeUp } from "../binary.ts";
import { type Session, until } from "../clients/session.ts";
import { now } from "../record.ts";
import type { Fleet } from "./fleet.ts";
import type { Machine } from "./machine.ts";

const PACKAGES = { "./duelcast_OLD_amd64.deb": binary, "./duelcast_NEW_amd64.deb": ahead };
const NEW_FIELD = ahead === madeUp ? 7 : 0;
const REFUSAL = /^1 .*the upgrade to a later release has been finalized/s;

/** The codec version of a battle that is created after the finalizing. This release's is in its API's description. */
function codecVersionAfter(before: number): number {
  if (ahead === madeUp) return before + 1;
  const api = JSON.parse(readFileSync(new URL("../../../docs/openapi.json", import.meta.url), "utf8"));
  return api.components.schemas.Media.properties.codec_version.default;
}

function readManual() {
  const manual = readFileSync(new URL("../../../docs/upgrading.md", import.meta.url), "utf8");
  const blocks = manual.matchAll(/```sh\n(.*?)```/gs);
  const [forward, back, finalize] = [...blocks].map((block) => block[1]);
  return { forward, back, finalize };
}

const sumOf = (items: Record<string, number>[], key: string) => items.reduce((sum, item) => sum + item[key], 0);
const membersOn = (machine: Machine) => machine.nodes.filter(({ entry }) => entry.cell);

export class Upgrade {
  busy = true;
  #manual = readManual();
  #machines;
  #format = 0;
  #codecVersion = 0;
  /** From the first call of `finalize` until the last has returned. */
  #finalizing = { from: Infinity, to: Infinity };

  constructor(
    readonly session: Session,
    readonly fleet: Fleet,
  ) {
    // The canary has a member of each cell.
    const machines = session.random("upgrade").shuffled(fleet.machines);
    this.#machines = machines.sort((a, b) => membersOn(b).length - membersOn(a).length);
  }

  async play() {
    const { session } = this;
    try {
      await sleep(3000);
      this.#format = Number((await this.#command(binary, "status")).match(/has format (\d+)\n/)?.[1]);
      this.#codecVersion = (await session.demand("GET", `battles/${session.battles[0]}`)).media.codec_version;
      await this.#tryCanary(this.#machines[0]);
      await this.#upgradeAll();
      // `finalize` may raise the version of its fleet file, but other machines keep their copies.
      const earlierFile = `${this.fleet.path}.earlier`;
      await cp(this.fleet.path, earlierFile);
      await this.#finalize();
      const before = session.battles.length;
      await this.#tryOldProgram(this.#machines[0], earlierFile);
      await until(() => session.battles.length > before);
    } finally {
      this.busy = false;
    }
  }

  /** Call it after the audience's battles. It kills and starts every machine, so only the disks know the format. */
  async finish() {
    await this.#awaitStored(this.session.battles.length);
    await Promise.all(this.#machines.map((machine) => machine.kill()));
    this.session.record.add("outage", { of: "all", from: now(), nodes: this.fleet.nodes.map(({ name }) => name) });
    await Promise.all(this.#machines.map((machine) => machine.revive()));
    await this.#expectFormat(this.#format + 1);
    this.#expect("the formats of the results", await this.#readResults(), /^0,1$/);
    for (const { name, home } of this.#machines) {
      const [death] = readFileSync(`${home}.log`, "utf8").match(/.*(ended with status|sent a bad message).*/) ?? [];
      if (death) this.session.record.add("crashed", { node: name, cause: death });
    }
  }

  async #tryCanary(canary: Machine) {
    await canary.follow(this.#manual.forward, PACKAGES);
    const next = new RegExp(
      `^0 .*earlier release: ${this.#machines.length - 1} of .* (?!${canary.name})\\w+ may restart`,
      "s",
    );
    this.#expect("the status of a canary", await this.#command(ahead, "status"), next);
    this.#expect("an early finalize", await this.#command(ahead, "finalize"), /^1 .*an earlier release still runs on/);
    for (const node of membersOn(canary)) {
      const leads = await until(async () => (await node.sumOf(["log_leading"])) > 0);
      this.#expect("the canary's lead of a log", String(leads), /true/);
    }
    await this.#expectNoNewCodec();
    await this.#awaitStored(this.session.plan.battles);
    await canary.follow(this.#manual.back, PACKAGES);
    await this.#expectFormat(this.#format);
    this.#expect("the formats of the results", await this.#readResults(), /^0$/);
  }

  /** One machine dies between its install and its restart, and so returns on the new release. */
  async #upgradeAll() {
    for (const [place, machine] of this.#machines.entries()) {
      if (place === 1) await this.#compareReplays();
      if (place === this.#machines.length >> 1) {
        machine.install(ahead);
        await machine.kill();
        this.#expect("the status with a dead machine", await this.#command(ahead, "status"), /^1 .*Restart none/s);
        await machine.revive();
        await until(this.fleet.isWell, undefined, 200);
      }
      await machine.follow(this.#manual.forward, PACKAGES);
    }
    this.#expect("the status before finalizing", await this.#command(ahead, "status"), /can still go back.*finalize/);
    await this.#expectNoNewCodec();
  }

  /** A machine dies as soon as the first node has the format. */
  async #finalize() {
    const [canary, victim] = this.#machines;
    const raised = async () => (await canary.nodes[0].sumOf(["format"])) > this.#format;
    const from = now();
    await Promise.all([
      canary.follow(this.#manual.finalize, PACKAGES),
      until(raised, undefined, 0).then(() => victim.kill()),
    ]);
    await canary.follow(this.#manual.finalize, PACKAGES);
    this.#finalizing = { from, to: now() };
    await victim.revive();
    await until(this.fleet.isWell, undefined, 200);
    await this.#expectFormat(this.#format + 1);
  }

  /** On the machine's own folders, and on empty ones. */
  async #tryOldProgram(machine: Machine, file: string) {
    await machine.stop();
    for (const data of [machine.home, join(this.fleet.folder, "empty")]) {
      for (const { name } of machine.nodes) {
        const said = await this.#commandOn(file, binary, "node", name, "--data", data);
        this.#expect(`the old ${name} in ${data}`, said, REFUSAL);
      }
    }
    machine.start();
    await Promise.all(machine.nodes.map((node) => node.awaitReady()));
  }

  /** The canary's logs have entries of both programs' leaders. */
  async #compareReplays() {
    const [canary] = this.#machines;
    const copy = join(this.fleet.folder, "replayed");
    await canary.stop();
    await cp(canary.home, copy, { recursive: true });
    canary.start();
    for (const { name } of membersOn(canary)) {
      const replay = async (program: string) => (await run(program, ["inspect", "--replay", join(copy, name)])).stdout;
      const [expected, got] = [await replay(binary), await replay(ahead)];
      this.session.record.add("probe", { what: `both programs' replays of ${name}`, expected, got });
      this.#expect(`the replay of ${name}`, got, /then [1-9]\d* entries.*a state of \d{3,} bytes/s);
    }
    await rm(copy, { recursive: true });
    await until(this.fleet.isWell, undefined, 200);
  }

  async #expectNoNewCodec() {
    const { session } = this;
    const spec = { hosts: [{ id: "a" }, { id: "b" }], media: { codec_version: this.#codecVersion + 1 } };
    for (const edge of session.edges) {
      const { id } = await session.demand("POST", "battle-ids");
      const { data } = await session.requestAt(edge, "PUT", `battles/${id}`, spec);
      this.#expect("the new codec version before finalizing", String(data), /"unsupported"/);
    }
  }

  /** Until so many battles have left the stage's memory, and are read from its stores. */
  async #awaitStored(count: number) {
    for (const node of this.fleet.ofRole("stage")) {
      const stored = async () => this.session.battles.length - (await node.sumOf(["stage_battles"])) >= count;
      // A battle that is being created is not in memory yet either.
      const done = await until(async () => (await stored()) && (await sleep(300).then(stored)), undefined, 200);
      this.#expect(`the results in the store of ${node.name}`, String(done), /true/);
    }
  }

  /** Each is as the format of its creation had it. Gives how many formats ahead they were created. */
  async #readResults() {
    const { session } = this;
    const seen = new Set<number>();
    // The newest may not have been created yet.
    for (const id of session.battles.slice(0, this.busy ? -session.plan.battles : undefined)) {
      const battle = await session.demand("GET", `battles/${id}`);
      const { from, to } = this.#finalizing;
      if (battle.phase !== "ended" || (battle.created_ms >= from && battle.created_ms <= to)) continue;
      const formatsAhead = Number(battle.created_ms > to);
      const { gifts } = await session.demand("GET", `battles/${id}/gifts`);
      seen.add(formatsAhead);
      session.record.add("probe", {
        what: `the codec version, the new field and the gifts' points of ${id}`,
        expected: String([
          formatsAhead ? codecVersionAfter(this.#codecVersion) : this.#codecVersion,
          NEW_FIELD * formatsAhead,
          sumOf(battle.hosts, "gift_points"),
        ]),
        got: String([battle.media.codec_version, battle.ahead ?? 0, sumOf(gifts, "points")]),
      });
    }
    return String([...seen]);
  }

  async #expectFormat(format: number) {
    this.#expect("the status", await this.#command(ahead, "status"), new RegExp(`has format ${format}\n`));
  }

  #expect(what: string, text: string, pattern: RegExp) {
    this.session.record.add("probe", {
      what,
      expected: pattern.source,
      got: pattern.test(text) ? pattern.source : text,
    });
  }

  /** Its exit status, and all that it printed. */
  #command(program: string, ...options: string[]) {
    return this.#commandOn(this.fleet.path, program, ...options);
  }

  #commandOn(file: string, program: string, ...options: string[]) {
    return run(program, [...options, "--fleet", file], { timeout: 10_000 }).then(
      ({ stdout }) => `0 ${stdout}`,
      ({ code, stdout, stderr }) => `${code} ${stdout}${stderr}`,
    );
  }
}
