// The voting time on a viewer's screen. The picture's clock is behind the client's countdown by the player's cushion.

// A vote that is tapped so long after the countdown's zero is still well within the close's grace.
const MOST_BEHIND_MS = 2000;

export class ScreenClock {
  #zeroAt = -Infinity;

  /**
   * Call it for each segment.
   * @param {number} now By a clock that runs on while the phone sleeps.
   * @param {number} countdownMs The client's.
   * @param {boolean} voting Or else a vote cannot count, whatever the picture shows.
   */
  set(now, countdownMs, voting) {
    if (!voting) this.#zeroAt = -Infinity;
    else this.#zeroAt = countdownMs > 0 ? now + countdownMs : Math.min(this.#zeroAt, now);
  }

  /**
   * @param {number} now
   * @param {number} countdownMs
   * @param {number} pictureMs What a picture that plays shows. One that stands still shows none.
   */
  leftMs(now, countdownMs, pictureMs) {
    return Math.max(countdownMs, Math.min(pictureMs, this.#zeroAt + MOST_BEHIND_MS - now));
  }
}
