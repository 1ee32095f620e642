// What the page is watching: one battle and those that follow it, with the viewer's view and votes.
import { claimsOf } from "./client/claims.js";
import { AUTO, GRID, LEADER, OWN_ROOM, sizeName, tilesOf } from "./client/layouts.js";
import { Refusal, Viewer } from "./client/viewer.js";
import { Screen } from "./screen.js";

/**
 * @typedef {import("./client/messages.js").Segment} Segment
 * @typedef {object} Battle
 * @property {{id: string, name: string, points?: number, blanked: boolean, muted: boolean, removed: boolean}[]} hosts
 * @property {number} version
 * @property {string} phase
 * @property {string} outcome
 * @property {boolean} taken_down
 * @property {string | null} next
 * @property {string[]} focuses
 * @property {string[]} sizes
 * @property {{codec: string}} media
 */

// A picture or a vote's answer that is later than this is worth a word.
const NOTICEABLE_MS = 500;
// A finger that is tapping one host's button stops within this, when another host takes that seat.
const REACTION_MS = 1500;
const REFUSAL_SHOWN_MS = 3000;
const ASK_AGAIN_MS = 1000;
const onItsSide = matchMedia("(orientation: landscape) and (max-height: 600px)");

const ENDINGS = new Map([
  ["ended", "The battle has ended."],
  ["taken_down", "The battle was taken down."],
  ["forbidden", "This link does not open this battle."],
  ["unknown_battle", "There is no such battle."],
  ["unsupported", "This battle has synthetic frames. Watch it with duelcast watch."],
]);

/** @param {number} count */
const votes = (count) => `${count} ${count === 1 ? "vote" : "votes"}`;

/** @param {string} token One that the edges refuse. */
export function tokenTrouble(token) {
  const { exp, nbf = 0 } = claimsOf(token);
  if (!exp || !/^[^.]+\.[^.]+\.[^.]{43}$/.test(token)) return "This link is incomplete. Open the whole link.";
  if (nbf * 1000 > Date.now()) return "This link is not valid yet. The battle will open here when it is.";
  return "This link has expired. Open a new one to go on.";
}

export class Show {
  /** @type {Screen | undefined} */
  screen;
  /**
   * The run's newest segment, which may be a bridge.
   * @type {Segment | undefined}
   */
  newest;
  /**
   * The result of a battle that ended unseen.
   * @type {{counts: number[], lost: boolean, inexact: boolean} | undefined}
   */
  final;
  /** @type {Battle | undefined} */
  #battle;
  /**
   * By seat: who has it or had it last, and since when it may take votes.
   * @type {{host: number, from: number}[]}
   */
  #seats = [];
  /** @type {Map<number | undefined, Promise<ArrayBuffer>>} */
  #inits = new Map();
  /** @type {Set<{at: number}>} */
  #openVotes = new Set();
  /**
   * Set while the token is refused.
   * @type {((nothing?: unknown) => void) | undefined}
   */
  #giveToken;
  #id = "";
  #focus = OWN_ROOM;
  #counted = 0;
  #missed = 0;
  #answer = "";
  #refusedAt = -Infinity;
  #awaitingNext = false;
  #ending = "";
  #segmentMs = 0;
  #pictureAt = -Infinity;
  #readingBattle = false;
  #retired = false;
  #video;
  #firstId;
  #token;
  #size;

  /**
   * @param {HTMLVideoElement} video
   * @param {string} edge
   * @param {string} id
   * @param {string} token
   * @param {string | null} size
   */
  constructor(video, edge, id, token, size) {
    this.#video = video;
    this.#firstId = id;
    this.#token = token;
    this.#size = size;
    this.viewer = new Viewer([edge], token, {
      joined: ({ segmentMs }) => {
        this.#segmentMs = segmentMs;
        this.#newScreen();
      },
      segment: (segment) => this.#receive(segment),
      ended: (code, next) => this.#ended(code, next),
      token: () => this.#waitForToken(),
    });
    this.#watch(id);
  }

  /** @param {string} id Whether an address with this battle needs no new start. */
  goesOnWith(id) {
    return !this.#ending && (id === this.#firstId || id === this.#id);
  }

  /**
   * @param {string} token
   * @param {string | null} size
   */
  update(token, size) {
    this.#size = size;
    if (token === this.#token) return;
    this.#token = token;
    this.viewer.setToken(token);
    this.#giveToken?.();
  }

  /** Votes that were cast still go to their battle. */
  retire() {
    this.#retired = true;
    this.screen?.close();
    this.viewer.leave();
    this.#closeIfDone();
  }

  /** @param {number} number A host's. Its name is unknown until the battle has been read again. */
  nameOf(number) {
    return this.#battle?.hosts[number]?.name ?? `Host ${number + 1}`;
  }

  /** @param {number} number For a line whose end must not be pushed out of sight. */
  shortNameOf(number) {
    const letters = [...this.nameOf(number)];
    return letters.length > 16 ? `${letters.slice(0, 15).join("")}…` : letters.join("");
  }

  /** @param {number} number A removed host cannot. */
  mayWin(number) {
    return !this.#battle?.hosts[number]?.removed;
  }

  /** @param {string} [id] The platform's. */
  hostWithId(id) {
    return this.#battle?.hosts.find((host) => host.id === id);
  }

  /** Why the picture is not live, if it is not. */
  get trouble() {
    if (this.#ending) return this.#ending;
    if (this.#giveToken) return tokenTrouble(this.#token);
    if (this.#awaitingNext) return "Waiting for the next battle";
    if (this.#pictureAt === -Infinity) return "Joining";
    if (performance.now() - this.#pictureAt < this.#segmentMs + NOTICEABLE_MS) return "";
    if (!this.viewer.served) return "Reconnecting";
    return this.newest?.bridge ? "Catching up" : "Waiting for the picture";
  }

  get mayVote() {
    return claimsOf(this.#token).role === "viewer";
  }

  /** @param {number} seat */
  takesVotes(seat) {
    return this.viewer.countdown.leftMs > 0 && this.#seats[seat]?.from <= performance.now();
  }

  /** What became of the viewer's votes and taps. */
  get notice() {
    const open = this.#openVotes.size;
    const late = [...this.#openVotes].some(({ at }) => performance.now() - at > NOTICEABLE_MS);
    let words = this.mayVote ? this.#answer : "This link is for watching. It cannot vote.";
    if (this.#missed > 0) words = `${votes(this.#missed)} did not count.`;
    if (performance.now() - this.#refusedAt < REFUSAL_SHOWN_MS) words = "That view is not available. Try again.";
    if (late) words = `${votes(open)} ${open === 1 ? "is" : "are"} waiting.`;
    return `${words}${this.#counted > 0 ? ` Your votes: ${this.#counted}` : ""}`.trim();
  }

  /** @param {number} focus */
  async look(focus) {
    const code = await this.viewer.switchTo({ focus, size: this.#wantedSize() });
    this.#refusedAt = ["ok", "superseded", "ended"].includes(code) ? -Infinity : performance.now();
  }

  /** @param {number} host */
  async vote(host) {
    const [id, open] = [this.#id, { at: performance.now() }];
    this.#openVotes.add(open);
    const { verdict } = await this.viewer.vote(id, host);
    this.#openVotes.delete(open);
    this.#closeIfDone();
    if (verdict === "counted" || verdict === "already_counted") {
      if (id !== this.#id) return;
      [this.#counted, this.#missed] = [this.#counted + 1, 0];
      this.#answer = `Counted for ${this.shortNameOf(host)}.`;
    } else if (verdict === "retry" || verdict === "expired") {
      this.#answer = "A vote may not have counted.";
    } else {
      this.#missed++;
    }
  }

  #closeIfDone() {
    if (this.#retired && (this.#openVotes.size === 0 || this.#giveToken)) this.viewer.close();
  }

  async #waitForToken() {
    await new Promise((resolve) => {
      this.#giveToken = resolve;
      const early = (claimsOf(this.#token).nbf ?? 0) * 1000 - Date.now();
      if (early > 0) setTimeout(resolve, Math.min(early, 30_000));
      this.#closeIfDone();
    });
    this.#giveToken = undefined;
    return this.#token;
  }

  /** The allowed sizes, from the one that suits the screen best. */
  #sizes() {
    const order = onItsSide.matches ? [6, 5, 4, 7, 2, 1, 0, 3] : [2, 1, 0, 3, 6, 5, 4, 7];
    return order.filter((size) => this.#battle?.sizes.includes(sizeName(size)));
  }

  /** The size that the address names, or else the best allowed one, as a ceiling. */
  #wantedSize() {
    const sizes = this.#sizes();
    return sizes.find((size) => sizeName(size) === this.#size) ?? sizes[0] + AUTO;
  }

  /** @param {number} [size] None for the sound. */
  #init(size) {
    const path = `${this.#id}/${size === undefined ? "sound" : `init/${sizeName(size)}`}.mp4`;
    const init = this.#inits.get(size) ?? this.viewer.get(path).then((body) => body.arrayBuffer());
    this.#inits.set(size, init);
    return init;
  }

  /** @returns {Promise<Battle>} */
  async #readBattle() {
    return (await this.viewer.get(this.#id)).json();
  }

  /**
   * Goes on to the battle that is running, however many have ended on the way.
   * @param {string} id
   */
  async #watch(id) {
    const isNew = id !== this.#id;
    if (isNew) {
      [this.#id, this.#counted, this.#missed, this.#answer, this.#inits, this.#seats] = [id, 0, 0, "", new Map(), []];
      [this.newest, this.#pictureAt] = [undefined, -Infinity];
      if (this.#focus !== GRID && this.#focus !== LEADER) this.#focus = OWN_ROOM;
    }
    const battle = await this.#find(id);
    if (!battle || this.#retired) return;
    [this.#battle, this.final] = [battle, undefined];
    if (battle.phase === "ended") return this.#passOver(battle);
    if (battle.media.codec !== "h264") return this.#ended("unsupported");
    if (!battle.focuses.includes(this.#focus === GRID ? "grid" : "leader") && isNew) this.#focus = OWN_ROOM;
    this.#join();
    // A change of size must not wait for one, or need a token that has expired. In turn, they share a connection.
    for (const size of [undefined, ...this.#sizes()]) await this.#init(size).catch(() => this.#inits.delete(size));
  }

  /** @param {string} id A next battle may be named before it is created. */
  async #find(id) {
    while (!this.#retired) {
      try {
        const [battle] = await Promise.all([this.#readBattle(), this.viewer.findEdges(id)]);
        this.#awaitingNext = false;
        return battle;
      } catch (error) {
        const code = error instanceof Refusal ? error.code : "malformed";
        this.#awaitingNext = code === "unknown_battle" && id !== this.#firstId;
        if (!this.#awaitingNext) return void this.#stop(code === "forbidden" && id !== this.#firstId ? "ended" : code);
        await new Promise((resolve) => setTimeout(resolve, ASK_AGAIN_MS * (0.5 + Math.random())));
      }
    }
  }

  /** @param {Battle} battle It has ended. */
  #passOver({ taken_down, outcome, hosts, next }) {
    if (taken_down) return this.#ended("taken_down");
    const counts = hosts.map(({ points }) => points ?? 0);
    this.final = { counts, lost: outcome === "lost", inexact: outcome !== "exact" };
    next ? this.#watch(next) : this.#stop("ended");
  }

  #join() {
    this.viewer.join(this.#id, { focus: this.#focus, size: this.#wantedSize() });
  }

  /**
   * @param {string} code
   * @param {string} [next]
   */
  #ended(code, next) {
    if (this.#retired) return;
    if (code === "taken_down") this.screen?.close();
    // A refused join does not name the next battle, but the battle does.
    const unseen = code === "out_of_window" || (code === "ended" && this.#battle?.phase !== "ended");
    next || unseen ? this.#watch(next ?? this.#id) : this.#stop(code);
  }

  /** @param {string} code */
  #stop(code) {
    this.#ending = ENDINGS.get(code) ?? `The battle cannot be shown (${code}).`;
  }

  #newScreen() {
    this.screen?.close();
    this.screen = new Screen(this.#video, this.#segmentMs, (size) => this.#init(size));
  }

  /** @param {Segment} segment */
  #receive(segment) {
    this.newest = segment;
    this.#refresh(segment.version);
    for (const [seat, host] of segment.seating.entries()) {
      const last = this.#seats[seat];
      if (host !== null && host !== last?.host)
        this.#seats[seat] = { host, from: last ? performance.now() + REACTION_MS : 0 };
    }
    if (segment.bridge) return;
    this.#focus = segment.layout.focus;
    this.#pictureAt = performance.now();
    if (this.screen?.broken) this.#newScreen();
    this.screen?.add(segment);
    // The phone has been turned, the address names another size, or the big tile's host has left. After a refusal, the
    // next segment asks again.
    const [wanted, size] = [this.viewer.wantedLayout, this.#wantedSize()];
    if (!wanted) return;
    const emptied = tilesOf(segment).some(({ big, seat }) => big && segment.seating[seat] === null);
    const focus =
      emptied && wanted.focus === this.#focus && this.#battle?.focuses.includes("grid") ? GRID : wanted.focus;
    if (wanted.size !== size || wanted.focus !== focus) this.viewer.switchTo({ focus, size });
  }

  /** @param {number} version An edge's copy may be behind it, and the next segment then asks again. */
  async #refresh(version) {
    const known = this.#battle;
    if (!known || version <= known.version || this.#readingBattle) return;
    this.#readingBattle = true;
    const battle = await this.#readBattle().catch(() => known);
    if (this.#battle === known) this.#battle = battle;
    this.#readingBattle = false;
  }
}
