import { type Check, drills, groupBy, type History, need } from "../history.ts";
import { Flag, Phase } from "../wire.ts";
import { CLOCK_MS } from "./bar.ts";
import { votesOf } from "./votes.ts";

const LONGEST_GRACE_S = 5;
/** From the end of an undisturbed grace to the close. */
const PROMPT_MS = 1000;

/** When each battle had closed at the latest: by its own account, or when any client was first told so. */
function closeTimes(history: History) {
  const times = new Map<string, number>();
  const note = (battle: string, at: number) => times.set(battle, Math.min(at, times.get(battle) ?? Infinity));
  for (const { battle, body, at } of history.all("answer")) {
    if (body.phase !== "voting") note(battle, Math.min(at, (body.closed_ms ?? at) + CLOCK_MS));
  }
  for (const { battle, cut, at } of history.all("content")) if (cut.phase !== Phase.voting) note(battle, at);
  for (const { answer, battle } of votesOf(history).flatMap(({ attempts }) => attempts)) {
    if (answer?.verdict === "closed") note(battle, answer.at);
  }
  return times;
}

const calledOff = (history: History) => new Set(history.all("ending").map(({ battle }) => battle));

/** Besides a fault, the orderly stop of a cell's member may break a grace, since it hands over what it leads. */
const disturbed = (history: History, from: number, to: number) =>
  history.harmed("", from, to) ||
  history.all("stopped").some((stop) => /^(stage|tally)/.test(stop.node) && stop.from <= to && stop.at >= from);

export const closeChecks: Record<string, Check> = {
  timely_votes: {
    exercised: (plan) => plan.drills.some((name) => name.startsWith("close") && name !== "close-by-call"),
    run(history, expect) {
      for (const { first, saved } of votesOf(history)) {
        const endAt = first.answer?.at ?? Infinity;
        const called = history.all("ending").some(({ battle, at }) => battle === first.battle && at <= endAt);
        if (!first.countdownMs || called) continue;
        expect(!!saved || history.ownTrouble(first.via, first.at, endAt), first.at, first);
      }
    },
  },

  late_votes: {
    run(history, expect) {
      const closedAt = closeTimes(history);
      for (const { first, saved } of votesOf(history)) {
        const lateMs = first.at - (closedAt.get(first.battle) ?? Infinity);
        if (lateMs > 0) expect(!saved, first.at, { first, lateMs });
      }
    },
  },

  countdown: {
    run(history, expect) {
      const voting = history.all("content").filter(({ cut }) => cut.phase === Phase.voting);
      for (const [battle, contents] of groupBy(voting, (content) => content.battle)) {
        const { spec, at: createdAt } = need(history.battles, battle);
        const full = Math.ceil((spec.voting_s * 1000) / spec.media.segment_ms);
        const cuts = new Map(contents.map(({ cut }) => [cut.index, cut]));
        for (const { cut, at } of contents) {
          const unstopped = Math.max(0, full - cut.index);
          const stopped = (cut.flags & Flag.clockStopped) !== 0;
          const next = cuts.get(cut.index + 1)?.countdown;
          const steps = next === undefined || next === (stopped ? cut.countdown : Math.max(0, cut.countdown - 1));
          const right = disturbed(history, createdAt, cut.cutMs)
            ? cut.countdown >= unstopped && cut.countdown <= full
            : cut.countdown === unstopped && !stopped;
          expect(right && steps, at, { battle, cut, full, next });
        }
      }
    },
  },

  close_time: {
    exercised: (plan) => drills("close-calm")(plan) || drills("close-by-call")(plan),
    run(history, expect) {
      for (const { call, body, at } of history.all("answer")) {
        if (["close", "end", "take-down"].includes(call)) expect(body.phase !== "voting", at, { call, body });
      }
      const untimed = calledOff(history);
      for (const [battle, at] of closeTimes(history)) {
        const createdAt = history.all("answer").find((answer) => answer.battle === battle)?.at ?? 0;
        if (untimed.has(battle) || disturbed(history, createdAt, at)) continue;
        const graceS = history.finals.get(battle)?.grace_s ?? Infinity;
        const dueMs = (need(history.battles, battle).spec.voting_s + graceS) * 1000;
        const onTime = at >= history.closeOf(battle) && history.within(createdAt, at, dueMs + PROMPT_MS);
        expect(graceS <= LONGEST_GRACE_S && onTime, at, { battle, graceS, afterMs: at - createdAt });
      }
    },
  },
};
