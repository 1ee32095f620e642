// Spreads a chunk over time, so that the host's call does not wait behind it on her uplink. On an uplink that takes a chunk at
// once, it spreads nothing, so viewers wait no longer than they must.

const PART_EVERY_MS = 8;
// An answer that is so much later than the round trip shows that the chunk has met a queue.
const QUEUED_MS = 25;
// A stall elsewhere looks the same, so one answer slows it by no more than this.
const MOST_SLOWING_MS = 80;
// With each chunk that meets no queue.
const SPEEDING = 1.01;

export class Pacer {
  #bytesPerMs = Infinity;
  /** @type {{rest: Uint8Array, send: (part: Uint8Array, isLast: boolean) => void} | undefined} */
  #chunk;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * @param {Uint8Array} bytes
   * @param {number} longestMs With 0 they go at once.
   * @param {(part: Uint8Array, isLast: boolean) => void} send
   */
  send(bytes, longestMs, send) {
    this.flush();
    this.#chunk = { rest: bytes, send };
    const spreadMs = Math.min(bytes.length / this.#bytesPerMs, longestMs);
    const began = performance.now();
    const step = () => {
      const share = (performance.now() - began + PART_EVERY_MS) / spreadMs;
      if (!this.#chunk || share >= 1) return this.flush();
      const { rest } = this.#chunk;
      const due = Math.floor(share * bytes.length) - (bytes.length - rest.length);
      this.#chunk.rest = rest.subarray(due);
      send(rest.subarray(0, due), false);
      this.#timer = setTimeout(step, PART_EVERY_MS);
    };
    step();
  }

  /** Sends the rest of the chunk at once. */
  flush() {
    const chunk = this.#chunk;
    this.drop();
    chunk?.send(chunk.rest, true);
  }

  drop() {
    clearTimeout(this.#timer);
    this.#chunk = undefined;
  }

  /**
   * @param {number} bytes Of a chunk that has been answered.
   * @param {number} spreadMs From its first part to its last.
   * @param {number} lateMs From then to the answer, without the round trip.
   */
  learn(bytes, spreadMs, lateMs) {
    if (lateMs < QUEUED_MS) this.#bytesPerMs *= SPEEDING;
    else this.#bytesPerMs = Math.min(this.#bytesPerMs, bytes / (spreadMs + Math.min(lateMs, MOST_SLOWING_MS)));
  }
}
