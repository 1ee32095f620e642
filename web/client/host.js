// A Duelcast host: it carries one feed across connections, and on to the battles that follow.
import { Camera } from "./camera.js";
import { Connection } from "./connection.js";
import { Refusal } from "./dialer.js";
import { Edges } from "./edges.js";
import { encodeChunk, encodeStartFeed } from "./messages.js";

/**
 * @typedef {import("./messages.js").Media} Media
 * @typedef {object} HostListener
 * @property {(battle: string, media: Media) => void} [started] On every connection.
 * @property {(code: string, message: string) => void} [answered] For each chunk: "ok", or why it is not shown.
 * @property {(code: string) => void} [ended] No battle follows, or the host was displaced, unseated or refused.
 * @property {() => Promise<string>} [token] Gives a token in place of a refused one.
 */

// After this long, whoever displaces the host is another device and not a connection that it gave up.
const LATEST_START_MS = 30_000;
const ASK_AGAIN_MS = 500;
// With this many unanswered, the uplink is too slow, and another chunk would only wait behind them.
const MOST_UNANSWERED = 3;

export class Host {
  /** The one that it feeds, or is about to. */
  battle = "";
  /** @type {Camera | undefined} */
  #camera;
  /**
   * Connections given up before FeedStarted, by time. Each may yet start, and so displace a later one.
   * @type {number[]}
   */
  #unconfirmed = [];
  #started = false;
  #closed = false;
  #number = 0;
  #unanswered = 0;
  #stream;
  #edges;
  #connection;
  #listener;

  /**
   * It starts at once.
   * @param {string | string[]} edges Any of them can say where to connect.
   * @param {string} token A host's. One with `room` also opens the battles that follow.
   * @param {string} battle
   * @param {MediaStream} stream A camera, with or without a microphone.
   * @param {HostListener} listener
   */
  constructor(edges, token, battle, stream, listener = {}) {
    this.#stream = stream;
    this.#listener = listener;
    this.#edges = new Edges([edges].flat(), token, listener.token?.bind(listener));
    this.#connection = new Connection(this.#edges, {
      path: "feed",
      opened: () => this.#connection.send(encodeStartFeed(this.battle)),
      received: (message) => this.#receive(message),
      lost: () => {
        if (!this.#started) this.#unconfirmed.push(performance.now());
        this.#started = false;
      },
      stopped: (code) => this.#stopped(code),
      owed: () => true,
      inAHurry: () => true,
    });
    this.#follow(battle, false);
  }

  /** Whether an edge is taking its chunks. */
  get feeding() {
    return this.#started && !this.#connection.racing;
  }

  /** The stream's tracks stay open. */
  close() {
    [this.#closed, this.#started] = [true, false];
    this.#connection.close();
    this.#edges.close();
    this.#camera?.close();
  }

  /**
   * Feeds the battle, or else the first one after it that has not ended.
   * @param {string} id
   * @param {boolean} isNext It may be named before it is created, and need not seat this host.
   * @param {boolean} hasEnded An edge's copy may not say so yet.
   * @returns {Promise<void>}
   */
  async #follow(id, isNext, hasEnded = false) {
    this.battle = id;
    try {
      const { phase, next, media } = await (await this.#edges.get(`battles/${id}`)).json();
      if (this.#closed) return;
      if (phase === "ended") return next ? this.#follow(next, true) : this.#end("ended");
      if (media.codec !== "h264") return this.#end("unsupported");
      if (!hasEnded) {
        this.#edges.replace((await (await this.#edges.get(`battles/${id}/edges`)).json()).edges);
        return this.#closed ? undefined : this.#connection.start();
      }
    } catch (error) {
      const code = error instanceof Refusal ? error.code : "malformed";
      if (!isNext || code !== "unknown_battle") return this.#end(isNext && code === "forbidden" ? "ended" : code);
    }
    setTimeout(() => this.#closed || this.#follow(id, isNext, hasEnded), ASK_AGAIN_MS);
  }

  /** @param {string} code */
  #stopped(code) {
    this.#started = false;
    this.#unconfirmed = this.#unconfirmed.filter((at) => performance.now() - at < LATEST_START_MS);
    if (code === "displaced" && this.#unconfirmed.shift()) this.#connection.start();
    else if (code === "ended") this.#follow(this.battle, false, true);
    else this.#end(code);
  }

  /** @param {string} code */
  #end(code) {
    if (this.#closed) return;
    this.close();
    this.#listener.ended?.(code);
  }

  /** @param {import("./connection.js").Message} message */
  #receive(message) {
    if (message.type === "feedStarted") {
      [this.#started, this.#unanswered] = [true, 0];
      this.#connection.succeed();
      this.#film(message.media);
      this.#listener.started?.(this.battle, message.media);
    } else if (message.type === "chunkAnswer") {
      this.#unanswered--;
      this.#listener.answered?.(message.code, message.message);
    } else if (message.type === "feedSize") {
      this.#camera?.limit(message);
    }
  }

  /** @param {Media} media */
  #film(media) {
    if (JSON.stringify(media) !== JSON.stringify(this.#camera?.media)) {
      this.#camera?.close();
      const failed = (/** @type {Error} */ error) => this.#listener.answered?.("bad_chunk", error.message);
      this.#camera = new Camera(this.#stream, media, (chunk) => this.#send(chunk), failed);
    }
    this.#camera?.limit();
  }

  /** @param {import("./messages.js").Chunk} chunk */
  #send(chunk) {
    if (!this.feeding) return;
    this.#camera?.adapt(this.#unanswered > 0);
    if (this.#unanswered >= MOST_UNANSWERED) return;
    this.#unanswered++;
    this.#connection.send(encodeChunk(this.#number++, chunk));
  }
}
