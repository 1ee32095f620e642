// The edges that a viewer knows, the token that opens them, and HTTP requests that any of them may answer.
import { claimsOf } from "./claims.js";
import { Dialer, Refusal } from "./dialer.js";

/** @param {string[]} urls */
const tidy = (urls) => [...new Set(urls.map((url) => url.replace(/\/+$/, "")))];

export class Edges {
  /** @type {Promise<unknown> | undefined} */
  #renewal;
  /** @type {Set<() => void>} */
  #cancellations = new Set();
  #endRenewal = () => {};
  /** The token that took the place of the first, if any has. */
  newToken = "";
  /** Hears of each such token. */
  onToken = () => {};
  #given;
  #token;
  #renew;

  /**
   * @param {string[]} urls The best first.
   * @param {string} token
   * @param {() => Promise<string>} [renew] Gives a token in place of one that was refused.
   */
  constructor(urls, token, renew) {
    this.#given = urls;
    this.#token = token;
    this.#renew = renew;
    this.urls = tidy(urls);
    /** The edge that last took a connection, or else the best one. */
    this.current = this.urls[0];
  }

  /** @param {string[]} urls The best first. The edges that were given at the start stay known. */
  replace(urls) {
    this.urls = tidy([...urls, ...this.#given]);
  }

  /** @param {string[]} urls */
  add(urls) {
    this.urls = tidy([...urls, ...this.urls]);
    return tidy(urls);
  }

  /** By this device's clock, which may be wrong. */
  get tokenLooksExpired() {
    return (claimsOf(this.#token).exp ?? Infinity) * 1000 <= Date.now();
  }

  /** It waits while a refused token is being replaced. */
  async token() {
    await this.#renewal;
    return this.#token;
  }

  /** @param {string} token */
  setToken(token) {
    const changed = token !== this.#token;
    this.#token = token;
    this.#endRenewal();
    this.#renewal = undefined;
    if (!changed) return;
    this.newToken = token;
    this.onToken();
  }

  /** Asks the app for a token, unless that is under way. If it fails, the next refusal asks again. */
  renew() {
    if (!this.#renew || this.#renewal) return;
    const renewal = new Promise((resolve) => {
      this.#endRenewal = () => resolve(undefined);
    });
    this.#renewal = renewal;
    Promise.resolve()
      .then(this.#renew)
      .catch(() => this.#token)
      .then((token) => this.#renewal === renewal && this.setToken(token));
  }

  /**
   * Tries until some edge gives a lasting answer. It rejects only with a Refusal.
   * @param {string} path Below /v1/.
   * @returns {Promise<Response>}
   */
  get(path) {
    return new Promise((resolve, reject) => {
      const finish = (/** @type {Response | Refusal} */ outcome) => {
        this.#cancellations.delete(cancel);
        dialer.stop();
        outcome instanceof Refusal ? reject(outcome) : resolve(outcome);
      };
      const cancel = () => finish(new Refusal({ error: "ended", message: "the viewer was closed" }));
      /** @type {Dialer<Response>} */
      const dialer = new Dialer({
        edges: () => this.urls,
        attempt: (edge, signal) => this.ask(edge, path, signal),
        won: finish,
        refused: finish,
      });
      this.#cancellations.add(cancel);
      dialer.start(this.current);
    });
  }

  /**
   * One request to one edge, with its whole body.
   * @param {string} edge
   * @param {string} path
   * @param {AbortSignal} signal
   */
  async ask(edge, path, signal) {
    const token = await this.token();
    const response = await fetch(`${edge}/v1/${path}?token=${token}`, { signal });
    if (response.ok) return new Response(await response.arrayBuffer(), response);
    const body = await response.json();
    if (typeof body.error !== "string" || typeof body.message !== "string") throw new Error("no edge answered");
    if (body.error !== "unauthorized" || !this.#renew) throw new Refusal(body);
    if (token === this.#token) this.renew();
    throw new Error("the token is being replaced");
  }

  close() {
    for (const cancel of this.#cancellations) cancel();
  }
}
