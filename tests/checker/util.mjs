// Time, seeded randomness, the wire's field types, and a small WebSocket client that counts every byte.
import { randomBytes } from "node:crypto";
import http from "node:http";
import net from "node:net";

export const now = () => Math.round(performance.timeOrigin + performance.now());
export const sleep = (ms) => new Promise((done) => setTimeout(done, Math.max(0, ms)));
export const range = (n) => [...Array(n).keys()];
export async function until(test, ms, every = 100) {
  for (const end = now() + ms; now() < end; await sleep(every)) {
    const got = await test();
    if (got) return got;
  }
  return false;
}
export function dice(seed) {
  const next = () => {
    seed = (seed + 0x6d2b79f5) | 0;
    let x = Math.imul(seed ^ (seed >>> 15), seed | 1);
    x ^= x + Math.imul(x ^ (x >>> 7), x | 61);
    return ((x ^ (x >>> 14)) >>> 0) / 2 ** 32;
  };
  const int = (a, b) => a + Math.floor(next() * (b - a + 1));
  return {
    next,
    int,
    chance: (p) => next() < p,
    pick: (list) => list[int(0, list.length - 1)],
    some: (list, n) =>
      list
        .map((x) => [next(), x])
        .sort((a, b) => a[0] - b[0])
        .slice(0, n)
        .map((x) => x[1]),
  };
}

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

// Enough of the browser's WebSocket for web/client. `Socket.owners` maps a token to {address, open(socket)}.
export class Socket {
  static owners = new Map();
  readyState = 0;
  #listeners = {};
  constructor(url) {
    const { hostname, port, pathname, search, searchParams } = new URL(url);
    const owner = Socket.owners.get(searchParams.get("token"));
    this.url = url.replace(/\/v1\/.*/, "");
    this.tcp = net.connect({ host: hostname, port: Number(port), localAddress: owner?.address, noDelay: true });
    this.tcp.write(
      `GET ${pathname}${search} HTTP/1.1\r\nHost: ${hostname}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n` +
        `Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: ${randomBytes(16).toString("base64")}\r\n\r\n`,
    );
    let held = Buffer.alloc(0);
    this.tcp
      .on("error", () => {})
      .on("close", () => {
        const byPeer = this.readyState !== 3;
        this.readyState = 3;
        this.tap?.closed?.(byPeer);
        if (byPeer) this.#tell("error", {});
        this.#tell("close", {});
      })
      .on("data", (data) => {
        held = held.length ? cat(held, data) : data;
        if (this.readyState === 0) {
          const end = held.indexOf("\r\n\r\n");
          if (end < 0) return;
          if (held.toString("latin1", 9, 12) !== "101") return this.tcp.destroy();
          held = held.subarray(end + 4);
          this.readyState = 1;
          this.tap = owner?.open?.(this);
          this.#tell("open", {});
        }
        while (this.readyState === 1 && held.length >= 2) {
          const short = held[1] & 127,
            head = short < 126 ? 2 : short === 126 ? 4 : 10;
          if (held.length < head) break;
          const size = short < 126 ? short : short === 126 ? held.readUInt16BE(2) : Number(held.readBigUInt64BE(2));
          if (held.length < head + size) break;
          const op = held[0] & 15,
            body = new Uint8Array(held.subarray(head, head + size));
          held = held.subarray(head + size);
          if (op === 9) this.send(body, 10);
          if (op === 8) this.tcp.destroy();
          if (op !== 2) continue;
          this.tap?.got?.(Buffer.from(body.buffer), head + size);
          this.#tell("message", { data: body.buffer });
        }
      });
  }
  #tell(name, event) {
    this[`on${name}`]?.(event);
    for (const f of this.#listeners[name] ?? []) f(event);
  }
  addEventListener(name, f) {
    (this.#listeners[name] ??= []).push(f);
  }
  send(data, op = 2) {
    if (this.readyState !== 1) return;
    const n = data.length,
      body = Buffer.from(data.buffer, data.byteOffset, n);
    if (op === 2) this.tap?.sent?.(body);
    const head = n < 126 ? [128 | n] : n < 65536 ? [254, n >> 8, n & 255] : [255, 0, 0, 0, 0, ...u32(n).reverse()];
    this.tcp.write(cat([128 | op, ...head, 0, 0, 0, 0], body));
  }
  close() {
    this.readyState = 3;
    this.tcp.destroy();
  }
}

// One HTTP request on a connection of its own. The status is 0 if there was no answer.
export function request(
  url,
  { method = "GET", token, tag, body, ms = 4000, from = url.startsWith("http://127.") ? "127.4.0.1" : undefined } = {},
) {
  const headers = { ...(token && { Authorization: `Bearer ${token}` }), ...(tag && { "If-Match": tag }) };
  return new Promise((done) => {
    const timer = setTimeout(() => {
      call.destroy();
      done({ status: 0 });
    }, ms);
    const fail = () => {
      clearTimeout(timer);
      done({ status: 0 });
    };
    const call = http
      .request(url, { method, agent: false, localAddress: from, headers }, (reply) => {
        const parts = [];
        reply
          .on("data", (part) => parts.push(part))
          .on("error", fail)
          .on("end", () => {
            clearTimeout(timer);
            const data = Buffer.concat(parts);
            let json;
            try {
              if (/json/.test(reply.headers["content-type"] ?? "")) json = JSON.parse(data);
            } catch {}
            done({ status: reply.statusCode, data, json, headers: reply.headers });
          });
      })
      .on("error", fail);
    call.end(body === undefined ? undefined : JSON.stringify(body));
  });
}
