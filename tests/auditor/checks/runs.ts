import {
  type Check,
  type Content,
  type Excuse,
  type Expect,
  type Fault,
  type History,
  need,
  overlaps,
  playsSeasons,
  same,
} from "../history.ts";
import type { Entry } from "../record.ts";
import { AUTOMATIC, Flag, Focus, isBridge, isTransient, type Layout, startsGroup } from "../wire.ts";

const JOIN_MS = 2000;
const ISOLATED_MS = 1500;
/** 1.3 s and a round trip, which is short here unless something holds it up. */
const LONGEST_SILENCE_MS = 1400;
/** Terms allow for that round trip, and for one of TCP's slow start. */
const TRIPS_IN_TERMS = 2;
/** Whatever is held up for longer is a silence, and no round trip. */
const LONGEST_TRIP_MS = 2000;
/** The docs give the automatic size no deadline, so this stands for "never". */
const STEP_UP_MS = 15_000;
/** A client blames its edge only after reading its sockets, which takes about this long. */
const READ_MS = 10;

export const endsRun = (entry: Entry): entry is Entry<"runEnded" | "joinAnswer"> =>
  entry.kind === "runEnded" ||
  (entry.kind === "joinAnswer" && !entry.overtaken && entry.code !== "ok" && !isTransient(entry.code));

/** Each segment that a viewer got, with the layout in force and the run's segment before it. */
export function* deliveries(history: History) {
  for (const entries of history.viewers.values()) {
    const asked = new Map<number, Layout>();
    let join: Entry<"join"> | undefined;
    let inForce: Layout | undefined;
    let before: Content | undefined;
    let switched = false;
    for (const entry of entries) {
      if (entry.kind === "join") join = entry;
      if (entry.kind === "switch") asked.set(entry.tap, entry.layout);
      if ((entry.kind === "lost" && entry.link === join?.link) || entry.kind === "runEnded")
        [inForce, switched] = [undefined, false];
      if (entry.kind === "switched" && entry.code === "ok") [inForce, switched] = [asked.get(entry.tap), true];
      if (entry.kind === "joinAnswer" && entry.code === "ok" && entry.request === join?.request) {
        switched = false;
        const { focus, size } = join.layout;
        inForce = { focus: focus === Focus.ownRoom ? 1 + join.ownSeat : focus, size };
        if (join.nextIndex === null) before = undefined;
      }
      if (entry.kind !== "segment") continue;
      const content = history.content(entry.hash);
      yield {
        entry,
        content,
        inForce,
        before,
        switched,
        resumed: !!before && join?.nextIndex === before.cut.index + 1,
      };
      [before, switched] = [content, false];
    }
  }
}

type Delivery = ReturnType<typeof deliveries> extends Generator<infer T> ? T : never;

/** A bridge has only the size in force, and neither starts a run nor answers a tap. */
function fits({ content, inForce, before, switched }: Delivery) {
  if (!inForce) return false;
  const { focus, size } = content.layout;
  const top = inForce.size % AUTOMATIC;
  const sized = inForce.size < AUTOMATIC ? size === top : size <= top && size >> 2 === top >> 2;
  return sized && (isBridge(content) ? !!before && !switched : focus === inForce.focus);
}

/** The check that each chosen segment follows the one before, in the layout in force. */
export const continuity = (chosen: (delivery: Delivery) => boolean): Check => ({
  run(history, expect) {
    for (const delivery of deliveries(history)) {
      if (!chosen(delivery)) continue;
      const {
        entry,
        content: { cut, layout },
        inForce,
        before,
      } = delivery;
      const follows =
        !before ||
        (cut.index === before.cut.index + 1 && cut.phase >= before.cut.phase && !(before.cut.flags & Flag.last));
      expect(follows && fits(delivery), entry.at, { ...entry, layout, inForce, cut, before: before?.cut });
    }
  },
});

/** An edge that has lost the fleet goes quiet, and tells nobody that it would take them. */
function expectQuiet(history: History, expect: Expect, { node, at: from }: Entry<"fault">) {
  const healedAt = history.all("healed").find((healed) => healed.node === node && healed.at > from)?.from ?? Infinity;
  for (const { link, edge, client, at } of history.all("connected")) {
    const entries = need(history.links, link);
    const overlapping = at < healedAt && (entries.at(-1)?.at ?? at) > from;
    if (edge !== node || !overlapping || client === "backend" || client === "probe") continue;
    const last = entries.findLast(({ kind, at }) => ["hold", "segment", "welcome"].includes(kind) && at < healedAt);
    const quiet = history.within(from, last?.at ?? from, ISOLATED_MS) || history.ownTrouble(client, from, healedAt);
    expect(quiet, from, { client, edge, last });
  }
}

/** The connections on which an edge then had a run under way. */
const viewersAt = (history: History, edge: string | undefined, at: number) =>
  [...history.links].flatMap(([link, entries]) => {
    const last = entries.findLast(
      (entry) => entry.at <= at && (["segment", "lost"].includes(entry.kind) || endsRun(entry)),
    );
    return last?.kind === "segment" && history.edgeOf(link) === edge ? [entries] : [];
  });

/** Whether a connection's edge had nothing to serve it with: the edge or its way to a role was lost, or the role itself. */
function isStarved(history: History, link: number, from: number, to: number): false | Excuse {
  const edge = history.edgeOf(link);
  // A slow stage cell is stopped whole for most of each second. It then takes no chunk, and makes no cut.
  const feeds = history.links.get(link)?.some(({ kind }) => kind === "chunk");
  const waiting = feeds ? [need(history.links, link)] : viewersAt(history, edge, to);
  const heldUp = (fault: Fault) =>
    waiting.every((entries) => {
      const battle = history.battleOf(entries, to);
      return !battle || history.served(fault, battle);
    });
  const faults = history.faults.filter((fault) => fault.node === edge || (fault.action === "slow" && heldUp(fault)));
  const spans = [
    ...faults.map((fault) => ({ ...fault, to: fault.healedAt })),
    ...history.interruptions,
    ...history.lags,
  ];
  return spans.some((span) => overlaps(span, from, to)) && "a starved edge";
}

/**
 * Whether Terms ask for no longer a silence than the round trips that the edge can have measured. It times reports and
 * pongs, and cannot see that one was sent twice or read late. Before the first Terms, only TCP has timed anything.
 */
function fitsRoundTrip(history: History, { link, client, at, silenceMs }: Entry<"terms">, first: boolean) {
  const heldUpMs = (silenceMs - LONGEST_SILENCE_MS) / TRIPS_IN_TERMS;
  if (heldUpMs <= 0) return true;
  if (heldUpMs > LONGEST_TRIP_MS) return false;
  const from = need(history.links, link)[0].at;
  const own = history.ownTrouble(client, from, at - heldUpMs);
  if (own || first) return own;
  return (
    history.edgeFailed(link, from, at - heldUpMs) ||
    (history.stalledMs(from, at) >= heldUpMs && "the auditor's own stall")
  );
}

export const runChecks: Record<string, Check> = {
  gapless: continuity(() => true),
  resume: { ...continuity(({ resumed }) => resumed), exercised: playsSeasons },

  chains: {
    applies: (plan) => plan.codec === "h264" && plan.segmentMs < 500,
    run(history, expect) {
      for (const { entry, content, before, switched } of deliveries(history)) {
        const { battle, layout, chained, cut } = content;
        if (!chained) continue;
        const linked = before?.chained && same(before.layout, layout);
        const playable = linked || startsGroup(cut.index, history.media(battle).segment_ms);
        expect(!!before && !switched && playable, entry.at, { ...entry, layout, cut, before: before?.layout });
      }
    },
  },

  auto_size: {
    exercised: (plan) => plan.viewers > plan.battles,
    run(history, expect) {
      const lowSince = new Map<number, number>();
      for (const { entry, content, inForce, before } of deliveries(history)) {
        if (!inForce || inForce.size < AUTOMATIC) continue;
        const [{ link, client, at }, { size }] = [entry, content.layout];
        if (!before && !lowSince.has(link)) expect(size % 4 === 0, at, { client, firstSize: size });
        if (!before || size === inForce.size - AUTOMATIC || !lowSince.has(link)) lowSince.set(link, at);
        const from = lowSince.get(link) ?? at;
        if (!history.harmed("", from, at) && !history.ownTrouble(client, from, at))
          expect(history.within(from, at, STEP_UP_MS), at, { client, size, lowForMs: at - from });
      }
    },
  },

  terms: {
    run(history, expect) {
      for (const entries of history.links.values()) {
        const start = entries.find(
          (entry) => entry.kind === "feedStarted" || (entry.kind === "joinAnswer" && entry.code === "ok"),
        );
        const terms = entries.filter((entry) => entry.kind === "terms");
        if (start) expect(terms.length > 0 && terms[0].at <= start.at, start.at, { start, terms });
        for (const each of terms) expect(fitsRoundTrip(history, each, each === terms[0]), each.at, each);
      }
      for (const goodbye of history.all("goodbye")) expect(goodbye.unknown.length === 0, goodbye.at, goodbye);
    },
  },

  join: {
    run(history, expect) {
      for (const [link, entries] of history.links) {
        for (const [place, join] of entries.entries()) {
          if (join.kind !== "join") continue;
          const answerAt = entries.findIndex(
            (entry, i) =>
              i > place && (entry.kind === "lost" || (entry.kind === "joinAnswer" && entry.request === join.request)),
          );
          const answer = entries[answerAt];
          if (!answer) continue;
          // A run that resumes waits out an outage, as it would have on its old connection.
          const outages = history.interruptions.filter((outage) => overlaps(outage, join.at, answer.at));
          const from = Math.max(join.at, ...(join.nextIndex === null ? [] : outages.map(({ to }) => to)));
          const inTime =
            history.within(from, answer.at, JOIN_MS) ||
            history.edgeFailed(link, join.at, answer.at) ||
            history.ownTrouble(join.client, join.at, answer.at);
          expect(inTime, answer.at, { join, answer });
        }
      }
    },
  },

  run_end: {
    run(history, expect) {
      for (const entries of history.viewers.values()) {
        let battle = "";
        let last: Content | undefined;
        for (const entry of entries) {
          if (entry.kind === "join" && entry.battle !== battle) [battle, last] = [entry.battle, undefined];
          if (entry.kind === "segment") last = history.content(entry.hash);
          if (!endsRun(entry)) continue;
          const ending = history.all("ending").find((each) => each.battle === battle);
          const whole = last ? (last.cut.flags & Flag.last) !== 0 : entry.at > history.closeOf(battle);
          const named = entry.kind !== "runEnded" || entry.next === (ending?.next ?? null);
          const right =
            ending?.how === "take-down"
              ? entry.code === "taken_down" && entry.at > ending.at
              : entry.code === "ended" && whole && named;
          expect(right, entry.at, { entry, ending, last: last?.cut });
        }
      }
    },
  },

  hold: {
    run(history, expect) {
      for (const fault of history.all("fault")) if (fault.action === "isolate") expectQuiet(history, expect, fault);
      for (const lost of history.all("lost"))
        if (lost.client !== "probe" && lost.client !== "backend") expect(lost.cause !== "malformed", lost.at, lost);
      // Each silence that is longer than the client was told to bear needs a cause.
      for (const { link, at, client, heardAt, limitMs } of history.all("silence")) {
        const isOpen = history.links.get(link)?.some(({ kind }) => kind === "join" || kind === "chunk");
        if (!isOpen || client === "probe" || client === "backend") continue;
        const heard =
          history.edgeFailed(link, history.heardBy(link, heardAt), at) ||
          isStarved(history, link, heardAt, at) ||
          history.ownTrouble(client, heardAt, at) ||
          history.within(heardAt, at, limitMs - READ_MS);
        expect(heard, at, { client, link, edge: history.edgeOf(link), silentMs: at - heardAt });
      }
    },
  },
};
