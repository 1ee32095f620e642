// Real nodes, each a process with a loopback address of its own.
import fs from "node:fs";
import { tmpdir } from "node:os";
import { stringify } from "smol-toml";
import { newId, now, program, run, until } from "./case.mjs";
import { ADMIN_PORT, admin, busiest, startNode, stopNode, sum, valuesIn, writeFleetFile } from "./node.mjs";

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
  /** Each has a name, a role and an address, and may have a machine, a region, a cell, a url and a program. */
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
      settings: { mixer_threads: 1, ...this.settings },
      secrets: { node: this.secret, platform_keys: [this.key], token_keys: [this.tokenKey] },
      cell: this.cells.map(({ number, role, logs, draining }) => ({ number, role, logs, draining })),
      node: this.nodes.map(({ name, role, address, machine, region, cell, url, client_address, draining }) => ({
        ...{ name, role, address, machine, region, cell, url, client_address, draining },
        ...{ link_port: 7001, admin_port: ADMIN_PORT },
        ...(role === "edge" && { client_port: 7000 }),
        ...(role === "ingest" && { rtmp_port: 1935, srt_port: 1937 }),
      })),
    });
    writeFleetFile(this.fleet, `${text}\n${more}`);
  }

  async found() {
    this.start(this.nodes);
    await run(this.program, ["found", "--fleet", this.fleet]);
    await this.awaitReady(this.nodes);
  }

  /** One node, or several. */
  start(nodes) {
    for (const node of [nodes].flat()) {
      const { name, program = this.program } = node;
      const files = { fleet: this.fleet, data: `${this.folder}/data`, log: `${this.folder}/${name}.log` };
      startNode(node, { name, program, ...files }, (how) => {
        this.crashes.push({ t: now(), node: name, how });
        console.log(`${name} has exited: ${how}`);
      });
    }
  }

  signal(nodes, signal) {
    for (const node of nodes) node.child.kill(signal);
  }

  async stop(nodes, signal = "SIGKILL") {
    await Promise.all(nodes.map((node) => stopNode(node, signal)));
  }

  admin(node, path) {
    return admin(node, path);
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
    const pages = await Promise.all(nodes.map((node) => admin(node, "/metrics")));
    return sum(pages.flatMap(({ data }) => valuesIn(data, name)));
  }

  busiest(nodes, battle) {
    return busiest(nodes, async (node) => (await admin(node, `/status?battle=${battle}`)).json?.load ?? -1);
  }
}
