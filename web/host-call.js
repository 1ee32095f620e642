// A page's place in the hosts' call.
import { Call, canCall } from "./client/call.js";
import { claimsOf } from "./client/claims.js";
import { Guests } from "./guests.js";
import { knownEdges } from "./known-edges.js";

// A change of node takes less, and is not worth a word.
const NOTICEABLE_MS = 2000;

export class HostCall {
  /** @type {Call | undefined} */
  call;
  /** Why the last one ended by itself. */
  ending = "";
  /** @type {Call | undefined} It outlasts its end. */
  #last;
  #connectedAt = 0;
  /** @type {Call | undefined} The one that waits for another token. */
  #tokenless;
  #link;
  #guests;

  /**
   * @param {import("./link.js").Link} link
   * @param {HTMLElement} element For the other hosts.
   */
  constructor(link, element) {
    this.#link = link;
    this.#guests = new Guests(element);
  }

  /**
   * A call with a room's token has followed her to that battle by itself.
   * @param {string} battle
   * @param {import("./client/call.js").CallOptions} options
   */
  join(battle, options) {
    const isForOneBattle = claimsOf(this.#link.token).battle !== undefined;
    if (!canCall() || (this.call && (!isForOneBattle || this.call.battle === battle))) return;
    this.leave();
    let token = this.#link.token;
    this.#connectedAt = performance.now();
    const call = new Call(knownEdges.urls, token, battle, options, {
      guests: (guests) => this.#guests.show(guests),
      ended: (code) => {
        [this.call, this.ending] = [undefined, code];
      },
      token: async () => {
        this.#tokenless = call;
        token = await this.#link.insteadOf(token);
        if (this.#tokenless === call) this.#tokenless = undefined;
        return token;
      },
    });
    this.#last = this.call = call;
  }

  /** @param {string} [battle] Their names, if the last call has seen that battle's result. */
  winnersOf(battle = this.#last?.battle) {
    return this.#last?.battle === battle ? (this.#last?.winners ?? []) : [];
  }

  leave() {
    this.call?.close();
    this.#guests.show([]);
    [this.call, this.ending] = [undefined, ""];
  }

  /**
   * Call it for every frame.
   * @returns {import("./host-words.js").CallState}
   */
  draw() {
    this.#guests.draw();
    const { call, ending } = this;
    if (!call) return { stage: "out", ending };
    if (call.connected) this.#connectedAt = performance.now();
    return {
      stage: call.connected ? "connected" : "connecting",
      isLate: performance.now() >= this.#connectedAt + NOTICEABLE_MS,
      blocked: call.blocked,
      tokenTrouble: this.#tokenless === call ? this.#link.trouble : "",
    };
  }
}
