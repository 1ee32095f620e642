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

/** @param {(storage: Record<string, string>) => unknown} use */
function withStorage(use) {
  try {
    use(sessionStorage);
  } catch {
    use(inHistory);
    saveInHistory();
  }
}

/**
 * A map that outlasts a reload. Each entry is stored by itself, since several players in one tab share the storage.
 * @template Value
 */
export class Kept {
  /** @type {Map<string, Value>} */
  #entries = new Map();
  #prefix;

  /** @param {string} name */
  constructor(name) {
    this.#prefix = `${PREFIX}${name}.`;
    withStorage((storage) => {
      for (const [key, text] of Object.entries(storage)) {
        if (key.startsWith(this.#prefix)) this.#entries.set(key.slice(this.#prefix.length), JSON.parse(text));
      }
    });
  }

  values() {
    return [...this.#entries.values()];
  }

  /** @param {string} key */
  get(key) {
    return this.#entries.get(key);
  }

  /**
   * @param {string} key
   * @param {Value} value
   */
  set(key, value) {
    this.#entries.set(key, value);
    withStorage((storage) => Object.assign(storage, { [this.#prefix + key]: JSON.stringify(value) }));
  }

  /** @param {string} key */
  delete(key) {
    this.#entries.delete(key);
    withStorage((storage) => delete storage[this.#prefix + key]);
  }
}
