// Tells a viewer's edge what the viewer has got. It lasts for one connection.
import { encodeReport } from "./messages.js";

// A live edge has sent a segment or a Hold before the segment is this late.
const REPORT_AFTER_MS = 150;
const AFTER_TAP_MS = 50;

export class Reporter {
  #count = 0;
  #arrivedAt = 0;
  /** Of the next segment. */
  #dueAt = Infinity;
  #periodMs = 0;
  /** A segment has been late, and none since has been on time. */
  #behind = false;
  /** No Hold has been answered since the last segment. */
  #answersHold = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #wait;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #repeat;
  #connection;

  /** @param {{terms: {voteGapMs: number, reportEvery?: number, reportWaits?: boolean}, send: (message: Uint8Array<ArrayBuffer>) => void}} connection */
  constructor(connection) {
    this.#connection = connection;
  }

  /** @param {ReturnType<typeof import("./messages.js").decode>} message Any of the first connection's. */
  heard(message) {
    const now = performance.now();
    if (message.type === "joined") {
      const first = this.#periodMs === 0;
      this.#periodMs = message.media.segmentMs;
      this.rest();
      if (!first) return;
      // This one shows the edge the round trip.
      this.#arrivedAt = now;
      this.#report();
    } else if (message.type === "segment") {
      this.#count = (this.#count + 1) % 256;
      this.#arrivedAt = now;
      this.#answersHold = true;
      const { reportEvery = 0, reportWaits } = this.#connection.terms;
      const late = now >= this.#dueAt + REPORT_AFTER_MS;
      // A whole audience is late once after an outage, which its edge has seen for itself.
      const wanted = (late && (this.#behind || reportWaits)) || this.#count % reportEvery === 0;
      this.#behind = late || (this.#behind && now > this.#dueAt);
      // Lateness adds up.
      this.#expectAfter(late || wanted ? now : Math.min(now, this.#dueAt));
      if (wanted) this.#report();
    } else if (message.type === "hold") {
      if (this.#dueAt < Infinity) this.#expectAfter(now);
      // The edge may be waiting for a report that was lost, or that it had not asked for.
      if (this.#connection.terms.reportEvery !== 1 || !this.#answersHold) return;
      this.#answersHold = false;
      this.#report();
    }
  }

  /**
   * On a troubled path, TCP resends a lost tap far sooner if another packet follows it. That waits for a burst of
   * losses to end. An edge that pools votes is short of packets.
   */
  tapped() {
    const { reportEvery, voteGapMs } = this.#connection.terms;
    if (reportEvery !== 1 || voteGapMs > 0 || this.#dueAt === Infinity) return;
    clearTimeout(this.#repeat);
    this.#repeat = setTimeout(() => this.#report(), AFTER_TAP_MS);
  }

  /** No segment is expected for now. */
  rest() {
    this.#dueAt = Infinity;
    clearTimeout(this.#repeat);
    clearTimeout(this.#wait);
  }

  /** @param {number} lastAt */
  #expectAfter(lastAt) {
    this.#dueAt = lastAt + this.#periodMs;
    clearTimeout(this.#wait);
    if (!this.#connection.terms.reportWaits) return;
    this.#wait = setTimeout(() => this.#report(), this.#dueAt + REPORT_AFTER_MS - performance.now());
  }

  #report() {
    clearTimeout(this.#repeat);
    if (!this.#connection.terms.reportEvery) return;
    this.#connection.send(encodeReport(this.#count, this.#arrivedAt, performance.now() - this.#arrivedAt));
  }
}
