// The host's other devices in her battle, and her choice among them.
import { knownEdges } from "./known-edges.js";
import { t } from "./words.js";

const TIME_LIMIT_MS = 4000;
const FAILURE_SHOWN_MS = 4000;

/** Each call without an answer leaves the next to another edge. */
let failures = 0;

/**
 * @typedef {{id: string, kind: string, state: "live" | "spare" | "off"}} Device
 * @typedef {{devices?: Device[], error?: string, removed?: boolean, next?: string | null, tag?: string}} Answer
 */

/**
 * One call about her devices. Its answer is empty if no edge gave one.
 * @param {{battle: string, host: string, token: string}} seat
 * @param {RequestInit} [change]
 * @returns {Promise<Answer>}
 */
export async function callOnDevices({ battle, host, token }, change) {
  const edge = knownEdges.urls[failures % knownEdges.urls.length].replace(/\/$/, "");
  const path = `v1/battles/${battle}/hosts/${encodeURIComponent(host)}/${change ? "live-device" : "devices"}`;
  try {
    const signal = AbortSignal.timeout(TIME_LIMIT_MS);
    const response = await fetch(`${edge}/${path}?token=${token}`, { cache: "no-store", signal, ...change });
    return { ...(await response.json()), tag: response.headers.get("ETag") ?? "" };
  } catch {
    failures++;
    return {};
  }
}

export class OtherDevices {
  #failure = { words: "", at: -Infinity };
  /** @type {Device[]} */
  #devices = [];
  #tag = "";
  #knownUntil = -Infinity;
  #askedAt = -Infinity;
  #everyMs = 0;
  /** Only the answer to the newest call counts. */
  #calls = 0;
  #waits = false;
  #seat = { battle: "", host: "", token: "" };
  #ownId = "";

  /** Nothing while no recent answer is at hand, since the page must then claim nothing of them. */
  get all() {
    return performance.now() < this.#knownUntil ? this.#devices.filter(({ id }) => id !== this.#ownId) : undefined;
  }

  /** Why a choice of hers has just failed, if one has. */
  get trouble() {
    return performance.now() < this.#failure.at + FAILURE_SHOWN_MS ? this.#failure.words : "";
  }

  /**
   * Call it for every frame, so that a hidden page asks nothing.
   * @param {{battle: string, host: string, token: string}} seat With no battle if she has none.
   * @param {number} everyMs
   */
  follow(seat, everyMs) {
    if (seat.battle !== this.#seat.battle || seat.host !== this.#seat.host) this.assume(undefined);
    [this.#seat, this.#everyMs] = [seat, everyMs];
    if (seat.battle && !this.#waits && performance.now() > this.#askedAt + everyMs) this.#call();
  }

  /** @param {number} since Of this page's own feed, which is not among them. */
  leaveOut(since) {
    this.#ownId = `app-${since}`;
  }

  /** @param {Device[] | undefined} devices What the page knows by itself, until the next answer. */
  assume(devices) {
    this.#calls++;
    [this.#waits, this.#askedAt] = [false, -Infinity];
    [this.#devices, this.#knownUntil] = [devices ?? [], devices ? performance.now() + TIME_LIMIT_MS : -Infinity];
  }

  /** @param {string} [id] The encoder that is to be live. Without one, all her devices go off the air. */
  async pick(id) {
    const change = id ? { method: "PUT", body: JSON.stringify({ id }) } : { method: "DELETE" };
    const { devices, error } = await this.#call({ ...change, headers: { "If-Match": this.#tag } });
    if (devices) return;
    const hasChanged = error === "precondition_failed" || error === "conflict";
    const words = hasChanged ? t("Your devices have changed. Try again.") : t("That may not have got through.");
    [this.#failure, this.#askedAt] = [{ words, at: performance.now() }, -Infinity];
  }

  /** @param {RequestInit} [change] */
  async #call(change) {
    const call = ++this.#calls;
    [this.#waits, this.#askedAt] = [true, performance.now()];
    const answer = await callOnDevices(this.#seat, change);
    if (call !== this.#calls) return answer;
    this.#waits = false;
    if (!answer.devices) return answer;
    [this.#devices, this.#tag] = [answer.devices, answer.tag ?? ""];
    this.#knownUntil = this.#askedAt + this.#everyMs + TIME_LIMIT_MS;
    return answer;
  }
}
