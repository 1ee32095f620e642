import { type Check, type Content, groupBy, type History } from "../history.ts";
import { Flag, Phase } from "../wire.ts";
import { lossySegments } from "./jams.ts";
import { deliveries } from "./runs.ts";
import { isSaved, votesOf, worth } from "./votes.ts";

const FRESH_MS = 3000;
const PLAYER_BUFFER_MS = 300;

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

/** A vote that was sent for several hosts counts for each of them here. */
const sentPoints = (history: History) =>
  runningSums(
    votesOf(history).flatMap(({ attempts }) =>
      [...groupBy(attempts, ({ host }) => host).values()].map(([first]) => ({ ...first, points: worth(first) })),
    ),
  );

const savedPoints = (history: History) =>
  runningSums(
    votesOf(history).flatMap(({ first, saved }) =>
      saved ? { ...saved, battle: first.battle, points: worth(first) } : [],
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

  bar_fresh: {
    run(history, expect) {
      const saved = savedPoints(history);
      const lossy = lossySegments(history);
      for (const {
        entry: { at, client },
        content: { battle, cut },
        runStart,
      } of deliveries(history)) {
        // The auditor's stalls are the viewer's own link.
        const lostPackets = lossy.get(client)?.some((segment) => segment.at > runStart && segment.at <= at);
        const excusedMs = lostPackets || history.inOutage(runStart, at) ? Infinity : history.stalledMs(runStart, at);
        const from = Math.max(Math.min(cut.cutMs, at), at - excusedMs);
        const due = cut.counts.map((_, host) => saved(battle, host, from - FRESH_MS));
        expect(
          due.every((points, host) => cut.counts[host] >= points),
          at,
          { client, battle, cut, due, behindMs: at - cut.cutMs },
        );
      }
    },
  },

  no_majority: {
    applies: (plan) => plan.faults === "all",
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
          expect(frozen && (!mustSaySo || (cut.flags & Flag.stale) !== 0), at, {
            battle,
            frozen,
            cut,
            outageMs: cut.cutMs - from,
          });
        }
        // An earlier outage of the picture can leave a battle's viewers so far behind that its late cuts come afterwards.
        const comesLate = (battle: string) =>
          history.all("content").some((each) => each.battle === battle && each.at > from + FRESH_MS && each.at < to);
        const isBehind = (battle: string) => history.inOutage(history.battles.get(battle)?.at ?? from, from);
        // This outage may not add to how far behind they were when it began.
        const before = [...history.contents.values()].filter(({ at }) => at < from);
        const lagOf = (battle: string) =>
          from -
          before.reduce(
            (newest, each) => (each.battle === battle ? Math.max(newest, each.cut.cutMs) : newest),
            history.battles.get(battle)?.at ?? from,
          );
        const goesOn = during.some(
          ({ battle, cut, at }) =>
            cut.cutMs > from + FRESH_MS &&
            (at < to || (isBehind(battle) && comesLate(battle) && at - cut.cutMs <= lagOf(battle))),
        );
        expect(goesOn || history.inOutage(from, to), to, "no picture late in the outage");

        const lags = during.filter(({ cut }) => cut.cutMs > from + FRESH_MS).map(({ cut, at }) => at - cut.cutMs);
        const lagMs = Math.min(...lags);
        const limitMs = steadyLagMs(history, from, to) + PLAYER_BUFFER_MS + history.stalledMs(from, to);
        expect(lagMs <= limitMs || history.inOutage(from, to), to, { lagMs, limitMs });
      }
    },
  },
};
