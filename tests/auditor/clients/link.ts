import WebSocket from "ws";
import { now } from "../record.ts";
import { framed, Reader, Type, type Writer } from "../wire.ts";
import type { Edge, Session } from "./session.ts";

export type Listener = {
  open(): void;
  message(type: number, reader: Reader): void;
  /** `edges` are those that a Goodbye named. */
  lost(cause: string, edges: string[]): void;
};

/** `old` is for a viewer written for 0.1.0, which knows neither Terms nor the edges in a Goodbye. */
export type Phone = { address?: string; old?: boolean };

/** A timer that first lets the sockets be read, so that the auditor's own stall never looks like silence. */
export const afterReading = (ms: number, act: () => void) => setTimeout(() => setImmediate(act), ms);

const UNTOLD_SILENCE_MS = 1300;

/** One WebSocket connection. It records its start, its end and the size of each message. */
export class Link {
  names;
  open = false;
  terms = { silenceMs: UNTOLD_SILENCE_MS, voteGapMs: 0 };
  #socket;
  #closed = false;
  #heardAt = now();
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
    if (this.open)
      this.session.record.add("lost", { ...this.names, cause, heardAt: this.#heardAt, limitMs: this.terms.silenceMs });
    else this.session.record.add("unopened", this.names);
    this.#closed = true;
    this.open = false;
    clearTimeout(this.#timer);
    this.#socket.terminate();
    this.listener.lost(cause, edges);
  }

  #watch() {
    clearTimeout(this.#timer);
    if (this.#closed || this.#socket.isPaused) return;
    const leftMs = this.#heardAt + (this.#idleMs ?? this.terms.silenceMs) - now();
    if (leftMs <= 0) this.drop(this.#idleMs ? "idle" : "silent");
    else this.#timer = afterReading(leftMs, () => this.#watch());
  }

  #receive(data: Buffer) {
    if (this.#closed) return;
    const { record, plan } = this.session;
    record.add("received", { ...this.names, bytes: framed(data.length), earliest: record.earliestArrival });
    const reader = new Reader(data);
    const type = reader.u8();
    if (!this.phone.old || type === Type.segment || type === Type.hold) this.#heardAt = now();
    if (this.phone.old && type === Type.joined) this.terms.silenceMs = plan.segmentMs + 300;
    if (type === Type.goodbye) this.#onGoodbye(reader);
    else if (type === Type.terms) this.#onTerms({ silenceMs: reader.u16(), voteGapMs: reader.u16() });
    else this.listener.message(type, reader);
    if (type === Type.terms || type === Type.segment) this.#watch();
  }

  #onTerms(terms: Link["terms"]) {
    this.session.record.add("terms", { ...this.names, ...terms });
    if (!this.phone.old) this.terms = terms;
  }

  #onGoodbye(reader: Reader) {
    const code = reader.code();
    reader.bytes();
    const edges = reader.trailing(() => reader.bytes().toString());
    const unknown = edges.filter((url) => !this.session.knownUrls.has(url));
    this.session.record.add("goodbye", { ...this.names, code, edges, unknown });
    this.drop(code, this.phone.old ? [] : edges);
  }
}
