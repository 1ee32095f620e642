// A host's own mute. Muting holds in every tab of this browser, now and later. Unmuting holds only for the tab in which
// she taps, and for new tabs of the same page.
import { Kept } from "./kept.js";

const KEYS = { air: "duelcast.host.muted", call: "duelcast.call.muted" };

/** @param {string} key Gives nothing if the browser denies the page its storage. */
function read(key) {
  try {
    // Only a write shows that a later mute can be kept.
    localStorage[key] ??= localStorage[KEYS.air] ?? "false";
    return localStorage[key] === "true";
  } catch {
    return undefined;
  }
}

/**
 * @param {string[]} keys
 * @param {boolean} muted
 */
function keep(keys, muted) {
  try {
    for (const key of keys) localStorage[key] = String(muted);
  } catch {
    // A page without storage starts muted anyway.
  }
}

export class Mute {
  /** @type {Kept<boolean>} */
  #inTab = new Kept("muted");
  #tabs = new BroadcastChannel(KEYS.air);
  #key;
  #changed;

  /**
   * @param {keyof typeof KEYS} page
   * @param {() => void} changed
   */
  constructor(page, changed) {
    this.#key = KEYS[page];
    this.#changed = changed;
    // A page that cannot tell whether she has muted herself must not let her be heard.
    this.#inTab.set(this.#key, this.isOn || (read(this.#key) ?? true));
    this.#tabs.onmessage = () => this.#set(true);
  }

  get isOn() {
    return this.#inTab.get(this.#key) ?? false;
  }

  toggle() {
    this.#set(!this.isOn);
    keep(this.isOn ? Object.values(KEYS) : [this.#key], this.isOn);
    if (this.isOn) this.#tabs.postMessage(true);
  }

  /** A tab that was frozen may have missed a mute. */
  catchUp() {
    this.#set(this.isOn || (read(this.#key) ?? false));
  }

  /** @param {boolean} muted */
  #set(muted) {
    this.#inTab.set(this.#key, muted);
    this.#changed();
  }
}
