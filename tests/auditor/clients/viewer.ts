import { setTimeout as sleep } from "node:timers/promises";
import { now } from "../record.ts";
import {
  AUTOMATIC,
  Flag,
  Focus,
  isBridge,
  isTransient,
  type Layout,
  message,
  type Reader,
  readCut,
  Type,
} from "../wire.ts";
import { Countdown } from "./countdown.ts";
import { afterReading, type Link, type Phone } from "./link.ts";
import { OldRoute } from "./old-route.ts";
import { Race } from "./race.ts";
import { freshId, type Session } from "./session.ts";
import { Voter } from "./voter.ts";

export type Show = { battle: string; hosts: number; layouts: Layout[]; topSize: number };
/** `ownSeat` is the seat of its room's host. It shows each segment at least `behindMs` after its cut. */
export type Habits = Phone & { ownSeat: number; automatic: boolean; behindMs: number };
type Tap = { tap: number; sentAs?: number; layout: Layout; at: number; taken: boolean };

const IDLE_MS = 2500;
/** A viewer of 0.2.0 does not send an older tap again. */
const RESEND_TAP_MS = 1600;
/** A picture that a kept connection brings this late is asked for again. */
const OVERDUE_MS = 2000;
/** An edge that hears a tap has answered it by then. */
const UNHEARD_MS = 1700;
const LOOK_MS = 10;
const GIVE_UP_MS = 1900;
const OLD_GIVE_UP_MS = 1800;
/** It votes as fast as it can for this long before its countdown shows zero. */
const FINALE_MS = 1000;

/** Follows a room from battle to battle. It switches, votes, and resumes on another edge after any trouble. */
export class Viewer {
  /** The battle that it watches, and those to come. */
  shows: Show[] = [];
  /** Whether it switches now and then by itself. */
  taps = true;
  #random;
  #route;
  #countdown;
  #link?: Link;
  #pulse;
  #stalled = false;
  #layout?: Layout;
  #nextIndex: number | null = null;
  #segmentAt = 0;
  #askedAt = 0;
  #serial = 0;
  /** The request of the Join that has no answer yet. */
  #joining?: number;
  /** The battle whose segments this connection brings. */
  #running?: string;
  #tap?: Tap;
  #voter;

  constructor(
    readonly session: Session,
    readonly client: string,
    readonly token: string,
    readonly habits: Habits,
  ) {
    this.#random = session.random(client);
    const Way = habits.release ? OldRoute : Race;
    this.#route = new Way(session, client, "watch", token, (link) => this.#resume(link), habits);
    this.#voter = new Voter(
      session,
      client,
      () => this.#link,
      this.#route,
      () => this.shows.length > 0,
    );
    if (this.#route instanceof Race) this.#route.aside = this.#voter;
    this.#countdown = new Countdown(session.plan.segmentMs, habits.behindMs);
    this.#route.connect();
    this.#pulse = setInterval(() => this.#act(), this.#random.between(150, 250));
  }

  get done() {
    return this.shows.length === 0 && this.#voter.done;
  }

  get watching() {
    return this.#running !== undefined && this.#nextIndex !== null;
  }

  /** Does nothing for a while, and leaves its connection open. */
  async stall(ms: number) {
    const link = this.#link;
    this.#stalled = true;
    link?.suspend();
    await sleep(ms);
    this.#stalled = false;
    link?.wake();
  }

  watch(show: Show) {
    if (this.shows.push(show) === 1) this.#join();
  }

  stop() {
    this.#route.stop();
    clearInterval(this.#pulse);
    this.#link?.drop("left");
  }

  /** Taps a layout. Viewers whom the platform tells to do so together make a storm. */
  switchTo(battle: string, choice: Layout) {
    if (this.shows[0]?.battle !== battle || this.#nextIndex === null || this.#tap?.taken) return;
    const layout = this.#wish(choice);
    const tap = { tap: this.#nextSerial(), layout, at: now(), taken: false };
    this.#tap = tap;
    this.session.record.add("tap", { client: this.client, tap: tap.tap, layout });
    this.#sendSwitch(tap);
    this.#watchTap(tap);
    afterReading(this.habits.release === "0.1.0" ? OLD_GIVE_UP_MS : GIVE_UP_MS, () => {
      if (this.#tap !== tap) return;
      this.#giveUp(tap);
      if (this.habits.release) return this.#link?.drop("tap unanswered");
      if (this.#link?.open) this.#link.suspect();
      this.#joinAgain();
      if (this.#link?.open) this.#link.awaited = this.#joining;
    });
  }

  #watchTap(tap: Tap, ms = UNHEARD_MS) {
    afterReading(ms, () => {
      if (this.#tap !== tap) return;
      if (!this.#stalled) this.#route.hurry();
      this.#watchTap(tap, LOOK_MS);
    });
  }

  #joinAgain() {
    this.#join();
    if (this.#tap) this.#sendSwitch(this.#tap);
  }

  #giveUp({ tap }: Tap) {
    this.#tap = undefined;
    this.session.record.add("gaveUp", { client: this.client, tap });
  }

  #nextSerial = () => ++this.#serial % 65536;

  /** A viewer of the automatic size always asks for the top one. */
  #wish({ focus, size }: Layout): Layout {
    return { focus, size: this.habits.automatic ? this.shows[0].topSize + AUTOMATIC : size };
  }

  #act() {
    const [show] = this.shows;
    if (!show || this.#stalled) return;
    if (this.#random.chance(0.1) && this.taps) this.switchTo(show.battle, this.#random.pick(show.layouts));
    const countdownMs = this.#countdown.shownMs();
    if (this.#random.chance(0.3) || (countdownMs && countdownMs < FINALE_MS)) {
      const choice = { battle: show.battle, id: freshId(), host: this.#random.below(show.hosts), gift: 0 };
      this.#voter.cast(this.#nextSerial(), choice, countdownMs);
    }
    if (this.#random.chance(0.004) && !this.#tap) this.#link?.drop("changed network");
  }

  #resume(link: Link) {
    this.#link = link;
    this.#join();
    this.#voter.sendAll(link);
    if (this.#tap && this.habits.release === "0.2.0" && now() - this.#tap.at >= RESEND_TAP_MS) this.#giveUp(this.#tap);
    if (this.#tap) this.#sendSwitch(this.#tap);
    return {
      message: (type: number, reader: Reader) => this.#receive(link, type, reader),
      lost: (cause: string, named: string[]) => {
        this.#running = undefined;
        this.#route.rest(cause, named);
      },
    };
  }

  #join() {
    if (!this.#link?.open) return;
    const [show] = this.shows;
    this.#link.allowSilence(show ? undefined : this.habits.release ? IDLE_MS : Infinity);
    this.#joining = undefined;
    if (!show) return;
    const layout = this.#wish(this.#layout ?? { focus: Focus.ownRoom, size: this.#random.pick(show.layouts).size });
    const fields = { request: this.#nextSerial(), battle: show.battle, layout, nextIndex: this.#nextIndex };
    this.#joining = fields.request;
    this.#askedAt = now();
    this.#link.asked(fields.request);
    this.#link.joining = true;
    this.session.record.add("join", { ...this.#link.names, ...fields, ownSeat: this.habits.ownSeat });
    const join = message(Type.join).u16(fields.request).id(show.battle).layout(layout);
    if (this.#nextIndex === null) join.u8(0);
    else join.u8(1).varint(this.#nextIndex);
    this.#link.send(join.u16(Math.min(65535, Math.floor(now() - this.#segmentAt))));
  }

  #sendSwitch(tap: Tap) {
    tap.taken = false;
    if (!this.#link?.open) return;
    tap.sentAs = tap.sentAs === undefined || this.habits.release ? tap.tap : this.#nextSerial();
    this.#link.asked(tap.sentAs);
    this.session.record.add("switch", { ...this.#link.names, tap: tap.sentAs, of: tap.tap, layout: tap.layout });
    this.#link.send(
      message(Type.switch)
        .u16(tap.sentAs)
        .layout(tap.layout)
        .u16(Math.floor(now() - tap.at)),
    );
  }

  #receive(link: Link, type: number, reader: Reader) {
    if (this.#joining !== undefined && type === Type.runEnded) return;
    if (type === Type.segment) this.#onSegment(link, reader);
    if (type === Type.hold) this.#voter.flush();
    if (type === Type.joined) this.#onJoinAnswer(link, reader.u16(), "ok", reader.layout());
    if (type === Type.joinRefused) this.#onJoinAnswer(link, reader.u16(), reader.code());
    if (type === Type.switched) this.#onSwitched(link, reader.u16(), reader.code());
    if (type === Type.voteAnswers) this.#voter.onAnswers(reader, link);
    if (type === Type.runEnded) this.#onRunEnded(link, reader.code(), reader.u8() ? reader.id() : null);
  }

  #onSegment(link: Link, reader: Reader) {
    const hash = this.session.keep(this.#running ?? "no battle", reader.data);
    const segment = { layout: reader.layout(), cut: readCut(reader) };
    const afterSilence = link.wasSilent && !isBridge(segment) && this.#joining === undefined;
    const dueAt = this.#nextIndex === null ? 0 : this.#countdown.dueAt(segment.cut.cutMs);
    const overdue = afterSilence && now() - Math.max(dueAt, this.#askedAt) > OVERDUE_MS;
    if (this.#joining === undefined) link.wasSilent = link.silent;
    const ignored = this.#joining !== undefined || overdue;
    this.session.record.add(ignored ? "ignored" : "segment", { ...link.names, hash });
    // One that is ignored counts against the bitrate cap too.
    this.#segmentAt = now();
    if (overdue) this.#joinAgain();
    if (ignored) return;
    // A viewer of 0.1.0 resumes in the layout of its last segment, even if that was a bridge.
    if (this.habits.release === "0.1.0" || !isBridge(segment)) this.#layout = segment.layout;
    if (this.#tap?.taken) this.#tap = undefined;
    this.#countdown.receive(segment.cut);
    this.#voter.stale = (segment.cut.flags & Flag.stale) !== 0;
    this.#nextIndex = segment.cut.index + 1;
    this.#route.works();
    this.#voter.flush();
  }

  #onJoinAnswer(link: Link, request: number, code: string, layout?: Layout) {
    if (code === "ok") this.#running = this.shows[0]?.battle;
    const overtaken = request !== this.#joining;
    this.session.record.add("joinAnswer", { ...link.names, request, code, layout, overtaken });
    link.answered(request);
    if (overtaken) return;
    link.joining = false;
    this.#joining = undefined;
    if (isTransient(code)) link.drop(code);
    else if (code !== "ok") this.#moveOn();
  }

  #onSwitched(link: Link, tap: number, code: string) {
    this.session.record.add("switched", { ...link.names, tap, code });
    link.answered(tap);
    if (this.#tap?.sentAs !== tap) return;
    if (code === "ok") this.#tap.taken = true;
    // A tap that ends along with a refused Join stays open.
    else if (this.#joining === undefined || code !== "not_watching") this.#tap = undefined;
  }

  #onRunEnded(link: Link, code: string, next: string | null) {
    this.session.record.add("runEnded", { ...link.names, battle: this.shows[0]?.battle, code, next });
    this.#moveOn();
  }

  #moveOn() {
    this.#voter.flush();
    this.#countdown.clear();
    this.shows.shift();
    this.#running = this.#layout = this.#tap = undefined;
    this.#nextIndex = null;
    this.#join();
  }
}
