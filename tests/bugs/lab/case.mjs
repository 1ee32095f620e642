// How a case waits, starts programs and ends.
import { execFile, spawn, spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import path from "node:path";
import { setTimeout as pause } from "node:timers/promises";
import { promisify } from "node:util";

export const program = path.resolve(process.argv[2] ?? "build/duelcast");
export const control = process.env.CONTROL === "1";
export const run = promisify(execFile);
export const now = () => Math.round(performance.timeOrigin + performance.now());
export const sleep = (ms, value) => pause(Math.max(0, ms), value);
export const range = (n) => [...Array(n).keys()];
export const newId = () => randomBytes(16).toString("hex");

/** Gives the test's first true value, or false after so long. */
export async function until(test, ms, everyMs = 50) {
  for (const end = now() + ms; now() < end; await sleep(everyMs)) {
    const value = await test();
    if (value) return value;
  }
  return false;
}

/** A process whose output is collected in `text`, and whose exit status is `status` once it has one. */
export function start(command, args, options = {}) {
  const child = spawn(command, args, { stdio: ["pipe", "pipe", "pipe"], ...options });
  child.text = "";
  for (const stream of [child.stdout, child.stderr]) stream?.on("data", (data) => (child.text += data));
  child.done = once(child, "close").then(([code, signal]) => (child.status = code ?? signal));
  child.lastLine = () => child.text.trim().split("\n").at(-1);
  return child;
}

/** Runs a story that gives [whether the promise held, what it saw], in namespaces of its own. */
export async function play(story, limitS = 170) {
  if (process.pid !== 1) {
    const again = [process.execPath, "--max-old-space-size=8000", ...process.argv.slice(1)];
    process.exit(spawnSync("tests/bugs/in-namespace", again, { stdio: "inherit" }).status ?? 2);
  }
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
    finish(2, `could not be run: ${error.message.split("\n")[0]}`);
  }
}
