// Brings a camera's chunks in step with the battle's cuts. Its samples are its clock, so chunks end later when some are
// left out. That shortens pauses, or else plays the sound a quarter of a percent fast.

// 40 dB below full scale.
const QUIET = 0.01;
// A shorter pause may be part of a word.
const PAUSE_S = 0.06;
// An answer may be for a chunk from before the last move.
const SETTLED_S = 2;

export class Stepping {
  // All in samples.
  #owed = 0;
  #quiet = 0;
  #sinceMove = Infinity;
  #rate;

  /** @param {number} rate Samples a second. */
  constructor(rate) {
    this.#rate = rate;
  }

  /** @param {number} spareMs Of a chunk's answer. */
  advise(spareMs) {
    const spare = Math.floor((spareMs * this.#rate) / 1000);
    this.#owed = this.#sinceMove >= SETTLED_S * this.#rate ? spare : Math.min(this.#owed, spare);
  }

  /**
   * Gives what is to be sent of a few hundred samples, which may be nothing.
   * @param {Float32Array<ArrayBuffer>} block
   */
  shorten(block) {
    this.#quiet = block.every((sample) => Math.abs(sample) < QUIET) ? this.#quiet + block.length : 0;
    this.#sinceMove = this.#owed > 0 ? 0 : this.#sinceMove + block.length;
    if (this.#owed === 0) return block;
    const left = block.length - (this.#quiet > PAUSE_S * this.#rate ? Math.min(this.#owed, block.length) : 1);
    this.#owed -= block.length - left;
    return block.slice(0, left).map((sample, i) => sample + ((block[i + 1] - sample) * i) / left);
  }
}
