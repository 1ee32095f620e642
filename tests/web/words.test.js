// The pages' words, and the file from which a platform translates them.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { figure, minutesAndSeconds, speak, t, takeWords } from "../../web/words.js";

const folder = new URL("../../web/", import.meta.url);
const read = (name) => readFileSync(new URL(name, folder), "utf8");
const scripts = readdirSync(folder).filter((name) => name.endsWith(".js") && name !== "words.js");
const pattern = JSON.parse(read("words.json"));
const TRANSLATED = /\bt\(\s*("[^"]*")/g;

test("words.json has just the phrases that the pages say, as they say them", () => {
  const said = scripts.flatMap((name) => [...read(name).matchAll(TRANSLATED)].map(([, phrase]) => JSON.parse(phrase)));
  assert.deepEqual(Object.keys(pattern.words).sort(), [...new Set(said)].sort());
  const all = () => said.flatMap((phrase) => [1, 2].map((count) => t(phrase, { count })));
  const english = all();
  speak(pattern);
  assert.deepEqual(all(), english);
});

test("no script or page has a sentence or a label that is not translated", () => {
  const code = (name) =>
    read(name)
      .replace(/\/\*[\s\S]*?\*\/|(^| )\/\/.*/gm, "")
      .replace(TRANSLATED, "");
  const looksEnglish = /["`][A-Z][a-z]*( [a-z]+|["`.])|["`}] ?[a-z]+ [a-z]+ [a-z]+/g;
  const names = ['"Enter"'];
  const left = scripts.flatMap((name) => code(name).match(looksEnglish) ?? []).filter((text) => !names.includes(text));
  assert.deepEqual(left, []);
  for (const name of ["index.html", "host.html", "call.html"])
    assert.doesNotMatch(
      read(name)
        .split("<body>")[1]
        .replace(/<[^>]*>/g, ""),
      /[a-z]/i,
    );
});

test("a language has its own order, plural forms and numbers, and what it lacks stays English", () => {
  const waiting = { one: "Czeka {count} głos.", few: "Czekają {count} głosy.", other: "Czeka {count} głosów." };
  const words = { "{name} wins with {points}": "{points}: {name}", "{count} votes are waiting.": waiting, Mute: "" };
  speak({ lang: "pl", words });
  assert.equal(t("{name} wins with {points}", { name: "$& {points}", points: 12_345 }), "12\u00a0345: $& {points}");
  const forms = [1, 3, 5].map((count) => t("{count} votes are waiting.", { count }));
  assert.deepEqual(forms, ["Czeka 1 głos.", "Czekają 3 głosy.", "Czeka 5 głosów."]);
  assert.deepEqual([t("{count} votes did not count.", { count: 1 }), t("Mute")], ["1 vote did not count.", "Mute"]);
});

test("a name keeps its direction to itself", () => {
  speak({ lang: "en", words: {} });
  assert.equal(t("{name} wins with {points}", { name: "نور", points: 5 }), "\u2068نور\u2069 wins with 5");
  speak({ lang: "he", dir: "rtl", words: { "Vote for {name}": "הצבעה עבור {name}" } });
  assert.equal(t("Vote for {name}", { name: "Bo" }), "הצבעה עבור \u2068Bo\u2069");
});

test("a page from right to left keeps an English phrase in its order, and has one kind of digits", () => {
  speak({ lang: "ar-EG", dir: "rtl", words: { Mute: "Mute" } });
  assert.equal(t("The battle has ended."), "\u2066The battle has ended.\u2069");
  assert.equal(t("Mute"), "\u2066Mute\u2069");
  assert.deepEqual([minutesAndSeconds(65), figure(15)], ["١:٠٥", "١٥"]);
});

test("a file that is no language is refused with its fault, and changes nothing", () => {
  speak({ lang: "de", words: { Mute: "Stumm" } });
  assert.throws(() => speak({ Mute: "Muet" }), /needs "lang" and "words"/);
  assert.throws(() => speak({ lang: "fr_FR", words: {} }), RangeError);
  for (const Mute of [null, 5, { one: 5 }]) assert.throws(() => speak({ lang: "fr", words: { Mute } }), /"Mute" needs/);
  assert.equal(t("Mute"), "Stumm");
});

test("a server that is busy, hangs or is out of reach is asked again for the words", async ({ mock }) => {
  const language = { lang: "it", words: { Mute: "Muto" } };
  const answers = [undefined, ...[503, 429].map((status) => new Response("", { status })), Response.json(language)];
  const fetch = mock.method(
    globalThis,
    "fetch",
    async () => answers.shift() ?? Promise.reject(new TypeError("offline")),
  );
  fetch.mock.mockImplementationOnce(
    (_, { signal }) => new Promise((_, fail) => signal?.addEventListener("abort", fail)),
  );
  mock.timers.enable({ apis: ["setTimeout"] });
  const documentElement = { classList: { toggle() {}, remove() {} } };
  Object.assign(globalThis, { location: { hash: "#words=it.json" }, document: { documentElement } });
  takeWords();
  for (let second = 0; second < 60 && !documentElement.lang; second++) {
    await new Promise(setImmediate);
    mock.timers.tick(1000);
  }
  assert.deepEqual([documentElement.lang, t("Mute")], ["it", "Muto"]);
});
