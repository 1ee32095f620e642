// Gets through to some edge, by the rules for connecting in docs/protocol.md.
import { isTransient } from "./messages.js";

const FIRST_REST_MS = 30;
const LONGEST_REST_MS = 1000;
const LONGEST_REST_IF_FULL_MS = 8000;
const HEAD_START_MS = 400;
const RACERS = 4;
const ATTEMPT_LIFE_MS = 4000;

/** An edge's no, with a code from docs/protocol.md. */
export class Refusal extends Error {
  /** @param {{error: string, message: string}} body */
  constructor({ error, message }) {
    super(message);
    this.code = error;
  }
}

/**
 * @template Result
 * @typedef {object} Caller
 * @property {() => string[]} edges
 * @property {(edge: string, abandoned: AbortSignal) => Promise<Result>} attempt
 * @property {(result: Result, edge: string) => void} won The other attempts have been abandoned.
 * @property {(refusal: Refusal) => void} refused For good.
 */

/** @template Result */
export class Dialer {
  /**
   * By edge, the oldest first.
   * @type {Map<string, {began: number, control: AbortController}>}
   */
  #attempts = new Map();
  /**
   * The edges that are left to try in this round.
   * @type {string[]}
   */
  #round = [];
  #last = "";
  #restMs = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #caller;

  /** @param {Caller<Result>} caller */
  constructor(caller) {
    this.#caller = caller;
  }

  /** @param {string} edge */
  start(edge) {
    this.succeed();
    this.#attempt(edge);
  }

  stop() {
    clearTimeout(this.#timer);
    this.#abandon(Infinity);
  }

  /** An edge has served a request, so earlier failures are forgotten. */
  succeed() {
    this.#restMs = 0;
    this.#round = [];
  }

  /**
   * Tries another edge after a random wait.
   * @param {string} code Why the last one failed.
   * @param {string[]} named Edges to try first.
   */
  retry(code, named = []) {
    if (named.length > 0) this.#round = named;
    const longest = code === "overloaded" ? LONGEST_REST_IF_FULL_MS : LONGEST_REST_MS;
    this.#restMs = Math.max(this.#restMs, FIRST_REST_MS, Math.min(2 * this.#restMs, longest));
    this.#addAttemptIn(this.#restMs * (1 - Math.random() / 2));
  }

  /** @param {number} ms */
  #addAttemptIn(ms) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      this.#abandon(performance.now() - ATTEMPT_LIFE_MS);
      const edge = this.#nextEdge();
      if (edge) return this.#attempt(edge);
      const [oldest] = this.#attempts.values();
      this.#addAttemptIn(oldest.began + ATTEMPT_LIFE_MS - performance.now());
    }, ms);
  }

  #nextEdge() {
    const free = (/** @type {string} */ edge) => !this.#attempts.has(edge);
    this.#round = this.#round.filter(free);
    if (this.#round.length === 0) {
      const ranked = this.#caller.edges().map((edge) => ({ edge, rank: edge === this.#last ? 1 : Math.random() }));
      ranked.sort((a, b) => a.rank - b.rank);
      this.#round = ranked.map(({ edge }) => edge).filter(free);
    }
    return this.#round.shift();
  }

  /** @param {string} edge */
  async #attempt(edge) {
    const control = new AbortController();
    this.#last = edge;
    this.#attempts.set(edge, { began: performance.now(), control });
    this.#addAttemptIn(Math.max(this.#attempts.size < RACERS ? HEAD_START_MS : LONGEST_REST_MS, this.#restMs));
    const [outcome] = await Promise.allSettled([this.#caller.attempt(edge, control.signal)]);
    if (control.signal.aborted) return;
    this.#attempts.delete(edge);
    if (outcome.status === "fulfilled") {
      this.stop();
      this.#last = edge;
      return this.#caller.won(outcome.value, edge);
    }
    const code = outcome.reason instanceof Refusal ? outcome.reason.code : "unavailable";
    if (isTransient(code)) return this.retry(code);
    this.stop();
    this.#caller.refused(outcome.reason);
  }

  /** @param {number} begunBy */
  #abandon(begunBy) {
    for (const [edge, { began, control }] of this.#attempts) {
      if (began > begunBy) return;
      this.#attempts.delete(edge);
      control.abort();
    }
  }
}
