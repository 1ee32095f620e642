// A viewer's and a host's WebSocket messages, as docs/protocol.md defines them.
import { BRIDGE, CHAINED } from "./layouts.js";
import { id, joined, Reader, u16, u32, varint } from "./wire.js";

/**
 * @typedef {{focus: number, size: number}} Layout
 * @typedef {{codec: "synthetic" | "h264" | "unknown", segmentMs: number, fps: number, topBitsPerS: number, takesStreams: boolean}} Media
 * @typedef {{follows: boolean, hasKey: boolean}} Link How a stream's chunk hangs together with its neighbours.
 * @typedef {{frames: Uint8Array[], packets: Uint8Array[], start: number, link?: Link}} Chunk H.264 and Opus.
 * @typedef {object} Segment
 * @property {Layout} layout
 * @property {boolean} bridge It stands in for a picture that came too late. A player passes over it.
 * @property {boolean} chained It may go on from the segment before it, with no keyframe of its own.
 * @property {number} index
 * @property {string} phase "lobby", "voting", "counting", "result" or "ended"
 * @property {boolean} stale Part of the tally is silent, so the counts may be frozen.
 * @property {boolean} lost There is no result.
 * @property {boolean} inexact The result lacks some valid votes.
 * @property {boolean} clockStopped The battle cannot take votes, so the next segment has the same countdown.
 * @property {boolean} overtime
 * @property {number} cutMs The stage's wall time at the cut.
 * @property {number} countdown In segments.
 * @property {number} version Read the battle again when it changes.
 * @property {(number | null)[]} seating Each seat's host number.
 * @property {number[]} counts Points by host number.
 * @property {Uint8Array<ArrayBuffer> | undefined} video
 * @property {Uint8Array<ArrayBuffer> | undefined} sound The same in every layout. A bridge has none.
 */

export const CODES = `ok malformed unauthorized forbidden unknown_battle unknown_layout unknown_host conflict too_large
  rate_limited overloaded unavailable timeout superseded out_of_window ended bad_chunk displaced not_watching
  unsupported not_found taken_down draining precondition_failed precondition_required needs_key`.split(/\s+/);
export const VERDICTS = `counted already_counted closed expired retry unknown_host unknown_battle forbidden
  rate_limited full`.split(/\s+/);
export const STANCES = { votes: 0, standsBy: 1, returns: 2 };
const PHASES = ["voting", "counting", "result", "ended"];
const CODECS = /** @type {const} */ (["synthetic", "h264"]);
const NO_HOST = 255;
const NO_LAST_SEGMENT = 65535;
const REPORTS_PASSES_AND_DATES = 3;
const VOTES_IN_MESSAGE = 7;
const MOST_PASS_BYTES = 64;

/** @param {string} code A code or a verdict. */
export const isTransient = (code) =>
  ["rate_limited", "overloaded", "unavailable", "timeout", "draining", "retry"].includes(code);

/** @param {number} ms */
const age = (ms) => u16(Math.min(Math.floor(ms), NO_LAST_SEGMENT));
/** @param {number} ms */
const clock = (ms) => [...u16(Math.floor(ms) % 65536), ...u16(Math.floor(ms / 65536) % 65536)];

/**
 * @param {number} request
 * @param {string} battle
 * @param {Layout} layout
 * @param {number | undefined} nextIndex
 * @param {number} lastSegmentAgeMs Infinity if there was none.
 * @param {{chains?: boolean, chain?: Layout, visit?: number, stance?: number, goesOn?: boolean}} [more] `chain` is the
 * layout of the last segment, if that was chained.
 */
export function encodeJoin(request, battle, layout, nextIndex, lastSegmentAgeMs, more = {}) {
  const { chains = false, chain, visit = 0, stance = STANCES.votes, goesOn = false } = more;
  const resume = nextIndex === undefined ? [0] : [1, ...varint(nextIndex)];
  const able = [REPORTS_PASSES_AND_DATES, Number(chains), ...(chains && chain ? [1, chain.focus, chain.size] : [0])];
  const run = [...id(battle), layout.focus, layout.size, ...resume, ...age(lastSegmentAgeMs)];
  return Uint8Array.of(
    16,
    ...u16(request),
    ...run,
    ...able,
    ...varint(visit),
    ...(goesOn ? [stance, 1] : stance ? [stance] : []),
  );
}

/**
 * @param {number} tap
 * @param {Layout} layout
 * @param {number} ageMs
 * @param {number} sentMs On the clock of the reports.
 */
export const encodeSwitch = (tap, { focus, size }, ageMs, sentMs) =>
  Uint8Array.of(17, ...u16(tap), focus, size, ...age(ageMs), ...clock(sentMs));

/** @param {string} token */
export function encodeToken(token) {
  const bytes = new TextEncoder().encode(token);
  return Uint8Array.of(30, ...varint(bytes.length), ...bytes);
}

/**
 * @param {number} count
 * @param {number} atMs
 * @param {number} waitedMs
 */
export const encodeReport = (count, atMs, waitedMs) => Uint8Array.of(28, count, ...clock(atMs), ...age(waitedMs));

export const encodeLeave = (allAnswered = false, gaveUp = false, keepsRun = false) =>
  Uint8Array.of(19, gaveUp ? 2 : Number(allAnswered), ...(keepsRun ? [1] : []));

/**
 * @param {number} stamp
 * @param {boolean} holdsVotes
 */
export const encodeEcho = (stamp, holdsVotes, allAnswered = false) =>
  Uint8Array.of(27, ...u16(stamp), Number(holdsVotes), Number(allAnswered));

/**
 * @param {number} tag
 * @param {{battle: string, id: string, host: number}} vote
 */
const voteFields = (tag, vote) => [...u16(tag), ...id(vote.battle), ...id(vote.id), vote.host];

/**
 * Shows a connection the visit, with no vote.
 * @param {number} visit
 * @param {Uint8Array} [pass]
 */
export const encodeVisit = (visit, pass) => Uint8Array.of(25, 0, 0, ...varint(visit), ...(pass ? sized(pass) : []));

/**
 * As few messages as hold them, since each takes a packet.
 * @param {[number, {battle: string, id: string, host: number}][]} votes With their tags.
 * @param {boolean} doubled They go through two edges.
 * @param {boolean} visitShown The connection knows the visit, so a lone vote need not repeat it.
 */
export function* encodeVotes(votes, doubled, visit = 0, visitShown = true) {
  for (let first = 0; first < votes.length; first += VOTES_IN_MESSAGE) {
    const some = votes.slice(first, first + VOTES_IN_MESSAGE);
    const fields = some.flatMap(([tag, vote]) => voteFields(tag, vote));
    if (votes.length === 1 && !doubled && visitShown) yield Uint8Array.of(18, ...fields);
    else yield Uint8Array.of(25, some.length, ...fields, Number(doubled), ...varint(visit));
  }
}

/**
 * @param {string} battle
 * @param {number} since 0 if the host has just chosen this device.
 * @param {number} waitedS How long ago that was, if it was long.
 * @param {number} choice A random name for that choice, or 0.
 */
export function encodeStartFeed(battle, since, waitedS = 0, choice = 0) {
  const fields = [since, waitedS, choice];
  while (fields.at(-1) === 0) fields.pop();
  return joined([[32], id(battle), ...fields.map((field) => varint(field))]);
}

/** @param {Uint8Array} bytes */
const sized = (bytes) => joined([varint(bytes.length), bytes]);

/** @param {Chunk} chunk */
export function encodeTracks({ frames, packets, start, link }) {
  const list = (/** @type {Uint8Array[]} */ items) => joined([varint(items.length), ...items.map(sized)]);
  const tracks = [list(frames), joined([varint(start), list(packets)])];
  const shown = frames.map((_, k) => varint(frames.length - 1 - k));
  if (link) tracks.push(joined([[Number(link.follows), Number(link.hasKey)], varint(shown.length), ...shown]));
  return joined([[tracks.length], ...tracks.flatMap((track, kind) => [[kind], sized(track)])]);
}

/**
 * @param {number} number
 * @param {Uint8Array} tracks
 * @param {number} [mark]
 */
export const encodeChunk = (number, tracks, mark) =>
  joined([[33], u32(number), sized(tracks), mark === undefined ? [] : varint(mark)]);

/** @param {Uint8Array} bytes */
export const encodeChunkPart = (bytes) => joined([[40], sized(bytes)]);

export const encodeStopFeed = () => joined([[38]]);

/**
 * @param {Reader} reader
 * @returns {Segment}
 */
function readSegment(reader) {
  const { focus, size } = readLayout(reader);
  const index = reader.varint();
  const phase = PHASES[reader.uint(1)] ?? "unknown";
  const flags = reader.uint(1);
  const [cutMs, countdown, version] = [reader.varint(), reader.varint(), reader.varint()];
  const seating = Array.from(reader.take(6), (host) => (host === NO_HOST ? null : host));
  const counts = reader.list(() => reader.varint());
  const tracks = reader.list(() => ({ kind: reader.uint(1), data: reader.take(reader.varint()) }));
  const video = tracks.find((track) => track.kind === 0)?.data;
  return {
    layout: { focus, size: size & ~CHAINED },
    bridge: focus === BRIDGE,
    chained: !!(size & CHAINED),
    index,
    phase: flags & 64 ? "lobby" : phase,
    overtime: !!(flags & 128),
    stale: !!(flags & 1),
    ...resultFlags(flags),
    clockStopped: !!(flags & 8) && !(flags & 64),
    cutMs,
    countdown,
    version,
    seating,
    counts,
    video,
    sound: tracks.find((track) => track.kind === 1)?.data,
  };
}

/** @param {Reader} reader */
const readLayout = (reader) => ({ focus: reader.uint(1), size: reader.uint(1) });

/**
 * @param {Reader} reader
 * @returns {Media}
 */
function readMedia(reader) {
  const codec = CODECS[reader.uint(1)] ?? "unknown";
  const takesStreams = reader.uint(2) >= 7;
  const [segmentMs, fps] = [reader.uint(2), reader.uint(1)];
  reader.take(12);
  const topBitsPerS = reader.uint(4);
  reader.uint(4);
  return { codec, segmentMs, fps, topBitsPerS, takesStreams };
}

/** @param {number} flags */
const resultFlags = (flags) => ({ lost: !!(flags & 4), inexact: !!(flags & (16 | 32)) });

/** @param {ArrayBuffer} message */
export function decode(message) {
  try {
    return read(new Reader(new Uint8Array(message)));
  } catch {
    return /** @type {const} */ ({ type: "broken" });
  }
}

/** @param {Reader} reader */
function read(reader) {
  const code = () => CODES[reader.uint(1)] ?? "unavailable";
  const answer = () => ({ tag: reader.uint(2), verdict: VERDICTS[reader.uint(1)] ?? "retry", host: reader.uint(1) });
  switch (reader.uint(1)) {
    case 1:
      return /** @type {const} */ ({ type: "segment", segment: readSegment(reader) });
    case 2:
      return /** @type {const} */ ({ type: "hold" });
    case 3:
      return /** @type {const} */ ({
        type: "goodbye",
        code: code(),
        message: reader.text(),
        edges: reader.list(() => reader.text()),
      });
    case 4:
      return /** @type {const} */ ({
        type: "terms",
        silenceMs: reader.uint(2),
        voteGapMs: reader.uint(2),
        ...(reader.ended ? {} : { reportEvery: reader.uint(1), reportWaits: reader.uint(1) !== 0 }),
      });
    case 5:
      return /** @type {const} */ ({ type: "ready" });
    case 6:
      return /** @type {const} */ ({ type: "receipt", read: reader.uint(2) });
    case 20:
      return /** @type {const} */ ({
        type: "joined",
        request: reader.uint(2),
        layout: readLayout(reader),
        media: readMedia(reader),
        mayGoOn: !reader.ended && reader.uint(1) !== 0,
      });
    case 21:
      return /** @type {const} */ ({
        type: "joinRefused",
        request: reader.uint(2),
        code: code(),
        edges: reader.ended ? [] : [reader.text()].filter(Boolean),
        inLine: !reader.ended && reader.uint(1) !== 0,
        silenceMs: reader.ended ? 0 : 1000 * reader.uint(1),
      });
    case 22:
      return /** @type {const} */ ({ type: "switched", tap: reader.uint(2), code: code() });
    case 23:
      return /** @type {const} */ ({ type: "voteAnswers", answers: reader.list(answer) });
    case 24:
      return /** @type {const} */ ({
        type: "runEnded",
        code: code(),
        next: reader.uint(1) ? reader.id() : undefined,
        inLine: !reader.ended && reader.uint(1) !== 0,
        silenceMs: reader.ended ? 0 : 1000 * reader.uint(1),
      });
    case 26:
      return /** @type {const} */ ({
        type: "probe",
        stamp: reader.uint(2),
        last: !reader.ended && reader.uint(1) !== 0,
      });
    case 29:
      return /** @type {const} */ ({ type: "pass", pass: reader.take(reader.varint()).slice(0, MOST_PASS_BYTES) });
    case 31:
      return /** @type {const} */ ({ type: "tokenAnswer", code: code() });
    case 42:
      return /** @type {const} */ ({ type: "fresh", untilMs: reader.varint() });
    case 43: {
      const result = resultFlags(reader.uint(1));
      return /** @type {const} */ ({ type: "final", final: { ...result, counts: reader.list(() => reader.varint()) } });
    }
    case 34:
      return /** @type {const} */ ({
        type: "feedStarted",
        host: reader.uint(1),
        media: readMedia(reader),
        maxChunkBytes: reader.uint(4),
        since: reader.ended ? 0 : reader.varint(),
      });
    case 35:
      return /** @type {const} */ ({
        type: "chunkAnswer",
        number: reader.uint(4),
        code: code(),
        message: reader.text(),
        spareMs: reader.ended ? 0 : reader.uint(2),
        index: reader.ended ? undefined : reader.varint(),
      });
    case 36:
      return /** @type {const} */ ({
        type: "feedSize",
        shortSide: reader.uint(2),
        longSide: reader.uint(2),
        bitsPerS: reader.uint(4),
      });
    case 37:
      return /** @type {const} */ ({ type: "moderation", blanked: !!reader.uint(1), muted: !!reader.uint(1) });
    case 39:
      return /** @type {const} */ ({ type: "wantKey" });
    case 41:
      return /** @type {const} */ ({ type: "mark", number: reader.varint() });
    default:
      return /** @type {const} */ ({ type: "other" });
  }
}
