// A WebSocket that is kept up over the edges, and a second one that races it or helps it with votes.
import { Dialer, Refusal } from "./dialer.js";
import { decode, isTransient } from "./messages.js";

const FIRST_TERMS = { silenceMs: 1300, voteGapMs: 0 };
// A WebSocket does not tell why it was refused, and browsers put off each new one for up to 5 s once many have
// failed. So after this many in a row, an attempt first asks its edge over HTTP.
const BLIND_ATTEMPTS = 6;
// After a false alarm, twice the silence is borne for this long.
const PATIENT_FOR_MS = 5000;
const SECOND_KEPT_MS = 5000;

/**
 * @typedef {ReturnType<typeof decode>} Message
 * @typedef {object} Owner
 * @property {() => void} opened On each connection that becomes the first.
 * @property {(message: Message) => void} received
 * @property {() => void} suspected The race begins.
 * @property {() => void} lost Another edge will be used.
 * @property {(code: string) => void} stopped
 * @property {() => boolean} owed Whether the edge must keep speaking.
 * @property {(message: Message) => boolean} endsSilence
 * @property {() => number} urgentFrom From then on, something that it has asked for cannot wait for TCP's next resend.
 * @property {() => boolean} wantsSecond It needs a second connection, or another, although the first is not silent.
 * @property {() => void} secondOpened
 * @property {(message: Message) => void} secondReceived
 */

export class Connection {
  terms = FIRST_TERMS;
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {{socket: WebSocket, edge: string} | undefined} */
  #second;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #silence;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #secondIdle;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #redial;
  /** @type {Dialer<WebSocket>} */
  #dialer;
  #started = false;
  #silent = false;
  /**
   * TCP backs off in each direction by itself, so an edge that speaks after a silence may not hear the viewer yet.
   * It is in doubt until it has answered the last request.
   * @type {{redialled: boolean} | undefined}
   */
  #doubt;
  /**
   * The number of that request.
   * @type {number | undefined}
   */
  #unanswered;
  /** @type {number | undefined} */
  #awaited;
  #newest = 0;
  #patientUntil = 0;
  #secondKeptUntil = 0;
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
      won: (socket, edge) => this.#take(socket, edge),
      refused: ({ code }) => (this.open ? this.#loseSecond(code) : this.fail(code)),
      connected: () => this.open,
      dropRacer: () => this.#dropSecond(),
    });
  }

  get open() {
    return this.#socket !== undefined;
  }

  get secondOpen() {
    return this.#second !== undefined;
  }

  /** The open connection is silent, and another edge races it. */
  get racing() {
    return this.#silent && this.#owner.owed();
  }

  get inDoubt() {
    return this.#doubt !== undefined;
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

  /** @param {Uint8Array<ArrayBuffer>} message */
  sendOnBoth(message) {
    this.send(message);
    this.#second?.socket.send(message);
  }

  /**
   * Later requests do not prolong a doubt, or a steady voter would always be owed something.
   * @param {number} number Of a request that has gone on the first connection.
   */
  asked(number) {
    if (!this.#doubt) this.#unanswered = number;
    this.#newest = number;
  }

  /** @param {number | undefined} number Of a request whose answer alone ends the silence. */
  insistOn(number) {
    this.#awaited = number;
  }

  /** @param {number} number Of an answer that has come on the first connection. */
  answered(number) {
    if (number === this.#awaited) {
      this.#awaited = undefined;
      this.#hear();
    }
    // A quiet edge drops some answers, so that to the newest request will do too.
    if (number !== this.#unanswered && number !== this.#newest) return;
    const doubt = this.#doubt;
    this.#unanswered = this.#doubt = undefined;
    if (doubt) this.#hear();
  }

  /** The terms are those of a path that loses packets, and not of an edge that is short of them. */
  get lossy() {
    return this.terms.silenceMs > FIRST_TERMS.silenceMs && this.terms.voteGapMs === 0;
  }

  /** Starts the silence rule afresh. */
  expect() {
    clearTimeout(this.#silence);
    if (!this.open || !this.#owner.owed()) return;
    const ms = this.terms.silenceMs * (performance.now() < this.#patientUntil ? 2 : 1);
    this.#silence = setTimeout(() => {
      this.suspect();
      this.tend();
    }, ms);
  }

  /** Starts the race, as a silence does. Call `tend` after it. */
  suspect() {
    if (this.#silent || !this.#owner.owed()) return;
    // A race for votes may be far into its back-off, and its Ready is too old to prove a way. This one starts afresh.
    if (this.#second || this.#owner.wantsSecond()) this.succeed();
    this.#silent = true;
    this.#dialer.hurry();
    this.#owner.suspected();
  }

  succeed() {
    if (!this.racing) this.#dialer.succeed();
  }

  /** Puts off the closing of a second connection that is not wanted just now. */
  keepSecond() {
    this.#secondKeptUntil = performance.now() + SECOND_KEPT_MS;
  }

  /** Opens, replaces or closes the second connection, as the owner now needs. */
  tend() {
    if (!this.open) return;
    clearTimeout(this.#secondIdle);
    this.#redialIfDue();
    if (this.racing || this.#owner.wantsSecond()) return this.#dialer.resume();
    this.#dialer.stop();
    const keptMs = this.#secondKeptUntil - performance.now();
    if (keptMs <= 0) this.#dropSecond();
    else if (this.#second) this.#secondIdle = setTimeout(() => this.tend(), keptMs);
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
    this.#started = this.#silent = false;
    clearTimeout(this.#silence);
    clearTimeout(this.#secondIdle);
    clearTimeout(this.#redial);
    this.#dialer.stop();
    this.#dropSecond();
    socket?.close();
  }

  /**
   * @param {string} edge
   * @param {AbortSignal} signal
   * @returns {Promise<WebSocket>}
   */
  async #attempt(edge, signal) {
    if (++this.#attempts > BLIND_ATTEMPTS || this.#edges.tokenLooksExpired) {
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
  #take(socket, edge) {
    this.#attempts = 0;
    socket.onerror = socket.onclose = () => this.#lose(socket, "unavailable");
    socket.onmessage = ({ data }) => this.#receive(socket, decode(data));
    if (!this.open) return this.#adopt(socket, edge);
    // The edge that speaks is as fit on a new connection as on the old one.
    if (this.racing && this.#doubt?.redialled && edge === this.#edges.current)
      return this.#changeOver({ socket, edge });
    this.#second = { socket, edge };
    this.#owner.secondOpened();
    this.tend();
  }

  /**
   * @param {WebSocket} socket
   * @param {string} edge
   */
  #adopt(socket, edge) {
    this.#socket = socket;
    this.#started = true;
    this.#edges.current = this.#dialer.last = edge;
    this.terms = FIRST_TERMS;
    this.#unanswered = this.#awaited = this.#doubt = undefined;
    this.#patientUntil = this.#secondKeptUntil = 0;
    this.#dialer.hurry();
    this.#owner.opened();
    this.expect();
  }

  /**
   * The first is closed before anything is asked of the second, so that the bitrate cap holds.
   * @param {{socket: WebSocket, edge: string}} winner
   */
  #changeOver({ socket, edge }) {
    this.#second = undefined;
    this.close();
    this.#owner.lost();
    this.#adopt(socket, edge);
  }

  #dropSecond() {
    const second = this.#second;
    this.#second = undefined;
    second?.socket.close();
    return second !== undefined;
  }

  /**
   * @param {WebSocket} socket
   * @param {string} code
   * @param {string[]} [named]
   */
  #lose(socket, code, named) {
    if (socket === this.#socket) this.fail(code, named);
    else if (socket === this.#second?.socket) this.#loseSecond(code, named);
  }

  /**
   * A refusal of the second connection is no reason to leave a first that works.
   * @param {string} code
   * @param {string[]} named
   */
  #loseSecond(code, named = []) {
    if (this.racing && !isTransient(code)) return this.fail(code);
    this.#dropSecond();
    this.#dialer.retry(code, this.#edges.add(named));
    this.tend();
  }

  /**
   * @param {WebSocket} socket
   * @param {Message} message
   */
  #receive(socket, message) {
    if (message.type === "broken") return this.#lose(socket, "unavailable");
    if (message.type === "goodbye") return this.#lose(socket, message.code, message.edges);
    if (socket === this.#socket) {
      if (message.type === "terms") this.terms = message;
      if (this.#owner.endsSilence(message) && !this.#doubt?.redialled) this.#hear();
      this.#owner.received(message);
    } else if (socket === this.#second?.socket) {
      if (message.type === "ready" && this.racing) this.#changeOver(this.#second);
      else this.#owner.secondReceived(message);
    }
    this.tend();
  }

  #redialIfDue() {
    clearTimeout(this.#redial);
    if (!this.#doubt || this.#doubt.redialled) return;
    const ms = this.#owner.urgentFrom() - performance.now();
    if (ms <= 0) {
      this.#silent = this.#doubt.redialled = true;
      this.#dropSecond();
      this.#dialer.redial();
    } else if (ms < Infinity) {
      this.#redial = setTimeout(() => this.tend(), ms);
    }
  }

  #hear() {
    if (this.#awaited !== undefined) return;
    if (this.#silent && this.#unanswered !== undefined) this.#doubt = { redialled: false };
    if (this.#silent) this.#patientUntil = performance.now() + PATIENT_FOR_MS;
    this.#silent = false;
    this.expect();
  }
}
