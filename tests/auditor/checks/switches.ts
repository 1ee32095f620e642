import { type Check, type History, same } from "../history.ts";
import type { Entry } from "../record.ts";
import { continuity } from "./runs.ts";

const SWITCH_MS = 2000;
/** An edge refuses 1.6 s after the tap, and a client gives up at 1.8 s. */
const ANSWER_MS = 190;

/** What settled a tap for its viewer, and the last Switch that was sent for it. */
function outcome(history: History, tap: Entry<"tap">, later: Entry[]) {
  let sent: Entry<"switch"> | undefined;
  let taken = false;
  for (const entry of later) {
    if (entry.kind === "switch" && entry.tap === tap.tap) sent = entry;
    if (entry.kind === "switched" && entry.tap === tap.tap) taken = entry.code === "ok";
    if (entry.kind === "lost") taken = false;
    const settles =
      entry.kind === "segment"
        ? taken && same(history.content(entry.hash).layout, tap.layout)
        : entry.kind === "switched"
          ? entry.tap === tap.tap && !taken
          : ["tap", "gaveUp", "runEnded"].includes(entry.kind);
    if (settles || (entry.kind === "joinAnswer" && ["ended", "taken_down"].includes(entry.code)))
      return { end: entry, sent };
  }
  return { sent };
}

export const switchChecks: Record<string, Check> = {
  switch: {
    run(history, expect) {
      for (const entries of history.viewers.values()) {
        for (const [place, tap] of entries.entries()) {
          if (tap.kind !== "tap") continue;
          const { end, sent } = outcome(history, tap, entries.slice(place + 1));
          const inTime = !!end && history.elapsedMs(tap.at, end.at) <= SWITCH_MS;
          // A viewer's own refusal is an answer only if no healthy edge had the time to give one.
          const ignored =
            end?.kind === "gaveUp" &&
            !!sent &&
            history.links.get(sent.link)?.some((entry) => entry.kind === "lost" && entry.at >= end.at) &&
            history.elapsedMs(Math.max(sent.at, tap.at + 1600), end.at) > ANSWER_MS &&
            !history.harmed(sent.link, sent.at, end.at);
          expect(inTime && !ignored, tap.at, { tap, sent, end });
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
          const cutShort = history.elapsedMs(request.at, endAt) < SWITCH_MS || history.harmed(link, request.at, endAt);
          const overtaken = own[0]?.code !== "superseded" || sent.some(({ at }) => at > request.at && at < own[0].at);
          expect((own.length === 1 || (own.length === 0 && cutShort)) && overtaken, request.at, { request, own });
        }
      }
    },
  },
};
