import WebSocket from "ws";
import { now } from "../record.ts";
import { framed, Reader, Type, type Writer } from "../wire.ts";
import type { Edge, Session } from "./session.ts";

export type Listener = {
  open(): void;
  message(type: number, reader: Reader): void;
  /** A silence has begun or ended. Without this, one drops the connection. */
  silence?(): void;
  /** `edges` are those that a Goodbye named. */
  lost(cause: string, edges: string[]): void;
};

/** The release that a client was written for, if not this one. 0.1.0 knows neither Terms nor the edges in a Goodbye. */
export type Phone = { address?: string; release?: "0.1.0" | "0.2.0" };

/** A timer that first lets the sockets be read, so that the auditor's own stall never looks like silence. */
export const afterReading = (ms: number, act: () => void) => setTimeout(() => setImmediate(act), ms);

const UNTOLD_SILENCE_MS = 1300;
/** After a false alarm, twice the silence is borne for this long. */
const PATIENT_MS = 5000;

/** One WebSocket connection. It records its start, its end and the size of each message. */
export class Link {
  names;
  open = false;
  silent = false;
  /** The edge ended a silence while it owed an answer. It is in doubt until that comes. */
  doubted = false;
  /** While it is in doubt, nothing counts as a word if a Join is open or the edge has been dialled again. */
  joining = false;
  redialled = false;
  /** The Join after a refused tap. Nothing but its answer ends the silence. */
  awaited?: number;
  /** Whether it has been silent since the viewer last cleared this. */
  wasSilent = false;
  dialedAt = now();
  terms = { silenceMs: UNTOLD_SILENCE_MS, voteGapMs: 0 };
  #socket;
  #closed = false;
  #heardAt = now();
  #patientUntil = 0;
  /** The number of the last request, until it is answered. */
  #owed?: number;
  #newest?: number;
  #idleMs?: number;
  #timer?: NodeJS.Timeout;

  constructor(
    readonly session: Session,
    client: string,
    readonly edge: Edge,
    readonly path: string,
    credential: string,
    readonly listener: Listener,
    readonly phone: Phone = {},
  ) {
    this.names = { client, link: session.nextNumber() };
    session.record.add("dialed", { ...this.names, edge: edge.name });
    this.#socket = new WebSocket(`${edge.url.replace("http", "ws")}/v1/${path}`, {
      headers: { Authorization: `Bearer ${credential}` },
      perMessageDeflate: false,
      localAddress: phone.address,
    });
    this.#socket.on("open", () => {
      this.open = true;
      session.record.add("connected", { ...this.names, edge: edge.name });
      this.allowSilence();
      listener.open();
    });
    this.#socket.on("message", (data: Buffer) => this.#receive(data));
    this.#socket.on("unexpected-response", (_, response) => this.drop(`HTTP ${response.statusCode}`));
    this.#socket.on("error", () => this.drop("closed connection"));
    this.#socket.on("close", () => this.drop("closed connection"));
    this.allowSilence();
  }

  send(message: Writer) {
    if (this.open) this.#socket.send(message.done());
  }

  /** Drops the connection after any silence this long from now on, or else as long as the edge's terms say. */
  allowSilence(idleMs?: number) {
    this.#idleMs = idleMs;
    this.#heardAt = now();
    this.#watch();
  }

  /** Begins a silence. */
  suspect() {
    this.wasSilent = true;
    this.#setSilent(true);
  }

  asked(number: number) {
    if (!this.doubted) this.#owed = number;
    this.#newest = number;
  }

  answered(number: number) {
    if (number === this.awaited) {
      this.awaited = undefined;
      this.#hear();
    }
    if (number !== this.#owed && number !== this.#newest) return;
    const { doubted } = this;
    this.#owed = undefined;
    this.doubted = this.redialled = false;
    if (doubted) this.#hear();
  }

  /** Reads nothing and blames nobody until `wake`, like a suspended app. */
  suspend() {
    this.#socket.pause();
    clearTimeout(this.#timer);
  }

  wake() {
    this.#socket.resume();
    this.allowSilence(this.#idleMs);
  }

  drop(cause: string, edges: string[] = []) {
    if (this.#closed) return;
    if (this.open) this.session.record.add("lost", { ...this.names, cause });
    else this.session.record.add("unopened", this.names);
    this.#closed = true;
    this.open = false;
    clearTimeout(this.#timer);
    this.#socket.terminate();
    this.listener.lost(cause, edges);
  }

  #watch() {
    clearTimeout(this.#timer);
    if (this.#closed || this.silent || this.#socket.isPaused || this.#idleMs === Infinity) return;
    const limitMs = this.#idleMs ?? this.terms.silenceMs * (now() < this.#patientUntil ? 2 : 1);
    const leftMs = this.#heardAt + limitMs - now();
    if (leftMs > 0) {
      this.#timer = afterReading(leftMs, () => this.#watch());
      return;
    }
    if (this.open && !this.#idleMs && !this.doubted && this.awaited === undefined)
      this.session.record.add("silence", { ...this.names, heardAt: this.#heardAt, limitMs });
    if (this.listener.silence) this.suspect();
    else this.drop(this.#idleMs ? "idle" : "silent");
  }

  #deaf(type: number) {
    return this.doubted && (this.redialled || (this.joining && type !== Type.joined));
  }

  #hear() {
    if (this.awaited !== undefined) return;
    this.#heardAt = now();
    if (this.silent && this.#owed !== undefined) this.doubted = true;
    this.#setSilent(false);
  }

  #setSilent(silent: boolean) {
    if (silent === this.silent) return;
    this.silent = silent;
    if (!silent) this.#patientUntil = now() + PATIENT_MS;
    this.listener.silence?.();
    this.#watch();
  }

  /** Whether a message of this type ends a silence. */
  #speaks(type: number) {
    if (this.phone.release === "0.1.0") return type === Type.segment || type === Type.hold;
    return !this.listener.silence || (type !== Type.voteAnswers && type !== Type.switched);
  }

  #receive(data: Buffer) {
    if (this.#closed) return;
    const { record, plan } = this.session;
    record.add("received", { ...this.names, bytes: framed(data.length), earliest: record.earliestArrival });
    const reader = new Reader(data);
    const type = reader.u8();
    if (type === Type.ready || type === Type.hold) record.add(type === Type.hold ? "hold" : "welcome", this.names);
    if (this.#speaks(type) && !this.#deaf(type)) this.#hear();
    if (this.phone.release === "0.1.0" && type === Type.joined) this.terms.silenceMs = plan.segmentMs + 300;
    if (type === Type.goodbye) this.#onGoodbye(reader);
    else if (type === Type.terms) this.#onTerms({ silenceMs: reader.u16(), voteGapMs: reader.u16() });
    else this.listener.message(type, reader);
    if (type === Type.terms || type === Type.segment) this.#watch();
  }

  #onTerms(terms: Link["terms"]) {
    this.session.record.add("terms", { ...this.names, ...terms });
    if (this.phone.release !== "0.1.0") this.terms = terms;
  }

  #onGoodbye(reader: Reader) {
    const code = reader.code();
    reader.bytes();
    const edges = reader.trailing(() => reader.bytes().toString());
    const unknown = edges.filter((url) => !this.session.knownUrls.has(url));
    this.session.record.add("goodbye", { ...this.names, code, edges, unknown });
    this.drop(code, this.phone.release === "0.1.0" ? [] : edges);
  }
}
