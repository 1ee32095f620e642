// A page's place in the hosts' call, and what it says of that.
import { Call, canCall } from "./client/call.js";
import { claimsOf } from "./client/claims.js";
import { Guests } from "./guests.js";
import { t } from "./words.js";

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
  #edge;
  #link;
  #guests;

  /**
   * @param {string} edge
   * @param {import("./link.js").Link} link
   * @param {HTMLElement} element For the other hosts.
   */
  constructor(edge, link, element) {
    this.#edge = edge;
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
    this.#last = this.call = new Call(this.#edge, token, battle, options, {
      guests: (guests) => this.#guests.show(guests),
      ended: (code) => {
        [this.call, this.ending] = [undefined, code];
      },
      token: async () => {
        token = await this.#link.insteadOf(token);
        return token;
      },
    });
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

  /** Call it for every frame. It gives what is wrong, if anything is. */
  draw() {
    this.#guests.draw();
    if (this.call?.connected) this.#connectedAt = performance.now();
    if (this.ending === "displaced") return t("You are in the call on another device.");
    if (!this.call || performance.now() < this.#connectedAt + NOTICEABLE_MS) return "";
    return this.call.blocked
      ? t("Your network blocks the call. The others cannot hear you.")
      : t("The call is connecting.");
  }
}
