// The times in which a battle could not take votes, as far as its clients and the auditor's own faults show them.
import { type Fault, type History, overlaps, type Span } from "../history.ts";
import { votesOf } from "./votes.ts";

const WAITED_MS = 1000;
/** A vote or a cut that is this late as a cell's member goes or returns shows that a leader was missing. */
const HITCH_MS = 100;
export const MINORITY_MS = 2000;
const SHORT_SPELL_MS = 2000;
const [AFTER_SHORT_MS, AFTER_LONG_MS] = [2000, 5000];
/** From this long before zero, so much of an edge's or relay's failure is a spell. */
const [BEFORE_ZERO_MS, LOST_WATCHER_MS] = [1000, 1500];
/** For this long after a loss, a door that turns clients away makes a spell. */
const AFTER_LOSS_MS = 60_000;
/** A working edge opens a connection sooner, unless it ignores the SYN. */
const IGNORED_MS = 250;

const lengthOf = ({ from, to }: Span) => to - from;

export function merged(spans: Span[]) {
  const all: Span[] = [];
  for (const { from, to } of spans.sort((a, b) => a.from - b.from)) {
    const last = all.at(-1);
    if (last && from <= last.to) last.to = Math.max(last.to, to);
    else all.push({ from, to });
  }
  return all;
}

const within = (spans: Span[], from: number, to: number) =>
  spans
    .filter((span) => overlaps(span, from, to))
    .map((span) => ({ from: Math.max(from, span.from), to: Math.min(to, span.to) }));

/** From when each cut was due until it came. */
function cutDelays(history: History, battle: string): Span[] {
  const contents = history.all("content").filter((content) => content.battle === battle);
  const times = new Map(contents.map(({ cut }) => [cut.index, cut.cutMs]));
  return [...times].map(([index, ms]) => ({ from: ms + history.plan.segmentMs, to: times.get(index + 1) ?? ms }));
}

/** The failures of nodes, and their orderly stops. */
const failuresOf = (history: History): Fault[] => [
  ...history.faults.filter(({ action }) => action !== "old file"),
  ...history.all("stopped").map(({ node, from, at }) => ({ node, action: "stop", from, healedAt: at, to: at })),
];

/** A leader may change once when a member goes, and once when it returns. The stage's changes are also seen. */
function leaderless(history: History, battle: string, waits: Span[]) {
  const hitches = [...waits, ...cutDelays(history, battle)].filter((wait) => lengthOf(wait) > HITCH_MS);
  const felt = failuresOf(history)
    .filter(({ node, action }) => /^(stage|tally)/.test(node) && action !== "half cut")
    .flatMap(({ from, healedAt }) => [from, healedAt])
    .flatMap((at) => merged(hitches.filter((hitch) => overlaps(hitch, at, at + MINORITY_MS))).slice(0, 1));
  const leaders = history.all("led").filter((led) => led.battle === battle);
  return [...felt, ...leaders.slice(1).map(({ from, at }) => ({ from, to: at }))];
}

/** A failed edge's viewers have no way until they hear an edge again. */
function wayless(history: History, viewers: string[]) {
  return history.faults.flatMap(({ node, action, from }) =>
    viewers.flatMap((via) => {
      if (!["kill", "pause", "cut"].includes(action)) return [];
      const heard = history.viewers.get(via)?.filter((entry) => entry.kind === "received") ?? [];
      const last = heard.findLast(({ at }) => at <= from);
      if (!last || history.edgeOf(last.link) !== node) return [];
      return { from, to: heard.find(({ at }) => at > from + HITCH_MS)?.at ?? from };
    }),
  );
}

/** When an edge that worked ignored a client's attempts, or said that it had no room. */
function turnedAway(history: History) {
  const ignored = [...history.all("connected"), ...history.all("unopened")].flatMap(({ link, client, at }) => {
    const from = history.links.get(link)?.[0].at ?? at;
    const slow = history.elapsedMs(from, at) > IGNORED_MS;
    return slow && !history.edgeFailed(link, from, at) && !history.ownTrouble(client, from, at) ? { from, to: at } : [];
  });
  const refused = history.all("goodbye").filter(({ code }) => code === "overloaded");
  return [...ignored, ...refused.map(({ at }) => ({ from: at, to: at }))];
}

/** A battle's spells within a span. */
export function spellsOf(history: History, battle: string, { from, to }: Span, zeroAt: number) {
  const waits = votesOf(history)
    .map(({ first }) => ({ via: first.via, battle: first.battle, from: first.at, to: first.answer?.at ?? Infinity }))
    .filter((wait) => wait.battle === battle && wait.via.startsWith("viewer"))
    .filter((wait) => !history.ownTrouble(wait.via, wait.from, wait.to));
  const longWaits = waits.filter((wait) => history.elapsedMs(wait.from, wait.to) > WAITED_MS);
  const outages = history.outages.filter(({ of }) => !/^(relay|mixer)$| cell$/.test(of));
  const unled = leaderless(history, battle, waits);
  // The back end sends each battle's votes round all edges.
  const lost = failuresOf(history).filter(
    (fault) => fault.node.startsWith("edge") || (fault.node.startsWith("relay") && history.served(fault, battle)),
  );
  const watchers = lost.map(({ from, healedAt }) => ({ from, to: Math.min(healedAt, from + LOST_WATCHER_MS) }));
  const doors = turnedAway(history);
  const shut = [...watchers, ...unled, ...outages].flatMap((loss) =>
    within(doors, Math.max(zeroAt, loss.from), loss.to + AFTER_LOSS_MS),
  );
  const spans = [
    ...longWaits,
    ...outages,
    ...unled,
    ...wayless(history, [...new Set(waits.map(({ via }) => via))]),
    ...within(watchers, zeroAt - BEFORE_ZERO_MS, to),
    ...shut,
  ];
  return merged(within(spans, from, to));
}

/** How late these spells allow a close to be. One that begins when the close should already have come earns nothing. */
export function delayFor(spells: Span[], zeroAt: number, dueAt: number, promptMs: number) {
  let delayMs = promptMs;
  for (const spell of spells) {
    if (spell.from > dueAt + delayMs) break;
    const brief = lengthOf(spell) <= SHORT_SPELL_MS && spell.to <= zeroAt;
    delayMs += lengthOf(spell) + (brief ? AFTER_SHORT_MS : AFTER_LONG_MS);
  }
  return delayMs;
}
