// A proxy in front of each node's link port, which can delay all bytes between nodes.
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { connect, createServer, type Server, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { stringify } from "smol-toml";
import { readFleet } from "../fleet-file.ts";
import { now } from "../record.ts";
import type { Fleet } from "./fleet.ts";

const PORT_OFFSET = 10_000;
/** For the nodes to read their files, dial anew and elect. */
const SETTLE_MS = 3000;

export class DelayLine {
  #delayMs = 0;
  #servers: Server[] = [];
  #sockets = new Set<Socket>();

  /** Each node's copy of the fleet file gets the proxies' ports for all the others. */
  static async open(fleet: Fleet) {
    const line = new DelayLine(fleet);
    await Promise.all(fleet.nodes.map(({ address, entry }) => line.#listen(address, entry.link_port)));
    for (const node of fleet.nodes) {
      const file = readFleet(fleet.path);
      for (const entry of file.node) if (entry.name !== node.name) entry.link_port += PORT_OFFSET;
      writeFileSync(`${fleet.path}.proxied`, stringify(file));
      node.takeFile(`${fleet.path}.proxied`);
    }
    await sleep(SETTLE_MS);
    return line;
  }

  private constructor(readonly fleet: Fleet) {}

  async lag(delayMs: number, forMs: number) {
    const from = now();
    this.#delayMs = delayMs;
    await sleep(forMs);
    this.#delayMs = 0;
    await sleep(delayMs);
    this.fleet.record.add("lag", { from });
  }

  async close() {
    await this.fleet.copyTo(this.fleet.nodes);
    for (const server of this.#servers) server.close();
    for (const socket of this.#sockets) socket.destroy();
    await sleep(SETTLE_MS);
  }

  #listen(host: string, port: number) {
    const server = createServer({ noDelay: true }, (from) => {
      const to = connect({ host, port, localAddress: from.remoteAddress, noDelay: true });
      this.#carry(from, to);
      this.#carry(to, from);
    });
    this.#servers.push(server);
    return once(server.listen(port + PORT_OFFSET, host), "listening");
  }

  #carry(from: Socket, to: Socket) {
    let passed: Promise<unknown> = Promise.resolve();
    const pass = (act: () => unknown) => {
      passed = Promise.all([passed, this.#delayMs > 0 && sleep(this.#delayMs)]).then(act);
    };
    this.#sockets.add(from);
    from.on("data", (data) => pass(() => to.write(data)));
    from.on("error", () => from.destroy());
    from.on("close", () => pass(() => to.destroy()));
  }
}
