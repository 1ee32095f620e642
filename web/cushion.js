// How far the playhead stays before each arriving segment. That hides jitter, and adds to the wait for a switch.

const LEAST_S = 0.25;
// A vote that is tapped on a picture so far behind is still well within the close's grace.
const MOST_S = 1.25;
const STEP_S = 0.15;
const SHRINKS_S_PER_S = 0.02;
const FIRST_HOLD_MS = 10_000;
// A longer delay is that of wireless headphones. Only a stall shows that they are still on, so it is risked seldom.
const USUAL_DELAY_S = 0.15;
const DELAY_HOLD_MS = 80_000;
const LONGEST_HOLD_MS = 640_000;
// One hiccup can stop the picture several times.
const SAME_STALL_MS = 1000;
const CATCH_UP_ABOVE_S = 0.07;
const SLOW_DOWN_BELOW_S = 0.125;
const SKIP_ABOVE_S = 1.25;
const SKIP_AT_ONE_RATE_ABOVE_S = 0.39;

export class Cushion {
  /** What it was after the last stall. */
  #grownS = LEAST_S;
  #stalledAt = -Infinity;
  /** It begins to shrink so long after a stall. */
  #holdMs = FIRST_HOLD_MS;

  /** @param {number} now In milliseconds. */
  seconds(now) {
    const shrunkS = (SHRINKS_S_PER_S * Math.max(now - this.#stalledAt - this.#holdMs, 0)) / 1000;
    return Math.max(this.#grownS - shrunkS, LEAST_S);
  }

  /**
   * The playhead is what is being heard, so a device runs dry while it has as much in hand as its sound is delayed.
   * @param {number} now
   * @param {number} inHandS From the playhead to the end of what has come.
   */
  stalled(now, inHandS) {
    const sinceMs = now - this.#stalledAt;
    if (sinceMs < SAME_STALL_MS) return;
    const goneAfterMs = this.#holdMs + (1000 * (this.#grownS - LEAST_S)) / SHRINKS_S_PER_S;
    this.#grownS = Math.min(Math.max(this.seconds(now), inHandS) + STEP_S, MOST_S);
    this.#stalledAt = now;
    // A stall that comes back with the shrinking has a lasting cause.
    if (sinceMs > goneAfterMs + this.#holdMs) this.#holdMs = FIRST_HOLD_MS;
    else if (sinceMs > this.#holdMs) this.#holdMs = Math.min(2 * this.#holdMs, LONGEST_HOLD_MS);
    if (inHandS > USUAL_DELAY_S) this.#holdMs = Math.max(this.#holdMs, DELAY_HOLD_MS);
  }

  /**
   * The rate at which to play, or "skip" to go to the cushion's edge at once.
   * @param {number} aheadS From the playhead to the segment that has just arrived.
   * @param {number} now
   * @param {boolean} oneRate Safari stalls on every change of rate, so it only skips.
   */
  pace(aheadS, now, oneRate) {
    const spareS = aheadS - this.seconds(now);
    if (spareS > (oneRate ? SKIP_AT_ONE_RATE_ABOVE_S : SKIP_ABOVE_S)) return "skip";
    if (oneRate) return 1;
    return spareS > CATCH_UP_ABOVE_S ? 1.05 : spareS < -SLOW_DOWN_BELOW_S ? 0.97 : 1;
  }
}
