import { now } from "../record.ts";
import { type Reader, Type } from "../wire.ts";
import { Link, type Listener } from "./link.ts";
import { ATTEMPT_MS, Route } from "./route.ts";

const FIRST_TURN_MS = 800;
const LONGEST_TURN_MS = 2000;
const LONGEST_OPEN_TURN_MS = 8000;
const SECOND_MS = 5000;

/** What a viewer does with its second connection. */
export type Aside = { sendAll(link: Link): void; onAnswers(reader: Reader): void };

/** How a client of this release finds an edge. It keeps a silent connection, and races a second one against it. */
export class Race extends Route {
  aside?: Aside;
  #first?: Link;
  /** The attempt that is kept while nothing is open. */
  #older?: Link;
  #rival?: Link;
  #ready = false;
  #takers = new Map<Link, Omit<Listener, "open">>();
  #turnMs = FIRST_TURN_MS;
  #handshakeMs?: number;
  #lateAt = 0;
  #turnAt = 0;
  #resting = false;

  override get second() {
    return this.#rival?.open ? this.#rival : undefined;
  }

  /** It leaves an open first connection to itself. */
  override connect() {
    this.#first = undefined;
    this.#turn();
  }

  override rest(cause: string, named?: string[]) {
    if (this.#first && !this.#first.open) {
      this.#first = undefined;
      this.#dropRival();
    }
    this.#resting = true;
    this.after(this.nextRestMs(cause, named), () => this.#turn());
  }

  override works() {
    super.works();
    if (!this.#rival) this.#turnMs = FIRST_TURN_MS;
  }

  override voteIsLate() {
    this.#lateAt = now();
    this.#review();
  }

  override hurry() {
    const first = this.#first;
    if (!first?.doubted || first.terms.voteGapMs > 0 || first.redialled) return;
    this.#dropRival();
    // While it rests, the silence dials nobody else.
    this.#resting = true;
    first.suspect();
    [first.redialled, this.#resting] = [true, false];
    this.#rival = this.#dial(first.edge);
    this.#wait(LONGEST_TURN_MS, this.#handshakeMs);
  }

  override stop() {
    super.stop();
    this.#dropRival();
    this.#dropOlder();
  }

  get #wanted() {
    return !this.#first || this.#first.silent || now() < this.#lateAt + SECOND_MS;
  }

  #review() {
    if (!this.#wanted) this.#dropRival();
    else if (this.#first?.silent && this.#rival && this.#ready) this.#win(this.#rival);
    else if (!this.#rival && !this.#resting) this.#turn();
  }

  #turn() {
    this.#resting = false;
    if (this.stopped || !this.#wanted) return this.#dropRival();
    if (this.second && !this.#first?.silent && this.#lateAt < this.#turnAt) return this.#wait(LONGEST_OPEN_TURN_MS);
    if (!this.#first && now() - (this.#older?.dialedAt ?? 0) >= ATTEMPT_MS) {
      this.#dropOlder();
      [this.#older, this.#rival] = [this.#rival, undefined];
    }
    this.#dropRival();
    const edge = this.nextEdge([this.#first, this.#older].flatMap((link) => link ?? []));
    if (edge) this.#rival = this.#dial(edge);
    this.#wait(LONGEST_TURN_MS, this.#handshakeMs);
    this.#turnMs *= 2;
  }

  #wait(longestMs: number, extraMs = 0) {
    const ms = Math.min(this.#turnMs, longestMs);
    this.#turnAt = now();
    this.after(this.random.between(ms / 2, ms) + extraMs, () => this.#turn());
  }

  #dial(edge: Link["edge"]) {
    const listener: Listener = {
      open: () => {
        this.#handshakeMs = Math.min(now() - link.dialedAt, this.#handshakeMs ?? Infinity);
        if (!this.#first || (this.#first.redialled && edge.name === this.#first.edge.name)) return this.#win(link);
        link.allowSilence(Infinity);
        this.aside?.sendAll(link);
        this.#wait(LONGEST_OPEN_TURN_MS);
      },
      message: (type, reader) => {
        if (link !== this.#rival) return this.#takers.get(link)?.message(type, reader);
        if (type === Type.voteAnswers) this.aside?.onAnswers(reader);
        if (type !== Type.ready) return;
        this.#ready = true;
        this.#review();
      },
      silence: () => {
        if (link !== this.#first) return;
        // A Ready from before the silence says nothing of now.
        if (link.silent && this.second) this.#dropRival();
        this.#review();
      },
      lost: (cause, named) => {
        this.#takers.get(link)?.lost(cause, named);
        this.#takers.delete(link);
        if (link === this.#older) this.#older = undefined;
        if (link !== this.#rival) return;
        [this.#rival, this.#ready] = [undefined, false];
        this.rest(cause, named);
      },
    };
    const link = new Link(this.session, this.client, edge, this.path, this.token, listener, this.phone);
    link.allowSilence(Infinity);
    return link;
  }

  #win(link: Link) {
    if (link === this.#rival) this.#rival = undefined;
    else this.#older = undefined;
    this.#first?.drop("outraced");
    this.#dropRival();
    this.#dropOlder();
    [this.#first, this.#lateAt, this.#resting] = [link, 0, false];
    this.settleOn(link.edge);
    link.allowSilence();
    this.#takers.set(link, this.take(link));
  }

  #dropRival() {
    const link = this.#rival;
    [this.#rival, this.#ready] = [undefined, false];
    link?.drop("left");
  }

  #dropOlder = () => this.#older?.drop("left");
}
