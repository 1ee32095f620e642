// The encoding of docs/protocol.md.
import CRC32 from "crc-32";

const crc32 = (bytes: Uint8Array) => CRC32.buf(bytes) >>> 0;

export const Type = {
  segment: 1,
  hold: 2,
  goodbye: 3,
  terms: 4,
  ready: 5,
  receipt: 6,
  join: 16,
  switch: 17,
  vote: 18,
  joined: 20,
  joinRefused: 21,
  switched: 22,
  voteAnswers: 23,
  runEnded: 24,
  votes: 25,
  startFeed: 32,
  chunk: 33,
  feedStarted: 34,
  chunkAnswer: 35,
  bulkVotes: 48,
  bulkAnswers: 49,
} as const;
export const Phase = { voting: 0, counting: 1, result: 2 } as const;
export const Flag = { stale: 1, last: 2, lost: 4, clockStopped: 8 } as const;
export const Tile = { live: 0, held: 1, placeholder: 2, blanked: 3 } as const;
export const Focus = { grid: 0, leader: 37, bridge: 38, ownRoom: 255 } as const;
/** Added to a size. */
export const AUTOMATIC = 128;
const CHAINED = 64;
export const NOBODY = 255;

const CODES = `ok malformed unauthorized forbidden unknown_battle unknown_layout unknown_host conflict too_large
  rate_limited overloaded unavailable timeout superseded out_of_window ended bad_chunk displaced not_watching
  unsupported not_found taken_down draining`.split(/\s+/);
const VERDICTS =
  "counted already_counted closed expired retry unknown_host unknown_battle forbidden rate_limited full".split(" ");

export const isTransient = (code: string) =>
  ["rate_limited", "overloaded", "unavailable", "timeout", "draining"].includes(code);
export const mustRetry = (verdict: string) => verdict === "retry" || verdict === "rate_limited";

export type Layout = { focus: number; size: number };

export const isBridge = ({ layout }: { layout: Layout }) => layout.focus === Focus.bridge;

/** The seats that a focus other than `leader` puts in big tiles. */
export function bigSeats(focus: number): number[] {
  if (focus === Focus.grid || focus === Focus.bridge) return [];
  if (focus <= 6) return [focus - 1];
  const [first, rest] = [Math.floor((focus - 7) / 5), (focus - 7) % 5];
  return [first, rest >= first ? rest + 1 : rest];
}

export const sizeName = (size: number) => `${size < 4 ? "portrait" : "landscape"}${size % 4}`;

export function layoutName({ focus, size }: Layout): string {
  const seats = bigSeats(focus);
  const name = ["leader", "bridge"][focus - Focus.leader] ?? ["grid", "seat", "pair"][seats.length] + seats.join("-");
  return `${name}.${sizeName(size)}`;
}

export const formName = ({ layout, chained }: { layout: Layout; chained: boolean }) =>
  layoutName(layout) + (chained ? ".chain" : "");

export const startsGroup = (index: number, segmentMs: number) => index % Math.floor(2000 / segmentMs) === 0;

export class Writer {
  #parts: Uint8Array[] = [];

  #add(bytes: Uint8Array) {
    this.#parts.push(bytes);
    return this;
  }
  u8 = (value: number): this => this.#add(Uint8Array.of(value));
  u16 = (value: number) => this.u8(value).u8(value >>> 8);
  u32 = (value: number) => this.u16(value).u16(value >>> 16);
  varint = (value: number): this =>
    value < 128 ? this.u8(value) : this.u8((value % 128) + 128).varint(Math.floor(value / 128));
  id = (hex: string) => this.#add(Buffer.from(hex, "hex"));
  bytes = (bytes: Uint8Array) => this.varint(bytes.length).#add(bytes);
  raw = (bytes: Uint8Array) => this.#add(bytes);
  layout = ({ focus, size }: Layout) => this.u8(focus).u8(size);
  done = () => Buffer.concat(this.#parts);

  list<T>(items: T[], write: (item: T) => unknown) {
    this.varint(items.length);
    for (const item of items) write(item);
    return this;
  }
}

export const message = (type: number) => new Writer().u8(type);

export class Reader {
  at = 0;
  constructor(readonly data: Buffer) {}

  #take(count: number) {
    if (this.at + count > this.data.length)
      throw new Error(`a message ends early: ${this.data.toString("hex", 0, 40)}`);
    this.at += count;
    return this.at - count;
  }
  #slice = (count: number) => this.data.subarray(this.#take(count), this.at);
  u8 = () => this.data.readUInt8(this.#take(1));
  u16 = () => this.data.readUInt16LE(this.#take(2));
  u32 = () => this.data.readUInt32LE(this.#take(4));
  id = () => this.#slice(16).toString("hex");
  bytes = () => this.#slice(this.varint());
  layout = (): Layout => ({ focus: this.u8(), size: this.u8() });
  code = () => CODES[this.u8()] ?? "undocumented";
  verdict = () => VERDICTS[this.u8()] ?? "undocumented";
  list = <T>(read: () => T) => Array.from({ length: this.varint() }, read);
  /** A list that a message may end without. */
  trailing = <T>(read: () => T) => (this.at < this.data.length ? this.list(read) : []);

  varint(): number {
    const byte = this.u8();
    return byte < 128 ? byte : byte - 128 + 128 * this.varint();
  }
}

function readFrame(reader: Reader) {
  const start = reader.at;
  const layout = reader.layout();
  const tiles = reader.list(() => ({
    seat: reader.u8(),
    host: reader.u8(),
    state: reader.u8(),
    source: `${reader.u32()}/${reader.u32()}`,
    points: reader.varint(),
  }));
  const payload = reader.bytes();
  // A bridge's payload is a checksum.
  const seal = payload.length === 4 ? payload.readUInt32LE() : null;
  const checksum = crc32(reader.data.subarray(start, reader.at));
  return { layout, tiles, seal, intact: checksum === reader.u32() };
}

export function readCut(reader: Reader) {
  return {
    index: reader.varint(),
    phase: reader.u8(),
    flags: reader.u8(),
    cutMs: reader.varint(),
    countdown: reader.varint(),
    version: reader.varint(),
    seating: Array.from({ length: 6 }, reader.u8),
    counts: reader.list(() => reader.varint()),
  };
}

/** A synthetic segment gets its `frames`, and an H.264 one its `fragment` and `sound` in base64. */
export function readSegment(data: Buffer, codec: string) {
  const reader = new Reader(data);
  reader.u8();
  const { focus, size } = reader.layout();
  const [layout, chained] = [{ focus, size: size & ~CHAINED }, !!(size & CHAINED)];
  const start = reader.at;
  const cut = readCut(reader);
  const cutChecksum = crc32(data.subarray(start, reader.at));
  const tracks = reader.list(() => ({ kind: reader.u8(), data: reader.bytes() }));
  const video = new Reader(tracks.find((track) => track.kind === 0)?.data ?? Buffer.of(0));
  const frames = codec === "synthetic" ? video.list(() => readFrame(video)) : [];
  const fragment = codec === "h264" ? video.data.toString("base64") : "";
  const sound = tracks.find((track) => track.kind === 1)?.data.toString("base64") ?? "";
  return { layout, chained, cut, cutChecksum, frames, fragment, sound };
}

export type Segment = ReturnType<typeof readSegment>;

/** Gives the chunk, and each frame as a mixed tile names it. `damage` is added to the checksums. */
export function writeChunk(tile: number, firstFrame: number, payloads: Buffer[], damage = 0) {
  const video = new Writer().varint(payloads.length);
  const sources = payloads.map((payload, place) => {
    const frame = new Writer()
      .u8(tile)
      .u32(firstFrame + place)
      .bytes(payload)
      .done();
    const checksum = (crc32(frame) + damage) >>> 0;
    video.raw(frame).u32(checksum);
    return `${firstFrame + place}/${checksum}`;
  });
  return { chunk: new Writer().varint(1).u8(0).bytes(video.done()).done(), sources };
}

/** The bytes of a server's WebSocket frame. */
export const framed = (length: number) => length + (length < 126 ? 2 : length < 65536 ? 4 : 10);
