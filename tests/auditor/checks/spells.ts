// The times in which a battle could not take votes, as far as its clients and the auditor's own faults show them.
import { type History, overlaps, type Span } from "../history.ts";
import { votesOf } from "./votes.ts";

const WAITED_MS = 1000;
/** A vote or a cut that is this late as a cell's member goes or returns shows that a leader was missing. */
const HITCH_MS = 100;
export const MINORITY_MS = 2000;
const SHORT_SPELL_MS = 2000;
const [AFTER_SHORT_MS, AFTER_LONG_MS] = [2000, 5000];

const lengthOf = ({ from, to }: Span) => to - from;

function merged(spans: Span[]) {
  const all: Span[] = [];
  for (const { from, to } of spans.sort((a, b) => a.from - b.from)) {
    const last = all.at(-1);
    if (last && from <= last.to) last.to = Math.max(last.to, to);
    else all.push({ from, to });
  }
  return all;
}

/** From when each cut was due until it came. */
function cutDelays(history: History, battle: string): Span[] {
  const contents = history.all("content").filter((content) => content.battle === battle);
  const times = new Map(contents.map(({ cut }) => [cut.index, cut.cutMs]));
  return [...times].map(([index, ms]) => ({ from: ms + history.plan.segmentMs, to: times.get(index + 1) ?? ms }));
}

/** A battle's spells within a span. */
export function spellsOf(history: History, battle: string, { from, to }: Span) {
  const waits = votesOf(history)
    .map(({ first }) => ({ via: first.via, battle: first.battle, from: first.at, to: first.answer?.at ?? Infinity }))
    .filter((wait) => wait.battle === battle && wait.via.startsWith("viewer"))
    .filter((wait) => !history.ownTrouble(wait.via, wait.from, wait.to));
  const gone = history.faults.filter(({ action }) => action !== "half cut" && action !== "old file");
  const stops = history.all("stopped").map(({ node, from, at }) => ({ node, from, healedAt: at }));
  const hitches = [...waits, ...cutDelays(history, battle)].filter((wait) => lengthOf(wait) > HITCH_MS);
  // A leader may change once when a member goes, and once when it returns.
  const leaderless = [...gone, ...stops]
    .filter(({ node }) => /^(stage|tally)/.test(node))
    .flatMap(({ from, healedAt }) => [from, healedAt])
    .flatMap((at) => merged(hitches.filter((hitch) => overlaps(hitch, at, at + MINORITY_MS))).slice(0, 1));
  const viewers = [...new Set(waits.map(({ via }) => via))];
  const edgeless = gone
    .filter(({ node, from }) =>
      viewers.some((via) => history.linksOf(via, from, from).some(({ edge }) => edge === node)),
    )
    .map(({ from, healedAt }) => ({ from, to: Math.min(healedAt, from + MINORITY_MS) }));
  const outages = history.outages.filter(({ of }) => !/^(relay|mixer)$| cell$/.test(of));
  const longWaits = waits.filter((wait) => history.elapsedMs(wait.from, wait.to) > WAITED_MS);
  const spans = [...longWaits, ...leaderless, ...edgeless, ...outages];
  return merged(
    spans
      .filter((span) => overlaps(span, from, to))
      .map((span) => ({ from: Math.max(from, span.from), to: Math.min(to, span.to) })),
  );
}

/** How much later these spells allow a timed close to be. */
export const delayFor = (spells: Span[]) =>
  spells.map(lengthOf).reduce((sum, ms) => sum + ms + (ms > SHORT_SPELL_MS ? AFTER_LONG_MS : AFTER_SHORT_MS), 0);
