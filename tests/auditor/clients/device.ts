// The web client runs here as in a browser, on WebSockets that are Links. So all that it sends and receives is decoded
// and recorded by the auditor's own code.
import { Reader, Writer } from "../wire.ts";
import { Link } from "./link.ts";
import type { Session } from "./session.ts";

/** Sees each message just before the edge or the client does. */
export type Observer = {
  sent(link: Link, type: number, reader: Reader): void;
  received(link: Link, type: number, reader: Reader): void;
  /** The client has dealt with the message. */
  handled?(): void;
  lost?(link: Link, cause: string): void;
};

/** By token. */
const devices = new Map<string, Device>();

/** One client's place on the network. */
export class Device {
  links = new Set<Link>();
  /** The client can no longer close these. */
  kept = new Set<Link>();
  /** What the client did while it was suspended. */
  #deferred?: (() => void)[];

  constructor(
    readonly session: Session,
    readonly client: string,
    token: string,
    readonly observer: Observer,
    readonly address?: string,
  ) {
    devices.set(token, this);
  }

  /** Every edge, with a different one first for each client. */
  edgeUrls() {
    return [this.session.nextEdge(), ...this.session.edges].map(({ url }) => url);
  }

  /** Nothing passes either way until `wake`, and the connections stay open. */
  suspend() {
    this.#deferred = [];
    for (const link of this.links) link.suspend();
  }

  wake() {
    const deferred = this.#deferred ?? [];
    this.#deferred = undefined;
    for (const link of this.links) link.wake();
    for (const action of deferred) action();
  }

  whenAwake(action: () => void) {
    if (this.#deferred) this.#deferred.push(action);
    else action();
  }
}

class RecordedSocket {
  onopen?: () => void;
  onclose?: () => void;
  onmessage?: (event: { data: ArrayBufferLike }) => void;
  #device;
  #link?: Link;
  #closed = false;
  #cause = "left";

  constructor(address: string) {
    const url = new URL(address.replace(/^ws/, "http"));
    const token = url.searchParams.get("token") ?? "";
    const device = devices.get(token);
    if (!device) throw new Error(`no device has the token of ${address}`);
    this.#device = device;
    device.whenAwake(() => this.#closed || this.#dial(url, token));
  }

  send(message: Uint8Array) {
    this.#device.whenAwake(() => {
      if (!this.#link?.open) return;
      const reader = new Reader(Buffer.from(message));
      this.#device.observer.sent(this.#link, reader.u8(), reader);
      this.#link.send(new Writer().raw(message));
    });
  }

  close() {
    this.#closed = true;
    if (this.#link && !this.#device.kept.has(this.#link)) this.#link.drop(this.#cause);
  }

  #dial({ origin, pathname }: URL, token: string) {
    const { session, client, observer, links, address } = this.#device;
    const deliver = (data: Buffer) => this.#closed || this.onmessage?.({ data: Uint8Array.from(data).buffer });
    const listener: Link["listener"] = {
      open: () => this.#device.whenAwake(() => this.#closed || this.onopen?.()),
      message: (type, reader) => {
        observer.received(link, type, reader);
        deliver(reader.data);
        observer.handled?.();
      },
      goodbye: (data) => {
        this.#cause = new Reader(data.subarray(1)).code();
        deliver(data);
      },
      lost: (cause) => {
        links.delete(link);
        observer.lost?.(link, cause);
        if (!this.#closed) this.onclose?.();
      },
    };
    const edge = { name: session.knownUrls.get(origin) ?? origin, url: origin };
    const link = new Link(session, client, edge, pathname.replace("/v1/", ""), token, listener, address);
    link.allowSilence(Infinity);
    links.add(link);
    this.#link = link;
  }
}

Object.assign(globalThis, { WebSocket: RecordedSocket });
