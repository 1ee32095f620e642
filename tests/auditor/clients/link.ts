import WebSocket from "ws";
import { now } from "../record.ts";
import { framed, Reader, Type, type Writer } from "../wire.ts";
import type { Edge, Session } from "./session.ts";

export type Listener = {
  open(): void;
  message(type: number, reader: Reader): void;
  /** Hears of a Goodbye before the loss. */
  goodbye?(data: Buffer): void;
  lost(cause: string): void;
};

/** A timer that first lets the sockets be read, so that the auditor's own stall never looks like silence. */
const afterReading = (ms: number, act: () => void) => setTimeout(() => setImmediate(act), ms);

const UNTOLD_SILENCE_MS = 1300;

/** One WebSocket connection. It records its start, its end, the size of each message and the edge's silences. */
export class Link {
  names;
  open = false;
  #socket;
  #closed = false;
  #heardAt = now();
  #silenceMs = UNTOLD_SILENCE_MS;
  #idleMs = UNTOLD_SILENCE_MS;
  #owed = false;
  #timer?: NodeJS.Timeout;

  constructor(
    readonly session: Session,
    client: string,
    readonly edge: Edge,
    readonly path: string,
    credential: string,
    readonly listener: Listener,
    localAddress?: string,
  ) {
    this.names = { client, link: session.nextNumber() };
    session.record.add("dialed", { ...this.names, edge: edge.name });
    this.#socket = new WebSocket(`${edge.url.replace("http", "ws")}/v1/${path}`, {
      headers: { Authorization: `Bearer ${credential}` },
      perMessageDeflate: false,
      localAddress,
    });
    this.#socket.on("open", () => {
      this.open = true;
      session.record.add("connected", { ...this.names, edge: edge.name });
      this.#hear();
      listener.open();
    });
    this.#socket.on("message", (data: Buffer) => this.#receive(data));
    this.#socket.on("unexpected-response", (_, response) => this.drop(`HTTP ${response.statusCode}`));
    this.#socket.on("error", () => this.drop("closed connection"));
    this.#socket.on("close", () => this.drop("closed connection"));
    this.#watch();
  }

  send(message: Writer) {
    if (this.open) this.#socket.send(message.done());
  }

  /** Drops the connection after any silence this long from now on. */
  allowSilence(idleMs: number) {
    this.#idleMs = idleMs;
    this.#hear();
  }

  /** While a join, run or feed is open, a silence beyond the edge's terms is recorded. */
  expectWords(owed: boolean) {
    if (owed === this.#owed) return;
    this.#owed = owed;
    this.#hear();
  }

  /** Reads nothing and blames nobody until `wake`, like a suspended app. */
  suspend() {
    this.#socket.pause();
    clearTimeout(this.#timer);
  }

  wake() {
    this.#socket.resume();
    this.#hear();
  }

  drop(cause: string) {
    if (this.#closed) return;
    if (this.open) this.session.record.add("lost", { ...this.names, cause });
    else this.session.record.add("unopened", this.names);
    this.#closed = true;
    this.open = false;
    clearTimeout(this.#timer);
    this.#socket.terminate();
    this.listener.lost(cause);
  }

  #hear() {
    this.#heardAt = now();
    this.#watch();
  }

  #watch() {
    clearTimeout(this.#timer);
    const [heardAt, limitMs] = [this.#heardAt, this.#owed ? this.#silenceMs : this.#idleMs];
    if (this.#closed || this.#socket.isPaused || limitMs === Infinity) return;
    this.#timer = afterReading(limitMs, () => {
      if (this.#closed || this.#heardAt !== heardAt) return;
      if (this.#owed) this.session.record.add("silence", { ...this.names, heardAt, limitMs });
      else this.drop("idle");
    });
  }

  #receive(data: Buffer) {
    if (this.#closed) return;
    const { record } = this.session;
    record.add("received", { ...this.names, bytes: framed(data.length), earliest: record.earliestArrival });
    const reader = new Reader(data);
    const type = reader.u8();
    if (type === Type.ready || type === Type.hold) record.add(type === Type.hold ? "hold" : "welcome", this.names);
    if (type === Type.goodbye) return this.#onGoodbye(reader);
    if (type === Type.terms) {
      this.#silenceMs = reader.u16();
      record.add("terms", { ...this.names, silenceMs: this.#silenceMs, voteGapMs: reader.u16() });
    }
    if (!this.#owed || (type !== Type.voteAnswers && type !== Type.switched)) this.#hear();
    this.listener.message(type, reader);
  }

  #onGoodbye(reader: Reader) {
    const code = reader.code();
    reader.bytes();
    const edges = reader.trailing(() => reader.bytes().toString());
    const unknown = edges.filter((url) => !this.session.knownUrls.has(url));
    this.session.record.add("goodbye", { ...this.names, code, edges, unknown });
    this.listener.goodbye?.(reader.data);
    this.drop(code);
  }
}
