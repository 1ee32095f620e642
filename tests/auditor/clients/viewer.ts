import { setTimeout as sleep } from "node:timers/promises";
import { Viewer as WebViewer } from "../../../web/client/index.js";
import { AUTOMATIC, Focus, type Layout, type Reader, readCut, type Segment, Type } from "../wire.ts";
import { Countdown } from "./countdown.ts";
import { Device } from "./device.ts";
import type { Link } from "./link.ts";
import { freshId, type Session } from "./session.ts";
import { Voter } from "./voter.ts";

export type Show = { battle: string; hosts: number; layouts: Layout[]; topSize: number };
/** `ownSeat` is the seat of its room's host. It shows each segment at least `behindMs` after its cut. */
export type Habits = { address?: string; ownSeat: number; automatic: boolean; behindMs: number };

/** It votes as fast as it can for this long before its countdown shows zero. */
const FINALE_MS = 1000;

/** A person with the web client, who follows a room from battle to battle, switches and votes. */
export class Viewer {
  /** The battle that it watches, and those to come. */
  shows: Show[] = [];
  /** Whether it switches now and then by itself. */
  taps = true;
  watching = false;
  #random;
  #device;
  #web;
  #voter;
  #countdown;
  #pulse;
  #stalled = false;
  /** Of the last Join. */
  #link?: Link;
  /** The request of the Join that has no answer yet. */
  #joining?: number;
  /** The battle whose segments the connection brings. */
  #running?: string;
  /** The segment that the client is about to show or ignore. */
  #arrival?: { link: Link; hash: string; cut: Segment["cut"] };
  #tapsMade = 0;
  /** The newest tap, while it is open. */
  #tap?: { tap: number; sentAs?: number; refusal?: string };

  constructor(
    readonly session: Session,
    readonly client: string,
    readonly token: string,
    readonly habits: Habits,
  ) {
    this.#random = session.random(client);
    this.#voter = new Voter(session, client);
    this.#countdown = new Countdown(session.plan.segmentMs, habits.behindMs);
    const observer: Device["observer"] = {
      sent: (link, type, reader) => this.#onSent(link, type, reader),
      received: (link, type, reader) => this.#onReceived(link, type, reader),
      handled: () => this.#recordArrival("ignored"),
      lost: (link) => {
        if (link === this.#link) [this.#running, this.watching] = [undefined, false];
      },
    };
    this.#device = new Device(session, client, token, observer, habits.address);
    this.#web = new WebViewer(this.#device.edgeUrls(), token, {
      segment: () => this.#recordArrival("segment"),
      ended: () => this.#moveOn(),
    });
    this.#web.takesChains = session.plan.codec === "h264";
    this.#pulse = setInterval(() => this.#act(), this.#random.between(150, 250));
  }

  get done() {
    return this.shows.length === 0 && this.#voter.done;
  }

  /** Does nothing for a while, and leaves its connection open. */
  async stall(ms: number) {
    this.#stalled = true;
    this.#device.suspend();
    await sleep(ms);
    this.#stalled = false;
    this.#device.wake();
  }

  watch(show: Show) {
    if (this.shows.push(show) === 1) this.#join();
  }

  stop() {
    clearInterval(this.#pulse);
    this.#web.close();
  }

  /** Taps a layout. Viewers whom the platform tells to do so together make a storm. */
  async switchTo(battle: string, choice: Layout) {
    if (this.shows[0]?.battle !== battle || this.#stalled) return;
    const { client } = this;
    const layout = this.#wish(choice);
    const tap = ++this.#tapsMade;
    this.#tap = { tap };
    this.session.record.add("tap", { client, tap, layout });
    const code = await this.#web.switchTo(layout);
    if (this.#tap?.tap !== tap) return;
    if (code === "timeout" && this.#tap.refusal !== code) this.session.record.add("gaveUp", { client, tap });
    this.#tap = undefined;
  }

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
      this.#voter.cast(choice, countdownMs);
      this.#web.vote(choice.battle, choice.host, choice.id);
    }
    if (this.#random.chance(0.004) && !this.#tap) this.#link?.drop("changed network");
  }

  #join() {
    const [show] = this.shows;
    if (!show) return;
    this.#web.join(show.battle, this.#wish({ focus: Focus.ownRoom, size: this.#random.pick(show.layouts).size }));
    // It learns of edges that the fleet has gained.
    this.#web.findEdges(show.battle).catch(() => {});
  }

  #moveOn() {
    this.#link?.expectWords(false);
    this.#countdown.clear();
    this.shows.shift();
    [this.#running, this.watching] = [undefined, false];
    this.#join();
  }

  #onSent(link: Link, type: number, reader: Reader) {
    const { record } = this.session;
    this.#voter.sent(type, reader);
    if (type === Type.join) {
      this.#recordArrival("ignored");
      const [request, battle, layout] = [reader.u16(), reader.id(), reader.layout()];
      const nextIndex = reader.u8() ? reader.varint() : null;
      [this.#link, this.#joining] = [link, request];
      link.expectWords(true);
      record.add("join", { ...link.names, request, battle, layout, nextIndex, ownSeat: this.habits.ownSeat });
    } else if (type === Type.switch) {
      const tap = reader.u16();
      if (this.#tap) this.#tap.sentAs = tap;
      record.add("switch", { ...link.names, tap, of: this.#tapsMade, layout: reader.layout() });
    }
  }

  #onReceived(link: Link, type: number, reader: Reader) {
    const { record } = this.session;
    if (type === Type.voteAnswers) this.#voter.onAnswers(reader);
    if (type === Type.joined) this.#onJoinAnswer(link, reader.u16(), "ok", reader.layout());
    if (type === Type.joinRefused) this.#onJoinAnswer(link, reader.u16(), reader.code());
    if (type === Type.segment) {
      reader.layout();
      this.#arrival = {
        link,
        hash: this.session.keep(this.#running ?? "no battle", reader.data),
        cut: readCut(reader),
      };
    } else if (type === Type.switched) {
      const [tap, code] = [reader.u16(), reader.code()];
      if (this.#tap?.sentAs === tap) this.#tap.refusal = code;
      record.add("switched", { ...link.names, tap, code });
    } else if (type === Type.runEnded && this.#joining === undefined) {
      const [code, next] = [reader.code(), reader.u8() ? reader.id() : null];
      record.add("runEnded", { ...link.names, battle: this.shows[0]?.battle, code, next });
    }
  }

  #onJoinAnswer(link: Link, request: number, code: string, layout?: Layout) {
    if (code === "ok") this.#running = this.shows[0]?.battle;
    const overtaken = request !== this.#joining;
    this.session.record.add("joinAnswer", { ...link.names, request, code, layout, overtaken });
    if (!overtaken) this.#joining = undefined;
  }

  #recordArrival(kind: "segment" | "ignored") {
    if (!this.#arrival) return;
    const { link, hash, cut } = this.#arrival;
    this.#arrival = undefined;
    this.session.record.add(kind, { ...link.names, hash });
    if (kind === "ignored") return;
    this.watching = true;
    this.#countdown.receive(cut);
  }
}
