import { type Check, changesFleet, type History, upgrades } from "../history.ts";
import type { Plan } from "../record.ts";
import { isBridge } from "../wire.ts";
import { deliveries } from "./runs.ts";

/** Each node looks at its file twice a second. */
const RELOAD_MS = 500;
const DRAIN_MS = 5000;
const EXIT_MS = 10_000;
const NO_PICTURE_MS = 1000;

const stopsNodes = (plan: Plan) => changesFleet(plan) || upgrades(plan);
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

  hand_over: {
    applies: stopsNodes,
    run(history, expect) {
      const shownUntil = new Map<string, number>();
      for (const { entry, content, before } of deliveries(history)) {
        if (isBridge(content)) continue;
        const { client, at } = entry;
        const from = shownUntil.get(client) ?? at;
        shownUntil.set(client, at + history.plan.segmentMs);
        const stop = history.all("stopped").find((each) => each.from <= at && each.at + DRAIN_MS >= from);
        if (before && stop && !history.harmed("", from, at))
          expect(history.within(from, at, NO_PICTURE_MS), at, { client, waitedMs: at - from, stop });
      }
    },
  },

  stop: {
    applies: stopsNodes,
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
