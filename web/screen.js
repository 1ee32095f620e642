// Plays one run in a <video>, through Media Source Extensions. It only ever appends, so a switch costs no bytes.

/** @typedef {import("./client/messages.js").Segment} Segment */

// Video in hand when a segment arrives. It hides jitter, and adds to the wait for a switch.
const BUFFER_S = 0.25;
const CATCH_UP_ABOVE_S = 0.32;
const SKIP_ABOVE_S = 1.5;
const KEPT_SEGMENTS = 40;
const TYPE = 'video/mp4; codecs="avc1.640020"';

// iPhones have only the managed kind.
const Managed = /** @type {typeof MediaSource | undefined} */ (Reflect.get(globalThis, "ManagedMediaSource"));
const Source = Managed ?? globalThis.MediaSource;

export const canPlay = () => Source?.isTypeSupported(TYPE) ?? false;

/**
 * @param {EventTarget} target
 * @param {string} name
 */
const event = (target, name) => new Promise((resolve) => target.addEventListener(name, resolve, { once: true }));

export class Screen {
  /** @type {Map<number, Segment>} */
  #segments = new Map();
  /** @type {number | undefined} */
  #size;
  #source = new Source();
  /** Each append waits for the one before. */
  #buffer;

  /**
   * @param {HTMLVideoElement} video
   * @param {number} segmentMs
   * @param {(size: number) => Promise<ArrayBuffer>} initSegment
   */
  constructor(video, segmentMs, initSegment) {
    this.video = video;
    this.period = segmentMs / 1000;
    this.initSegment = initSegment;
    URL.revokeObjectURL(video.src);
    video.disableRemotePlayback = true;
    video.src = URL.createObjectURL(this.#source);
    this.#buffer = event(this.#source, "sourceopen").then(() => {
      this.#source.duration = Infinity;
      return this.#source.addSourceBuffer(TYPE);
    });
  }

  /** The segment on the screen. */
  get showing() {
    return this.#segments.get(Math.floor(this.video.currentTime / this.period + 1e-6));
  }

  /** @param {Segment} segment */
  add(segment) {
    this.#segments.set(segment.index, segment);
    this.#segments.delete(segment.index - KEPT_SEGMENTS);
    this.#buffer = this.#buffer.then(async (buffer) => {
      await this.#append(buffer, segment);
      return buffer;
    });
    return this.#buffer;
  }

  /**
   * @param {SourceBuffer} buffer
   * @param {Segment} segment
   */
  async #append(buffer, { layout, index, video }) {
    if (!video || this.#source.readyState !== "open") return;
    const first = this.#size === undefined;
    if (this.#size !== layout.size) {
      this.#size = layout.size;
      buffer.appendBuffer(await this.initSegment(layout.size));
      await event(buffer, "updateend");
    }
    buffer.appendBuffer(video);
    await event(buffer, "updateend");
    this.#steer(index * this.period, first);
    if (index % KEPT_SEGMENTS === 0 && index > KEPT_SEGMENTS) {
      buffer.remove(0, (index - KEPT_SEGMENTS) * this.period);
      await event(buffer, "updateend");
    }
  }

  /**
   * Keeps the playhead a short buffer before each arriving segment.
   * @param {number} start
   * @param {boolean} first
   */
  #steer(start, first) {
    const ahead = start - this.video.currentTime;
    if (first) {
      this.video.currentTime = start;
      setTimeout(() => this.video.play().catch(() => (this.video.controls = true)), BUFFER_S * 1000);
    } else if (ahead > SKIP_ABOVE_S || (Managed && ahead > 2 * CATCH_UP_ABOVE_S)) {
      this.video.currentTime = start - BUFFER_S;
    } else if (!Managed) {
      // Safari stalls on every change of rate, so it only skips.
      this.video.playbackRate = ahead > CATCH_UP_ABOVE_S ? 1.05 : ahead < BUFFER_S / 2 ? 0.97 : 1;
    }
  }
}
