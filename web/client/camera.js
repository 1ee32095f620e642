// Turns a camera and a microphone into a host's chunks, with WebCodecs. The sound's samples are the one clock, which
// keeps picture and sound together and runs on where a page's timers are throttled.
import { Framing } from "./framing.js";
import { Keyframes } from "./keyframes.js";
import { Stepping } from "./stepping.js";

/**
 * @typedef {import("./messages.js").Media} Media
 * @typedef {{shortSide: number, longSide: number, bitsPerS: number}} Limit
 */

const RATE = 48_000;
const PACKET = 960;
// A chunk's sound overlaps its neighbours' by this many samples.
const LEAD_IN = 9600;
const LEAD_OUT = 2160;
const LEAST_BITS_PER_S = 150_000;
// The pixels are cut to fit in steps of √2, so a chunk that fills less than this has room for a step back.
const ROOM_TO_GROW = 0.65;
const LEAST_FIT = 1 / 128;
// The first chunk goes into the next cut, however near that is. It waits so many samples, so that the others have room.
const FIRST_HELD_BACK = 4800;
// A microphone or a camera may take so long to deliver.
const DEVICE_DELAY_MS = 150;

const TAP = `registerProcessor("tap", class extends AudioWorkletProcessor {
  block = new Float32Array(384);
  filled = 0;
  process([[samples]]) {
    this.block.set(samples ?? new Float32Array(128), this.filled);
    this.filled = (this.filled + 128) % this.block.length;
    if (this.filled === 0) this.port.postMessage([this.block, currentTime]);
    return true;
  }
})`;

export const canHost = () => "VideoEncoder" in globalThis && "AudioEncoder" in globalThis;

/** @param {EncodedVideoChunk | EncodedAudioChunk} encoded */
function bytesOf(encoded) {
  const bytes = new Uint8Array(encoded.byteLength);
  encoded.copyTo(bytes);
  return bytes;
}

/** @param {number} share It is rounded, so that the encoder is seldom disturbed. */
const inSteps = (share) => 2 ** (Math.round(2 * Math.log2(share)) / 2);

export class Camera {
  stepping = new Stepping(RATE);
  #context = new AudioContext({ sampleRate: RATE });
  #video = Object.assign(document.createElement("video"), { muted: true, playsInline: true });
  #canvas = new OffscreenCanvas(16, 16);
  /** @type {{number: number, key: boolean, bytes: Uint8Array}[]} */
  #frames = [];
  /** @type {Uint8Array[]} */
  #packets = [];
  /** @type {Limit | undefined} */
  #limit;
  /** The number of the first of `#packets`. */
  #firstPacket = 0;
  #samples = 0;
  /** @type {number[]} From the next chunk to give on: when the capture of each began, lead-in included. */
  #capturedAt = [];
  #nextFrame = 0;
  /** The chunk that is being filmed, and the next one to give. */
  #filming = -1;
  #nextChunk = 0;
  /** Of the allowed bitrate, as the uplink bears it. */
  #share = 0.5;
  /** Of the pixels, as the encoder can fit them into a chunk, and the first chunk that is filmed so. */
  #fit = 1;
  #fitFrom = 0;
  #settings = "";
  #closing = new AbortController();
  #framing;
  #pictures;
  #sounds;
  #give;

  /**
   * @param {MediaStream} stream
   * @param {Media} media
   * @param {(chunk: import("./messages.js").Chunk, capturedAt: number) => void} give
   * @param {(error: Error) => void} failed
   */
  constructor(stream, media, give, failed) {
    this.media = media;
    this.#framing = new Framing(media);
    this.keyframes = new Keyframes(media);
    this.#give = give;
    this.failed = failed;
    this.#pictures = this.#newPictureEncoder();
    this.#sounds = new AudioEncoder({
      output: (packet) => {
        this.#packets.push(bytesOf(packet));
        this.#giveWhatIsWhole();
      },
      error: failed,
    });
    this.#sounds.configure({ codec: "opus", sampleRate: RATE, numberOfChannels: 1, bitrate: 48_000 });
    this.#video.srcObject = stream;
    this.#listen(stream).catch((error) => this.#context.state === "closed" || failed(error));
  }

  /** @param {Limit} [limit] For later chunks. */
  limit(limit) {
    this.#limit = limit;
  }

  /** @param {number} index Of the segment that should show the next chunk. */
  align(index) {
    this.#framing.align(this.#nextChunk, index);
  }

  /** @param {boolean} late The chunk before this one is still on its way. */
  adapt(late) {
    this.#share = late ? Math.max(this.#share * 0.7, 0.05) : Math.min(this.#share * 1.05, 1);
  }

  /**
   * An encoder overshoots any bitrate that is too low for the picture's detail, and only fewer pixels help.
   * @param {number} fullness The size of the chunk just given, over the largest that an edge takes.
   */
  fit(fullness) {
    if (this.#nextChunk <= this.#fitFrom) return;
    if (fullness < ROOM_TO_GROW) this.#fit = Math.min(this.#fit * 1.02, 1);
    if (fullness <= 1) return;
    this.#fit = Math.max((this.#fit * ROOM_TO_GROW) / fullness, LEAST_FIT);
    this.#fitFrom = this.#filming + 1;
  }

  close() {
    // An encoder that was replaced may still give frames.
    this.#give = () => {};
    this.#closing.abort();
    this.#video.srcObject = null;
    for (const part of [this.#context, this.#pictures, this.#sounds]) if (part.state !== "closed") part.close();
  }

  #newPictureEncoder() {
    this.#settings = "";
    return new VideoEncoder({
      output: (frame) => {
        const number = Math.round((frame.timestamp * this.media.fps) / 1e6);
        // An encoder that was replaced may give its last frames after its successor's first.
        if (number < this.#framing.firstFrame(this.#nextChunk)) return this.keyframes.noteLoss();
        this.#frames.push({ number, key: frame.type === "key", bytes: bytesOf(frame) });
        this.#frames.sort((a, b) => a.number - b.number);
        this.#giveWhatIsWhole();
      },
      error: this.failed,
    });
  }

  /** @param {MediaStream} stream */
  async #listen(stream) {
    const address = URL.createObjectURL(new Blob([TAP], { type: "text/javascript" }));
    await Promise.all([this.#video.play(), this.#context.audioWorklet.addModule(address)]);
    URL.revokeObjectURL(address);
    const tap = new AudioWorkletNode(this.#context, "tap", { channelCount: 1, channelCountMode: "explicit" });
    tap.port.onmessage = ({ data: [samples, time] }) => {
      // Blocks pile up while the page is busy.
      const waitedMs = 1000 * (this.#context.currentTime - time);
      this.#hear(this.stepping.shorten(samples), performance.now() - waitedMs - DEVICE_DELAY_MS);
    };
    if (stream.getAudioTracks().length > 0) this.#context.createMediaStreamSource(stream).connect(tap);
    // It writes silence, but runs only while it is connected.
    tap.connect(this.#context.destination);
    this.#keepRunning();
    await this.#context.resume();
  }

  /** A phone call can suspend the sound, and with it the picture. Some browsers resume it only on a tap. */
  #keepRunning() {
    const resume = () => this.#context.resume().catch(() => {});
    const { signal } = this.#closing;
    this.#context.addEventListener("statechange", resume, { signal });
    for (const event of ["click", "visibilitychange"]) document.addEventListener(event, resume, { signal });
  }

  /**
   * @param {Float32Array<ArrayBuffer>} data
   * @param {number} capturedAt
   */
  #hear(data, capturedAt) {
    if (this.#sounds.state !== "configured" || data.length === 0) return;
    const timestamp = (this.#samples * 1e6) / RATE;
    const form = { sampleRate: RATE, numberOfChannels: 1, numberOfFrames: data.length };
    const sound = new AudioData({ format: "f32-planar", ...form, timestamp, data });
    this.#sounds.encode(sound);
    sound.close();
    this.#samples += data.length;
    const nextStart = ((this.#nextChunk + this.#capturedAt.length) * this.media.segmentMs * RATE) / 1000;
    if (this.#samples > nextStart - LEAD_IN - PACKET) this.#capturedAt.push(capturedAt);
    if (this.#nextFrame * RATE <= this.#samples * this.media.fps) this.#shoot(this.#nextFrame++);
  }

  /** @param {number} number */
  #shoot(number) {
    const beginsChunk = number >= this.#framing.firstFrame(this.#filming + 1);
    if (beginsChunk) {
      this.#filming++;
      this.#configure();
    }
    if (this.#pictures.state !== "configured") return;
    // A slow encoder gets fewer frames.
    if (this.#pictures.encodeQueueSize <= (beginsChunk ? 8 : 2))
      this.#encode(number, beginsChunk && this.keyframes.take(this.#filming));
    // Firefox's encoder holds over a second of frames back, unless it is told that no more are coming.
    const last = number + 1 === this.#framing.firstFrame(this.#filming + 1);
    if (last && (this.#frames.at(-1)?.number ?? -1) < this.#framing.firstFrame(this.#filming))
      this.#pictures.flush().catch(() => {});
  }

  /**
   * @param {number} number
   * @param {boolean} keyFrame
   */
  #encode(number, keyFrame) {
    this.#canvas
      .getContext("2d", { alpha: false })
      ?.drawImage(this.#video, 0, 0, this.#canvas.width, this.#canvas.height);
    const frame = new VideoFrame(this.#canvas, { timestamp: Math.round((number * 1e6) / this.media.fps) });
    this.#pictures.encode(frame, { keyFrame });
    frame.close();
  }

  /** The phone may have been turned, or the system may have taken the encoder away. */
  #configure() {
    if (this.#pictures.state === "closed") this.#pictures = this.#newPictureEncoder();
    const { shortSide = 720, longSide = 1280, bitsPerS = this.media.topBitsPerS } = this.#limit ?? {};
    const sides = [this.#video.videoWidth || 16, this.#video.videoHeight || 16];
    const share = inSteps(this.#share);
    const bitrate = Math.round(Math.max(bitsPerS * share, Math.min(LEAST_BITS_PER_S, bitsPerS)));
    // An encoder cannot fit a large moving picture into few bits, so below half the bitrate the pixels go down with it.
    const pixels = Math.min(1, 2 * share) * inSteps(this.#fit);
    const scale = Math.min(1, shortSide / Math.min(...sides), longSide / Math.max(...sides)) * Math.sqrt(pixels);
    const [width, height] = sides.map((side) => Math.max(16, 2 * Math.round((side * scale) / 2)));
    if (this.#settings === `${[width, height, bitrate]}`) return;
    // Chromium's encoder goes on listing the SPS of every size that it has had, which edges refuse.
    if (this.#settings && (width !== this.#canvas.width || height !== this.#canvas.height)) {
      const old = this.#pictures;
      old.flush().then(
        () => old.close(),
        () => {},
      );
      this.#pictures = this.#newPictureEncoder();
    }
    this.#settings = `${[width, height, bitrate]}`;
    this.keyframes.ask();
    Object.assign(this.#canvas, { width, height });
    const form = { width, height, bitrate, framerate: this.media.fps };
    this.#pictures.configure({ codec: "avc1.420020", avc: { format: "annexb" }, latencyMode: "realtime", ...form });
  }

  #giveWhatIsWhole() {
    const length = (this.media.segmentMs * RATE) / 1000;
    const [start, endFrame] = [this.#nextChunk * length, this.#framing.firstFrame(this.#nextChunk + 1)];
    const packets = Math.ceil((start + length + LEAD_OUT) / PACKET) - this.#firstPacket;
    const filmed = (this.#frames.at(-1)?.number ?? -1) >= endFrame - 1 || this.#filming > this.#nextChunk + 1;
    if (!filmed || this.#packets.length < packets + (this.#nextChunk === 0 ? FIRST_HELD_BACK / PACKET : 0)) return;
    const own = this.#frames.filter(({ number }) => number < endFrame);
    this.#frames.splice(0, own.length);
    const chunk = {
      frames: own.map(({ bytes }) => bytes),
      packets: this.#packets.slice(0, packets),
      start: start - this.#firstPacket * PACKET,
    };
    const spent = Math.max(0, Math.floor((start + length - LEAD_IN) / PACKET) - this.#firstPacket);
    this.#packets.splice(0, spent);
    this.#firstPacket += spent;
    this.#framing.forget(this.#nextChunk++);
    const keys = own.map(({ key }) => key);
    const capturedAt = this.#capturedAt.shift() ?? -Infinity;
    if (this.keyframes.admits(keys)) this.#give({ ...chunk, link: this.keyframes.linkOf(keys) }, capturedAt);
  }
}
