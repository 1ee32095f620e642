// What a page remembers through a reload, in its tab's storage.

const PREFIX = "duelcast.";

/**
 * A browser may deny a page its storage. Its entry in the history outlasts its own reload, but not its parent's.
 * @type {Record<string, string>}
 */
const inHistory = history.state ?? {};

function saveInHistory() {
  try {
    history.replaceState(inHistory, "");
  } catch {
    // The browser limits the rate of these calls, and the next one has this change too.
  }
}

// A new token in the address makes a new entry.
addEventListener("hashchange", () => Object.keys(inHistory).length > 0 && saveInHistory());

/** @param {(storage: Storage) => unknown} use Says whether it worked. The storage may be denied, or full. */
function withStorage(use) {
  try {
    use(sessionStorage);
    return true;
  } catch {
    return false;
  }
}

/** @param {string} name */
function forget(name) {
  withStorage((storage) => storage.removeItem(name));
  if (!(name in inHistory)) return;
  delete inHistory[name];
  saveInHistory();
}

/**
 * A map that outlasts a reload. Each entry is stored by itself, since several players in one tab share the storage.
 * @template Value
 */
export class Kept {
  /** @type {Map<string, Value>} */
  #entries = new Map();
  #name;
  #prefix;

  /** @param {string} name */
  constructor(name) {
    this.#name = name;
    this.#prefix = `${PREFIX}${name}.`;
    withStorage((storage) => this.#read(storage));
    this.#read(inHistory);
  }

  /** @param {Record<string, string>} place */
  #read(place) {
    for (const [key, text] of Object.entries(place)) {
      if (key.startsWith(this.#prefix)) this.#entries.set(key.slice(this.#prefix.length), JSON.parse(text));
    }
  }

  values() {
    return [...this.#entries.values()];
  }

  /** @param {string} key */
  get(key) {
    return this.#entries.get(key);
  }

  /**
   * What is stored now, which another player may have changed.
   * @param {string} key
   * @returns {Value | undefined}
   */
  reread(key) {
    return new Kept(this.#name).get(key);
  }

  /**
   * @param {string} key
   * @param {Value} value
   */
  set(key, value) {
    this.#entries.set(key, value);
    const [name, text] = [this.#prefix + key, JSON.stringify(value)];
    forget(name);
    if (withStorage((storage) => storage.setItem(name, text))) return;
    inHistory[name] = text;
    saveInHistory();
  }

  /** @param {string} key */
  delete(key) {
    this.#entries.delete(key);
    forget(this.#prefix + key);
  }
}
