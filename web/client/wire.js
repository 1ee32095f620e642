// The field types of docs/protocol.md.

export class Reader {
  /** @param {Uint8Array<ArrayBuffer>} bytes */
  constructor(bytes) {
    this.bytes = bytes;
    this.offset = 0;
  }

  get ended() {
    return this.offset === this.bytes.length;
  }

  /** @param {number} count */
  take(count) {
    if (this.offset + count > this.bytes.length) throw new RangeError("the message ends too early");
    this.offset += count;
    return this.bytes.subarray(this.offset - count, this.offset);
  }

  /** @param {number} width in bytes */
  uint(width) {
    return this.take(width).reduceRight((value, byte) => value * 256 + byte, 0);
  }

  /** Exact up to 2^53. */
  varint() {
    let value = 0;
    for (let weight = 1; ; weight *= 128) {
      const byte = this.uint(1);
      value += (byte & 127) * weight;
      if (byte < 128) return value;
    }
  }

  text() {
    return new TextDecoder().decode(this.take(this.varint()));
  }

  id() {
    return toHex(this.take(16));
  }

  /**
   * @template T
   * @param {() => T} item
   */
  list(item) {
    const items = [];
    for (let left = this.varint(); left > 0; left--) items.push(item());
    return items;
  }
}

/** @param {Uint8Array} bytes */
export const toHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

export const randomId = () => toHex(crypto.getRandomValues(new Uint8Array(16)));

/**
 * Encoding anything else would quietly give another value, such as host 0.
 * @param {string} name
 * @param {unknown} value
 * @param {number} most
 */
export function checkWhole(name, value, most) {
  if (typeof value === "number" && Number.isInteger(value) && value >= 0 && value <= most) return;
  throw new TypeError(`${name} must be a whole number from 0 to ${most}, not the ${typeof value} ${String(value)}`);
}

/**
 * @param {string} name
 * @param {unknown} value
 */
export function checkId(name, value) {
  if (typeof value === "string" && /^([\da-f]{32}|[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12})$/i.test(value)) return;
  throw new TypeError(`${name} must be 32 hex digits or a UUID, not the ${typeof value} ${String(value)}`);
}

/** @param {string} hex */
export const id = (hex) => (hex.replaceAll("-", "").match(/../g) ?? []).map((pair) => Number.parseInt(pair, 16));

/** @param {number} value */
export const u16 = (value) => [value & 255, (value >> 8) & 255];

/** @param {number} value */
export const u32 = (value) => [...u16(value), ...u16(value >> 16)];

/** @param {ArrayLike<number>[]} parts */
export function joined(parts) {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    whole.set(part, offset);
    offset += part.length;
  }
  return whole;
}

/**
 * @param {number} value
 * @returns {number[]}
 */
export const varint = (value) => (value < 128 ? [value] : [(value % 128) + 128, ...varint(Math.floor(value / 128))]);
