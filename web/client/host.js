// A Duelcast host: it carries one feed across connections, and on to the battles that follow.
import { Camera } from "./camera.js";
import { claimsOf } from "./claims.js";
import { Refusal } from "./dialer.js";
import { Edges } from "./edges.js";
import { Feed } from "./feed.js";
import { encodeTracks } from "./messages.js";

/**
 * @typedef {import("./messages.js").Media} Media
 * @typedef {object} HostListener
 * @property {(battle: string, media: Media) => void} [started] On every connection.
 * @property {(code: string, message: string) => void} [answered] For each chunk: "ok", or why it is not shown.
 * @property {(code: string) => void} [ended] No battle follows one that has `ended` or was `taken_down`, the host was
 * displaced, unseated or refused, or one of the stream's tracks has ended, which is `no_camera`.
 * @property {() => Promise<string>} [token] Gives a token in place of a refused one.
 */

const ASK_AGAIN_MS = 500;
// With this many held up, the uplink is too slow, and another chunk would only wait behind them.
const MOST_HELD_UP = 3;
// Viewers see a placeholder when no chunk has been taken for about so long.
const HELD_MS = 2500;
// The app has so long to renew a refused token, before one for a later battle is tried.
const RENEWAL_MS = 5000;

export class Host {
  /** The one that it feeds, or is about to. */
  battle = "";
  /** @type {Camera | undefined} */
  #camera;
  #closed = false;
  #takenAt = -Infinity;
  /**
   * Battles that have ended, since their `next` may form a ring.
   * @type {Set<string>}
   */
  #passed = new Set();
  /** @type {Map<string, string>} By the one battle that each opens. */
  #laterTokens = new Map();
  /** A later battle's token has taken the place of a refused one. */
  #lapsed = false;
  /** When a token was first refused since the feed last started. */
  #refusedAt = Infinity;
  /** @type {Set<Edges>} */
  #searches = new Set();
  #sub;
  #stream;
  #edges;
  #feed;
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
    this.#sub = claimsOf(token).sub;
    this.#stream = stream;
    this.#listener = listener;
    const renew = listener.token?.bind(listener);
    this.#edges = new Edges([edges].flat(), token, renew && (() => this.#renew(renew)));
    this.#feed = new Feed(this.#edges, {
      started: (media) => {
        this.#refusedAt = Infinity;
        this.#film(media);
        this.#camera?.keyframes.noteLoss();
        listener.started?.(this.battle, media);
      },
      answered: ({ code, message, spareMs, nextIndex }) => {
        this.#camera?.stepping.advise(spareMs);
        if (nextIndex !== undefined) this.#camera?.align(nextIndex);
        if (code === "ok") this.#takenAt = performance.now();
        else this.#camera?.keyframes.ask();
        // The next keyframe mends that.
        listener.answered?.(code === "needs_key" ? "superseded" : code, message);
      },
      sized: (size) => this.#camera?.limit(size),
      keyWanted: () => this.#camera?.keyframes.ask(),
      stopped: (code) => (code === "ended" ? this.#follow(this.battle, false, true) : this.#end(code)),
    });
    this.#feed.choice = Math.ceil(Math.random() * 2 ** 48);
    for (const track of stream.getTracks()) track.addEventListener("ended", () => this.#end("no_camera"));
    this.#follow(battle, false);
  }

  /** Whether an edge is taking its chunks. */
  get feeding() {
    return this.#feed.feeding && performance.now() - this.#takenAt < HELD_MS;
  }

  /** @param {boolean} paces Set it while this device is in a Call, whose sound must not wait behind whole chunks. */
  set paces(paces) {
    this.#feed.paces = paces;
  }

  /** Among her devices, this one's ID is `app-` and this number. It is 0 until the feed has started. */
  get since() {
    return this.#feed.since;
  }

  /** Whether a moderator has blanked or muted her, if her feed has told. It outlasts her token, as the feed does. */
  get moderation() {
    return this.#feed.moderation;
  }

  /**
   * Whether that battle is this one's, has led to it or follows it. A platform hears of her feed in the next battle
   * before she has moved. It waits for an edge's answer, and says no only if it knows.
   * @param {string} battle
   * @param {string} token One that opens it.
   */
  async mayBeOnItsWay(battle, token) {
    const hasReached = () => battle === this.battle || this.#passed.has(battle);
    return (
      hasReached() ||
      (await this.#mayLead(this.battle, battle, this.#edges.lastToken)) ||
      (await this.#mayLead(battle, this.battle, token)) ||
      hasReached()
    );
  }

  /**
   * @param {string} from
   * @param {string} to
   * @param {string} token If it has lapsed, that must start no renewal, since an open feed outlasts it.
   */
  async #mayLead(from, to, token) {
    const edges = new Edges(this.#edges.urls, token);
    this.#searches.add(edges);
    const seen = new Set();
    try {
      let id = from;
      while (id && id !== to && !seen.has(id) && !this.#closed) {
        seen.add(id);
        id = (await (await edges.get(`battles/${id}`)).json()).next;
      }
      return id === to;
    } catch (error) {
      return error instanceof Refusal && error.code === "unauthorized";
    } finally {
      this.#searches.delete(edges);
    }
  }

  /** @param {string} token For the same host. It opens later connections. One for another battle waits for that. */
  setToken(token) {
    const { battle = this.battle } = claimsOf(token);
    if (battle === this.battle) this.#edges.setToken(token);
    else this.#laterTokens.set(battle, token);
  }

  /** Her picture goes at once. The stream's tracks stay open. */
  close() {
    this.#closed = true;
    this.#feed.stop();
    for (const edges of [this.#edges, ...this.#searches]) edges.close();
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
    const token = this.#laterTokens.get(id);
    this.#laterTokens.delete(id);
    if (token) this.#edges.setToken(token);
    try {
      const { phase, taken_down, next, media, hosts } = await (await this.#edges.get(`battles/${id}`)).json();
      if (this.#closed) return;
      if (phase === "ended") {
        if (!next || this.#passed.add(id).has(next)) return this.#end(taken_down ? "taken_down" : "ended");
        // Only the answer to a feed tells whether the host has turned to another device in that battle.
        const wasHers = hosts.some((/** @type {{id: string}} */ host) => host.id === this.#sub);
        return wasHers && !hasEnded ? this.#feed.start(id) : this.#follow(next, true);
      }
      if (media.codec !== "h264") return this.#end("unsupported");
      if (!hasEnded) {
        this.#edges.replace(await (await this.#edges.get(`battles/${id}/edges`)).json());
        return this.#closed ? undefined : this.#feed.start(id);
      }
    } catch (error) {
      const code = error instanceof Refusal ? error.code : "malformed";
      if (!isNext || code !== "unknown_battle") return this.#end(isNext && code === "forbidden" ? "ended" : code);
    }
    setTimeout(() => this.#closed || this.#follow(id, isNext, hasEnded), ASK_AGAIN_MS);
  }

  /** @param {() => Promise<string>} ask */
  async #renew(ask) {
    const [later] = this.#laterTokens.values();
    const isRefusedToo = this.#lapsed;
    this.#lapsed = false;
    if (!later || isRefusedToo) return ask();
    this.#refusedAt = Math.min(this.#refusedAt, performance.now());
    const leftMs = this.#refusedAt + RENEWAL_MS - performance.now();
    const lastResort = new Promise((resolve) => setTimeout(resolve, leftMs, later));
    const token = leftMs > 0 ? await Promise.race([ask(), lastResort]) : later;
    this.#lapsed = token === later;
    return token;
  }

  /**
   * If her token for this battle has lapsed and she has one for a later battle, she goes on there instead.
   * @param {string} code
   * @returns {void}
   */
  #end(code) {
    if (this.#closed) return;
    const [later] = this.#laterTokens.keys();
    const shutOut = code === "unauthorized" || (code === "forbidden" && this.#lapsed);
    this.#lapsed = false;
    if (later && shutOut) return void this.#follow(later, true);
    this.close();
    this.#listener.ended?.(code);
  }

  /** @param {Media} media */
  #film(media) {
    if (JSON.stringify(media) !== JSON.stringify(this.#camera?.media)) {
      this.#camera?.close();
      this.#feed.dropWaiting();
      const failed = (/** @type {Error} */ error) => this.#listener.answered?.("bad_chunk", error.message);
      this.#camera = new Camera(this.#stream, media, (chunk, at) => this.#send(chunk, at), failed);
    }
    this.#camera?.limit();
  }

  /**
   * @param {import("./messages.js").Chunk} chunk
   * @param {number} capturedAt
   */
  #send(chunk, capturedAt) {
    if (this.#feed.feeding) this.#camera?.adapt(this.#feed.heldUp > 0);
    const tracks = encodeTracks(chunk);
    // A stream's keyframe may borrow from the chunks that follow it.
    const fullness = tracks.length / this.#feed.maxChunkBytes / (chunk.link?.hasKey ? 2 : 1);
    this.#camera?.fit(fullness);
    // The next chunk may well be lost, and should then take no later one with it.
    if (!this.#feed.feeding || this.#feed.heldUp >= MOST_HELD_UP - 1 || this.moderation?.blanked)
      this.#camera?.keyframes.ask();
    if (fullness > 1) this.#listener.answered?.("too_large", "it has too much detail, and is being made smaller");
    const isSent = fullness <= 1 && this.#feed.heldUp < MOST_HELD_UP && this.#feed.send(tracks, capturedAt);
    if (!isSent) this.#camera?.keyframes.noteLoss();
  }
}
