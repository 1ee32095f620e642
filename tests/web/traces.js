// Plays the conformance traces to a JavaScript client, on a clock and sockets of its own. See tests/conformance.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { setImmediate as settle } from "node:timers/promises";
import { CODES, VERDICTS } from "../../web/client/messages.js";

const FOLDER = new URL("../conformance/", import.meta.url);
const blocks = { let: new Map(), steps: new Map(), trace: new Map() };
for (const file of readdirSync(FOLDER).filter((name) => name.endsWith(".txt"))) {
  let block;
  for (const [number, line] of readFileSync(new URL(file, FOLDER), "utf8").split("\n").entries()) {
    const [verb, ...words] = line.match(/"[^"]*"|\S+/g) ?? ["#"];
    if (verb === "let") {
      blocks.let.set(words[0], words.slice(1));
    } else if (verb in blocks) {
      block = [];
      blocks[verb].set(words.join(" "), block);
    } else if (verb !== "#") {
      block.push({ verb, words, place: `${file}:${number + 1}` });
    }
  }
}

export const titles = [...blocks.trace.keys()];

const expand = (words) => words.flatMap((word) => (blocks.let.has(word) ? expand(blocks.let.get(word)) : word));
const bytesOf = (value, width) => Array.from({ length: width }, (_, i) => Math.floor(value / 256 ** i) % 256);
const hex = (bytes) => Buffer.from(bytes).toString("hex");

class Play {
  now = 0;
  timers = new Set();
  /** What the client has done, and no step has expected yet. */
  outputs = [];
  /** The oldest first. */
  sockets = [];
  sleptMs = 0;
  variables = new Map();
  tried = new Set();

  constructor(client) {
    this.client = client;
  }

  /** In place of the runtime's. */
  globals() {
    const play = this;
    return {
      performance: { now: () => this.now },
      Date: { now: () => this.now + this.sleptMs },
      setTimeout: (action, ms) => {
        const timer = { action, at: this.now + Math.max(Math.ceil(ms), 0) };
        this.timers.add(timer);
        return timer;
      },
      clearTimeout: (timer) => this.timers.delete(timer),
      fetch: async () => ({ json: async () => ({ error: "malformed", message: "this is a WebSocket" }) }),
      WebSocket: class {
        constructor(url) {
          this.edge = Number(url.match(/edge(\d+)/)[1]);
          play.sockets.push(this);
          play.output("connect", this.edge);
        }
        send(message) {
          play.output(this === play.opened()[0] ? "send" : "send2", ...message);
        }
        close() {
          if (play.forget(this)) play.output("drop", this.edge);
        }
      },
    };
  }

  opened() {
    return this.sockets.filter((socket) => socket.opened);
  }

  forget(socket) {
    return this.sockets.includes(socket) && this.sockets.splice(this.sockets.indexOf(socket), 1);
  }

  output(kind, ...bytes) {
    this.outputs.push({ kind, bytes });
  }

  /** The least and the most that a word stands for, and its width in bytes. */
  range(word) {
    if (!/^[$%&]/.test(word)) {
      const [, least, most = least, width = 1] = word.match(/^(\d+)(?:\.\.(\d+))?(?::(\d+))?$/);
      return [least, most, width].map(Number);
    }
    const value = this.variables.get(word);
    return [value ?? 0, value ?? Infinity, { "%": 1, $: 2, "&": 7 }[word[0]]];
  }

  encode(words) {
    return words.flatMap((word) => {
      if (word[0] === '"') return [word.length - 2, ...Buffer.from(word.slice(1, -1))];
      const [value, , width] = this.range(word);
      return bytesOf(value, width);
    });
  }

  expect([kind, ...words]) {
    const place = this.outputs.findIndex((output) => output.kind === kind);
    assert.ok(place >= 0, `there was no ${kind}`);
    const [{ bytes }] = this.outputs.splice(place, 1);
    for (const word of words) {
      const [least, most, width] = this.range(word);
      assert.ok(bytes.length >= width, `${word} is missing`);
      const value = bytes.splice(0, width).reduceRight((sum, byte) => sum * 256 + byte, 0);
      assert.ok(least <= value && value <= most, `${value} is not ${word}`);
      if (word[0] === "%" && !this.variables.has(word)) assert.ok(!this.tried.has(value), "it was tried before");
      if (word[0] === "&" && !this.variables.has(word))
        assert.ok(![...this.variables.values()].includes(value), "the visit is an old one");
      if (kind === "connect") this.tried.add(value);
      if (/^[$%&]/.test(word)) this.variables.set(word, value);
    }
    assert.deepEqual(bytes, []);
  }

  async wait(least, most) {
    const [earliest, end] = [this.now + least, this.now + most];
    for (;;) {
      const [timer] = [...this.timers].sort((a, b) => a.at - b.at);
      if (!timer || timer.at > (this.outputs.length > 0 ? this.now : end)) break;
      this.timers.delete(timer);
      this.now = timer.at;
      timer.action();
      await settle();
    }
    if (this.outputs.length === 0) this.now = end;
    assert.ok(this.now >= earliest, `it acted ${earliest - this.now} ms early`);
  }

  async act(verb, words) {
    assert.deepEqual(this.outputs, [], "it did more");
    if (verb === "wait") return this.wait(...this.range(words[0]));
    if (verb === "countdown") return assert.equal(this.viewer.countdown.leftMs, Number(words[0]));
    const bytes = this.encode(words);
    const layout = { focus: bytes.at(-2), size: bytes.at(-1) };
    const socket = this.sockets.findLast(({ edge }) => edge === bytes[0]);
    const deliver = (place) => this.opened()[place].onmessage({ data: Uint8Array.from(bytes).buffer });
    const actions = {
      edges: () => {
        const urls = bytes.map((edge) => `http://edge${edge}`);
        this.viewer = new this.client.Viewer(urls, "token", {
          segment: ({ layout, index }) => this.output("segment", layout.focus, layout.size, index),
          ended: (code) => this.output("ended", CODES.indexOf(code)),
        });
        this.feed = new this.client.Feed(new this.client.Edges(urls, "token"), {
          started: () => this.output("started"),
          answered: ({ number, code }) => this.output("answered", number, CODES.indexOf(code)),
          stopped: (code) => this.output("ended", CODES.indexOf(code)),
        });
      },
      feed: () => this.feed.start(hex(bytes)),
      chunk: () => this.feed.send(Uint8Array.from(bytes)),
      join: () => this.viewer.join(hex(bytes.slice(0, 16)), layout),
      leave: () => this.viewer.leave(),
      hide: () => this.viewer.setHidden(true),
      show: () => this.viewer.setHidden(false),
      tap: () => this.viewer.switchTo(layout).then((code) => this.output("tapped", CODES.indexOf(code))),
      vote: () =>
        this.viewer
          .vote(hex(bytes.slice(0, 16)), bytes[32], hex(bytes.slice(16, 32)))
          .then(({ verdict }) => this.output("verdict", VERDICTS.indexOf(verdict))),
      open: () => {
        socket.opened = true;
        socket.onopen();
      },
      close: () => this.forget(socket) && socket.onclose(),
      receive: () => deliver(0),
      receive2: () => deliver(1),
      // A phone's timers and performance.now() stand still meanwhile.
      sleep: () => {
        this.sleptMs += Number(words[0]);
      },
      forget: () => this.variables.delete(words[0]),
    };
    actions[verb]();
    await settle();
  }

  async run(steps) {
    for (const { verb, words, place } of steps) {
      try {
        if (verb === "do") await this.run(blocks.steps.get(words[0]));
        else if (verb === "expect") this.expect([words[0], ...expand(words.slice(1))]);
        else await this.act(verb, expand(words));
      } catch (error) {
        throw new Error(`${place}: ${error.message}`);
      }
    }
  }
}

/** The classes that traces play, from a folder's URL. */
export async function loadClient(folder) {
  const modules = await Promise.all(["viewer", "feed", "edges"].map((name) => import(new URL(`${name}.js`, folder))));
  return Object.assign({}, ...modules);
}

/** Throws if the client does not follow the trace. */
export async function playTrace(title, client) {
  const play = new Play(client);
  const fakes = play.globals();
  const real = Object.fromEntries(Object.keys(fakes).map((name) => [name, globalThis[name]]));
  Object.assign(globalThis, fakes);
  try {
    await play.run(blocks.trace.get(title));
    assert.deepEqual(play.outputs, [], "it did more");
  } finally {
    Object.assign(globalThis, real);
  }
}
