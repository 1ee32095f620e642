// The edges that a hosts' page knows. The one that served it may be gone by the time that she taps.
import { EDGE } from "./edge.js";

export const knownEdges = { urls: [EDGE], battle: "" };

/**
 * Asks once for each battle.
 * @param {import("./client/edges.js").Edges} edges
 * @param {string} battle
 */
export async function learnEdges(edges, battle) {
  if (battle === knownEdges.battle) return;
  const answer = await edges.get(`battles/${battle}/edges`).catch(() => undefined);
  if (!answer) return;
  edges.replace(await answer.json());
  [knownEdges.urls, knownEdges.battle] = [edges.urls, battle];
}
