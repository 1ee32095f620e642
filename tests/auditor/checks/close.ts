import { type Check, drills, groupBy, type History, need } from "../history.ts";
import type { Plan } from "../record.ts";
import { Flag, Phase } from "../wire.ts";
import { CLOCK_MS } from "./bar.ts";
import { delayFor, spellsOf } from "./spells.ts";
import { votesOf } from "./votes.ts";

const LONGEST_GRACE_S = 5;
/** From the end of an undisturbed grace to the close. */
const PROMPT_MS = 1000;
/** Once spells have made a close this late, it need not wait for timely votes. */
const BUDGET_MS = 60_000;
const LATEST_MS = 65_000;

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

/** Each battle whose close no call of the platform came before, with how late that close was and how late it might be. */
export function timedCloses(history: History) {
  const closes = [...closeTimes(history)].flatMap(([battle, at]) => {
    if (history.all("ending").some((ending) => ending.battle === battle && ending.at <= at)) return [];
    const created = history.all("answer").find((answer) => answer.battle === battle);
    const from = Math.min(created?.at ?? 0, created?.body.created_ms ?? 0);
    const graceS = history.finals.get(battle)?.grace_s ?? LONGEST_GRACE_S;
    const lateMs = at - from - (need(history.battles, battle).spec.voting_s + graceS) * 1000;
    const spells = spellsOf(history, battle, { from, to: at });
    const spellsMs = spells.map((spell) => Math.round(spell.to - spell.from));
    return { battle, at, graceS, lateMs, spellsMs, allowedMs: Math.min(PROMPT_MS + delayFor(spells), LATEST_MS) };
  });
  return new Map(closes.map((close) => [close.battle, close]));
}

export type TimedClose = ReturnType<typeof timedCloses> extends Map<string, infer T> ? T : never;

const closesByTimer = (plan: Plan) =>
  plan.drills.some((name) => /^(close|fair)/.test(name) && name !== "close-by-call");

/** Besides a fault, the orderly stop of a cell's member may stop the clock, since it hands over what it leads. */
const disturbed = (history: History, from: number, to: number) =>
  history.harmed("", from, to) ||
  history.all("stopped").some((stop) => /^(stage|tally)/.test(stop.node) && stop.from <= to && stop.at >= from);

export const closeChecks: Record<string, Check> = {
  timely_votes: {
    exercised: closesByTimer,
    run(history, expect) {
      const closes = timedCloses(history);
      for (const { first, saved } of votesOf(history)) {
        const close = closes.get(first.battle);
        if (!first.countdownMs || !close) continue;
        const gaveUp = Math.min(close.lateMs, close.allowedMs) >= BUDGET_MS && "a close that was 60 s late";
        const own = history.ownTrouble(first.via, first.at, Math.max(first.at, close.at));
        expect(!!saved || own || gaveUp, first.at, { first, close });
      }
    },
  },

  time_left: {
    exercised: closesByTimer,
    run(history, expect) {
      const closes = timedCloses(history);
      for (const { battle, via, at, countdownMs } of history.all("vote")) {
        const close = closes.get(battle);
        if (countdownMs && close) expect(at + countdownMs <= close.at, at, { via, countdownMs, leftMs: close.at - at });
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
    exercised: (plan) => drills("close")(plan) || drills("fair")(plan),
    run(history, expect) {
      for (const { call, body, at } of history.all("answer")) {
        if (["close", "end", "take-down"].includes(call)) expect(body.phase !== "voting", at, { call, body });
      }
      for (const close of timedCloses(history).values()) {
        const { battle, at, graceS, lateMs, allowedMs } = close;
        expect(graceS <= LONGEST_GRACE_S && at >= history.closeOf(battle) && lateMs <= allowedMs + CLOCK_MS, at, close);
      }
      // The time that a battle states for its close must fit its picture.
      const closedAt = closeTimes(history);
      for (const { battle, cut, at } of history.all("content"))
        if (cut.phase === Phase.voting && cut.cutMs > (closedAt.get(battle) ?? Infinity))
          expect(false, at, { battle, cut });
    },
  },
};
