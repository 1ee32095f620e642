// A host's feed to one battle, carried across connections. The owner makes the chunks and decides when to send them.
import { Connection } from "./connection.js";
import { encodeChunk, encodeChunkPart, encodeStartFeed, encodeStopFeed } from "./messages.js";
import { Pacer } from "./pacer.js";

/**
 * @typedef {object} FeedListener
 * @property {(media: import("./messages.js").Media) => void} started On every connection.
 * @property {(answer: {number: number, code: string, message: string, spareMs: number, nextIndex?: number}) => void} answered
 * `nextIndex` is that of the segment which should show the next chunk.
 * @property {(size: {shortSide: number, longSide: number, bitsPerS: number}) => void} [sized] Until the next `started`.
 * @property {() => void} [keyWanted] A chunk that follows none should come soon.
 * @property {(code: string) => void} stopped The battle ended, or the host was displaced, unseated or refused.
 */

// After this long, whoever displaces the host is another device and not a connection that it gave up.
const LATEST_START_MS = 30_000;
// Nobody turns to another device sooner.
const STALE_CHOICE_MS = 5000;
const JITTER_MS = 40;

// The first stops while a phone sleeps, and the second can be set back.
const clocks = () => [performance.now(), Date.now()];

export class Feed {
  /** Of a chunk's tracks, in the battle that last started. */
  maxChunkBytes = Infinity;
  /** @type {{blanked: boolean, muted: boolean} | undefined} As this connection was last told. */
  moderation;
  /** Whether it may spread each chunk over time. */
  paces = false;
  /** A random name for her going live on this device. With it, no dial that the feed makes by itself passes for that. */
  choice = 0;
  #pacer = new Pacer();
  /**
   * The chunks that this connection has not answered yet, with the times of their first and last parts.
   * @type {Map<number, {bytes: number, began: number, sentAt: number}>}
   */
  #unanswered = new Map();
  #askedAt = 0;
  /** The least that an answer has taken on this connection. */
  #roundTripMs = 0;
  #segmentMs = Infinity;
  #battle = "";
  #started = false;
  #number = 0;
  /** @type {{tracks: Uint8Array, capturedAt?: number} | undefined} */
  #waiting;
  /** This connection's last, and when it came. */
  #mark = { number: 0, at: 0 };
  /** The end of the last bar in an earlier battle. The next one knows nothing of it. */
  #barredUntil = -Infinity;
  /**
   * Connections given up before FeedStarted, by time. Each may yet start, and so displace a later one.
   * @type {number[]}
   */
  #unconfirmed = [];
  /** The last of those that the stage would take for a new choice of this device. */
  #unconfirmedChoice = -Infinity;
  /** When the stage first seated this device. A feed that resumes yields to a device that was chosen later. */
  #since = 0;
  /** Stands in for that until the first FeedStarted. */
  #chosenAt = clocks();
  #triedToken = "";
  #edges;
  #connection;
  #listener;

  /**
   * @param {import("./edges.js").Edges} edges
   * @param {FeedListener} listener
   */
  constructor(edges, listener) {
    this.#listener = listener;
    this.#edges = edges;
    this.#connection = new Connection(edges, {
      path: "feed",
      opened: () => {
        this.#pacer.drop();
        this.#askedAt = performance.now();
        this.#connection.send(encodeStartFeed(this.#battle, this.#since, this.#waitedS(), this.choice));
      },
      received: (message) => this.#receive(message),
      lost: (code) => {
        if (!this.#started && code !== "displaced") {
          this.#unconfirmed.push(performance.now());
          if (this.#since === 0) this.#unconfirmedChoice = performance.now();
        }
        this.#started = false;
        this.#pacer.drop();
      },
      stopped: (code) => this.#stop(code),
      owed: () => true,
      inAHurry: () => true,
    });
  }

  /** Whether an edge is taking its chunks. */
  get feeding() {
    return this.#started && !this.#connection.racing;
  }

  /** Names this device among the host's. It is 0 until the feed has started. */
  get since() {
    return this.#since;
  }

  /** The unanswered chunks beyond those that the round trip explains. */
  get heldUp() {
    return this.#unanswered.size - Math.round(this.#roundTripMs / this.#segmentMs);
  }

  /** @param {string} battle */
  start(battle) {
    this.close();
    // A connection can displace this one only in its own battle.
    if (battle !== this.#battle) this.#unconfirmed = [];
    this.#battle = battle;
    this.#connection.start();
  }

  /**
   * @param {Uint8Array} tracks An encoded list. Unless it is feeding, only the newest chunk waits.
   * @param {number} [capturedAt] Nothing in it is older, by `performance.now()`. With it, she is back sooner after a
   * moderator's bar, and nothing from under a bar reaches the next battle.
   * @returns {boolean} False if it was dropped for that.
   */
  send(tracks, capturedAt) {
    if (capturedAt !== undefined && capturedAt <= this.#barredUntil) return false;
    this.#waiting = { tracks, capturedAt };
    this.#number++;
    this.#sendWaiting();
    return true;
  }

  dropWaiting() {
    this.#waiting = undefined;
  }

  /** Closes it for good, so that her tile holds no last frame. */
  stop() {
    if (this.#started) this.#connection.send(encodeStopFeed());
    this.close();
  }

  close() {
    this.#connection.close();
    this.#started = false;
    this.#pacer.drop();
    this.dropWaiting();
  }

  #waitedS() {
    const ms = Math.max(...clocks().map((now, i) => now - this.#chosenAt[i]));
    return this.#since === 0 && ms >= STALE_CHOICE_MS ? Math.floor(ms / 1000) : 0;
  }

  /** Pacing must not make a chunk count as held up, or it would lower her bitrate. */
  #longestSpreadMs() {
    // A hidden page's timers may fire only once a second.
    if (!this.paces || globalThis.document?.hidden) return 0;
    const heldUpAfterMs = (Math.round(this.#roundTripMs / this.#segmentMs) + 1) * this.#segmentMs;
    return Math.max(0, Math.min(heldUpAfterMs - this.#roundTripMs, this.#segmentMs) - JITTER_MS);
  }

  #sendWaiting() {
    if (!this.#waiting || !this.feeding) return;
    const [{ tracks, capturedAt }, number, began] = [this.#waiting, this.#number - 1, performance.now()];
    const mark = capturedAt === undefined ? undefined : capturedAt >= this.#mark.at ? this.#mark.number : 0;
    this.#waiting = undefined;
    this.#pacer.send(tracks, this.#longestSpreadMs(), (part, isLast) => {
      this.#connection.send(isLast ? encodeChunk(number, part, mark) : encodeChunkPart(part));
      if (isLast) this.#unanswered.set(number, { bytes: tracks.length, began, sentAt: performance.now() });
    });
  }

  /** @param {import("./connection.js").Message} message */
  #receive(message) {
    if (message.type === "feedStarted") {
      [this.#started, this.#since] = [true, message.since];
      [this.#roundTripMs, this.#segmentMs] = [performance.now() - this.#askedAt, message.media.segmentMs];
      this.maxChunkBytes = message.maxChunkBytes;
      this.moderation = undefined;
      this.#mark = { number: 0, at: 0 };
      this.#unanswered.clear();
      this.#connection.succeed();
      this.#listener.started(message.media);
    } else if (message.type === "chunkAnswer") {
      const sent = this.#unanswered.get(message.number);
      this.#unanswered.delete(message.number);
      // A refusal may come from the edge alone.
      if (sent && message.code === "ok") {
        const answerMs = performance.now() - sent.sentAt;
        this.#roundTripMs = Math.min(this.#roundTripMs, answerMs);
        this.#pacer.learn(sent.bytes, sent.sentAt - sent.began, answerMs - this.#roundTripMs);
      }
      const nextIndex = message.index === undefined ? undefined : message.index + this.#number - message.number;
      this.#listener.answered({ ...message, nextIndex });
    } else if (message.type === "moderation") {
      this.moderation = message;
    } else if (message.type === "mark") {
      this.#mark = { number: message.number, at: performance.now() };
    } else if (message.type === "feedSize") {
      this.#listener.sized?.(message);
    } else if (message.type === "wantKey") {
      this.#listener.keyWanted?.();
    }
    this.#sendWaiting();
  }

  /** Without a listener to ask, a token that the app has set gets one more dial. */
  #hasAnotherToken() {
    const untried = this.#edges.newToken !== this.#triedToken;
    this.#triedToken = this.#edges.newToken;
    return this.#edges.renew() || untried;
  }

  /** @param {string} code */
  #stop(code) {
    this.#unconfirmed = this.#unconfirmed.filter((at) => performance.now() - at < LATEST_START_MS);
    const givenUpAt = code === "displaced" ? this.#unconfirmed.shift() : undefined;
    if (givenUpAt !== undefined && givenUpAt <= this.#unconfirmedChoice) [this.#since, this.#chosenAt] = [0, clocks()];
    // An open feed is told `unauthorized` when its token's key is removed.
    if (givenUpAt !== undefined || (code === "unauthorized" && this.#hasAnotherToken()))
      return this.#connection.moveOn(code);
    // A Mark follows each lifting.
    const isBarred = this.moderation?.blanked || this.moderation?.muted;
    this.#barredUntil = isBarred ? performance.now() : Math.max(this.#barredUntil, this.#mark.at);
    this.close();
    this.#listener.stopped(code);
  }
}
