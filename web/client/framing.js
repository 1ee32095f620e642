// Divides a camera's frames into chunks. Segments can differ by a frame, and each chunk gets as many as the one that shows it.

export class Framing {
  /** By chunk. A first frame that has been named stays, since the encoder may have its keyframe already. */
  #firstFrames = new Map([[0, 0]]);
  /** How far the battle's frames are ahead of the camera's, in thousandths of a frame. */
  #phase = 0;
  /** Of a segment, in the same unit. */
  #length;

  /** @param {{segmentMs: number, fps: number}} media */
  constructor({ segmentMs, fps }) {
    this.#length = segmentMs * fps;
  }

  /**
   * @param {number} chunk
   * @param {number} index Of the segment that should show it.
   */
  align(chunk, index) {
    this.#phase = ((((index - chunk) * this.#length) % 1000) + 1000) % 1000;
  }

  /**
   * @param {number} chunk One that is not forgotten.
   * @returns {number}
   */
  firstFrame(chunk) {
    const first =
      this.#firstFrames.get(chunk) ??
      Math.max(Math.floor((chunk * this.#length + this.#phase) / 1000), this.firstFrame(chunk - 1) + 1);
    this.#firstFrames.set(chunk, first);
    return first;
  }

  /** @param {number} chunk It has been given, but may still be the one that is filmed. Earlier ones are forgotten. */
  forget(chunk) {
    this.#firstFrames.delete(chunk - 1);
  }
}
