// Decides which of a camera's chunks begin with a keyframe. If the battle takes streams, the others follow the chunk before.

const GROUP_MS = 2000;

export class Keyframes {
  #takesStreams;
  /** The chunks from one to the next. */
  #group;
  #last = -Infinity;
  /** A frame has been lost since the last chunk that began with one. */
  #broken = true;

  /** @param {{segmentMs: number, takesStreams: boolean}} media */
  constructor({ segmentMs, takesStreams }) {
    this.#takesStreams = takesStreams;
    this.#group = takesStreams ? Math.floor(GROUP_MS / segmentMs) : 1;
  }

  /** For the next chunk that is filmed. */
  ask() {
    this.#last = -Infinity;
  }

  /** The battle lacks a frame that later ones need. */
  noteLoss() {
    this.#broken = true;
    this.ask();
  }

  /**
   * Whether that chunk, whose filming begins, is to get one.
   * @param {number} chunk
   */
  take(chunk) {
    if (chunk < this.#last + this.#group) return false;
    this.#last = chunk;
    return true;
  }

  /**
   * Takes each filmed chunk in order, and says whether the battle can use it.
   * @param {boolean[]} keys Which of its frames are keyframes.
   */
  admits(keys) {
    if (keys[0]) this.#broken = false;
    return keys.length > 0 && !this.#broken && (keys[0] || this.#takesStreams);
  }

  /** @param {boolean[]} keys */
  linkOf(keys) {
    return this.#takesStreams ? { follows: !keys[0], hasKey: keys.includes(true) } : undefined;
  }
}
