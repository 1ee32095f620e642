// A Duelcast viewer for browsers, and for any runtime with fetch and WebSocket. It resumes on another edge
// without a gap, and sends a vote again under the same ID until it is answered.
import { Connection } from "./connection.js";
import { AUTO } from "./layouts.js";
import { encodeJoin, encodeSwitch, encodeVotes, isTransient } from "./messages.js";
import { toHex } from "./wire.js";

/**
 * @typedef {import("./messages.js").Layout} Layout
 * @typedef {import("./messages.js").Media} Media
 * @typedef {import("./messages.js").Segment} Segment
 * @typedef {{id: string, verdict: string, host: number}} VoteAnswer
 * @typedef {object} Listener
 * @property {(media: Media) => void} [joined] Once for each run, before its first segment.
 * @property {(segment: Segment) => void} [segment]
 * @property {(code: string, nextBattle?: string) => void} [ended] The run has ended, or its join was refused.
 * @typedef {{battle: string, layout: Layout, nextIndex?: number, shownSize?: number, media?: Media, served: boolean}} Run
 * @typedef {{number: number, layout: Layout, at: number, resolve: (code: string) => void}} Tap
 */

const TAP_MS = 1800;
const VOTE_RESEND_MS = 1000;
const BUSY_PATIENCE_MS = 1400;

/** An HTTP refusal, with a code from docs/protocol.md. */
export class Refusal extends Error {
  /** @param {{error: string, message: string}} body */
  constructor({ error, message }) {
    super(message);
    this.code = error;
  }
}

/**
 * @param {string} edge
 * @param {string} token
 * @param {string} path Below /v1/battles/.
 */
export async function get(edge, token, path) {
  const response = await fetch(`${edge}/v1/battles/${path}?token=${token}`);
  if (!response.ok) throw new Refusal(await response.json());
  return response;
}

export class Viewer {
  /** @type {Run | undefined} */
  #run;
  /** @type {Tap | undefined} */
  #tap;
  /**
   * Taps that a later one has superseded, which the edge may still carry out.
   * @type {Map<number, Layout>}
   */
  #overtaken = new Map();
  /** @type {Map<number, {battle: string, id: string, host: number, resolve: (answer: VoteAnswer) => void}>} */
  #votes = new Map();
  /**
   * The tags of the votes that wait for a busy edge's next segment.
   * @type {Set<number>}
   */
  #due = new Set();
  /** Counts down with each segment, so that Busy lasts until one comes without it. */
  #busyFor = 0;
  #number = 0;
  #request = 0;
  #lastSegmentAt = -Infinity;
  #connection;
  #listener;

  /**
   * Asks any edge where to watch a battle, and connects there.
   * @param {string} edge
   * @param {string} token
   * @param {string} battle
   * @param {Listener} listener
   */
  static async connect(edge, token, battle, listener) {
    const { edges } = await (await get(edge, token, `${battle}/edges`)).json();
    return new Viewer(edges, token, listener);
  }

  /**
   * @param {string[]} edges
   * @param {string} token
   * @param {Listener} listener
   */
  constructor(edges, token, listener) {
    this.#listener = listener;
    this.#connection = new Connection(edges, token, {
      opened: () => this.#resume(),
      received: (message) => this.#receive(message),
      watching: () => this.#run !== undefined,
      patienceMs: () => this.#patienceMs(),
      unreachable: () => this.#checkToken(),
    });
  }

  get edge() {
    return this.#connection.edge;
  }

  /** @param {string} path Below /v1/battles/, on the edge in use. */
  get(path) {
    return get(this.edge, this.#connection.token, path);
  }

  /**
   * Ends any run and starts another, on the same connection.
   * @param {string} battle
   * @param {Layout} layout
   */
  join(battle, layout) {
    this.#answerTap("ended");
    this.#run = { battle, layout, served: false };
    this.#askToJoin();
    this.#stopPooling();
    this.#connection.expect();
  }

  /**
   * @param {Layout} layout
   * @returns {Promise<string>} "ok" if the next segment is in that layout. Otherwise the old one goes on.
   */
  switchTo(layout) {
    if (!this.#run) return Promise.resolve("not_watching");
    if (this.#tap) this.#overtaken.set(this.#tap.number, this.#tap.layout);
    this.#answerTap("superseded");
    return new Promise((resolve) => {
      const tap = { number: this.#nextNumber(), layout, at: performance.now(), resolve };
      this.#tap = tap;
      this.#connection.send(encodeSwitch(tap.number, layout, 0));
      setTimeout(() => {
        if (this.#tap !== tap) return;
        // The edge might still carry it out, so the refusal holds only once the connection is gone.
        this.#connection.fail();
        this.#answerTap("timeout");
      }, TAP_MS);
    });
  }

  /**
   * @param {string} battle
   * @param {number} host The host's number.
   * @returns {Promise<VoteAnswer>}
   */
  vote(battle, host, id = toHex(crypto.getRandomValues(new Uint8Array(16)))) {
    return new Promise((resolve) => {
      const [tag, vote] = [this.#nextNumber(), { battle, id, host, resolve }];
      const send = () => {
        if (this.#votes.get(tag) !== vote) return;
        this.#due.add(tag);
        if (this.#busyFor === 0) this.#sendVotes();
        setTimeout(send, VOTE_RESEND_MS);
      };
      this.#votes.set(tag, vote);
      send();
      if (!this.#run && this.#votes.size === 1) this.#connection.expect();
    });
  }

  /** Open votes get the verdict "retry": they may or may not be saved. */
  close() {
    this.#connection.close();
    this.#answerTap("ended");
    this.#run = undefined;
    for (const { id, host, resolve } of this.#votes.values()) resolve({ id, verdict: "retry", host });
    this.#votes.clear();
  }

  #patienceMs() {
    if (!this.#run) return this.#votes.size ? 2500 : Infinity;
    return Math.max((this.#run.media?.segmentMs ?? 1000) + 300, this.#busyFor ? BUSY_PATIENCE_MS : 0);
  }

  #sendVotes(votes = [...this.#votes].filter(([tag]) => this.#due.has(tag))) {
    this.#due.clear();
    for (const message of encodeVotes(votes)) this.#connection.send(message);
  }

  #stopPooling() {
    this.#busyFor = 0;
    this.#sendVotes();
  }

  #nextNumber() {
    this.#number = (this.#number + 1) % 65536;
    return this.#number;
  }

  #askToJoin() {
    if (!this.#run) return;
    const { battle, nextIndex, shownSize } = this.#run;
    let { layout } = this.#run;
    // A link too slow for its rung looks like a silent edge, so the automatic size resumes a rung lower.
    const stepsDown = layout.size >= AUTO && shownSize !== undefined;
    if (stepsDown) layout = { ...layout, size: AUTO + shownSize - Math.min(shownSize % 4, 1) };
    this.#run.served = false;
    this.#request = this.#nextNumber();
    this.#overtaken.clear();
    this.#connection.send(
      encodeJoin(this.#request, battle, layout, nextIndex, performance.now() - this.#lastSegmentAt),
    );
    if (stepsDown && !this.#tap) this.#connection.send(encodeSwitch(this.#nextNumber(), this.#run.layout, 0));
  }

  #resume() {
    this.#askToJoin();
    const tap = this.#tap;
    if (tap) this.#connection.send(encodeSwitch(tap.number, tap.layout, performance.now() - tap.at));
    this.#busyFor = 0;
    this.#sendVotes([...this.#votes]);
  }

  /** A WebSocket does not tell why it was refused, but the same token over HTTP does. */
  #checkToken() {
    if (!this.#run) return;
    this.get(this.#run.battle).catch((error) => {
      if (error instanceof Refusal && !isTransient(error.code)) this.#stop(error.code);
    });
  }

  /** @param {string} code */
  #stop(code) {
    this.close();
    this.#listener.ended?.(code);
  }

  /** @param {string} code */
  #answerTap(code) {
    this.#tap?.resolve(code);
    this.#tap = undefined;
  }

  /** @param {ReturnType<typeof import("./messages.js").decode>} message */
  #receive(message) {
    if (message.type === "goodbye") {
      return isTransient(message.code) ? this.#connection.fail() : this.#stop(message.code);
    }
    if (message.type === "voteAnswers") {
      for (const { tag, verdict, host } of message.answers) {
        const vote = this.#votes.get(tag);
        if (!vote || isTransient(verdict)) continue;
        this.#votes.delete(tag);
        vote.resolve({ id: vote.id, verdict, host });
      }
      return;
    }
    if (message.type === "segment") this.#lastSegmentAt = performance.now();
    const run = this.#run;
    if (!run) return;
    if (message.type === "segment" || message.type === "hold") this.#sendVotes();
    if (message.type === "segment" && this.#busyFor > 0) this.#busyFor--;
    if (message.type === "busy") this.#busyFor = 2;
    if (message.type === "joined" && message.request === this.#request) {
      run.served = true;
      run.layout = { ...run.layout, focus: message.layout.focus };
      if (!run.media) this.#listener.joined?.(message.media);
      run.media = message.media;
    } else if (message.type === "joinRefused" && message.request === this.#request) {
      isTransient(message.code) ? this.#connection.fail(message.code) : this.#endRun(message.code);
    } else if (message.type === "switched") {
      this.#switched(run, message.tap, message.code);
    } else if (message.type === "runEnded" && run.served) {
      this.#endRun(message.code, message.next);
    } else if (message.type === "segment" && run.served) {
      this.#connection.succeed();
      run.shownSize = message.segment.layout.size;
      run.nextIndex = message.segment.index + 1;
      this.#listener.segment?.(message.segment);
    }
  }

  /**
   * @param {Run} run
   * @param {number} number
   * @param {string} code
   */
  #switched(run, number, code) {
    const open = this.#tap?.number === number ? this.#tap : undefined;
    if (code === "ok") run.layout = open?.layout ?? this.#overtaken.get(number) ?? run.layout;
    this.#overtaken.delete(number);
    // An edge that turns down a resume ends its tap too, but the tap is still open for the next edge.
    if (open && code !== "not_watching") this.#answerTap(code);
  }

  /**
   * @param {string} code
   * @param {string} [next]
   */
  #endRun(code, next) {
    this.#answerTap("ended");
    this.#run = undefined;
    this.#stopPooling();
    this.#listener.ended?.(code, next);
  }
}
