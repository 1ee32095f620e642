// Edges at their limit of connections.
import fs from "node:fs";
import { program, sleep, until } from "./case.mjs";
import { Socket } from "./socket.mjs";

/** Restarts those edges with room for 200 connections. */
export async function shrink(cluster, edges) {
  const limited = `${cluster.folder}/limited`;
  fs.writeFileSync(limited, `#!/bin/sh\nulimit -n 400\nexec "${program}" "$@"\n`, { mode: 0o755 });
  await cluster.stop(edges, "SIGTERM");
  for (const edge of edges) cluster.start(Object.assign(edge, { program: limited }));
  for (const edge of edges) {
    if (!(await until(() => cluster.ready(edge), 20_000))) throw new Error(`${edge.name} is not ready`);
  }
}

/** Takes all of an edge's regular places with spectators, and gives their sockets. */
export async function fill(cluster, edge, battle) {
  const held = [];
  for (let refusals = 0; refusals < 4; ) {
    const token = cluster.token({ role: "spectator", battle, sub: `s${held.length}` });
    const socket = new Socket(`http://${edge.address}:7000/v1/watch?token=${token}`);
    if (await new Promise((done) => Object.assign(socket, { onopen: () => done(true), onclose: () => done(false) }))) {
      held.push(socket);
    } else {
      refusals++;
      await sleep(100);
    }
    if (held.length > 300) throw new Error("the edge has no limit");
  }
  return held;
}
