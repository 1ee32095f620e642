import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { stringify } from "smol-toml";
import { binary } from "../binary.ts";
import { freshId } from "../clients/session.ts";
import type { Recorder } from "../record.ts";
import { Network, run } from "./network.ts";
import { Node, PORTS } from "./node.ts";

const CELLS: Record<string, number> = { stage: 1, tally: 2 };

/** Writes a fleet file into `folder`, starts its nodes and founds its cells. */
export async function startFleet(folder: string, cellSize: number, webhook: object, record: Recorder) {
  const network = await Network.open();
  // Only a battle's third edge uses a relay.
  const counts = { edge: 4, relay: 2, mixer: 3, stage: cellSize, tally: cellSize };
  const nodes = Object.entries(counts).flatMap(([role, count], subnet) =>
    Array.from(
      { length: count },
      (_, n) => new Node(`${role}${n}`, role, `127.0.${subnet + 1}.${n + 1}`, folder, network, record),
    ),
  );
  const path = join(folder, "fleet.toml");
  const fleet = {
    version: 1,
    secrets: { node: freshId(), platform_keys: [freshId()], token_keys: [{ id: "audit", secret: freshId() }] },
    // Small, so that a short run has snapshots and a returning member needs one.
    settings: { log_snapshot_bytes: 65536 },
    webhook,
    cell: Object.entries(CELLS).map(([role, number]) => ({ number, role, logs: cellSize })),
    node: nodes.map(({ name, role, address }) => ({
      name,
      role,
      address,
      ...PORTS,
      cell: CELLS[role],
      client_port: role === "edge" ? 7002 : undefined,
    })),
  };
  writeFileSync(path, stringify(fleet), { mode: 0o600 });
  for (const node of nodes) node.start();
  await run(binary, ["found", "--fleet", path]);
  await Promise.all(nodes.map((node) => node.awaitReady()));
  for (const node of nodes) if (node.role in CELLS) await node.backUp();
  return { path, nodes };
}
