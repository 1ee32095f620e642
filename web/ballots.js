// What became of a page's votes, in whichever battle they were cast.

// A vote's answer that is later than this is worth a word.
const NOTICEABLE_MS = 500;
// Bad news stays for at least so long on the screen, whatever follows it.
const READ_IN_MS = 5000;

/** @param {number} count */
const votes = (count) => `${count} ${count === 1 ? "vote" : "votes"}`;

export class Ballots {
  lastTapAt = -Infinity;
  /** @type {Set<{at: number}>} */
  #open = new Set();
  #missed = 0;
  #doubtful = 0;
  /** When the bad news was first drawn as it is now. */
  #drawnAt = Infinity;
  /** A vote has counted or a battle has begun since. */
  #outdated = false;

  /**
   * Gives whether the vote counted.
   * @param {Promise<{verdict: string}>} answer
   */
  async follow(answer) {
    this.lastTapAt = performance.now();
    const open = { at: this.lastTapAt };
    this.#open.add(open);
    const { verdict } = await answer;
    this.#open.delete(open);
    const counted = verdict === "counted" || verdict === "already_counted";
    this.#outdated = counted;
    if (counted) return true;
    if (verdict === "retry" || verdict === "expired") this.#doubtful++;
    else this.#missed++;
    this.#drawnAt = Infinity;
    return false;
  }

  /** The next battle has begun. */
  moveOn() {
    this.#outdated = true;
  }

  /** The words to draw now, if any vote is late or has not counted. */
  draw() {
    const now = performance.now();
    if (this.#outdated && now - this.#drawnAt > READ_IN_MS) [this.#missed, this.#doubtful] = [0, 0];
    this.#drawnAt = Math.min(this.#drawnAt, now);
    const [open, late] = [this.#open.size, [...this.#open].some(({ at }) => now - at > NOTICEABLE_MS)];
    const words = [
      this.#missed > 0 && `${votes(this.#missed)} did not count.`,
      this.#doubtful > 0 && `${votes(this.#doubtful)} may not have counted.`,
      late && `${votes(open)} ${open === 1 ? "is" : "are"} waiting.`,
    ];
    return words.filter(Boolean).join(" ");
  }
}
