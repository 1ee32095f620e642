// Finds out when a dark network is back. A browser goes on dialling for a request that was given up, ever more slowly,
// and once six do so it sends no other to that origin. WebSockets have no such limit, but many that fail delay the next.

// TCP repeats its SYN after 1, 3 and 7 s.
const LIFE_MS = 8000;

/** @type {(edge: string, signal: AbortSignal, credentials?: RequestCredentials) => Promise<unknown>} */
export const probe = (edge, signal, credentials = "same-origin") =>
  fetch(`${edge}/v1/`, { signal, credentials, mode: "no-cors", cache: "no-store" });

/** @param {string} edge */
export const servedThePage = (edge) => new URL(edge).origin === globalThis.location?.origin;

/**
 * A browser has separate slots for requests with and without cookies. This takes those that the app does not need.
 * @type {(edge: string, signal: AbortSignal) => Promise<unknown>}
 */
export const probeAside = (edge, signal) => probe(edge, signal, servedThePage(edge) ? "omit" : "include");

export class Scout {
  /** @type {AbortController | undefined} */
  #trip;
  #gotThrough;

  /** @param {() => void} gotThrough */
  constructor(gotThrough) {
    this.#gotThrough = gotThrough;
  }

  /**
   * Dials one WebSocket, unless the last was dialled within its life.
   * @param {() => Promise<string>} address
   */
  async send(address) {
    if (this.#trip) return;
    this.#trip = new AbortController();
    const { signal } = this.#trip;
    const end = setTimeout(() => this.stop(), LIFE_MS);
    signal.addEventListener("abort", () => clearTimeout(end));
    const url = await address();
    if (signal.aborted) return;
    const socket = new WebSocket(url);
    signal.addEventListener("abort", () => socket.close());
    socket.onerror = () => {};
    socket.onopen = () => {
      this.stop();
      this.#gotThrough();
    };
  }

  stop() {
    this.#trip?.abort();
    this.#trip = undefined;
  }
}
