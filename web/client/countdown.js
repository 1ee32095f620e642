// The two clocks of a page can differ by this much without a sleep, where a browser blurs them.
const LEAST_SLEEP_MS = 250;
// The viewer's clock may run fast.
const DRIFT = 0.01;
// What was on its way to a sleeping phone comes in a burst, and bridges follow. Pictures that keep coming for so long
// are live.
const LIVE_AFTER_MS = 900;

/**
 * The voting time that a viewer is shown. It runs on from when the last segment was due, so neither a late picture nor
 * a missing one shows time that the battle does not have.
 */
export class Countdown {
  #shownMs = 0;
  #heldMs = 0;
  #dueAt = Infinity;
  #cutMs = 0;
  #sleptMs = 0;
  /** Of that, what may have been only a step of the wall clock. */
  #doubtfulMs = 0;
  /**
   * The first picture since then, and since the last bridge.
   * @type {{at: number, cutMs: number} | undefined}
   */
  #firstPicture;
  #wallAheadMs = Date.now() - performance.now();

  /** False until the run's first segment. `leftMs` is 0 until then, though the battle may have time left. */
  get known() {
    return this.#dueAt < Infinity;
  }

  /** Since the last segment was due. */
  get behindMs() {
    return this.now() - this.#dueAt;
  }

  get leftMs() {
    return Math.max(this.#shownMs - Math.max(this.now() - this.#dueAt - this.#heldMs, 0), 0);
  }

  /** The battle cannot take votes just now, and its segments keep setting the clock back. */
  get stopped() {
    return this.#heldMs > 0 && this.#shownMs - this.leftMs < 2 * this.#heldMs;
  }

  /**
   * How long ago the next segment, which arrives now, was due.
   * @param {import("./messages.js").Segment} segment
   * @param {number} segmentMs
   */
  lateMs({ cutMs }, segmentMs) {
    // The stage's clock may be set back.
    const apartMs = Math.max(cutMs - this.#cutMs, segmentMs);
    return Math.max(this.now() - (this.#dueAt + apartMs + DRIFT * segmentMs), 0);
  }

  /**
   * @param {import("./messages.js").Segment} segment
   * @param {number} segmentMs
   */
  set(segment, segmentMs) {
    const { phase, cutMs, countdown, clockStopped } = segment;
    const lateMs = this.lateMs(segment, segmentMs);
    this.#dueAt = this.now() - Math.max(lateMs - this.#steppedMs(segment), 0);
    this.#cutMs = cutMs;
    this.#shownMs = phase === "voting" ? countdown * segmentMs : 0;
    this.#heldMs = clockStopped ? segmentMs : 0;
  }

  /**
   * The time that was taken for sleep, once the picture has shown that it was none.
   * @param {import("./messages.js").Segment} segment
   */
  #steppedMs({ bridge, cutMs }) {
    // A bridge follows an outage as well as a sleep, and so shows neither.
    this.#firstPicture = bridge ? undefined : (this.#firstPicture ?? { at: performance.now(), cutMs });
    const first = this.#firstPicture;
    if (!first || Math.min(performance.now() - first.at, cutMs - first.cutMs) <= LIVE_AFTER_MS) return 0;
    const stepMs = this.#doubtfulMs;
    this.#doubtfulMs = 0;
    return stepMs;
  }

  /** performance.now() stops while a phone sleeps, and Date.now() can be set back. This does neither. */
  now() {
    const wallAheadMs = Date.now() - performance.now();
    const jumpMs = wallAheadMs - this.#wallAheadMs;
    if (jumpMs > LEAST_SLEEP_MS) {
      this.#sleptMs += jumpMs;
      this.#doubtfulMs += jumpMs;
      this.#firstPicture = undefined;
    }
    this.#wallAheadMs = wallAheadMs;
    return performance.now() + this.#sleptMs;
  }
}
