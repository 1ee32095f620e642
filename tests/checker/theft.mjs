// Stolen cores, as nodes see them: each machine gets a /proc/stat of its own. No node really loses any CPU.
import fs from "node:fs";
import os from "node:os";
import { now, range } from "./util.mjs";

/** Shares of a machine's cores. */
export const USES = {
  light: { working: 0.2, stolen: 0 },
  heavy: { working: 0.8, stolen: 0 },
  robbed: { working: 0.5, stolen: 0.45 },
  starved: { working: 0.25, stolen: 0.75 },
};

export class Theft {
  #machines = new Map();

  /** Call it before the nodes start. `edgeFiles` limits the edges' open files, and so their connections. */
  constructor(cluster, { edgeFiles }) {
    for (const node of cluster.nodes) {
      const stat = `${cluster.folder}/${node.machine}.stat`,
        limit = edgeFiles && node.role === "edge" ? `ulimit -n ${edgeFiles}` : "",
        mounted = `unshare --mount sh -c 'mount --bind ${stat} /proc/stat && exec "$0" "$@"'`;
      if (!this.#machines.has(node.machine))
        this.#machines.set(node.machine, { file: fs.openSync(stat, "w"), use: USES.light, working: 0, stolen: 0 });
      node.program = `${cluster.folder}/${node.name}.sh`;
      fs.writeFileSync(node.program, `#!/bin/sh\n${limit}\nexec ${mounted} "${cluster.program}" "$@"\n`, {
        mode: 0o755,
      });
    }
    const began = now(),
      cores = range(os.cpus().length);
    let last = began;
    const tick = () => {
      const ms = now() - last;
      last += ms;
      for (const machine of this.#machines.values()) {
        machine.working += Math.floor(ms * machine.use.working);
        machine.stolen += Math.floor(ms * machine.use.stolen);
        const { working, stolen } = machine,
          ticks = `${working} 0 0 ${last - began - working - stolen} 0 0 0 ${stolen}\n`;
        fs.writeSync(machine.file, ["", ...cores].map((core) => `cpu${core} ${ticks}`).join(""), 0);
      }
    };
    tick();
    setInterval(tick, 50);
  }

  get machines() {
    return [...this.#machines.keys()];
  }

  set(machines, use) {
    for (const name of machines) this.#machines.get(name).use = use;
  }
}
