// What the page is watching: one battle and those that follow it, with the viewer's view and votes.
import { claimsOf } from "./client/claims.js";
import { AUTO, OWN_ROOM, sizeName } from "./client/layouts.js";
import { Refusal, Viewer } from "./client/viewer.js";
import { Screen } from "./screen.js";

/**
 * @typedef {import("./client/messages.js").Segment} Segment
 * @typedef {{hosts: {name: string}[], version: number, sizes: string[], media: {codec: string}}} Battle
 */

// A picture or a vote's answer that is later than this is worth a word.
const NOTICEABLE_MS = 500;
const onItsSide = matchMedia("(orientation: landscape) and (max-height: 600px)");

const ENDINGS = new Map([
  ["ended", "The battle has ended."],
  ["taken_down", "The battle was taken down."],
  ["forbidden", "This link does not open this battle."],
  ["unknown_battle", "There is no such battle."],
  ["unsupported", "This battle has synthetic frames. Watch it with duelcast watch."],
]);
const REFUSED_VIEW = "That view is not available just now.";

export class Show {
  /** @type {Screen | undefined} */
  screen;
  /**
   * The run's newest segment, which may be a bridge.
   * @type {Segment | undefined}
   */
  newest;
  /** @type {Battle | undefined} */
  #battle;
  /** @type {Map<number, Promise<ArrayBuffer>>} */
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
  #answer = "";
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
      token: async () => {
        if (this.#token === token) await this.#waitForToken();
        token = this.#token;
        return token;
      },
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
    this.#token = token;
    this.#size = size;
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

  /** Why the picture is not live, if it is not. */
  get trouble() {
    if (this.#ending) return this.#ending;
    if (this.#giveToken) return "This link has expired. Open a new one to go on.";
    if (this.#pictureAt === -Infinity) return "Joining";
    if (performance.now() - this.#pictureAt < this.#segmentMs + NOTICEABLE_MS) return "";
    if (!this.viewer.served) return "Reconnecting";
    return this.newest?.bridge ? "Catching up" : "Waiting for the picture";
  }

  get mayVote() {
    return claimsOf(this.#token).role !== "spectator";
  }

  /** What became of the viewer's votes and taps. */
  get notice() {
    const late = [...this.#openVotes].some(({ at }) => performance.now() - at > NOTICEABLE_MS);
    const waiting = `${this.#openVotes.size} ${this.#openVotes.size === 1 ? "vote is" : "votes are"} waiting.`;
    return `${late ? waiting : this.#answer}${this.#counted > 0 ? ` Your votes: ${this.#counted}` : ""}`.trim();
  }

  /** @param {number} focus */
  async look(focus) {
    const code = await this.viewer.switchTo({ focus, size: this.#wantedSize() });
    if (code !== "ok" && code !== "superseded") this.#answer = REFUSED_VIEW;
    if (code === "ok" && this.#answer === REFUSED_VIEW) this.#answer = "";
  }

  /** @param {number} host */
  async vote(host) {
    const [id, open] = [this.#id, { at: performance.now() }];
    this.#openVotes.add(open);
    const { verdict } = await this.viewer.vote(id, host);
    this.#openVotes.delete(open);
    this.#closeIfDone();
    if (id !== this.#id) return;
    if (verdict === "counted" || verdict === "already_counted") {
      this.#counted++;
      this.#answer = `Counted for ${this.nameOf(host)}.`;
    } else if (verdict === "closed") {
      this.#answer = "Voting has closed.";
    } else {
      this.#answer = ["retry", "expired"].includes(verdict) ? "A vote may not have counted." : "A vote was refused.";
    }
  }

  #closeIfDone() {
    if (this.#retired && (this.#openVotes.size === 0 || this.#giveToken)) this.viewer.close();
  }

  async #waitForToken() {
    await new Promise((resolve) => {
      this.#giveToken = resolve;
      this.#closeIfDone();
    });
    this.#giveToken = undefined;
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

  /** @param {number} size */
  #init(size) {
    const path = `${this.#id}/init/${sizeName(size)}.mp4`;
    const init = this.#inits.get(size) ?? this.viewer.get(path).then((body) => body.arrayBuffer());
    this.#inits.set(size, init);
    return init;
  }

  /** @returns {Promise<Battle>} */
  async #readBattle() {
    return (await this.viewer.get(this.#id)).json();
  }

  /** @param {string} id */
  async #watch(id) {
    [this.#id, this.#focus, this.#counted, this.#answer, this.#inits] = [id, OWN_ROOM, 0, "", new Map()];
    try {
      const [battle] = await Promise.all([this.#readBattle(), this.viewer.findEdges(id)]);
      if (this.#retired) return;
      this.#battle = battle;
      if (battle.media.codec !== "h264") return this.#ended("unsupported");
    } catch (error) {
      const code = error instanceof Refusal ? error.code : "malformed";
      return this.#ended(code === "forbidden" && id !== this.#firstId ? "ended" : code);
    }
    this.#join();
    // A change of size must not wait for one, or need a token that has expired. In turn, they share a connection.
    for (const size of this.#sizes()) await this.#init(size).catch(() => this.#inits.delete(size));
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
    if (code === "out_of_window") return this.#join();
    if (code === "taken_down") this.screen?.close();
    if (!next) {
      this.#ending = ENDINGS.get(code) ?? `The battle cannot be shown (${code}).`;
      return;
    }
    [this.newest, this.#pictureAt] = [undefined, -Infinity];
    this.#watch(next);
  }

  #newScreen() {
    this.screen?.close();
    this.screen = new Screen(this.#video, this.#segmentMs, (size) => this.#init(size));
  }

  /** @param {Segment} segment */
  #receive(segment) {
    this.newest = segment;
    this.#refresh(segment.version);
    if (segment.bridge) return;
    this.#focus = segment.layout.focus;
    this.#pictureAt = performance.now();
    if (this.screen?.broken) this.#newScreen();
    this.screen?.add(segment);
    // The phone has been turned, or the address names another size. After a refusal, the next segment asks again.
    const [wanted, size] = [this.viewer.wantedLayout, this.#wantedSize()];
    if (wanted && wanted.size !== size) this.viewer.switchTo({ focus: wanted.focus, size });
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
