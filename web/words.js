// The pages' words, in English or from the file that the address names as &words=URL. words.json is its pattern.

/**
 * @typedef {string | Partial<Record<Intl.LDMLPluralRule, string>>} Translation The forms go by `{count}`.
 * @typedef {{lang: string, dir?: string, words: Record<string, Translation>}} Language
 */

/** @type {Language} Any other phrase is its own translation. */
const ENGLISH = {
  lang: "en",
  words: {
    "{count} votes did not count.": { one: "{count} vote did not count." },
    "{count} votes may not have counted.": { one: "{count} vote may not have counted." },
    "{count} votes are waiting.": { one: "{count} vote is waiting." },
  },
};
// The page hides its words for so long, rather than flash English.
const AWAITED_MS = 2000;
const ASK_AGAIN_MS = 3000;
const LONGEST_ATTEMPT_MS = 15_000;

let language = ENGLISH;
let address = "";

/** @param {number} ms */
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** @param {number} value */
export const figure = (value) => value.toLocaleString(language.lang);

/** @param {number} seconds */
export const minutesAndSeconds = (seconds) =>
  `${figure(Math.floor(seconds / 60))}:${(seconds % 60).toLocaleString(language.lang, { minimumIntegerDigits: 2 })}`;

/**
 * @param {Language} from
 * @param {string} phrase
 * @param {unknown} count
 */
function lookUp({ lang, words }, phrase, count) {
  const found = words[phrase];
  if (typeof found !== "object") return found;
  return found[new Intl.PluralRules(lang).select(Number(count))] ?? found.other;
}

/**
 * Translates. Give it each phrase as a literal, so that a test can find all of them.
 * @param {string} phrase
 * @param {Record<string, string | number>} values They take the places of `{key}`.
 */
export function t(phrase, values = {}) {
  const translation = lookUp(language, phrase, values.count);
  const text = (translation || lookUp(ENGLISH, phrase, values.count) || phrase).replace(/{(\w+)}/g, (place, key) => {
    const value = values[key] ?? place;
    return typeof value === "number" ? figure(value) : isolated(value);
  });
  // A phrase that has stayed English keeps its own direction.
  return language.dir === "rtl" && (!translation || translation === phrase) ? `\u2066${text}\u2069` : text;
}

/** @param {string} text A name whose script runs the other way must not pull the figures beside it along. */
const isolated = (text) =>
  language.dir === "rtl" || /[\u0590-\u08ff\ufb1d-\ufefc]/.test(text) ? `\u2068${text}\u2069` : text;

/** @param {Language} given It throws, and changes nothing, if that is no language. */
export function speak(given) {
  const isText = (/** @type {unknown} */ text) => typeof text === "string";
  if (!isText(given.lang) || !given.words) throw new TypeError('it needs "lang" and "words"');
  // This throws on a malformed tag.
  (0).toLocaleString(given.lang);
  for (const [phrase, found] of Object.entries(given.words)) {
    if (!isText(found) && !(found && typeof found === "object" && Object.values(found).every(isText)))
      throw new TypeError(`"${phrase}" needs a text, or one for each plural form`);
  }
  language = given;
}

/**
 * @param {string} url
 * @returns {Promise<Language | undefined>} Nothing, once the address names another.
 */
async function download(url) {
  while (url === address) {
    const attempt = new AbortController();
    const timer = setTimeout(() => attempt.abort(), LONGEST_ATTEMPT_MS);
    const response = await fetch(url, { credentials: "omit", signal: attempt.signal }).catch(() => undefined);
    const text = await response?.text().catch(() => undefined);
    clearTimeout(timer);
    if (response && text !== undefined && response.status < 500 && response.status !== 429) {
      if (!response.ok) throw new Error(`its address answers ${response.status}`);
      return url === address ? JSON.parse(text) : undefined;
    }
    await sleep(ASK_AGAIN_MS);
  }
}

/** @param {string} url */
async function adopt(url) {
  try {
    const given = await download(url);
    if (given) speak(given);
  } catch (error) {
    console.error(`The words of this page cannot be used: ${error}`);
  }
  Object.assign(document.documentElement, { lang: language.lang, dir: language.dir === "rtl" ? "rtl" : "ltr" });
}

/** An address that names no words keeps those in use, as when it only brings a new token. */
export async function takeWords() {
  const url = new URLSearchParams(location.hash.slice(1)).get("words");
  if (!url || url === address) return;
  const { classList } = document.documentElement;
  classList.toggle("wordless", !address);
  address = url;
  await Promise.race([adopt(url), sleep(AWAITED_MS)]);
  classList.remove("wordless");
}
