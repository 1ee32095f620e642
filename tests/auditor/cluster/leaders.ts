// A change of a battle's leader is a spell, however short, and no client can see one that is quick.
import type { Session } from "../clients/session.ts";
import { now } from "../record.ts";
import type { Fleet } from "./fleet.ts";
import type { Node } from "./node.ts";

const LOOK_MS = 200;
const LEADS = 2;

/** Records who leads each battle with a timed close, until the function that it gives is called. */
export function watchLeaders(session: Session, fleet: Fleet) {
  const leaders = new Map<string, Node>();
  const asked = new Set<Node>();
  const look = async (node: Node) => {
    asked.add(node);
    const from = now() - LOOK_MS;
    const led = (await node.serves([...session.timed], LEADS)) ?? [];
    // A node that wakes from a pause still believes that it leads.
    for (const battle of now() - from < 2 * LOOK_MS ? led : []) {
      if (leaders.get(battle) !== node) session.record.add("led", { node: node.name, battle, from });
      leaders.set(battle, node);
    }
    asked.delete(node);
  };
  const timer = setInterval(() => {
    if (session.timed.size > 0) for (const node of fleet.ofRole("stage")) if (!asked.has(node)) look(node);
  }, LOOK_MS);
  return () => clearInterval(timer);
}
