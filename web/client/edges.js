// The edges that a viewer knows, the token that opens them, and HTTP requests that any of them may answer.
import { claimsOf } from "./claims.js";
import { Dialer, Refusal } from "./dialer.js";
import { CODES, isTransient } from "./messages.js";
import { probeAside, Scout, servedThePage } from "./scout.js";

const FIRST_PAUSE_MS = 250;
const LONGEST_PAUSE_MS = 2000;
// A token that is refused sooner than this after it came was of no use.
const USEFUL_AFTER_MS = 3000;
const JWT = /^[\w-]+\.[\w-]+\.[\w-]+$/;

/** @param {string[]} urls */
const tidy = (urls) => [...new Set(urls.map((url) => url.replace(/\/+$/, "")))];
/** @param {Response} response A gateway may answer with a page for signing in. An edge's API gives no pages. */
const isPage = (response) => response.headers.get("Content-Type")?.includes("html");

export class Edges {
  /** @type {Promise<unknown> | undefined} */
  #renewal;
  /** @type {Set<() => void>} */
  #cancellations = new Set();
  #endRenewal = () => {};
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pause;
  #pauseMs = 0;
  #setAt = -Infinity;
  /** The app has been asked for a token, and has yet to give one. */
  awaitsToken = false;
  /** The token that took the place of the first, if any has. */
  newToken = "";
  /**
   * Hears of the end of each renewal, and of each new token with the one that it replaces.
   * @type {(replaced?: string) => void}
   */
  onToken = () => {};
  /**
   * Whether nothing promises the client a prompt return at that time, so that it may back off for seconds.
   * @type {(time: number) => boolean}
   */
  canWait = () => false;
  /** @type {string[]} */
  #spares = [];
  /**
   * The spares in other regions, which are not among those.
   * @type {string[]}
   */
  #abroad = [];
  /** A request of `get` was given up with no answer, and none has been answered since. */
  #hung = false;
  /** A request on the app's own connections was given up, and none of them has brought an answer since. */
  #clogged = false;
  /**
   * Attempts that wait for a sign that the network is back.
   * @type {Set<(sign?: unknown) => void>}
   */
  #held = new Set();
  #scout = new Scout(() => this.#release());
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
    this.#token = token.trim();
    this.#renew = renew;
    /** Whether the app can give a token in place of a refused one. */
    this.renewsTokens = renew !== undefined;
    this.urls = tidy(urls);
    /** The edge that last took a connection, or else the best one. */
    this.current = this.urls[0];
  }

  /** @param {{edges: string[], spares?: string[], abroad?: string[]}} directions The first edges stay known. */
  replace({ edges, spares = [], abroad = [] }) {
    this.urls = tidy([...edges, ...this.#given]);
    this.#abroad = tidy(abroad);
    this.#spares = tidy(spares).filter((spare) => !this.#abroad.includes(spare));
  }

  /**
   * Gives the next spare edge, if it is up.
   * @param {AbortSignal} signal
   */
  async trySpare(signal, abroad = false) {
    const spares = abroad ? this.#abroad : this.#spares;
    const spare = spares.shift();
    if (!spare) return;
    spares.push(spare);
    // An edge refuses this for good, and a gateway without its edge does not.
    const outcome = await this.ask(spare, "watch", signal).catch((error) => error);
    return outcome instanceof Refusal ? spare : undefined;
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

  /** The newest token, even if it has been refused. */
  get lastToken() {
    return this.#token;
  }

  /** It waits while a refused token is being replaced. */
  async token() {
    await this.#renewal;
    return this.#token;
  }

  /** @param {string} token */
  setToken(token) {
    const [old, wasRefused] = [this.#token, this.#renewal !== undefined];
    this.#token = token.trim();
    this.#setAt = performance.now();
    this.stopRenewing();
    if (this.#token !== old) this.newToken = this.#token;
    if (this.#token !== old || wasRefused) this.onToken(this.#token === old ? undefined : old);
  }

  /** From now on the first token is shown like a new one. */
  showFirstToken() {
    this.newToken = this.#token;
  }

  /** Asks the app for a token, unless that is under way, and says whether it can. If it fails, the next refusal asks again. */
  renew() {
    const renew = this.#renew;
    if (!renew || this.#renewal) return renew !== undefined;
    const renewal = new Promise((resolve) => {
      this.#endRenewal = () => resolve(undefined);
    });
    this.#renewal = renewal;
    const inVain = performance.now() - this.#setAt < USEFUL_AFTER_MS;
    this.#pauseMs = inVain ? Math.min(Math.max(2 * this.#pauseMs, FIRST_PAUSE_MS), LONGEST_PAUSE_MS) : 0;
    this.#pause = setTimeout(async () => {
      this.awaitsToken = true;
      const given = await (async () => (await renew()).trim())().catch(() => "");
      // Anything else, such as an error page, is a failure.
      if (this.#renewal === renewal) this.setToken(JWT.test(given) ? given : this.#token);
    }, this.#pauseMs);
    return true;
  }

  stopRenewing() {
    clearTimeout(this.#pause);
    this.#endRenewal();
    [this.#renewal, this.awaitsToken] = [undefined, false];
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
        this.#release();
        outcome instanceof Refusal ? reject(outcome) : resolve(outcome);
      };
      const cancel = () => finish(new Refusal({ error: "ended", message: "the viewer was closed" }));
      /** @type {Dialer<Response>} */
      const dialer = new Dialer({
        edges: () => this.urls,
        trySpare: (signal, abroad) => this.trySpare(signal, abroad),
        attempt: (edge, signal, renewTurn) => this.attempt(edge, path, signal, renewTurn),
        pace: (dialledAt) => (this.canWait(dialledAt) ? "patient" : "usual"),
        needsWholeLives: true,
        won: finish,
        refused: finish,
      });
      this.#cancellations.add(cancel);
      dialer.start(this.current);
    });
  }

  /**
   * Once a request has hung, the next ones wait for a sign of life, or they would take all of the origin's slots.
   * @param {string} edge
   * @param {string} path
   * @param {AbortSignal} signal
   * @param {() => void} renewTurn
   * @param {RequestInit} [change] For a request that is not a GET.
   */
  async attempt(edge, path, signal, renewTurn = () => {}, change = undefined) {
    if (this.#hung) {
      await this.#signOfLife(edge, signal);
      signal.throwIfAborted();
      renewTurn();
    }
    const noteHang = () => {
      this.#hung = true;
    };
    signal.addEventListener("abort", noteHang);
    const answer = this.ask(edge, path, signal, change);
    const response = await answer.finally(() => signal.removeEventListener("abort", noteHang));
    this.#release();
    return response;
  }

  /**
   * Waits until a probe of that edge has ended, or something else has got through.
   * @param {string} edge
   * @param {AbortSignal} signal
   */
  async #signOfLife(edge, signal) {
    let go = (/** @type {unknown} */ _sign) => {};
    await new Promise((resolve) => {
      go = resolve;
      this.#held.add(go);
      probeAside(edge, signal).then(go, go);
    });
    this.#held.delete(go);
    if (signal.aborted && this.#hung) this.#scout.send(() => this.socketUrl(edge, "watch"));
  }

  #release() {
    this.#hung = false;
    this.#scout.stop();
    for (const go of this.#held) go();
  }

  /**
   * @param {string} edge
   * @param {string} path Below /v1/.
   * @param {string} [token] One to use without waiting for a renewal.
   */
  async socketUrl(edge, path, token) {
    return `${edge.replace(/^http/, "ws")}/v1/${path}?token=${token ?? (await this.token())}`;
  }

  /**
   * One request to one edge, with its whole body.
   * @param {string} edge
   * @param {string} path
   * @param {AbortSignal} signal
   * @param {RequestInit} [change] For a request that is not a GET.
   */
  async ask(edge, path, signal, change) {
    const token = await this.token();
    const url = `${edge}/v1/${path}${path.includes("?") ? "&" : "?"}token=${token}`;
    const response = await (change ? fetch(url, { ...change, signal }) : this.#fetch(url, signal));
    if (response.ok) {
      const bytes = await response.arrayBuffer();
      if (isPage(response)) throw new Error("no edge answered");
      return new Response(bytes, response);
    }
    const body = await response.json();
    // A gateway's errors may look like an edge's.
    const busy = response.status >= 500 || response.status === 429;
    if (!CODES.includes(body.error) || busy !== isTransient(body.error)) throw new Error("no edge answered");
    const ofOldToken = token !== this.#token && ["unauthorized", "forbidden"].includes(body.error);
    if (ofOldToken) throw new Error("the token has been replaced");
    if (body.error !== "unauthorized" || !this.#renew) throw new Refusal(body);
    this.renew();
    throw new Error("the token is being replaced");
  }

  /**
   * With HTTP/2 all requests share a connection, which waits for TCP's back-off after an outage. So a copy then takes
   * the probes' connection. Only an edge's success counts, since a gateway may demand the cookies that it lacks.
   * @param {string} url
   * @param {AbortSignal} signal
   * @returns {Promise<Response>}
   */
  #fetch(url, signal) {
    return new Promise((resolve, reject) => {
      fetch(url, { signal }).then(
        (response) => {
          this.#clogged = false;
          resolve(response);
        },
        (error) => {
          this.#clogged ||= signal.aborted;
          reject(error);
        },
      );
      if (!this.#clogged || !servedThePage(url)) return;
      fetch(url, { signal, credentials: "omit", cache: "no-store", redirect: "error" }).then(
        (response) => response.ok && !isPage(response) && resolve(response),
        () => {},
      );
    });
  }

  close() {
    for (const cancel of this.#cancellations) cancel();
    this.#release();
    this.stopRenewing();
  }
}
