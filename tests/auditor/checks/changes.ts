import { type Check, changesFleet, type History } from "../history.ts";

/** Each node looks at its file twice a second. */
const RELOAD_MS = 500;
const DRAIN_MS = 5000;
const EXIT_MS = 10_000;

const drains = (history: History) => history.all("edit").filter(({ action }) => action === "drain");

export const changeChecks: Record<string, Check> = {
  drain_edge: {
    applies: changesFleet,
    run(history, expect) {
      for (const { nodes, from, at } of drains(history)) {
        for (const { link, client, edge, at: openedAt } of history.all("connected")) {
          if (!nodes.includes(edge) || !client.startsWith("viewer")) continue;
          const entries = history.links.get(link) ?? [];
          if ((entries.at(-1)?.at ?? 0) < from) continue;
          const servedAt = entries.findLast(({ kind }) => kind === "segment")?.at ?? at;
          const taken = history.elapsedMs(at, openedAt) > RELOAD_MS && servedAt > at;
          const keptMs = history.elapsedMs(at, servedAt);
          expect(!taken && keptMs <= RELOAD_MS + DRAIN_MS, servedAt, { client, edge, taken, keptMs });
        }
      }
    },
  },

  drain_cell: {
    applies: changesFleet,
    run(history, expect) {
      const drained = drains(history).flatMap(({ nodes }) => nodes);
      for (const work of [...history.all("placed"), ...history.all("voting")])
        expect(work.nodes.length > 0 && !work.nodes.some((node) => drained.includes(node)), work.at, { work, drained });
    },
  },

  stop: {
    applies: changesFleet,
    run(history, expect) {
      for (const stop of history.all("stopped")) {
        expect(stop.cause === "0" && history.elapsedMs(stop.from, stop.at) <= EXIT_MS, stop.at, stop);
        // A viewer or host that the edge had taken on is told to go, and does not just lose its connection.
        for (const lost of history.all("lost")) {
          if (lost.at < stop.from || history.edgeOf(lost.link) !== stop.node) continue;
          const served = history.links
            .get(lost.link)
            ?.some(({ kind, at }) => (kind === "segment" || kind === "chunkAnswer") && at < stop.from);
          if (served) expect(lost.cause !== "closed connection", lost.at, { stop, lost });
        }
      }
    },
  },
};
