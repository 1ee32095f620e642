// A place in the hosts' call: it carries that across connections, and on to the battles that follow.
import { CallLine } from "./call-line.js";
import { Dialer, Refusal } from "./dialer.js";
import { Edges } from "./edges.js";
import { isTransient } from "./messages.js";

/**
 * @typedef {object} Guest Another seated host.
 * @property {string} id
 * @property {string} name
 * @property {boolean} inCall
 * @property {boolean} muted By a moderator.
 * @property {boolean} blanked
 * @property {MediaStream} sound For an audio element.
 * @property {MediaStream} picture For a video element.
 * @property {() => boolean} hasPicture Cover the element unless it does, since that keeps its last frame for ever.
 *
 * @typedef {object} CallListener
 * @property {(guests: Guest[]) => void} [guests] On every change. Their streams change with each connection.
 * @property {(code: string) => void} [ended] As a Host does, or with `unsupported` in a fleet that has no call.
 * @property {() => Promise<string>} [token] Gives a token in place of a refused one.
 *
 * @typedef {object} CallOptions
 * @property {MediaStream} [stream] A microphone, with or without a camera. Without it, the device only listens.
 * @property {number} [feed] The `since` of this device's Host. It is then heard only while that has her seat.
 *
 * @typedef {{id: string, name: string, slot: number, in_call: boolean, muted: boolean, blanked: boolean}} Seated
 * @typedef {{revision: number, battle: string, since: number, displaced: boolean, should_move: boolean, hosts: Seated[], winners: string[]}} State
 */

const SEATS = 6;
const LOOK_EVERY_MS = 125;
const SILENCE_MS = 450;
const CONNECT_MS = 6000;
// A node answers within 4 s, even if nothing has changed.
const STATE_MS = 6000;
const ASK_AGAIN_MS = 250;

/** @param {number} ms */
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export const canCall = () => typeof RTCPeerConnection !== "undefined";

export class Call {
  /** The one that it is in, or is about to be. */
  battle;
  /** @type {Guest[]} */
  guests = [];
  /** @type {string[]} Their names, once the battle has its final. Unlike the battle, they need no valid token. */
  winners = [];
  /** Whether a node is sending to it. */
  connected = false;
  /** An edge has answered, but the node's port was out of reach. */
  blocked = false;
  /**
   * The line in use, and one that is being dialled in its place.
   * @type {{inUse?: CallLine, next?: CallLine}}
   */
  #lines = {};
  /** @type {Dialer<Response> | undefined} */
  #dialer;
  #hasFollowed = false;
  /** The last line that had an answer. */
  #lastId = "";
  #since = 0;
  #dials = 0;
  #closed = false;
  #edges;
  #options;
  #listener;

  /**
   * It starts at once.
   * @param {string | string[]} edges Any of them can say where to connect.
   * @param {string} token A host's. One with `room` also opens the battles that follow.
   * @param {string} battle
   * @param {CallOptions} options
   * @param {CallListener} listener
   */
  constructor(edges, token, battle, options = {}, listener = {}) {
    this.battle = battle;
    this.#options = { ...options };
    this.#listener = listener;
    this.#edges = new Edges([edges].flat(), token, listener.token?.bind(listener));
    this.#dial();
    // It will need other edges if this one's machine dies.
    const directions = this.#edges.get(`battles/${battle}/edges`);
    directions.then(async (answer) => this.#edges.replace(await answer.json())).catch(() => {});
  }

  /** The connection in use, for its statistics. */
  get connection() {
    return this.#lines.inUse?.connection;
  }

  /** @param {string} token For the same host. It opens later connections. */
  setToken(token) {
    this.#edges.setToken(token);
  }

  /** @param {MediaStream} stream Its tracks take the place of those of the same kinds, as when she turns her camera. */
  async setStream(stream) {
    this.#options.stream = stream;
    await Promise.all(Object.values(this.#lines).map((line) => line.send(stream)));
  }

  /** The stream's tracks stay open. */
  close() {
    [this.#closed, this.connected] = [true, false];
    this.#dialer?.stop();
    this.#edges.close();
    for (const line of Object.values(this.#lines)) line.connection.close();
    this.#lines = {};
  }

  /** The line in use stays until the new one is connected. */
  async #dial() {
    if (this.#lines.next || this.#closed) return;
    const line = new CallLine(this.#options.stream, SEATS - (this.#options.stream ? 1 : 0));
    this.#lines.next = line;
    try {
      const answer = await this.#post(await line.offer());
      this.#lastId = line.id = answer.headers.get("Location")?.split("/").pop() ?? "";
      await line.connect(await answer.text(), CONNECT_MS);
    } catch (error) {
      // A next battle may be named before it is created.
      const waits = error instanceof Refusal && error.code === "unknown_battle" && this.#hasFollowed;
      if (error instanceof Refusal && !waits) return this.#end(error.code);
      this.blocked = !waits;
      line.connection.close();
      await sleep(ASK_AGAIN_MS);
      delete this.#lines.next;
      return void this.#dial();
    }
    if (this.#closed) return;
    this.#lines.inUse?.connection.close();
    [this.#lines, this.connected, this.blocked] = [{ inUse: line }, true, false];
    // The old streams have ended. The same hosts mostly get the same slots, but only the node can say.
    this.#tell([]);
    this.#followState(line);
    this.#watch(line);
  }

  /**
   * @param {string} offer
   * @returns {Promise<Response>}
   */
  #post(offer) {
    const query = `since=${this.#since}&dial=${++this.#dials}&feed=${this.#options.feed ?? 0}`;
    const path = `battles/${this.battle}/call?${query}${this.#lastId && `&instead_of=${this.#lastId}`}`;
    const request = { method: "POST", headers: { "Content-Type": "application/sdp" }, body: offer };
    return new Promise((resolve, reject) => {
      this.#dialer = new Dialer({
        edges: () => this.#edges.urls,
        attempt: (edge, signal, renewTurn) => this.#edges.attempt(edge, path, signal, renewTurn, request),
        won: (answer, edge) => {
          this.#edges.current = edge;
          resolve(answer);
        },
        refused: reject,
      });
      // The last edge may have died with the node.
      this.#dialer.start(this.#lastId ? this.#edgeAfter(this.#edges.current) : this.#edges.current);
    });
  }

  /** @param {string} edge */
  #edgeAfter(edge) {
    const { urls } = this.#edges;
    return urls[(urls.indexOf(edge) + 1) % urls.length];
  }

  /** @param {CallLine} line */
  async #watch(line) {
    while (line === this.#lines.inUse) {
      const silenceMs = await line.silenceMs().catch(() => Infinity);
      if (line !== this.#lines.inUse) return;
      this.connected = silenceMs < SILENCE_MS;
      if (!this.connected) this.#dial();
      await sleep(LOOK_EVERY_MS);
    }
  }

  /** @param {CallLine} line */
  async #followState(line) {
    let revision = 0;
    while (line === this.#lines.inUse) {
      const edge = this.#edges.current;
      try {
        const path = `connections/${line.id}?after=${revision}`;
        /** @type {State} */
        const state = await (await this.#edges.attempt(edge, path, AbortSignal.timeout(STATE_MS))).json();
        if (line === this.#lines.inUse && state.revision !== revision) this.#take(line, state);
        revision = state.revision;
      } catch (error) {
        if (line !== this.#lines.inUse) return;
        // The next dial learns whether she may still call.
        if (error instanceof Refusal && !isTransient(error.code))
          return error.code === "displaced" ? this.#end(error.code) : this.#dial();
        this.#edges.current = this.#edgeAfter(edge);
        await sleep(ASK_AGAIN_MS);
      }
    }
  }

  /**
   * @param {CallLine} line
   * @param {State} state
   */
  #take(line, { battle, since, displaced, should_move, hosts, winners }) {
    // Her own next line displaces this one too.
    if (displaced && !this.#lines.next) return this.#end("displaced");
    this.#hasFollowed ||= battle !== this.battle;
    [this.battle, this.#since, this.winners] = [battle, since, winners];
    if (should_move) this.#dial();
    const guestOf = (/** @type {Seated} */ { slot, in_call, ...host }) => {
      const { hasPicture, ...streams } = line.slots[slot];
      return { ...host, ...streams, inCall: in_call, hasPicture: () => in_call && !host.blanked && hasPicture() };
    };
    this.#tell(hosts.map(guestOf));
  }

  /** @param {Guest[]} guests */
  #tell(guests) {
    this.guests = guests;
    this.#listener.guests?.(guests);
  }

  /** @param {string} code */
  #end(code) {
    if (this.#closed) return;
    this.close();
    this.#tell([]);
    this.#listener.ended?.(code);
  }
}
