import { type Ballot, now } from "../record.ts";
import { Focus, isTransient, type Layout, message, mustRetry, type Reader, Type } from "../wire.ts";
import { afterReading, Link } from "./link.ts";
import { freshId, type Session } from "./session.ts";

export type Show = { battle: string; hosts: number; layouts: Layout[] };
type Tap = { tap: number; layout: Layout; at: number; taken: boolean };

const IDLE_MS = 3000;
const GIVE_UP_MS = 1800;

/** Follows a room from battle to battle. It switches, votes, and resumes on the next edge after any trouble. */
export class Viewer {
  /** The battle that it watches, and those to come. */
  shows: Show[] = [];
  #random;
  #edge;
  #link!: Link;
  #pulse;
  #stopped = false;
  #layout?: Layout;
  #nextIndex: number | null = null;
  #segmentAt = 0;
  #serial = 0;
  #joining = false;
  /** The battle whose segments this connection brings. */
  #running?: string;
  #tap?: Tap;
  #ballots = new Map<number, Ballot>();

  constructor(
    readonly session: Session,
    readonly client: string,
    readonly token: string,
    readonly ownSeat: number,
  ) {
    this.#random = session.random(client);
    this.#edge = session.nextEdge();
    this.#connect();
    this.#pulse = setInterval(() => this.#act(), this.#random.between(150, 250));
  }

  get done() {
    return this.shows.length === 0 && this.#ballots.size === 0;
  }

  watch(show: Show) {
    if (this.shows.push(show) === 1) this.#join();
  }

  stop() {
    this.#stopped = true;
    clearInterval(this.#pulse);
    this.#link.drop("left");
  }

  /** Taps a layout. Viewers whom the platform tells to do so together make a storm. */
  switchTo(battle: string, layout: Layout) {
    if (this.shows[0]?.battle !== battle || this.#nextIndex === null || this.#tap?.taken) return;
    const tap = { tap: this.#nextSerial(), layout, at: now(), taken: false };
    this.#tap = tap;
    this.session.record.add("tap", { client: this.client, tap: tap.tap, layout });
    this.#sendSwitch(tap);
    afterReading(GIVE_UP_MS, () => {
      if (this.#tap !== tap) return;
      this.#tap = undefined;
      this.session.record.add("gaveUp", { client: this.client, tap: tap.tap });
      this.#link.drop("tap unanswered");
    });
  }

  #nextSerial = () => ++this.#serial % 65536;

  #act() {
    const [show] = this.shows;
    if (!show) return;
    if (this.#random.chance(0.1)) this.switchTo(show.battle, this.#random.pick(show.layouts));
    if (this.#random.chance(0.3)) {
      const choice = { battle: show.battle, id: freshId(), host: this.#random.below(show.hosts), gift: 0 };
      const tag = this.#nextSerial();
      this.#ballots.set(tag, this.session.cast(choice, "viewer"));
      this.#sendVote(tag);
    }
    if (this.#random.chance(0.004) && !this.#tap) this.#link.drop("changed network");
  }

  #connect() {
    if (this.#stopped) return;
    this.#link = new Link(this.session, this.client, this.#edge, "watch", this.token, {
      open: () => this.#resume(),
      message: (type, reader) => this.#receive(type, reader),
      lost: () => {
        this.#running = undefined;
        this.#edge = this.session.edgeAfter(this.#edge);
        setTimeout(() => this.#connect(), 30);
      },
    });
  }

  #resume() {
    this.#join();
    if (this.#tap) this.#sendSwitch(this.#tap);
    for (const tag of this.#ballots.keys()) this.#sendVote(tag);
  }

  #join() {
    if (!this.#link.open) return;
    const [show] = this.shows;
    this.#link.allowSilence(show ? this.session.silenceMs : IDLE_MS);
    this.#joining = show !== undefined;
    if (!show) return;
    const layout = this.#layout ?? { focus: Focus.ownRoom, size: this.#random.pick(show.layouts).size };
    const fields = { request: this.#nextSerial(), battle: show.battle, layout, nextIndex: this.#nextIndex };
    this.session.record.add("join", { ...this.#link.names, ...fields, ownSeat: this.ownSeat });
    const join = message(Type.join).u16(fields.request).id(show.battle).layout(layout);
    if (this.#nextIndex === null) join.u8(0);
    else join.u8(1).varint(this.#nextIndex);
    this.#link.send(join.u16(Math.min(65535, Math.floor(now() - this.#segmentAt))));
  }

  #sendSwitch(tap: Tap) {
    tap.taken = false;
    if (!this.#link.open) return;
    this.session.record.add("switch", { ...this.#link.names, tap: tap.tap, layout: tap.layout });
    this.#link.send(
      message(Type.switch)
        .u16(tap.tap)
        .layout(tap.layout)
        .u16(Math.floor(now() - tap.at)),
    );
  }

  #sendVote(tag: number) {
    const ballot = this.#ballots.get(tag);
    if (ballot) this.#link.send(message(Type.vote).u16(tag).id(ballot.battle).id(ballot.id).u8(ballot.host));
  }

  #receive(type: number, reader: Reader) {
    if (type === Type.segment) this.#onSegment(reader);
    if (type === Type.joined) this.#onJoinAnswer(reader.u16(), "ok", reader.layout());
    if (type === Type.joinRefused) this.#onJoinAnswer(reader.u16(), reader.code());
    if (type === Type.switched) this.#onSwitched(reader.u16(), reader.code());
    if (type === Type.voteAnswers) reader.list(() => this.#onVerdict(reader.u16(), reader.verdict(), reader.u8()));
    if (type === Type.runEnded) this.#onRunEnded(reader.code(), reader.u8() ? reader.id() : null);
  }

  #onSegment(reader: Reader) {
    const hash = this.session.keep(this.#running ?? "no battle", reader.data);
    this.session.record.add("segment", { ...this.#link.names, hash });
    this.#layout = reader.layout();
    this.#nextIndex = reader.varint() + 1;
    this.#segmentAt = now();
    if (this.#tap?.taken) this.#tap = undefined;
  }

  #onJoinAnswer(request: number, code: string, layout?: Layout) {
    this.session.record.add("joinAnswer", { ...this.#link.names, request, code, layout });
    if (!this.#joining) return;
    this.#joining = false;
    if (code === "ok") this.#running = this.shows[0].battle;
    else if (isTransient(code)) this.#link.drop("join refused");
    else this.#moveOn();
  }

  #onSwitched(tap: number, code: string) {
    this.session.record.add("switched", { ...this.#link.names, tap, code });
    if (this.#tap?.tap !== tap) return;
    if (code === "ok") this.#tap.taken = true;
    else this.#tap = undefined;
  }

  #onVerdict(tag: number, verdict: string, host: number) {
    const ballot = this.#ballots.get(tag);
    if (!ballot)
      return this.session.record.add("failure", {
        what: `${this.client}: a verdict for tag ${tag}, which is not open`,
      });
    if (mustRetry(verdict)) {
      const link = this.#link;
      setTimeout(() => link.open && this.#sendVote(tag), this.#random.between(200, 1000));
      return;
    }
    this.#ballots.delete(tag);
    this.session.record.add("verdict", { ballot: ballot.ballot, verdict, host });
  }

  #onRunEnded(code: string, next: string | null) {
    this.session.record.add("runEnded", { ...this.#link.names, battle: this.shows[0]?.battle, code, next });
    this.#moveOn();
  }

  #moveOn() {
    this.shows.shift();
    this.#running = this.#layout = this.#tap = undefined;
    this.#nextIndex = null;
    this.#join();
  }
}
