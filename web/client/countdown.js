/** The voting time that a viewer is shown. It runs on between segments. */
export class Countdown {
  /** The battle cannot take votes just now, so its clock stands still. */
  stopped = false;
  #shownMs = 0;
  #since = 0;

  get leftMs() {
    return this.stopped ? this.#shownMs : Math.max(this.#shownMs - (performance.now() - this.#since), 0);
  }

  /**
   * A bridge is old, so it can take time away or start the clock, but neither add time nor stop it.
   * @param {import("./messages.js").Segment} segment
   * @param {number} segmentMs
   */
  set({ phase, countdown, clockStopped, bridge }, segmentMs) {
    const shownMs = phase === "voting" ? countdown * segmentMs : 0;
    this.#shownMs = bridge ? Math.min(shownMs, this.leftMs) : shownMs;
    this.stopped = clockStopped && (this.stopped || !bridge);
    this.#since = performance.now();
  }
}
