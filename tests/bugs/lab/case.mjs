// How a case waits and ends.
import { randomBytes } from "node:crypto";
import path from "node:path";
import { setTimeout as pause } from "node:timers/promises";
import { binary, isolate } from "./process.mjs";

export { run, start } from "./process.mjs";

export const program = path.resolve(process.argv[2] ?? binary);
export const control = process.env.CONTROL === "1";
export const now = () => Math.round(performance.timeOrigin + performance.now());
/** @param {number} ms @param {unknown} [value] */
export const sleep = (ms, value) => pause(Math.max(0, ms), value);
/** @param {number} n */
export const range = (n) => [...Array(n).keys()];
export const newId = () => randomBytes(16).toString("hex");

/**
 * Gives the test's first true value, or false after so long.
 * @template T @param {() => T} test @param {number} ms
 */
export async function until(test, ms, everyMs = 50) {
  for (const end = now() + ms; now() < end; await sleep(everyMs)) {
    const value = await test();
    if (value) return value;
  }
  return false;
}

/**
 * Runs a story that gives [whether the promise held, what it saw], in namespaces of its own.
 * @param {() => Promise<[boolean, string]>} story
 */
export async function play(story, limitS = 170) {
  isolate();
  /** @param {number} status @param {string} line */
  const finish = (status, line) => {
    console.log(line);
    process.exit(status);
  };
  setTimeout(() => finish(2, `could not be run: no end after ${limitS} s`), limitS * 1000);
  try {
    const [held, saw] = await story();
    finish(held ? 0 : 1, `${held ? "holds" : "BUG"}: ${saw}`);
  } catch (error) {
    console.error(error);
    finish(2, `could not be run: ${/** @type {Error} */ (error).message.split("\n")[0]}`);
  }
}
