// Plays one run in a <video>, through Media Source Extensions. It only ever appends, so a switch costs no bytes.

/** @typedef {import("./client/messages.js").Segment} Segment */

// Video in hand when a segment arrives. It hides jitter, and adds to the wait for a switch.
const BUFFER_S = 0.25;
const CATCH_UP_ABOVE_S = 0.32;
const SKIP_ABOVE_S = 1.5;
const KEPT_S = 20;
const TYPES = ['video/mp4; codecs="avc1.640020"', 'audio/mp4; codecs="mp4a.40.2"'];

// iPhones have only the managed kind.
const Managed = /** @type {typeof MediaSource | undefined} */ (Reflect.get(globalThis, "ManagedMediaSource"));
const Source = Managed ?? globalThis.MediaSource;

export const canPlay = () => TYPES.every((type) => Source?.isTypeSupported(type));

/**
 * @param {EventTarget} target
 * @param {string} name
 */
const event = (target, name) => new Promise((resolve) => target.addEventListener(name, resolve, { once: true }));

/**
 * @param {SourceBuffer} buffer
 * @param {BufferSource} bytes
 */
function append(buffer, bytes) {
  buffer.appendBuffer(bytes);
  return event(buffer, "updateend");
}

export class Screen {
  /** @type {Segment[]} */
  #segments = [];
  /** @type {number | undefined} */
  #size;
  /**
   * The index that would follow on with no gap.
   * @type {number | undefined}
   */
  #next;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #jump;
  #started = false;
  #failed = false;
  #source = new Source();
  /** Each append waits for the one before. */
  #buffers;

  /**
   * @param {HTMLVideoElement} video
   * @param {number} segmentMs
   * @param {(size?: number) => Promise<ArrayBuffer>} initSegment With no size, that of the sound.
   */
  constructor(video, segmentMs, initSegment) {
    this.video = video;
    this.period = segmentMs / 1000;
    this.initSegment = initSegment;
    video.disableRemotePlayback = true;
    video.src = URL.createObjectURL(this.#source);
    this.#buffers = event(this.#source, "sourceopen").then(() => {
      this.#source.duration = Infinity;
      return TYPES.map((type) => this.#source.addSourceBuffer(type));
    });
  }

  /** The segment on the screen, which in a stall is the last one before it. */
  get showing() {
    return this.segmentAt(this.video.currentTime);
  }

  /** @param {number} seconds On the video's clock. */
  segmentAt(seconds) {
    return this.#segments.findLast(({ index }) => index * this.period <= seconds + 1e-6);
  }

  /** The browser has refused to play, or something outside the page has paused it. */
  get needsTap() {
    return this.#started && !this.#failed && this.video.paused;
  }

  /** It takes no more segments, as after the system has taken its decoder away. */
  get broken() {
    return this.#failed || this.video.error !== null;
  }

  /** Call it from a tap. The next segment brings it back to live. */
  play() {
    this.#next = undefined;
    this.video.play().catch(() => {});
  }

  close() {
    clearTimeout(this.#jump);
    this.#failed = true;
    URL.revokeObjectURL(this.video.src);
    this.video.removeAttribute("src");
    this.video.load();
  }

  /** @param {Segment} segment Not a bridge. */
  add(segment) {
    this.#segments = [...this.#segments.slice(1 - KEPT_S / this.period), segment];
    this.#buffers = this.#buffers.then(async (buffers) => {
      await this.#append(buffers, segment).catch(() => {
        this.#failed = true;
      });
      return buffers;
    });
  }

  /**
   * @param {SourceBuffer[]} buffers
   * @param {Segment} segment
   */
  async #append([pictures, sounds], { layout, index, video, sound }) {
    if (!video || !sound || this.#failed) return;
    if (this.#size === undefined) await append(sounds, await this.initSegment());
    if (this.#size !== layout.size) {
      this.#size = layout.size;
      await append(pictures, await this.initSegment(layout.size));
    }
    await Promise.all([append(pictures, video), append(sounds, sound)]);
    if (this.#failed) return;
    this.#steer(index);
    if (index * this.period - pictures.buffered.start(0) <= 2 * KEPT_S) return;
    for (const buffer of [pictures, sounds]) {
      buffer.remove(0, index * this.period - KEPT_S);
      await event(buffer, "updateend");
    }
  }

  /**
   * Keeps the playhead a short buffer before each arriving segment.
   * @param {number} index
   */
  #steer(index) {
    const start = index * this.period;
    const ahead = start - this.video.currentTime;
    const follows = index === this.#next;
    this.#next = index + 1;
    if (!follows) {
      if (!this.#started) this.video.currentTime = start;
      clearTimeout(this.#jump);
      this.#jump = setTimeout(() => this.#goOnFrom(start), BUFFER_S * 1000);
    } else if (ahead > SKIP_ABOVE_S || (Managed && ahead > 2 * CATCH_UP_ABOVE_S)) {
      this.video.currentTime = start - BUFFER_S;
    } else if (!Managed) {
      // Safari stalls on every change of rate, so it only skips.
      this.video.playbackRate = ahead > CATCH_UP_ABOVE_S ? 1.05 : ahead < BUFFER_S / 2 ? 0.97 : 1;
    }
  }

  /** @param {number} start Of the run, or of the first segment after bridges. */
  #goOnFrom(start) {
    // After a suspension the video's clock may be there already, while its decoder still waits before the gap.
    if (this.#started) this.video.currentTime = Math.max(this.video.currentTime, start);
    else this.#start();
    this.#started = true;
  }

  /** Until the page has been tapped, most browsers play only in silence. */
  #start() {
    this.video.play().catch(({ name }) => {
      if (name !== "NotAllowedError" || this.video.muted) return;
      this.video.muted = true;
      this.#start();
    });
  }
}
