import { randomBytes } from "node:crypto";
import net from "node:net";
import { u32 } from "../../../web/client/wire.js";

// Enough of the browser's WebSocket for web/client. `Socket.owners` maps a token to {address, open(socket)}.
export class Socket {
  static owners = new Map();
  static mute = false;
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
        held = held.length ? Buffer.concat([held, data]) : data;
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
    if (this.readyState !== 1 || (Socket.mute && op === 2)) return;
    const n = data.length,
      body = Buffer.from(data.buffer, data.byteOffset, n);
    if (op === 2) this.tap?.sent?.(body);
    const head = n < 126 ? [128 | n] : n < 65536 ? [254, n >> 8, n & 255] : [255, 0, 0, 0, 0, ...u32(n).reverse()];
    this.tcp.write(Buffer.concat([Buffer.of(128 | op, ...head, 0, 0, 0, 0), body]));
  }
  close() {
    this.readyState = 3;
    this.tcp.destroy();
  }
}
