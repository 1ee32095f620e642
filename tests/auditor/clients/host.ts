import { randomBytes } from "node:crypto";
import type { Entry } from "../record.ts";
import { message, type Reader, Type, writeChunk } from "../wire.ts";
import type { Link } from "./link.ts";
import { OldRoute } from "./old-route.ts";
import { Race } from "./race.ts";
import type { Session } from "./session.ts";

type Feed = { link: Link; tile?: number; chunks: number; frames: number; displaced: boolean };

/** A synthetic camera. It drops out, restarts its frame numbers, changes network and now and then sends a bad chunk. */
export class Host {
  #random;
  #route;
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
    /** Whether it was written for 0.2.0. */
    old: boolean,
  ) {
    this.#random = session.random(client);
    const token = session.token({ role: "host", battle, sub: id });
    this.#route = new (old ? OldRoute : Race)(session, client, "feed", token, (link) => this.#start(link));
    this.#route.connect();
    this.#pulse = setInterval(() => this.#tick(), this.session.plan.segmentMs);
  }

  stop() {
    this.#route.stop();
    clearInterval(this.#pulse);
    this.#feed?.link.drop("left");
  }

  #tick() {
    const feed = this.#feed;
    if (feed?.tile === undefined || !feed.link.open || feed.link.silent || this.#restingTicks-- > 0) return;
    if (this.#random.chance(0.02)) this.#restingTicks = this.#random.below(8);
    // Fixed places, so that every run has each of these.
    if (feed.chunks % 25 === 3) this.#send(feed, this.#random.pick(["damaged", "other tile"] as const));
    this.#send(feed, "none");
    if (feed.chunks !== 8 || !this.#random.chance(0.6)) return;
    [this.#old, this.#feed] = [feed, undefined];
    this.#route.connect();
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
    feed.link.send(message(Type.chunk).u32(number).bytes(chunk));
  }

  #start(link: Link) {
    const { session } = this;
    const old = this.#old;
    const feed: Feed = { link, chunks: 0, frames: 0, displaced: false };
    [this.#old, this.#feed] = [undefined, feed];
    link.send(message(Type.startFeed).id(this.battle));
    return {
      message: (type: number, reader: Reader) => {
        if (type === Type.chunkAnswer)
          session.record.add("chunkAnswer", { ...link.names, number: reader.u32(), code: reader.code() });
        if (type !== Type.feedStarted) return;
        session.record.add("feedStarted", link.names);
        this.#route.works();
        feed.tile = reader.u8();
        if (old?.link.open) this.#haunt(old);
      },
      lost: (cause: string, named: string[]) => {
        if (feed.tile === undefined) old?.link.drop("left");
        if (feed.displaced || (feed !== this.#feed && cause === "displaced"))
          session.record.add("displaced", { ...link.names, goodbye: cause });
        const over = ["ended", "forbidden", "taken_down"].includes(cause);
        if (feed === this.#feed && !over) this.#route.rest(cause, named);
      },
    };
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
