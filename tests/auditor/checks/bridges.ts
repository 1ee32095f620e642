import { type Check, drills, groupBy, type History, need, overlaps, type Span } from "../history.ts";
import type { Entry } from "../record.ts";
import { isBridge } from "../wire.ts";
import { deliveries, endsRun } from "./runs.ts";
import { MINORITY_MS } from "./spells.ts";

const OLD_CUT_MS = 1000;
/** A cause may have ended this long before the first bridged cut, and still have held that one up. */
const WAKE_MS = 2000;
const BRIDGE_SHARE = 0.08;
/** On lower rungs, the codec may not allow that share, and the way back to live may be slower. */
const FULL_RUNG_KBIT = 300;
const THIN_BRIDGE_SHARE = 0.24;
const BACK_MS = 2000;
/** After a blackout, 99% of the viewers have the first of these on top, and the others the second. */
const [CROWD_MS, STRAGGLER_MS] = [2000, 7000];
const STRAGGLER_SHARE = 0.01;

const wayBackMs = (lastedMs: number, kbit: number) => BACK_MS + lastedMs / (kbit < FULL_RUNG_KBIT ? 3 : 10);

/** The time after a blackout in which `switch` excuses a tap. */
export const afterBlackoutMs = (lastedMs: number) => wayBackMs(lastedMs, FULL_RUNG_KBIT) + CROWD_MS;

/** The faults of a viewer's edges, from when it first used or tried each. */
const edgeFaults = (history: History, client: string) =>
  history.faults.flatMap((fault) => {
    const link = history.linksOf(client, fault.from, fault.healedAt).find(({ edge }) => edge === fault.node);
    return link ? { from: Math.max(fault.from, link.from), to: fault.healedAt } : [];
  });

/** The faults of nodes behind its edge that served a viewer's battle. */
const upstreamFaults = (history: History, client: string) =>
  history.faults
    .filter((fault) => {
      const battles = [fault.from, fault.healedAt].flatMap(
        (at) => history.battleOf(need(history.viewers, client), at) ?? [],
      );
      return /^(relay|mixer|stage)/.test(fault.node) && battles.some((battle) => history.served(fault, battle));
    })
    .map(({ from, healedAt }) => ({ from, to: healedAt }));

const asMinority = ({ from, to }: Span) => ({ from, to: Math.min(to, from + MINORITY_MS) });

/** A viewer's interruptions, its own and the system's. Those that begin before it is due back from another join that. */
function interruptionsOf(history: History, client: string) {
  const all = [...history.troublesOf(client), ...history.interruptions, ...edgeFaults(history, client).map(asMinority)];
  const dueBack = ({ from, to }: Span) => to + wayBackMs(to - from, FULL_RUNG_KBIT);
  const spans: Span[] = [];
  for (const { from, to } of all.sort((a, b) => a.from - b.from)) {
    const last = spans.at(-1);
    if (last && from < dueBack(last)) last.to = Math.max(last.to, to);
    else spans.push({ from, to });
  }
  // These lengthen no other interruption, as they may not have touched this viewer.
  const apart = (fault: Span) => !spans.some((span) => span.from < dueBack(fault) && fault.from < dueBack(span));
  return [...spans, ...upstreamFaults(history, client).map(asMinority).filter(apart)];
}

export const bridgeChecks: Record<string, Check> = {
  bridge_cause: {
    exercised: (plan) => drills("live-dark")(plan) || drills("live-mixer")(plan),
    run(history, expect) {
      for (const [client, got] of groupBy(deliveries(history), ({ entry }) => entry.client)) {
        const faults = [
          ...edgeFaults(history, client),
          ...upstreamFaults(history, client),
          ...history.troublesOf(client),
          ...history.lags,
        ];
        let firstCutMs: number | undefined;
        for (const { entry, content } of got) {
          firstCutMs = isBridge(content) ? (firstCutMs ?? content.cut.cutMs) : undefined;
          if (firstCutMs === undefined) continue;
          const [from, ageMs] = [firstCutMs - WAKE_MS, entry.at - content.cut.cutMs];
          const caused =
            faults.some((span) => overlaps(span, from, entry.at)) ||
            (history.stalledMs(from, entry.at) > history.plan.segmentMs && "the auditor's own stall");
          expect(ageMs > OLD_CUT_MS && caused, entry.at, { client, cut: content.cut, ageMs, caused });
        }
      }
    },
  },

  bridge_picture: {
    run(history, expect) {
      for (const content of history.all("content").filter(isBridge)) {
        const { battle, layout, cut, cutChecksum, frames, bytes, at } = content;
        const rate = history.bytesPerMs(content);
        const share = rate * 8 < FULL_RUNG_KBIT ? THIN_BRIDGE_SHARE : BRIDGE_SHARE;
        const small = bytes <= share * rate * history.media(battle).segment_ms;
        const sealed = frames.every(({ tiles, seal }) => tiles.length === 0 && seal === cutChecksum);
        expect(small && sealed, at, { battle, layout, cut, bytes, frames });
      }
    },
  },

  back_to_live: {
    exercised: drills("live"),
    run(history, expect) {
      let stragglers = 0;
      const mostStragglers = STRAGGLER_SHARE * history.viewers.size;
      for (const [client, entries] of history.viewers) {
        for (const { from, to } of interruptionsOf(history, client)) {
          const state = entries.findLast((entry) => entry.at < to && (entry.kind === "join" || endsRun(entry)));
          if (state?.kind !== "join") continue;
          // A segment that had only waited in the viewer's buffer does not bring it back.
          const isLive = ({ hash }: Entry<"segment">) =>
            !isBridge(history.content(hash)) && history.content(hash).cut.cutMs > to - BACK_MS;
          const back = entries.find(
            (entry) => entry.at > to && (entry.kind === "segment" ? isLive(entry) : endsRun(entry)),
          );
          const last = entries.findLast((entry) => entry.kind === "segment" && entry.at <= (back?.at ?? to));
          const kbit = last?.kind === "segment" ? 8 * history.bytesPerMs(history.content(last.hash)) : Infinity;
          const tookMs = (back?.at ?? Infinity) - to;
          let limitMs = wayBackMs(to - from, kbit);
          if (history.inBlackout(from, to)) {
            const straggles = tookMs > limitMs + CROWD_MS && ++stragglers <= mostStragglers;
            limitMs += straggles ? STRAGGLER_MS : CROWD_MS;
          }
          expect(history.within(to, to + tookMs, limitMs), to, { client, lastedMs: to - from, kbit, tookMs, limitMs });
        }
      }
    },
  },
};
