// Real nodes, each a process with a loopback address of its own.
import fs from "node:fs";
import { tmpdir } from "node:os";
import { stringify } from "smol-toml";
import { newId, now, program, run, start, until } from "./case.mjs";
import { request } from "./platform.mjs";

export class Nodes {
  program = program;
  folder = tmpdir();
  fleet = `${this.folder}/fleet.toml`;
  key = newId() + newId();
  tokenKey = { id: "key1", secret: newId() + newId() };
  secret = newId() + newId();
  settings = {};
  /** Each has a number, a role and its logs. */
  cells = [];
  /** Each has a name, a role and an address, and may have a machine, a cell, a url and a program. */
  nodes = [];
  /** Of the nodes that have exited though nobody stopped them. */
  crashes = [];

  all(role) {
    return this.nodes.filter((node) => node.role === role);
  }

  /** Writes the fleet file, with `more` at its end. */
  write(more = "") {
    const text = stringify({
      version: 1,
      settings: this.settings,
      secrets: { node: this.secret, platform_keys: [this.key], token_keys: [this.tokenKey] },
      cell: this.cells.map(({ number, role, logs, draining }) => ({ number, role, logs, draining })),
      node: this.nodes.map(({ name, role, address, machine, cell, url, draining }) => ({
        ...{ name, role, address, machine, cell, url, draining, link_port: 7001, admin_port: 7002 },
        ...(role === "edge" && { client_port: 7000 }),
      })),
    });
    fs.writeFileSync(`${this.fleet}.new`, `${text}\n${more}`, { mode: 0o600 });
    fs.renameSync(`${this.fleet}.new`, this.fleet);
  }

  async found() {
    this.start(this.nodes);
    await run(program, ["found", "--fleet", this.fleet]);
    await this.awaitReady(this.nodes);
  }

  /** One node, or several. */
  start(nodes) {
    for (const node of [nodes].flat()) {
      const log = fs.openSync(`${this.folder}/${node.name}.log`, "a");
      const words = ["node", node.name, "--fleet", this.fleet, "--data", `${this.folder}/data`];
      const child = start(node.program ?? program, words, { stdio: ["ignore", log, log] });
      Object.assign(node, { child, stopping: false });
      fs.closeSync(log);
      node.child.on("exit", (code, signal) => {
        if (node.stopping && signal !== "SIGABRT" && signal !== "SIGSEGV") return;
        this.crashes.push({ t: now(), node: node.name, how: signal ?? code });
        console.log(`${node.name} has exited: ${signal ?? code}`);
      });
    }
  }

  signal(nodes, signal) {
    for (const node of nodes) node.child.kill(signal);
  }

  async stop(nodes, signal = "SIGKILL") {
    for (const node of nodes) node.stopping = true;
    this.signal(nodes, signal);
    await Promise.all(nodes.map((node) => node.child.done));
  }

  admin(node, path) {
    return request(`http://${node.address}:${node.admin_port ?? 7002}${path}`, { ms: 500 });
  }

  async ready(node) {
    return (await this.admin(node, "/readyz")).status === 200;
  }

  async awaitReady(nodes) {
    for (const node of nodes) {
      if (await until(() => this.ready(node), 20_000)) continue;
      throw new Error(`${node.name} is not ready:\n${fs.readFileSync(`${this.folder}/${node.name}.log`)}`);
    }
  }

  /** Summed over those nodes. */
  async metric(nodes, name) {
    const texts = await Promise.all(nodes.map(async (node) => String((await this.admin(node, "/metrics")).data ?? "")));
    return texts
      .flatMap((text) => [...text.matchAll(new RegExp(`^duelcast_${name}\\S* (\\S+)`, "gm"))])
      .reduce((sum, match) => sum + Number(match[1]), 0);
  }

  async busiest(nodes, battle) {
    const loads = await Promise.all(
      nodes.map(async (node) => (await this.admin(node, `/status?battle=${battle}`)).json?.load ?? -1),
    );
    return nodes[loads.indexOf(Math.max(...loads))];
  }
}
