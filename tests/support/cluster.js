// The cluster of `duelcast up`, with the platform's side of it.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { parse, stringify } from "smol-toml";
import { admin, busiest, sum, valuesIn, writeFleetFile } from "../bugs/lab/node.mjs";
import { sign } from "../bugs/lab/platform.mjs";
import { binary } from "../bugs/lab/process.mjs";

export { binary };

const PATIENCE_MS = 30_000;

/** Gives the first truthy value of `look`. */
export async function until(what, look, limitMs = PATIENCE_MS) {
  const deadline = Date.now() + limitMs;
  for (;;) {
    const value = await look();
    if (value) return value;
    assert.ok(Date.now() < deadline, `gave up waiting for ${what}`);
    await sleep(20);
  }
}

export class Cluster {
  folder = mkdtempSync(join(tmpdir(), "duelcast-"));
  #children = [];
  #aheadS = 0;

  /** Has the nodes' wall clocks start from that time. Call it before `start`. */
  setClock(ms) {
    this.#aheadS = Math.round((ms - Date.now()) / 1000);
  }

  async start(...options) {
    const clock = {
      LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1",
      FAKETIME: this.#aheadS > 0 ? `+${this.#aheadS}` : `${this.#aheadS}`,
      FAKETIME_DONT_FAKE_MONOTONIC: "1",
    };
    const words = ["up", "--data", join(this.folder, "data"), "--mixer-threads", "1", ...options];
    const up = this.spawn(binary, words, this.#aheadS ? clock : {});
    const edges = [];
    for await (const line of createInterface(up.stdout)) {
      if (line.startsWith("Edge: ")) edges.push(line.slice("Edge: ".length));
      if (line.startsWith("Ready")) break;
    }
    assert.notEqual(edges.length, 0, "the cluster did not start");
    this.edges = edges;
    this.fleetPath = join(this.folder, "data", "fleet.toml");
    this.fleet = parse(readFileSync(this.fleetPath, "utf8"));
    return this;
  }

  /** Starts a program that is ended with the cluster. */
  spawn(program, options, variables = {}) {
    const env = { ...process.env, ...variables };
    const child = spawn(program, options, { stdio: ["ignore", "pipe", "inherit"], env });
    this.#children.push({ child, exited: once(child, "exit") });
    return child;
  }

  async stop() {
    for (const { child, exited } of this.#children.reverse()) {
      child.kill();
      await exited;
    }
    rmSync(this.folder, { recursive: true });
  }

  /** A call with the platform's key, on the first edge that gives a lasting answer. */
  call(method, path, body) {
    const request = { method, headers: { Authorization: `Bearer ${this.fleet.secrets.platform_keys[0]}` } };
    let attempt = 0;
    return until(`${method} ${path}`, async () => {
      const edge = this.edges[attempt++ % this.edges.length];
      const response = await fetch(`${edge}/v1/${path}`, { ...request, body: JSON.stringify(body) }).catch(() => {});
      if (!response || response.status >= 500) return;
      if ([412, 428].includes(response.status)) {
        request.headers["If-Match"] = response.headers.get("ETag");
        return;
      }
      assert.equal(response.status, 200, await response.clone().text());
      return response.json();
    });
  }

  /** Host N has the ID "hostN" and the room "roomN". */
  async create(names, settings) {
    const { id } = await this.call("POST", "battle-ids");
    const hosts = names.map((name, number) => ({ id: `host${number}`, name, room: `room${number}` }));
    await this.call("PUT", `battles/${id}`, { hosts, ...settings });
    return id;
  }

  /** Has `duelcast host` send a test picture, unless the options name a video. */
  feed(battle, number, ...options) {
    const child = this.spawn(binary, ["host", "--fleet", this.fleetPath, battle, "--as", `host${number}`, ...options]);
    child.stdout.resume();
    return child;
  }

  save() {
    writeFleetFile(this.fleetPath, stringify(this.fleet));
  }

  /** Lets `change` alter the fleet file, and waits until every node has taken it up. */
  async edit(change) {
    const logOf = ({ name }) => readFileSync(join(dirname(this.fleetPath), `${name}.log`), "utf8");
    const reloads = () => this.fleet.node.map((node) => logOf(node).split("took up the edited fleet file").length);
    const before = reloads();
    change(this.fleet);
    this.save();
    await until("the edit", () => reloads().every((count, place) => count > before[place]));
  }

  async admin(node, path) {
    const { status, data } = await admin(node, `/${path}`, { ms: PATIENCE_MS });
    assert.ok(status, `${node.name} gave no answer`);
    return String(data);
  }

  /** How many webhook posts had this outcome. */
  async webhookPosts(outcome) {
    const pages = await Promise.all(this.fleet.node.map((node) => this.admin(node, "metrics")));
    return sum(valuesIn(pages.join(""), `webhook_posts_total.*"${outcome}"`));
  }

  token(claims, key = this.fleet.secrets.token_keys[0]) {
    return sign(key, claims, this.#aheadS + 3600);
  }

  /** Kills the node of a role that does most for a battle. `duelcast up` starts it again. */
  async killBusiest(role, battle) {
    const nodes = this.fleet.node.filter((node) => node.role === role);
    const ask = async (node) => JSON.parse(await this.admin(node, `status?battle=${battle}`));
    const victim = await busiest(nodes, async (node) => (await ask(node)).load);
    const { name, load, pid } = await ask(victim);
    assert.ok(load > 0, `no ${role} serves the battle`);
    process.kill(pid, "SIGKILL");
    return name;
  }
}
