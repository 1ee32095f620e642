// One WebSocket, kept up over a list of edges.
import { decode } from "./messages.js";

const CONNECT_MS = 1000;
// The protocol's advice on patience.
const MARGIN_MS = 300;
const LONGEST_LENIENT_MS = 1100;

/**
 * @typedef {object} Owner
 * @property {() => void} opened
 * @property {(message: ReturnType<typeof decode>) => void} received
 * @property {() => boolean} watching
 * @property {() => number} patienceMs How long the edge may be silent now.
 * @property {() => void} unreachable Every edge has failed in a row. A refused token looks the same.
 */

export class Connection {
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #failures = 0;
  #leniencyMs = 0;
  #handshakeMs = 0;

  /**
   * @param {string[]} edges The best first.
   * @param {string} token
   * @param {Owner} owner
   */
  constructor(edges, token, owner) {
    this.edges = edges;
    this.token = token;
    this.owner = owner;
    /** The edge in use, or being tried. */
    this.edge = edges[0];
    this.#connect();
  }

  /** @param {Uint8Array<ArrayBuffer>} message Dropped if there is no connection: the owner repeats it. */
  send(message) {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(message);
  }

  /** Starts the silence rule afresh. */
  expect() {
    if (this.#socket?.readyState !== WebSocket.OPEN) return;
    const patience = this.owner.patienceMs();
    const lenient = Math.min(patience + Math.max(this.#leniencyMs, this.#handshakeMs), LONGEST_LENIENT_MS);
    this.#failAfter(Math.max(patience, lenient));
  }

  succeed() {
    this.#failures = 0;
  }

  /**
   * Goes on at the next edge, after a random rest that grows while edges keep failing.
   * @param {string} [code] The edge's refusal. Full edges are left alone for longer.
   */
  fail(code) {
    this.close();
    this.edge = this.edges[(this.edges.indexOf(this.edge) + 1) % this.edges.length];
    const doublings = Math.min(this.#failures, code === "overloaded" ? 8 : 6);
    this.#timer = setTimeout(() => this.#connect(), Math.random() * 30 * 2 ** doublings);
    if (++this.#failures % this.edges.length === 0) this.owner.unreachable();
  }

  close() {
    clearTimeout(this.#timer);
    const socket = this.#socket;
    this.#socket = undefined;
    socket?.close();
  }

  /** @param {number} ms */
  #failAfter(ms) {
    clearTimeout(this.#timer);
    if (!Number.isFinite(ms)) return;
    this.#timer = setTimeout(() => {
      if (this.#socket?.readyState === WebSocket.OPEN) this.#leniencyMs = MARGIN_MS;
      this.fail();
    }, ms);
  }

  #connect() {
    const socket = new WebSocket(`${this.edge.replace(/^http/, "ws")}/v1/watch?token=${this.token}`);
    this.#socket = socket;
    this.#failAfter(CONNECT_MS * (1 + Math.min(this.#failures, 4)));
    socket.binaryType = "arraybuffer";
    socket.onerror = socket.onclose = () => socket === this.#socket && this.fail();
    const began = performance.now();
    socket.onopen = () => {
      this.#handshakeMs = Math.min(performance.now() - began, MARGIN_MS);
      this.owner.opened();
      this.expect();
    };
    socket.onmessage = ({ data }) => {
      if (socket !== this.#socket) return;
      const message = decode(data);
      this.owner.received(message);
      // An answer does not put off the next segment or Hold.
      if (["voteAnswers", "switched", "busy"].includes(message.type) && this.owner.watching()) return;
      this.#leniencyMs *= 15 / 16;
      this.expect();
    };
  }
}
