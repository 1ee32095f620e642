import { type Check, groupBy, type History, jamsEdge } from "../history.ts";

/** The sign looks back over "128 or so" segments. Twice as many leave none of them. */
const SIGN_SEGMENTS = 256;
const RELEASE_MS = 5000;
/** An edge holds an answer for 0.6 s at most, and the whole wait is about 1 s. */
const ANSWER_MS = 1000;
/** TCP may still be resending for this long after a loss. */
const RESEND_MS = 2000;

/** Each spell of loss, with the segments that its edge delivered until its next one. */
function spells(history: History) {
  const losses = history.all("fault").filter(({ action }) => action === "loss");
  const segments = [...history.links].flatMap(([link, entries]) => {
    const edge = history.edgeOf(link);
    return entries
      .filter((entry) => entry.kind === "segment" || entry.kind === "busy")
      .flatMap((entry, i, all) =>
        entry.kind === "segment" ? { ...entry, edge, busy: all[i - 1]?.kind === "busy" } : [],
      );
  });
  segments.sort((a, b) => a.at - b.at);
  return losses.map(({ node, at: from }) => {
    const to = history.all("healed").find((healed) => healed.node === node && healed.at > from)?.at ?? Infinity;
    const next = losses.find((loss) => loss.node === node && loss.at > from)?.at ?? Infinity;
    return { node, from, to, segments: segments.filter(({ edge, at }) => edge === node && at > from && at < next) };
  });
}

/** Each viewer's segments that came over a link which was losing packets. */
export const lossySegments = (history: History) =>
  groupBy(
    spells(history).flatMap(({ segments, to }) => segments.filter(({ at }) => at < to)),
    ({ client }) => client,
  );

export const jamChecks: Record<string, Check> = {
  busy: {
    applies: jamsEdge,
    run(history, expect) {
      for (const { node, from, to, segments } of spells(history)) {
        const during = segments.filter(({ at }) => at < to);
        if (during.length < SIGN_SEGMENTS / 2) continue;
        expect(
          during.some(({ busy }) => busy),
          from,
          { node, segmentsWithoutBusy: during.length },
        );
      }
      for (const entries of history.links.values()) {
        const heard = entries.filter(({ kind }) => ["busy", "segment", "runEnded"].includes(kind));
        for (const [place, entry] of heard.entries()) {
          const next = heard[place + 1];
          if (entry.kind === "busy" && next) expect(next.kind === "segment", entry.at, { entry, next });
        }
      }
    },
  },

  busy_ends: {
    applies: jamsEdge,
    run(history, expect) {
      for (const { node, to, segments } of spells(history)) {
        const lastSign = segments.filter(({ at }) => at > to)[SIGN_SEGMENTS]?.at ?? Infinity;
        for (const { at, busy, client } of segments) {
          if (at > lastSign && history.elapsedMs(lastSign, at) > RELEASE_MS)
            expect(!busy, at, { node, client, afterLossMs: at - to });
        }
      }
    },
  },

  busy_answers: {
    applies: jamsEdge,
    run(history, expect) {
      const lastSent = new Map(history.all("sent").flatMap((sent) => sent.ballots.map((ballot) => [ballot, sent])));
      const jammed = new Set(history.all("busy").map(({ link }) => link));
      const losses = spells(history);
      // TCP's waits double, so a vote from a loss can hold up those behind it for as long again as it has waited.
      const clearedAt = new Map<unknown, number>();
      const answers = history.all("verdict").map(({ ballot, at }) => ({ at, sent: lastSent.get(ballot) }));
      const answersOn = groupBy(answers, ({ sent }) => sent?.link);
      for (const { sent, at } of answers) {
        if (!sent || !jammed.has(sent.link)) continue;
        const edge = history.edgeOf(sent.link);
        const loss = losses.find(({ node, from, to }) => node === edge && from <= sent.at && sent.at <= to);
        if (loss) {
          // It had reached the edge by the time that it, or any vote behind it, was answered.
          const first = answersOn.get(sent.link)?.find((other) => other.sent && other.sent.at >= sent.at);
          const cleared = Math.min(first?.at ?? at, 2 * loss.to - sent.at);
          clearedAt.set(sent.link, Math.max(cleared, clearedAt.get(sent.link) ?? 0));
        }
        if (history.harmed(sent.link, sent.at - RESEND_MS, at)) continue;
        const waitedMs = history.elapsedMs(Math.max(sent.at, clearedAt.get(sent.link) ?? 0), at);
        expect(waitedMs <= ANSWER_MS, at, { sent, waitedMs });
      }
    },
  },
};
