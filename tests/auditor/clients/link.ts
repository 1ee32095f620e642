import WebSocket from "ws";
import { now } from "../record.ts";
import { framed, Reader, Type, type Writer } from "../wire.ts";
import type { Edge, Session } from "./session.ts";

export type Listener = { open(): void; message(type: number, reader: Reader): void; lost(cause: string): void };

/** A timer that first lets the sockets be read, so that the auditor's own stall never looks like silence. */
export const afterReading = (ms: number, act: () => void) => setTimeout(() => setImmediate(act), ms);

const BUSY_SILENCE_MS = 1400;

/** One WebSocket connection. It records its start, its end and the size of each message. */
export class Link {
  names;
  open = false;
  /** Its viewer is heeding a Busy. */
  busy = false;
  #socket;
  #closed = false;
  #heardAt = now();
  #limitMs = 0;
  #timer?: NodeJS.Timeout;

  constructor(
    readonly session: Session,
    client: string,
    readonly edge: Edge,
    readonly path: string,
    credential: string,
    readonly listener: Listener,
  ) {
    this.names = { client, link: session.nextNumber() };
    this.#socket = new WebSocket(`${edge.url.replace("http", "ws")}/v1/${path}`, {
      headers: { Authorization: `Bearer ${credential}` },
      perMessageDeflate: false,
    });
    this.#socket.on("open", () => {
      this.open = true;
      session.record.add("connected", { ...this.names, edge: edge.name });
      this.allowSilence(session.silenceMs);
      listener.open();
    });
    this.#socket.on("message", (data: Buffer) => this.#receive(data));
    this.#socket.on("unexpected-response", (_, response) => this.drop(`HTTP ${response.statusCode}`));
    this.#socket.on("error", () => this.drop("closed"));
    this.#socket.on("close", () => this.drop("closed"));
    this.allowSilence(session.silenceMs);
  }

  send(message: Writer) {
    if (this.open) this.#socket.send(message.done());
  }

  /** Drops the connection after any silence this long, from now on. */
  allowSilence(limitMs: number) {
    this.#limitMs = limitMs;
    this.#heardAt = now();
    this.#watch();
  }

  drop(cause: string) {
    if (this.#closed) return;
    if (this.open) this.session.record.add("lost", { ...this.names, cause, heardAt: this.#heardAt });
    this.#closed = true;
    this.open = false;
    clearTimeout(this.#timer);
    this.#socket.terminate();
    this.listener.lost(cause);
  }

  #watch() {
    clearTimeout(this.#timer);
    if (this.#closed) return;
    const leftMs = this.#heardAt + Math.max(this.#limitMs, this.busy ? BUSY_SILENCE_MS : 0) - now();
    if (leftMs <= 0) this.drop(this.#limitMs === this.session.silenceMs ? "silent" : "idle");
    else this.#timer = afterReading(leftMs, () => this.#watch());
  }

  #receive(data: Buffer) {
    if (this.#closed) return;
    const { record } = this.session;
    record.add("received", { ...this.names, bytes: framed(data.length), earliest: record.earliestArrival });
    const reader = new Reader(data);
    const type = reader.u8();
    if (this.path !== "watch" || type === Type.segment || type === Type.hold) this.#heardAt = now();
    if (type === Type.goodbye) this.drop(reader.code());
    else this.listener.message(type, reader);
  }
}
