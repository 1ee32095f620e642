// One WebSocket, kept up over the edges, under the terms that its edge states.
import { Dialer, Refusal } from "./dialer.js";
import { decode, isTransient } from "./messages.js";

const FIRST_TERMS = { silenceMs: 1300, voteGapMs: 0 };
// A WebSocket does not tell why it was refused, and browsers put off each new one for up to 5 s once many have
// failed. So after this many in a row, an attempt first asks its edge over HTTP.
const BLIND_ATTEMPTS = 6;

/**
 * @typedef {object} Owner
 * @property {() => void} opened
 * @property {(message: ReturnType<typeof decode>) => void} received
 * @property {() => void} lost Another edge will be tried.
 * @property {(code: string) => void} stopped
 * @property {() => number} patienceMs How long the edge may be silent now.
 */

export class Connection {
  terms = FIRST_TERMS;
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #silence;
  /** @type {Dialer<WebSocket>} */
  #dialer;
  #started = false;
  #attempts = 0;
  #edges;
  #owner;

  /**
   * @param {import("./edges.js").Edges} edges
   * @param {Owner} owner
   */
  constructor(edges, owner) {
    this.#edges = edges;
    this.#owner = owner;
    this.#dialer = new Dialer({
      edges: () => edges.urls,
      attempt: (edge, signal) => this.#attempt(edge, signal),
      won: (socket, edge) => this.#adopt(socket, edge),
      refused: ({ code }) => this.fail(code),
    });
  }

  get open() {
    return this.#socket !== undefined;
  }

  /** Connects, unless it is connected or trying. */
  start() {
    if (this.#started) return;
    this.#started = true;
    this.#dialer.start(this.#edges.urls[0]);
  }

  /** @param {Uint8Array<ArrayBuffer>} message Dropped if there is no connection: the owner repeats it. */
  send(message) {
    this.#socket?.send(message);
  }

  /** The terms are those of a path that loses packets, and not of an edge that is short of them. */
  get lossy() {
    return this.terms.silenceMs > FIRST_TERMS.silenceMs && this.terms.voteGapMs === 0;
  }

  /** Starts the silence rule afresh. */
  expect() {
    clearTimeout(this.#silence);
    const ms = this.#owner.patienceMs();
    if (!this.open || ms === Infinity) return;
    this.#silence = setTimeout(() => this.fail("timeout"), ms);
  }

  succeed() {
    this.#dialer.succeed();
  }

  /**
   * Goes on at another edge, or stops if the code is a lasting one.
   * @param {string} code
   * @param {string[]} named Where to go on.
   */
  fail(code, named = []) {
    this.close();
    if (!isTransient(code)) return this.#owner.stopped(code);
    this.#started = true;
    this.#dialer.retry(code, this.#edges.add(named));
    this.#owner.lost();
  }

  close() {
    const socket = this.#socket;
    this.#socket = undefined;
    this.#started = false;
    clearTimeout(this.#silence);
    this.#dialer.stop();
    socket?.close();
  }

  /**
   * @param {string} edge
   * @param {AbortSignal} signal
   * @returns {Promise<WebSocket>}
   */
  async #attempt(edge, signal) {
    if (++this.#attempts > BLIND_ATTEMPTS) {
      await this.#edges.ask(edge, "watch", signal).catch((error) => {
        // An edge that likes the token finds fault only with the missing upgrade.
        if (!(error instanceof Refusal) || ["unauthorized", "forbidden"].includes(error.code)) throw error;
      });
    }
    const token = await this.#edges.token();
    signal.throwIfAborted();
    const socket = new WebSocket(`${edge.replace(/^http/, "ws")}/v1/watch?token=${token}`);
    socket.binaryType = "arraybuffer";
    signal.onabort = () => socket.close();
    return new Promise((resolve, reject) => {
      socket.onopen = () => resolve(socket);
      socket.onerror = socket.onclose = reject;
    });
  }

  /**
   * @param {WebSocket} socket
   * @param {string} edge
   */
  #adopt(socket, edge) {
    this.#socket = socket;
    this.#attempts = 0;
    this.#edges.current = edge;
    this.terms = FIRST_TERMS;
    socket.onerror = socket.onclose = () => socket === this.#socket && this.fail("unavailable");
    socket.onmessage = ({ data }) => socket === this.#socket && this.#receive(decode(data));
    this.#owner.opened();
    this.expect();
  }

  /** @param {ReturnType<typeof decode>} message */
  #receive(message) {
    if (message.type === "broken") return this.fail("unavailable");
    if (message.type === "goodbye") return this.fail(message.code, message.edges);
    if (message.type === "terms") this.terms = message;
    this.#owner.received(message);
    this.expect();
  }
}
