import { type Check, type History, need, overlaps, type Span } from "../history.ts";
import type { Entry } from "../record.ts";
import { startsGroup } from "../wire.ts";

const LONG_MS = 10_000;
const JITTER_MS = 250;
/** A viewer has read what waited for it this long after a stall. */
const DRAIN_MS = 100;
/** And what a blackout held back this long after its connection flows again. */
const FLUSH_MS = 1000;
/** A viewer leaves a connection on which TCP holds its bytes back for longer. */
const HELD_MS = 1400;

/** `rate` is the highest in force on either side of the message, in bytes a millisecond. */
type Message = { link: number; at: number; earliest: number; bytes: number; rate: number };

function messagesOf(history: History, entries: Entry[]) {
  const messages: Message[] = [];
  let rate = 0;
  // The highest that it has asked for since the request that was last answered.
  let asked = 0;
  for (const entry of entries) {
    // Until its first segment, a viewer is at the rate that it asked for.
    if (entry.kind === "join" && !rate) rate = history.media(entry.battle).rungs_kbit[entry.layout.size % 4] / 8;
    if (entry.kind === "join" || entry.kind === "switch") asked = Math.max(asked, entry.layout.size % 4);
    if (entry.kind === "joinAnswer" && entry.layout && !entry.overtaken) asked = entry.layout.size % 4;
    if (entry.kind === "received") messages.push({ ...entry, rate });
    if (entry.kind !== "segment" && entry.kind !== "ignored") continue;
    const content = history.content(entry.hash);
    if (entry.kind === "ignored" && content.layout.size % 4 > asked) continue;
    const next = history.bytesPerMs(content);
    messages[messages.length - 1].rate = Math.max(rate, next);
    rate = next;
  }
  return messages.filter((message) => message.rate > 0);
}

/** The first window from this message on that holds too much. A window over 20 s is made of shorter ones. */
function excess(messages: Message[], start: number, from: number, shortOnes = true) {
  let [bytes, rate, largest] = [0, 0, 0];
  for (let end = start; end < messages.length && messages[end].at - from < 2.1 * LONG_MS; end++) {
    const ms = messages[end].at - from;
    bytes += messages[end].bytes;
    rate = Math.max(rate, messages[end].rate);
    largest = Math.max(largest, messages[end].bytes);
    const fillsLong = (messages[end + 1]?.at ?? Infinity) - from > LONG_MS;
    const short = shortOnes && ms < LONG_MS ? 1.1 * rate * (ms + JITTER_MS) + largest : Infinity;
    const limit = Math.min(short, fillsLong ? 1.1 * rate * Math.max(ms, LONG_MS) : Infinity);
    if (bytes > limit) return { ms, bytes, limit, kbit: rate * 8 };
  }
}

/** A connection that lived through a blackout brings what it held back all at once, with its next segment. */
function heldBack(history: History, link: number, at: number, { from, to }: Span) {
  const entries = need(history.links, link);
  const resumed = entries.find((entry) => (entry.kind === "segment" || entry.kind === "ignored") && entry.at > to);
  const lived = entries.some((entry) => entry.kind === "connected" && entry.at < to);
  return lived && at >= from && at <= (resumed?.at ?? at) + FLUSH_MS;
}

export const bitrateChecks: Record<string, Check> = {
  bitrate: {
    run(history, expect) {
      for (const [client, entries] of history.viewers) {
        const messages = messagesOf(history, entries);
        const stalls = history.troublesOf(client).filter(({ how }) => how === "stalled");
        const blackouts = history.outages.filter(({ of }) => of === "blackout");
        // The auditor does not see packets arrive, which is when the short windows count them on a lossy path.
        const losses = history.troublesOf(client).filter(({ how }) => how === "lossy");
        for (const [start, { link, at, earliest }] of messages.entries()) {
          const window = excess(messages, start, at);
          const stall = stalls.find(({ to }) => at >= to && at < to + DRAIN_MS);
          const blackout = window && blackouts.find((each) => heldBack(history, link, at, each));
          expect(
            !window ||
              (!excess(messages, start, earliest) && "the auditor's own stall") ||
              (losses.some((loss) => overlaps(loss, at - HELD_MS, at)) &&
                !excess(messages, start, earliest, false) &&
                "the viewer's own link") ||
              (!!stall && !excess(messages, start, stall.from) && "the viewer's own stall") ||
              (!!blackout && !excess(messages, start, blackout.from) && "a blackout"),
            at,
            { client, window },
          );
        }
      }
    },
  },

  segment_size: {
    run(history, expect) {
      for (const content of history.contents.values()) {
        const { battle, layout, chained, cut, bytes, at } = content;
        const { segment_ms } = history.media(battle);
        const share = chained && startsGroup(cut.index, segment_ms) ? 1.5 * 0.95 : 0.95;
        const limit = share * history.bytesPerMs(content) * segment_ms;
        expect(bytes <= limit, at, { battle, layout, bytes, limit });
      }
    },
  },
};
