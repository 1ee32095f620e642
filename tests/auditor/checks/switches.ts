import type { Check, Excuse, History } from "../history.ts";
import type { Entry } from "../record.ts";
import { isBridge } from "../wire.ts";
import { afterBlackoutMs } from "./bridges.ts";
import { continuity, endsRun } from "./runs.ts";

const SWITCH_MS = 2000;
/** An edge refuses this long after the tap, and needs the second to answer a Switch that comes later. */
const REFUSAL_MS = 1600;
const ANSWER_MS = 190;

/** What settled a tap for its viewer, and the last Switch that was sent for it. */
function outcome(history: History, tap: Entry<"tap">, later: Entry[]) {
  let sent: Entry<"switch"> | undefined;
  let taken = false;
  for (const entry of later) {
    if (entry.kind === "switch" && entry.of === tap.tap) [sent, taken] = [entry, false];
    if (entry.kind === "switched" && entry.tap === sent?.tap) taken = entry.code === "ok";
    if (entry.kind === "lost" && entry.link === sent?.link) taken = false;
    const settles =
      entry.kind === "segment"
        ? taken && !isBridge(history.content(entry.hash))
        : entry.kind === "switched"
          ? entry.tap === sent?.tap && !taken
          : entry.kind === "joinAnswer"
            ? (entry.code !== "ok" && !entry.overtaken && entry.link === sent?.link) || endsRun(entry)
            : ["tap", "gaveUp", "runEnded"].includes(entry.kind);
    if (settles) return { end: entry, sent };
  }
  return { sent };
}

/** A viewer may refuse its own tap only if its edge or link failed, and no healthy edge had the time to answer. */
function mayGiveUp(history: History, tap: Entry<"tap">, at: number, sent?: Entry<"switch">): false | Excuse {
  const own = history.ownTrouble(tap.client, tap.at, at);
  if (own) return own;
  const askedAt = Math.max(sent?.at ?? Infinity, tap.at + REFUSAL_MS);
  const stayed = sent && !history.links.get(sent.link)?.some((entry) => entry.kind === "lost" && entry.at < at);
  const hadTime =
    stayed && !history.edgeFailed(sent.link, history.heardBy(sent.link, sent.at), at) && at - askedAt > ANSWER_MS;
  if (hadTime) return history.elapsedMs(askedAt, at) <= ANSWER_MS && "the auditor's own stall";
  const links = history.linksOf(tap.client, tap.at, at);
  const failed = links.some(({ link, from, to }) =>
    history.edgeFailed(link, Math.max(from, tap.at - SWITCH_MS), Math.min(to, at)),
  );
  return failed && "its edge failed";
}

export const switchChecks: Record<string, Check> = {
  switch: {
    run(history, expect) {
      for (const entries of history.viewers.values()) {
        for (const [place, tap] of entries.entries()) {
          if (tap.kind !== "tap") continue;
          const { end, sent } = outcome(history, tap, entries.slice(place + 1));
          const inTime =
            !!end &&
            (history.within(tap.at, end.at, SWITCH_MS) ||
              history.ownTrouble(tap.client, end.at - SWITCH_MS - history.stalledMs(tap.at, end.at), end.at));
          const kept = inTime && end?.kind === "gaveUp" ? mayGiveUp(history, tap, end.at, sent) : inTime;
          expect(kept || history.inBlackout(tap.at, tap.at + SWITCH_MS, afterBlackoutMs), tap.at, { tap, sent, end });
        }
      }
    },
  },

  switch_effect: continuity(({ switched }) => switched),

  switch_answers: {
    run(history, expect) {
      for (const [link, entries] of history.links) {
        const sent = entries.filter((entry) => entry.kind === "switch");
        const answers = entries.filter((entry) => entry.kind === "switched");
        const endAt = entries.at(-1)?.at ?? 0;
        for (const answer of answers) if (!sent.some(({ tap }) => tap === answer.tap)) expect(false, answer.at, answer);
        for (const request of sent) {
          const own = answers.filter(({ tap }) => tap === request.tap);
          const cutShort =
            history.within(request.at, endAt, SWITCH_MS) ||
            history.edgeFailed(link, request.at, request.at + SWITCH_MS) ||
            history.ownTrouble(request.client, request.at, endAt) ||
            history.inBlackout(request.at, request.at + SWITCH_MS, afterBlackoutMs);
          const overtaken = own[0]?.code !== "superseded" || sent.some(({ at }) => at > request.at && at < own[0].at);
          expect(overtaken && (own.length === 1 || (own.length === 0 && cutShort)), request.at, { request, own });
        }
      }
    },
  },
};
