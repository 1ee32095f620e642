// Plays one run in a <video>, through Media Source Extensions. It only ever appends, so a switch costs no bytes.
import { Cushion } from "./cushion.js";

/** @typedef {import("./client/messages.js").Segment} Segment */

const KEPT_S = 20;
const TYPES = ['video/mp4; codecs="avc1.640020"', 'audio/mp4; codecs="mp4a.40.2"'];

// iPhones have only the managed kind.
const Managed = /** @type {typeof MediaSource | undefined} */ (Reflect.get(window, "ManagedMediaSource"));
const Source = Managed ?? window.MediaSource;

/** It also asks for the newest things that the pages use, in their scripts and in their style. */
export const canPlay = () =>
  TYPES.every((type) => Source?.isTypeSupported(type)) &&
  "findLast" in Array.prototype &&
  "timeout" in AbortSignal &&
  "ariaLabel" in Element.prototype &&
  CSS.supports("(height: 1dvh) and (width: 1cqw) and selector(:has(a))");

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
  /** Where the last jump went. */
  #landedAt = 0;
  /** The index at which the video's clock has its zero. */
  #firstIndex = 0;
  #still = false;
  #started = false;
  #failed = false;
  #source = new Source();
  /** Each append waits for the one before. */
  #buffers;

  /**
   * @param {HTMLVideoElement} video
   * @param {number} segmentMs
   * @param {(size?: number) => Promise<ArrayBuffer>} initSegment With no size, that of the sound.
   * @param {Cushion} cushion The last screen's, since the device and its link stay the same.
   */
  constructor(video, segmentMs, initSegment, cushion = new Cushion()) {
    this.cushion = cushion;
    this.video = video;
    this.period = segmentMs / 1000;
    this.initSegment = initSegment;
    video.disableRemotePlayback = true;
    video.onwaiting = () => this.#noteWait();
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
    return this.#segments.findLast(({ index }) => this.#startOf(index) <= seconds + 1e-6);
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
    this.video.onwaiting = null;
    URL.revokeObjectURL(this.video.src);
    this.video.removeAttribute("src");
    this.video.load();
  }

  /** @param {Segment} segment Not a bridge. */
  add(segment) {
    this.#segments = [...this.#segments.slice(1 - KEPT_S / this.period), segment];
    this.#inTurn(async (buffers) => {
      if (this.#awaitsRun) await this.#makeWay(buffers, segment.index);
      if (!(await this.#append(buffers, segment))) return;
      this.#steer(segment.index);
      const start = this.#startOf(segment.index);
      if (start - buffers[0].buffered.start(0) > 2 * KEPT_S) await this.#remove(buffers, start - KEPT_S);
    });
  }

  /** @param {Segment} segment Its first frame stands until the run's has come. */
  showStill(segment) {
    this.#inTurn(async (buffers) => {
      await this.#makeWay(buffers, segment.index);
      this.#still = await this.#append(buffers, segment);
      if (this.#still && !Managed) this.#jumpTo(this.#startOf(segment.index));
    });
  }

  /**
   * For the first segment, and the first after the still. WebKit can hang in a jump before it has begun to play, so
   * there the segment goes to where the video's clock is, or behind the still. Elsewhere that clock is the battle's.
   * @param {SourceBuffer[]} buffers
   * @param {number} index
   */
  async #makeWay(buffers, index) {
    if (!Managed) return this.#still ? this.#remove(buffers, Infinity) : undefined;
    this.#firstIndex = this.#still ? index - 1 : index;
    for (const buffer of buffers) buffer.timestampOffset = this.#startOf(0);
  }

  get #awaitsRun() {
    return this.#next === undefined && !this.#started;
  }

  /** @param {number} index */
  #startOf(index) {
    return (index - this.#firstIndex) * this.period;
  }

  /** It has had no segment of a run. */
  get unused() {
    return this.#segments.length === 0 && !this.broken;
  }

  /** @param {(buffers: SourceBuffer[]) => Promise<void>} change */
  #inTurn(change) {
    this.#buffers = this.#buffers.then(async (buffers) => {
      await change(buffers).catch(() => {
        this.#failed = true;
      });
      return buffers;
    });
  }

  /**
   * @param {SourceBuffer[]} buffers
   * @param {number} until
   */
  async #remove(buffers, until) {
    for (const buffer of buffers) {
      buffer.remove(0, until);
      await event(buffer, "updateend");
    }
  }

  /**
   * Says whether it has.
   * @param {SourceBuffer[]} buffers
   * @param {Segment} segment
   */
  async #append([pictures, sounds], { layout, video, sound }) {
    if (!video || !sound || this.#failed) return false;
    if (this.#size === undefined) await append(sounds, await this.initSegment());
    if (this.#size !== layout.size) {
      this.#size = layout.size;
      await append(pictures, await this.initSegment(layout.size));
    }
    await Promise.all([append(pictures, video), append(sounds, sound)]);
    return !this.#failed;
  }

  /** A video also waits at its start and in each jump. */
  #noteWait() {
    const { seeking, currentTime } = this.video;
    if (!this.#started || seeking || this.#next === undefined || currentTime < this.#landedAt + this.period) return;
    this.cushion.stalled(performance.now(), this.#startOf(this.#next) - currentTime);
  }

  /**
   * Keeps the playhead a cushion before each arriving segment.
   * @param {number} index
   */
  #steer(index) {
    const { video } = this;
    const [start, now, follows] = [this.#startOf(index), performance.now(), index === this.#next];
    const isInPlace = !!Managed && this.#awaitsRun;
    this.#next = index + 1;
    if (!follows) {
      if (!this.#started && !isInPlace) this.#jumpTo(start);
      clearTimeout(this.#jump);
      this.#jump = setTimeout(
        () => this.#goOnFrom(start),
        (this.cushion.seconds(now) - (isInPlace ? start : 0)) * 1000,
      );
      return;
    }
    if (Managed && video.currentTime === 0) return;
    const pace = this.cushion.pace(start - video.currentTime, now, !!Managed);
    if (pace === "skip") this.#jumpTo(start - this.cushion.seconds(now));
    else if (pace !== video.playbackRate) video.playbackRate = pace;
  }

  /** @param {number} seconds */
  #jumpTo(seconds) {
    this.video.currentTime = this.#landedAt = seconds;
  }

  /** @param {number} start Of the run, or of the first segment after bridges. */
  #goOnFrom(start) {
    // After a suspension the video's clock may be there already, while its decoder still waits before the gap.
    if (this.#started) this.#jumpTo(Math.max(this.video.currentTime, start));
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
