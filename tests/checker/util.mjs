// The wire's field types, and what the checker shares with the cases of tests/bugs.
import { request as send } from "../bugs/lab/platform.mjs";

export { newId, now, range, run, sleep, until } from "../bugs/lab/case.mjs";
export { Socket } from "../bugs/lab/socket.mjs";
export { dice } from "../bugs/record/lab.mjs";

/** An address on the delayed path cannot be reached from a loopback one. */
export const request = (url, options) =>
  send(url, { ...(!url.startsWith("http://127.") && { from: null }), ...options });

/** What a call is about, if it could undo another. */
export function thingOf({ method, path, body }) {
  const [, , what, host, action] = path.split("/");
  if (method === "GET") return undefined;
  if (what === "hosts") return `${host}/${action && action !== "remove" ? action.replace(/^un/, "") : "seat"}`;
  return what === "next" || (what === "end" && body?.next) ? "next" : undefined;
}

/** The two big seats of a focus from 7 to 36. */
export const pair = (f) => {
  const a = Math.floor((f - 7) / 5),
    b = (f - 7) % 5;
  return [a, b >= a ? b + 1 : b];
};

export const VERDICTS =
  "counted already_counted closed expired retry unknown_host unknown_battle forbidden rate_limited full".split(" ");
export const cat = (...parts) => Buffer.concat(parts.map((p) => (Buffer.isBuffer(p) ? p : Buffer.from(p))));
export const u16 = (n) => [n & 255, (n >> 8) & 255];
export const u32 = (n) => [...u16(n), ...u16(n >>> 16)];
export const varint = (n) => (n < 128 ? [n] : [(n % 128) | 128, ...varint(Math.floor(n / 128))]);
export const sized = (data) => cat(varint(data.length), data);
export const list = (items) => cat(varint(items.length), ...items);
export class Reader {
  constructor(data, at = 0) {
    this.data = data;
    this.at = at;
  }
  u8() {
    return this.data.readUInt8(this.at++);
  }
  u16() {
    return this.u8() + this.u8() * 256;
  }
  u32() {
    return this.u16() + this.u16() * 65536;
  }
  varint() {
    const low = this.u8();
    return low < 128 ? low : low - 128 + 128 * this.varint();
  }
  take(n) {
    return this.data.subarray(this.at, (this.at += n));
  }
  bytes() {
    return this.take(this.varint());
  }
  id() {
    return this.take(16).toString("hex");
  }
  list(item) {
    return Array.from({ length: this.varint() }, item);
  }
  layout() {
    return this.u8() * 256 + this.u8();
  } // held as focus * 256 + size
}
