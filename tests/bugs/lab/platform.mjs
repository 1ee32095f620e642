// What a platform's back end does: it calls the API and signs tokens.
import { createHmac } from "node:crypto";
import http from "node:http";
import { buffer } from "node:stream/consumers";
import { now, range, sleep } from "./case.mjs";

/**
 * @typedef {object} Options
 * @property {string} [method]
 * @property {string} [token]
 * @property {string} [tag]
 * @property {unknown} [body] It is sent as JSON.
 * @property {string} [text] It is sent as it is.
 * @property {number} [ms]
 * @property {string} [from] The sender's address.
 */

/**
 * One request on a connection of its own. The status is 0 if no whole answer came.
 * @param {string} url @param {Options} options
 * @returns {Promise<{ status: number, data?: Buffer, json?: any, headers?: http.IncomingHttpHeaders }>}
 */
export async function request(url, { method = "GET", token, tag, body, text, ms = 4000, from = "127.4.0.1" } = {}) {
  const headers = { ...(token && { Authorization: `Bearer ${token}` }), ...(tag && { "If-Match": tag }) };
  const options = { method, headers, agent: false, localAddress: from, signal: AbortSignal.timeout(ms) };
  try {
    const reply = await new Promise((done, fail) => {
      http
        .request(url, options, done)
        .on("error", fail)
        .end(text ?? JSON.stringify(body));
    });
    const data = await buffer(reply);
    const json = /json/.test(reply.headers["content-type"] ?? "") ? JSON.parse(String(data)) : undefined;
    return { status: reply.statusCode, data, json, headers: reply.headers };
  } catch {
    return { status: 0 };
  }
}

/**
 * Repeats a call on the edges in turn until it has a lasting answer. It sends the tag that an answer asks for.
 * @param {string[]} edges @param {string} method @param {string} path @param {Options} [options]
 */
export async function lasting(edges, method, path, options) {
  /** @type {string | undefined} */
  let tag;
  for (const turn of range(40)) {
    const reply = await request(`${edges[turn % edges.length]}/v1/${path}`, { method, tag, ...options });
    if ([412, 428].includes(reply.status)) tag = reply.headers?.etag;
    else if (reply.status && reply.status !== 429 && reply.status < 500) return reply;
    else await sleep(200);
  }
  throw new Error(`no answer to ${method} ${path}`);
}

/**
 * Gives the JSON, and throws on a refusal.
 * @param {string[]} edges @param {string} method @param {string} path @param {Options} [options]
 */
export async function insist(edges, method, path, options) {
  const { status, data, json } = await lasting(edges, method, path, options);
  if (status !== 200) throw new Error(`${method} ${path}: ${status} ${data}`);
  return json;
}

/** @param {{ id: string, secret: string }} key @param {object} claims */
export function sign({ id, secret }, claims, seconds = 3600) {
  const signed = [
    { alg: "HS256", typ: "JWT", kid: id },
    { exp: Math.floor(now() / 1000 + seconds), ...claims },
  ]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}`;
}
