import { type Check, type Content, drills, groupBy, type History, need } from "../history.ts";
import { Flag, isBridge, Phase } from "../wire.ts";
import { deliveries } from "./runs.ts";
import { isSaved, votesOf, worth } from "./votes.ts";

const FRESH_MS = 3000;
const FROZEN = Flag.stale | Flag.clockStopped;
/** The 60 s that a close may wait, less the wait that follows a long stop. */
const LONGEST_STOP_MS = 55_000;
const PLAYER_BUFFER_MS = 300;
/** Times are rounded, and the auditor's clock can drift from the wall's. */
export const CLOCK_MS = 10;

type Step = { battle: string; host: number; at: number; points: number };

/** Gives a function for a host's points up to a time. */
function runningSums(steps: Step[]) {
  const hosts = groupBy(
    steps.sort((a, b) => a.at - b.at),
    ({ battle, host }) => battle + host,
  );
  for (const list of hosts.values()) for (let i = 1; i < list.length; i++) list[i].points += list[i - 1].points;
  return (battle: string, host: number, at: number) =>
    hosts.get(battle + host)?.findLast((step) => step.at <= at)?.points ?? 0;
}

/** A vote that was sent for several hosts counts for each of them here, with the most points so far. */
const sentPoints = (history: History) =>
  runningSums(
    votesOf(history).flatMap(({ attempts }) =>
      attempts.map((attempt, place) => {
        const earlier = attempts.slice(0, place).filter(({ host }) => host === attempt.host);
        return { ...attempt, points: Math.max(0, worth(attempt) - Math.max(0, ...earlier.map(worth))) };
      }),
    ),
  );

const savedPoints = (history: History) =>
  runningSums(
    votesOf(history).flatMap(({ saved, counted }) =>
      saved && counted ? { ...counted, at: saved.at, points: worth(counted) } : [],
    ),
  );

/** The least lag, as a span began, of the viewers who watched through it on one healthy edge. */
function steadyLagMs(history: History, from: number, to: number) {
  const { segmentMs } = history.plan;
  const lags = [...groupBy(deliveries(history), ({ entry }) => entry.link)].flatMap(([link, got]) => {
    const last = got.findLast(({ entry }) => entry.at < from);
    if (!last || got[got.length - 1].content.cut.cutMs < to || history.harmed(link, from, to)) return [];
    // Its next segment may have been overdue, and a new run starts up to a segment behind.
    return Math.max(Math.max(last.entry.at, from - segmentMs) - last.content.cut.cutMs, segmentMs);
  });
  return Math.min(...lags);
}

export const barChecks: Record<string, Check> = {
  bar_monotonic: {
    run(history, expect) {
      const sent = sentPoints(history);
      for (const [battle, contents] of groupBy(history.contents.values(), (content) => content.battle)) {
        const final = history.finals.get(battle);
        let before: Content | undefined;
        for (const content of contents.sort((a, b) => a.cut.index - b.cut.index)) {
          const { cut, at } = content;
          const grows = before?.cut.counts.every((count, host) => count <= cut.counts[host]) ?? true;
          const bounded = cut.counts.every(
            (count, host) => count <= Math.min(sent(battle, host, at), final?.hosts[host]?.points ?? Infinity),
          );
          expect(grows && bounded, at, { battle, grows, bounded, cut, before: before?.cut });
          before = content;
        }
      }
    },
  },

  // Other checks count from the time that a segment states for its cut, so that must fit what the clients saw.
  cut_time: {
    run(history, expect) {
      const [sent, saved] = [sentPoints(history), savedPoints(history)];
      for (const { battle, cut, at } of history.contents.values()) {
        const notEarly = cut.counts.every((count, host) => count <= sent(battle, host, cut.cutMs + CLOCK_MS));
        const notLate = cut.counts.every((count, host) => count >= saved(battle, host, cut.cutMs - CLOCK_MS));
        expect(notEarly && notLate && cut.cutMs <= at + CLOCK_MS, at, { battle, cut, notEarly, notLate });
      }
    },
  },

  bar_fresh: {
    run(history, expect) {
      const saved = savedPoints(history);
      for (const { entry, content } of deliveries(history)) {
        const [{ at, client }, { battle, cut }] = [entry, content];
        const connectedAt = need(history.links, entry.link).find(({ kind }) => kind === "connected")?.at ?? at;
        const freshAt = (time: number) =>
          cut.counts.every((count, host) => count >= saved(battle, host, Math.min(time, at) - FRESH_MS));
        expect(
          freshAt(isBridge(content) ? cut.cutMs : at) ||
            (freshAt(cut.cutMs) && history.ownTrouble(client, Math.max(cut.cutMs, connectedAt), at)) ||
            (freshAt(cut.cutMs) && history.inBlackout(Math.max(cut.cutMs, connectedAt), at)) ||
            (freshAt(at - history.stalledMs(cut.cutMs, at)) && "the auditor's own stall"),
          at,
          { client, battle, cut, behindMs: at - cut.cutMs },
        );
      }
    },
  },

  no_majority: {
    exercised: (plan) =>
      plan.faults === "all" || ["close-tally", "member-old", "member-empty"].some((start) => drills(start)(plan)),
    run(history, expect) {
      const sent = sentPoints(history);
      for (const { of, from, at: to } of history.all("outage")) {
        if (of !== "tally" && of !== "stage") continue;
        for (const { first, attempts } of votesOf(history)) {
          if (first.at < from || first.at > to) continue;
          expect(!attempts.some((attempt) => isSaved(attempt) && (attempt.answer?.at ?? 0) < to), first.at, attempts);
        }
        if (of === "stage") continue;
        const during = [...history.contents.values()].filter(({ cut }) => cut.cutMs > from && cut.cutMs < to);
        for (const { battle, cut, at } of during) {
          const frozen = cut.counts.every((count, host) => count <= sent(battle, host, from));
          const mustSaySo =
            cut.phase === Phase.voting && cut.cutMs > Math.max(from, history.battles.get(battle)?.at ?? 0) + FRESH_MS;
          const flags = cut.cutMs < from + LONGEST_STOP_MS ? FROZEN : Flag.stale;
          expect(frozen && (!mustSaySo || (cut.flags & flags) === flags), at, {
            battle,
            frozen,
            cut,
            outageMs: cut.cutMs - from,
          });
        }
        // The picture goes on, no further behind than it was, unless another outage stops it or every battle is over.
        const running = history
          .all("content")
          .some(({ battle, cut }) => cut.cutMs > to && need(history.battles, battle).at < from);
        if (history.inOutage(from, to) || !running || to - from < FRESH_MS + 2 * history.plan.segmentMs) continue;
        const lags = during.filter(({ cut }) => cut.cutMs > from + FRESH_MS).map(({ cut, at }) => at - cut.cutMs);
        const lagMs = Math.min(...lags);
        const limitMs = Math.min(steadyLagMs(history, from, to) + PLAYER_BUFFER_MS, FRESH_MS);
        expect(lagMs <= limitMs || (lagMs <= limitMs + history.stalledMs(from, to) && "the auditor's own stall"), to, {
          lagMs,
          limitMs,
        });
      }
    },
  },
};
