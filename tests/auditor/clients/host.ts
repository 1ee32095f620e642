import { randomBytes } from "node:crypto";
import { Connection } from "../../../web/client/connection.js";
import { Edges } from "../../../web/client/edges.js";
import type { Entry } from "../record.ts";
import { message, type Reader, Type, writeChunk } from "../wire.ts";
import { Device } from "./device.ts";
import type { Link } from "./link.ts";
import type { Session } from "./session.ts";

type Feed = { link: Link; tile?: number; chunks: number; frames: number; displaced: boolean; old?: Feed };

/** A synthetic camera. It drops out, restarts its frame numbers, changes network and now and then sends a bad chunk. */
export class Host {
  #random;
  #device;
  #connection;
  #feeds = new Map<Link, Feed>();
  #feed?: Feed;
  /** The feed that stays open while its successor starts, and then sends again. */
  #old?: Feed;
  #pulse;
  #restingTicks = 0;

  constructor(
    readonly session: Session,
    readonly client: string,
    readonly battle: string,
    id: string,
  ) {
    this.#random = session.random(client);
    const token = session.token({ role: "host", battle, sub: id });
    this.#device = new Device(session, client, token, {
      sent: (link, type) => type === Type.startFeed && this.#start(link),
      received: (link, type, reader) => this.#onReceived(link, type, reader),
      lost: (link, cause) => this.#onLost(link, cause),
    });
    this.#connection = new Connection(new Edges(this.#device.edgeUrls(), token), {
      path: "feed",
      opened: () => this.#connection.send(Uint8Array.from(message(Type.startFeed).id(battle).done())),
      received: () => {},
      lost: () => {},
      // One that it gave up may have started late.
      stopped: (code) => code === "displaced" && this.#connection.start(),
      owed: () => true,
      inAHurry: () => true,
    });
    this.#connection.start();
    this.#pulse = setInterval(() => this.#tick(), this.session.plan.segmentMs);
  }

  stop() {
    this.#connection.close();
    clearInterval(this.#pulse);
    this.#old?.link.drop("left");
  }

  #tick() {
    const feed = this.#feed;
    if (feed?.tile === undefined || !feed.link.open || this.#connection.racing || this.#restingTicks-- > 0) return;
    if (this.#random.chance(0.02)) this.#restingTicks = this.#random.below(8);
    // Fixed places, so that every run has each of these.
    if (feed.chunks % 25 === 3) this.#send(feed, this.#random.pick(["damaged", "other tile"] as const));
    this.#send(feed, "none");
    if (feed.chunks !== 8 || !this.#random.chance(0.6)) return;
    [this.#old, this.#feed] = [feed, undefined];
    this.#device.kept.add(feed.link);
    this.#connection.close();
    this.#connection.start();
  }

  #send(feed: Feed, flaw: Entry<"chunk">["flaw"]) {
    const host = feed.tile ?? 0;
    const payloads = Array.from({ length: 3 + this.#random.below(3) }, () => randomBytes(200));
    const { chunk, sources } = writeChunk(
      flaw === "other tile" ? host + 1 : host,
      feed.frames,
      payloads,
      flaw === "damaged" ? 1 : 0,
    );
    feed.frames += payloads.length;
    const number = feed.chunks++;
    this.session.record.add("chunk", { ...feed.link.names, battle: this.battle, host, number, sources, flaw });
    const sent = message(Type.chunk).u32(number).bytes(chunk);
    if (feed === this.#feed) this.#connection.send(Uint8Array.from(sent.done()));
    else feed.link.send(sent);
  }

  #start(link: Link) {
    const feed: Feed = { link, chunks: 0, frames: 0, displaced: false, old: this.#old };
    [this.#old, this.#feed] = [undefined, feed];
    this.#feeds.set(link, feed);
    link.expectWords(true);
  }

  #onReceived(link: Link, type: number, reader: Reader) {
    const { record } = this.session;
    const feed = this.#feeds.get(link);
    if (type === Type.chunkAnswer)
      record.add("chunkAnswer", { ...link.names, number: reader.u32(), code: reader.code() });
    if (type !== Type.feedStarted || !feed) return;
    record.add("feedStarted", link.names);
    this.#connection.succeed();
    feed.tile = reader.u8();
    if (feed.old?.link.open) this.#haunt(feed.old);
  }

  #onLost(link: Link, cause: string) {
    const feed = this.#feeds.get(link);
    if (!feed) return;
    if (feed.tile === undefined) feed.old?.link.drop("left");
    if (feed.displaced || (feed !== this.#feed && cause === "displaced"))
      this.session.record.add("displaced", { ...link.names, goodbye: cause });
  }

  #haunt(old: Feed) {
    old.displaced = true;
    this.#send(old, "displaced");
    const again = setInterval(() => old.link.open && this.#send(old, "displaced"), this.session.plan.segmentMs);
    setTimeout(() => {
      clearInterval(again);
      old.link.drop("no Goodbye");
    }, 5000).unref();
    again.unref();
  }
}
