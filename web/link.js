// The token in a page's address, which all that the page does shares.
import { claimsOf } from "./client/claims.js";
import { t } from "./words.js";

const LONGEST_WAIT_MS = 30_000;
// Edges take a token a minute early.
const TAKEN_EARLY_MS = 59_000;

export class Link {
  #token = "";
  /** The last token that an edge has taken. */
  worked = "";
  /** @type {((nothing?: unknown) => void)[]} */
  #waiting = [];

  get token() {
    return this.#token;
  }

  set token(token) {
    if (token === this.#token) return;
    this.#token = token;
    for (const resolve of this.#waiting.splice(0)) resolve();
  }

  /** Why the edges refuse it. */
  get trouble() {
    const { exp, nbf = 0 } = claimsOf(this.#token);
    if (!exp || !/^[^.]+\.[^.]+\.[^.]{43}$/.test(this.#token))
      return t("This link is incomplete. Open the whole link.");
    if (this.worked === this.#token || exp * 1000 <= Date.now())
      return t("This link has expired. Open a new one to go on.");
    if (nbf * 1000 > Date.now()) return t("This link is not valid yet. The battle will open here when it is.");
    return t("This link is not valid. Open a new one to go on.");
  }

  /** @param {string} refused Gives the address's token once it is another, or may have become valid. */
  async insteadOf(refused) {
    if (refused !== this.#token) return this.#token;
    await new Promise((resolve) => {
      this.#waiting.push(resolve);
      const earlyMs = (claimsOf(refused).nbf ?? 0) * 1000 - Date.now();
      const waitMs = earlyMs > TAKEN_EARLY_MS ? earlyMs - TAKEN_EARLY_MS : earlyMs;
      if (waitMs > 0) setTimeout(resolve, Math.min(waitMs, LONGEST_WAIT_MS));
    });
    return this.#token;
  }
}
