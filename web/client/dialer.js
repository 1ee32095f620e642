// Gets through to some edge, by the rules for connecting in docs/protocol.md.
import { isTransient } from "./messages.js";

const FIRST_REST_MS = 30;
const LONGEST_REST_MS = 1000;
const LONGEST_WAIT_IF_FULL_MS = 8000;
const FIRST_TURN_MS = 400;
const LONGEST_TURN_MS = 2000;
const ATTEMPT_LIFE_MS = 4000;
// A patient client tries so many edges before it backs off: as many as directions name.
const QUICK_ATTEMPTS = 5;
// From then on it gives an attempt up before TCP resends its SYN. Every so many have their whole life, or a long path
// would never connect.
const SHORT_LIFE_MS = 900;
const WHOLE_LIFE_EVERY = 4;
// The close waits for a voter to go round its edges at this pace.
const STEADY_TURN_MS = 600;
// TCP, TLS and the upgrade.
const HANDSHAKE_ROUND_TRIPS = 4;
// Or a path that has become slower would never connect.
const USUAL_TURN_EVERY = 7;
// It leaves its region once so many edges in a row have not opened, or so many have not served it.
const UNOPENED_TO_LEAVE = 4;
const ATTEMPTS_TO_LEAVE = 60;
// So many of them must have begun after the other region answered, or its own link may have been the cause.
const ATTEMPTS_SINCE_ANSWER = 2;

/** @param {number} ms */
export const jittered = (ms) => ms * (1 - Math.random() / 2);

/** An edge's no, with a code from docs/protocol.md. */
export class Refusal extends Error {
  /** @param {{error: string, message: string}} body */
  constructor({ error, message }) {
    super(message);
    this.code = error;
  }
}

/**
 * How hard a client tries. A steady one has a deadline, so its turns do not grow. After a quick round, a patient one
 * dials seldom, so that full edges have peace, and one that waits in an edge's line only when it is told to.
 * @typedef {"steady" | "usual" | "patient" | "inLine"} Pace
 */

/**
 * @template Result
 * @typedef {object} Caller
 * @property {() => string[]} edges
 * @property {(abandoned: AbortSignal, abroad?: boolean) => Promise<string | undefined>} [trySpare] Gives a further edge
 * that is up, of this region or of another.
 * @property {(edge: string, abandoned: AbortSignal, renewTurn: () => void) => Promise<Result>} attempt
 * @property {(edge: string, abandoned: AbortSignal) => Promise<unknown>} [probe] Settles once that edge has answered
 * something. It is for attempts that may wait behind an older one to the same origin.
 * @property {(result: Result, edge: string) => void} won The other attempt has been abandoned.
 * @property {(refusal: Refusal) => void} refused For good.
 * @property {() => boolean} [connected] It has a connection, which the attempts only race.
 * @property {() => boolean} [stranded] It has none, or a silent one.
 * @property {(dialledAt: number) => Pace} [pace]
 * @property {boolean} [needsWholeLives] Its attempts are requests, which a browser goes on dialling for anyway.
 * @property {() => boolean} [dropRacer] Closes what the last attempt won in such a race, and says if there was any.
 */

/** @template Result */
export class Dialer {
  /**
   * Two at most, the older first.
   * @type {{edge: string, began: number, control: AbortController}[]}
   */
  #attempts = [];
  /**
   * The edges that are left to try in this round.
   * @type {string[]}
   */
  #round = [];
  /**
   * Each edge's random place in a ring, so that every round has the same order.
   * @type {Map<string, number>}
   */
  #places = new Map();
  /** The edge in use, or the last one tried. */
  last = "";
  #restMs = 0;
  #turnMs = 0;
  /** The least that an attempt has taken to get through. */
  #handshakeMs = Infinity;
  #tried = 0;
  /** Attempts in a row that have not opened. */
  #unopened = 0;
  /**
   * The edge of another region that has answered, and how many attempts had been made by then.
   * @type {{edge: string, tried: number} | undefined}
   */
  #abroad;
  #turnIsAbroad = false;
  #dueAt = 0;
  #steadyDueAt = 0;
  #dialledAt = 0;
  /** When the newest attempt has failed, or has had its time. */
  #restFrom = 0;
  #longRestMs = 0;
  /** An edge has named the next one. */
  #told = false;
  /** What has happened last is no sign of a full edge. */
  #unhindered = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #caller;

  /** @param {Caller<Result>} caller */
  constructor(caller) {
    this.#caller = caller;
  }

  /** Some edge has had no attempt since the last success. */
  get inFirstRound() {
    return this.#tried < this.#caller.edges().length;
  }

  /** The least that an attempt has taken to get through, or 0. */
  get handshakeMs() {
    return this.#handshakeMs < Infinity ? this.#handshakeMs : 0;
  }

  get #pace() {
    return this.#caller.pace?.(this.#dialledAt) ?? "usual";
  }

  get #quickAttempts() {
    return Math.min(this.#caller.edges().length, QUICK_ATTEMPTS);
  }

  /** It rests for seconds between its attempts. */
  get #backsOff() {
    const pace = this.#pace;
    if (this.#tried < this.#quickAttempts || this.#told) return false;
    return pace === "inLine" || (pace === "patient" && !this.#unhindered && !this.#abroad && !this.#turnIsAbroad);
  }

  /** The newest attempt is to cost no more than one SYN. */
  get isBrief() {
    return this.#backsOff && this.#restFrom < this.#dialledAt + ATTEMPT_LIFE_MS;
  }

  /** @param {string} edge */
  start(edge) {
    this.succeed();
    this.#attempt(edge);
  }

  stop() {
    clearTimeout(this.#timer);
    this.#abandonFrom(0);
  }

  /** Goes on trying edges, each when it is due. */
  resume() {
    clearTimeout(this.#timer);
    if (this.#backsOff) return this.#after(this.#restFrom, () => this.#rest());
    const steady = this.#pace === "steady";
    this.#after(steady ? this.#steadyDueAt : this.#dueAt, () => this.#tryAnother());
  }

  /**
   * @param {number} time
   * @param {() => void} action
   */
  #after(time, action) {
    const ms = time - performance.now();
    if (ms > 0) this.#timer = setTimeout(action, ms);
    else action();
  }

  #rest() {
    this.#abandonFrom(0);
    this.#caller.dropRacer?.();
    if (this.#pace === "inLine") return;
    this.#after(this.#restFrom + this.#longRestMs, () => this.#tryAnother());
  }

  /** No other edge is likely to have room. */
  skipRound() {
    this.#tried = Math.max(this.#tried, this.#quickAttempts);
  }

  /** The next attempt need not wait out a back-off. */
  allowAttempt() {
    this.#told = true;
  }

  /** The next attempt is due at once, or after so long. */
  hurry(ms = 0) {
    this.#dueAt = this.#steadyDueAt = performance.now() + ms;
    this.#unhindered = true;
  }

  /** @param {string[]} edges They are tried next, in this order. */
  prefer(edges) {
    if (edges.length > 0) [this.#round, this.#told] = [edges, true];
  }

  /** An edge has served a request, so earlier failures are forgotten. */
  succeed() {
    this.#restMs = this.#turnMs = this.#tried = this.#unopened = 0;
    [this.#abroad, this.#turnIsAbroad, this.#told] = [undefined, false, false];
    this.#round = [];
    this.hurry();
  }

  /**
   * Tries another edge after a random wait.
   * @param {string} code Why the last one failed.
   * @param {string[]} named Edges to try first.
   */
  retry(code, named = []) {
    this.prefer(named);
    const longest = code === "overloaded" ? LONGEST_WAIT_IF_FULL_MS : LONGEST_REST_MS;
    this.#restMs = Math.max(this.#restMs, FIRST_REST_MS, Math.min(2 * this.#restMs, longest));
    this.hurry(jittered(this.#restMs));
    this.#steadyDueAt = Math.min(this.#dueAt, performance.now() + STEADY_TURN_MS);
    this.#restAt(performance.now());
    this.#unhindered = code !== "overloaded";
    this.resume();
  }

  /** @param {number} time */
  #restAt(time) {
    this.#restFrom = time;
    this.#longRestMs = jittered(LONGEST_WAIT_IF_FULL_MS);
  }

  /** @param {number} usualMs */
  #wait(usualMs, leastMs = 0) {
    if (this.#turnIsAbroad) return this.hurry(LONGEST_TURN_MS + Math.max(0, leastMs - FIRST_TURN_MS));
    const steadyMs = this.#tried % USUAL_TURN_EVERY === 0 ? Infinity : Math.max(STEADY_TURN_MS, leastMs);
    this.#dueAt = performance.now() + usualMs;
    this.#steadyDueAt = performance.now() + Math.min(usualMs, steadyMs);
    this.#unhindered = false;
  }

  /** @param {boolean} whole The attempt has its whole life, even if the client backs off. */
  #startTurn(whole = true) {
    const turnMs = Math.max(FIRST_TURN_MS, jittered(Math.min(this.#turnMs, LONGEST_TURN_MS)));
    const { handshakeMs } = this;
    this.#wait(Math.max(turnMs + handshakeMs, this.#restMs), FIRST_TURN_MS + handshakeMs);
    this.#restAt(performance.now() + (whole ? ATTEMPT_LIFE_MS : Math.max(SHORT_LIFE_MS, FIRST_TURN_MS + handshakeMs)));
    this.resume();
  }

  #tryAnother() {
    const wasOpen = this.#caller.dropRacer?.();
    this.#turnMs = Math.min(2 * this.#turnMs, wasOpen ? LONGEST_WAIT_IF_FULL_MS : LONGEST_TURN_MS);
    // A dead edge and a long path look alike, so with nothing open the older attempt is kept.
    const lifeLeftMs = (this.#attempts[0]?.began ?? Infinity) + ATTEMPT_LIFE_MS - performance.now();
    if (lifeLeftMs <= 0) this.#attempts.shift()?.control.abort();
    this.#abandonFrom(this.#caller.connected?.() ? 0 : 1);
    if (this.#tried >= this.#caller.edges().length && this.#restMs <= LONGEST_REST_MS) void this.#trySpare();
    if (this.#needsWayAbroad) void this.#lookAbroad();
    const edge = this.#nextEdge();
    if (edge) return void this.#attempt(edge);
    this.#wait(Math.max(lifeLeftMs, FIRST_REST_MS), Infinity);
    this.resume();
  }

  /** A spare takes a turn only once it has answered, since the close waits for no longer a round. */
  async #trySpare() {
    const spare = await this.#caller.trySpare?.(AbortSignal.timeout(ATTEMPT_LIFE_MS));
    if (spare && this.#tried >= this.#caller.edges().length) this.#round.unshift(spare);
  }

  get #needsWayAbroad() {
    return (
      !this.#abroad && this.#caller.stranded?.() !== false && (this.#unopened > 0 || this.#tried >= ATTEMPTS_TO_LEAVE)
    );
  }

  async #lookAbroad() {
    const edge = await this.#caller.trySpare?.(AbortSignal.timeout(ATTEMPT_LIFE_MS), true);
    if (!edge || !this.#needsWayAbroad) return;
    this.#abroad = { edge, tried: this.#tried };
    this.#turnMs = 0;
    this.#dueAt = this.#steadyDueAt;
    if (this.#attempts.length > 0) this.resume();
  }

  #nextEdge() {
    const free = (/** @type {string} */ edge) => edge !== this.#attempts[0]?.edge;
    const abroad = this.#abroad;
    const givesUp = this.#unopened >= UNOPENED_TO_LEAVE || this.#tried >= ATTEMPTS_TO_LEAVE;
    this.#turnIsAbroad = false;
    if (abroad && givesUp && free(abroad.edge) && this.#tried >= abroad.tried + ATTEMPTS_SINCE_ANSWER) {
      [this.#abroad, this.#turnIsAbroad] = [undefined, true];
      return abroad.edge;
    }
    this.#round = this.#round.filter(free);
    if (this.#round.length === 0) {
      const behindLast = (/** @type {string} */ edge) => (this.#placeOf(edge) - this.#placeOf(this.last) + 1) % 1;
      this.#round = this.#caller.edges().filter(free);
      this.#round.sort((a, b) => behindLast(b) - behindLast(a));
    }
    return this.#round.shift();
  }

  /** @param {string} edge */
  #placeOf(edge) {
    const place = this.#places.get(edge) ?? Math.random();
    this.#places.set(edge, place);
    return place;
  }

  /** @param {string} edge */
  async #attempt(edge) {
    const attempt = { edge, began: performance.now(), control: new AbortController() };
    if (!this.#caller.connected?.()) this.last = edge;
    this.#attempts.push(attempt);
    void this.#clearTheWay();
    this.#tried++;
    this.#unopened++;
    this.#turnMs = Math.max(this.#turnMs, FIRST_TURN_MS);
    [this.#dialledAt, this.#told] = [attempt.began, false];
    const further = Math.max(this.#tried - this.#quickAttempts, 0);
    this.#startTurn(further % WHOLE_LIFE_EVERY === 0 || !!this.#caller.needsWholeLives);
    const renewTurn = () => this.#attempts.at(-1) === attempt && this.#startTurn();
    const [outcome] = await Promise.allSettled([this.#caller.attempt(edge, attempt.control.signal, renewTurn)]);
    if (attempt.control.signal.aborted) return;
    this.#attempts = this.#attempts.filter((other) => other !== attempt);
    if (outcome.status === "fulfilled") {
      this.stop();
      this.#unopened = 0;
      if (this.#tried < ATTEMPTS_TO_LEAVE) this.#abroad = undefined;
      this.#handshakeMs = Math.min(this.#handshakeMs, ATTEMPT_LIFE_MS, performance.now() - attempt.began);
      this.#wait(Math.max(FIRST_TURN_MS, jittered(this.#turnMs)));
      this.#restAt(this.#dueAt);
      return this.#caller.won(outcome.value, edge);
    }
    const code = outcome.reason instanceof Refusal ? outcome.reason.code : "unavailable";
    if (isTransient(code)) return this.retry(code);
    this.stop();
    this.#caller.refused(outcome.reason);
  }

  /**
   * A browser shakes hands with one address at a time, so behind one name a hung edge holds up the next attempt. The
   * older attempt is given up once the next edge has shown that the path is not merely long.
   */
  async #clearTheWay() {
    const [older, newer] = this.#attempts;
    if (!newer || !this.#caller.probe || new URL(older.edge).origin !== new URL(newer.edge).origin) return;
    try {
      await this.#caller.probe(newer.edge, newer.control.signal);
    } catch {
      return;
    }
    const now = performance.now();
    const giveUp = () => {
      if (this.#attempts[0] !== older || this.#attempts.length < 2) return;
      this.#attempts.shift()?.control.abort();
      this.#startTurn();
    };
    setTimeout(giveUp, older.began + HANDSHAKE_ROUND_TRIPS * (now - newer.began) - now);
  }

  /** @param {number} place */
  #abandonFrom(place) {
    for (const { control } of this.#attempts.splice(place)) control.abort();
  }
}
