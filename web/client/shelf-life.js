const FRESH_BAR_MS = 3000;

/**
 * Until when a run's pictures have a fresh bar. An edge says so for the first after each Join, and the later ones follow
 * by their cuts. If a clock makes that too early, the next Join mends it.
 */
export class ShelfLife {
  /** @type {number | undefined} */
  #told;
  /** @type {{until: number, cutMs: number, index: number} | undefined} */
  #anchor;

  /** @param {number} until For the picture that comes next. */
  tell(until) {
    this.#told = until;
  }

  /**
   * Call it for each picture, as it arrives.
   * @param {number} now On a clock that counts sleep.
   * @param {import("./messages.js").Segment} segment
   * @param {number} segmentMs
   */
  isOver(now, { index, cutMs }, segmentMs) {
    const anchor = this.#anchor;
    // The stage's clock may be set back, and a cut may be almost a period late.
    let until = anchor
      ? anchor.until + Math.max(cutMs - anchor.cutMs, (index - anchor.index - 1) * segmentMs, 0)
      : -Infinity;
    // No picture comes before its cut, so the stage's clock has been set forward.
    const latest = now + FRESH_BAR_MS;
    if (this.#told !== undefined || until > latest) {
      until = Math.min(Math.max(until, this.#told ?? -Infinity), latest);
      [this.#anchor, this.#told] = [{ until, cutMs, index }, undefined];
    }
    return this.#anchor !== undefined && now > until;
  }
}
