import { type Check, type Content, type Expect, type History, same } from "../history.ts";
import type { Entry } from "../record.ts";
import { Flag, isTransient, type Layout } from "../wire.ts";

const JOIN_MS = 2000;
const ISOLATED_MS = 1500;

/** Each segment that a viewer got, with the layout in force and the run's segment before it. */
export function* deliveries(history: History) {
  for (const entries of history.viewers.values()) {
    const asked = new Map<number, Layout>();
    let join: Entry<"join"> | undefined;
    let inForce: Layout | undefined;
    let before: Content | undefined;
    let runStart = 0;
    let switched = false;
    for (const entry of entries) {
      if (entry.kind === "join") join = entry;
      if (entry.kind === "switch") asked.set(entry.tap, entry.layout);
      if (entry.kind === "lost" || entry.kind === "runEnded") [inForce, switched] = [undefined, false];
      if (entry.kind === "switched" && entry.code === "ok") [inForce, switched] = [asked.get(entry.tap), true];
      if (entry.kind === "joinAnswer" && entry.code === "ok" && join) {
        inForce = { focus: join.layout.focus === 255 ? 1 + join.ownSeat : join.layout.focus, size: join.layout.size };
        if (join.nextIndex === null) [before, runStart] = [undefined, join.at];
      }
      if (entry.kind !== "segment") continue;
      const content = history.content(entry.hash);
      yield {
        entry,
        content,
        inForce,
        before,
        runStart,
        switched,
        resumed: !!before && join?.nextIndex === before.cut.index + 1,
      };
      [before, switched] = [content, false];
    }
  }
}

type Delivery = ReturnType<typeof deliveries> extends Generator<infer T> ? T : never;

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
      expect(follows && same(layout, inForce), entry.at, { ...entry, layout, inForce, cut, before: before?.cut });
    }
  },
});

/** An edge that has lost the fleet sends its viewers and hosts elsewhere. */
function expectNobodyKept(history: History, expect: Expect, { node, at }: Entry<"fault">) {
  const healedAt = history.all("healed").find((healed) => healed.node === node && healed.at > at)?.at ?? Infinity;
  for (const { link, edge, client, at: from } of history.all("connected")) {
    if (edge !== node || from > at || client === "backend") continue;
    const leftAt = history.links.get(link)?.find(({ kind }) => kind === "lost")?.at ?? Infinity;
    if (leftAt < at) continue;
    const keptMs = history.elapsedMs(at, Math.min(leftAt, healedAt));
    expect(keptMs <= ISOLATED_MS, at, { client, edge, keptMs });
  }
}

export const runChecks: Record<string, Check> = {
  gapless: continuity(() => true),
  resume: continuity(({ resumed }) => resumed),

  join: {
    run(history, expect) {
      for (const [link, entries] of history.links) {
        for (const [place, join] of entries.entries()) {
          if (join.kind !== "join") continue;
          const answerAt = entries.findIndex(
            (entry, i) => i > place && (entry.kind === "joinAnswer" || entry.kind === "lost"),
          );
          const answer = entries[answerAt];
          if (!answer) continue;
          const inTime = history.elapsedMs(join.at, answer.at) <= JOIN_MS || history.harmed(link, join.at, answer.at);
          expect(inTime && (answer.kind !== "joinAnswer" || answer.request === join.request), answer.at, {
            join,
            answer,
          });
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
          if (
            entry.kind !== "runEnded" &&
            (entry.kind !== "joinAnswer" || entry.code === "ok" || isTransient(entry.code))
          )
            continue;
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
      for (const fault of history.all("fault"))
        if (fault.action === "isolate") expectNobodyKept(history, expect, fault);
      // Clients drop a connection after the documented silence, so each such drop needs a harmed edge.
      for (const { link, at, cause, client, heardAt } of history.all("lost")) {
        if (client === "probe" || client === "backend") continue;
        const entries = history.links.get(link) ?? [];
        const isOpen = entries.some(({ kind }) => kind === "join" || kind === "chunk");
        const broken =
          (cause === "silent" && isOpen && history.elapsedMs(heardAt, at) > history.plan.segmentMs + 290) ||
          cause === "malformed";
        expect(!broken || history.harmed(link, heardAt, at), at, {
          client,
          link,
          cause,
          edge: history.edgeOf(link),
          silentMs: at - heardAt,
        });
      }
    },
  },
};
