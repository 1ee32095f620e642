import { jamsEdge } from "../history.ts";
import { now } from "../record.ts";
import { Focus, isTransient, type Layout, message, type Reader, Type } from "../wire.ts";
import { afterReading, Link } from "./link.ts";
import { freshId, type Session } from "./session.ts";
import { Voter } from "./voter.ts";

export type Show = { battle: string; hosts: number; layouts: Layout[] };
type Tap = { tap: number; layout: Layout; at: number; taken: boolean };

const IDLE_MS = 3000;
const GIVE_UP_MS = 1800;
/** Votes at one time. The most need two Votes messages. */
const FAST_VOTES = [0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 8];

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
  #voter;
  /** A Busy has come since the last segment. */
  #warned = false;

  constructor(
    readonly session: Session,
    readonly client: string,
    readonly token: string,
    readonly ownSeat: number,
    readonly heedsBusy: boolean,
  ) {
    this.#random = session.random(client);
    this.#voter = new Voter(session, this.#random, () => this.#link);
    this.#edge = session.nextEdge();
    this.#connect();
    this.#pulse = setInterval(() => this.#act(), this.#random.between(150, 250));
  }

  get done() {
    return this.shows.length === 0 && this.#voter.done;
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
    const votes = jamsEdge(this.session.plan) ? this.#random.pick(FAST_VOTES) : Number(this.#random.chance(0.3));
    for (let left = votes; left > 0; left--) {
      const choice = { battle: show.battle, id: freshId(), host: this.#random.below(show.hosts), gift: 0 };
      this.#voter.cast(this.#nextSerial(), choice);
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
        this.#warned = false;
        this.#edge = this.session.edgeAfter(this.#edge);
        setTimeout(() => this.#connect(), 30);
      },
    });
  }

  #resume() {
    this.#join();
    if (this.#tap) this.#sendSwitch(this.#tap);
    this.#voter.sendAll();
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

  #receive(type: number, reader: Reader) {
    if (type === Type.segment) this.#onSegment(reader);
    if (type === Type.hold) this.#voter.flush();
    if (type === Type.busy) this.#onBusy();
    if (type === Type.joined) this.#onJoinAnswer(reader.u16(), "ok", reader.layout());
    if (type === Type.joinRefused) this.#onJoinAnswer(reader.u16(), reader.code());
    if (type === Type.switched) this.#onSwitched(reader.u16(), reader.code());
    if (type === Type.voteAnswers) this.#voter.onAnswers(reader);
    if (type === Type.runEnded) this.#onRunEnded(reader.code(), reader.u8() ? reader.id() : null);
  }

  #onSegment(reader: Reader) {
    const hash = this.session.keep(this.#running ?? "no battle", reader.data);
    this.session.record.add("segment", { ...this.#link.names, hash });
    this.#layout = reader.layout();
    this.#nextIndex = reader.varint() + 1;
    this.#segmentAt = now();
    if (this.#tap?.taken) this.#tap = undefined;
    this.#release(this.#warned);
  }

  #onBusy() {
    this.session.record.add("busy", this.#link.names);
    this.#link.busy = this.#warned = this.heedsBusy;
  }

  /** Sends the pooled votes. */
  #release(stillBusy: boolean) {
    this.#voter.flush();
    this.#link.busy = stillBusy;
    this.#warned = false;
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

  #onRunEnded(code: string, next: string | null) {
    this.session.record.add("runEnded", { ...this.#link.names, battle: this.shows[0]?.battle, code, next });
    this.#moveOn();
  }

  #moveOn() {
    this.#release(false);
    this.shows.shift();
    this.#running = this.#layout = this.#tap = undefined;
    this.#nextIndex = null;
    this.#join();
  }
}
