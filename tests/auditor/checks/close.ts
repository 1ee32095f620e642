import { type Check, drills, type Excuse, groupBy, type History, need, overlaps } from "../history.ts";
import type { Entry, Plan } from "../record.ts";
import { Flag, Phase } from "../wire.ts";
import { CLOCK_MS } from "./bar.ts";
import { delayFor, merged, spellsOf } from "./spells.ts";
import { type Attempt, votesOf } from "./votes.ts";

const LONGEST_GRACE_S = 5;
/** From the end of an undisturbed grace to the close. */
const PROMPT_MS = 1000;
/** Once spells have made a close this late, it need not wait for timely votes. */
const BUDGET_MS = 60_000;
const LATEST_MS = 65_000;
/** A fault counts as on for this long after it. */
const AFTER_FAULT_MS = 5000;
const FURTHEST_BEHIND_MS = 4000;
/** A viewer that has to move needs the first for each struck edge. Its round trips take no time here. */
const [TURN_MS, LONGEST_MOVE_MS] = [600, 3500];
/** A working edge has read a vote by then. */
const SURELY_READ_MS = 1000;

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

/** A clock that stood still reaches zero later. A countdown is rounded up to whole segments. */
function zeroOf(history: History, battle: string, unstopped: number) {
  const cuts = history.all("content").flatMap((content) => (content.battle === battle ? content.cut : []));
  return cuts
    .filter(({ phase, countdown }) => phase === Phase.voting && countdown > 0)
    .reduce((at, { cutMs, countdown }) => Math.max(at, cutMs + (countdown - 1) * history.plan.segmentMs), unstopped);
}

/** That time, or a second after the stage has its majority back if it has none just then. */
function withStage(history: History, at: number) {
  const outages = history.outages.filter(({ of }) => /^(stage|all|blackout)/.test(of));
  const spans = merged(outages.map(({ from, to }) => ({ from, to: to + PROMPT_MS })));
  return spans.find((span) => overlaps(span, at, at))?.to ?? at;
}

/** Each battle whose close no call of the platform came before, with how late that close was and how late it might be. */
export function timedCloses(history: History) {
  const closes = [...closeTimes(history)].flatMap(([battle, at]) => {
    if (history.all("ending").some((ending) => ending.battle === battle && ending.at <= at)) return [];
    const created = history.all("answer").find((answer) => answer.battle === battle);
    const from = Math.min(created?.at ?? 0, created?.body.created_ms ?? 0);
    const graceS = history.finals.get(battle)?.grace_s ?? LONGEST_GRACE_S;
    const votingEnds = from + need(history.battles, battle).spec.voting_s * 1000;
    const [zeroAt, dueAt] = [zeroOf(history, battle, votingEnds), votingEnds + graceS * 1000];
    const spells = spellsOf(history, battle, { from, to: at }, zeroAt);
    const spellsMs = spells.map((spell) => Math.round(spell.to - spell.from));
    const earnedMs = delayFor(spells, zeroAt, dueAt, PROMPT_MS);
    const allowedMs = earnedMs < LATEST_MS ? earnedMs : withStage(history, dueAt + LATEST_MS) - dueAt;
    const lateMs = at - dueAt;
    return { battle, at, graceS, lateMs, spellsMs, allowedMs, outOfTime: Math.min(lateMs, earnedMs) >= BUDGET_MS };
  });
  return new Map(closes.map((close) => [close.battle, close]));
}

export type TimedClose = ReturnType<typeof timedCloses> extends Map<string, infer T> ? T : never;

function excuseFor(history: History, { via, at, battle }: Attempt, close: TimedClose): false | Excuse {
  const entries = history.viewers.get(via) ?? [];
  const shown = entries.findLast((entry): entry is Entry<"segment"> => entry.kind === "segment" && entry.at <= at);
  const moved = !!shown && !!history.edgeFailed(shown.link, at, close.at);
  const own = history.ownTrouble(via, at, Math.max(at, close.at));
  if (own && (moved || history.ownTrouble(via, at, at + SURELY_READ_MS))) return own;
  const cutMs = shown ? history.content(shown.hash).cut.cutMs : at;
  if (shown && shown.at - cutMs > FURTHEST_BEHIND_MS && history.ownTrouble(via, cutMs, shown.at))
    return "a screen over 4 s behind";
  const during = (from: number) =>
    history.faults.filter((each) => overlaps({ ...each, to: each.healedAt }, from, close.at));
  const struck = new Set(during(at).flatMap(({ node }) => (node.startsWith("edge") ? node : [])));
  if (moved && struck.size * TURN_MS > LONGEST_MOVE_MS) return "a move of over 3.5 s";
  const admitted = history.finals.get(battle)?.outcome !== "exact";
  return close.outOfTime && admitted && during(close.at - AFTER_FAULT_MS).length > 0 && "a close that was 60 s late";
}

const closesByTimer = (plan: Plan) =>
  plan.drills.some((name) => /^(close|fair|zero)/.test(name) && name !== "close-by-call");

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
        expect(!!saved || excuseFor(history, first, close), first.at, { first, close });
      }
    },
  },

  outcome: {
    run(history, expect) {
      const closes = timedCloses(history);
      for (const [battle, { outcome, closed_ms }] of history.finals) {
        const close = closes.get(battle);
        expect(outcome === "exact" || (outcome === "forced" && !!close?.outOfTime), closed_ms ?? 0, { outcome, close });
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
    exercised: (plan) => drills("close")(plan) || closesByTimer(plan),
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
