// What a page remembers through a reload, in its tab's storage.

const PREFIX = "duelcast.";

/**
 * A browser may deny an embedded page its storage, or have no room. The page then remembers only until a reload.
 * @template T
 * @param {(storage: Storage) => T} use
 */
function withStorage(use) {
  try {
    return use(sessionStorage);
  } catch {
    return undefined;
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
    withStorage((storage) => storage.setItem(this.#prefix + key, JSON.stringify(value)));
  }

  /** @param {string} key */
  delete(key) {
    this.#entries.delete(key);
    withStorage((storage) => storage.removeItem(this.#prefix + key));
  }
}
