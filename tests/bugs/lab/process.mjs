// Programs that a test starts, and the namespaces in which they run.
import { execFile, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

/** @import { ChildProcess, SpawnOptions } from "node:child_process" */
/** @typedef {number | string} Status The exit status, or the name of a signal. */
/** @typedef {ChildProcess & { text: string, status?: Status, done: Promise<Status>, lastLine(): string }} Child */

/** @param {string} name */
export const inCheckout = (name) => fileURLToPath(new URL(`../../../${name}`, import.meta.url));
export const binary = path.resolve(process.env.DUELCAST ?? inCheckout("build/duelcast"));
export const run = promisify(execFile);

/**
 * A process whose output is collected in `text`, and whose exit status is `status` once it has one.
 * @param {string} command @param {string[]} args @param {SpawnOptions} options
 */
export function start(command, args, options = {}) {
  const child = /** @type {Child} */ (spawn(command, args, { stdio: ["pipe", "pipe", "pipe"], ...options }));
  child.text = "";
  for (const stream of [child.stdout, child.stderr]) stream?.on("data", (data) => (child.text += data));
  child.done = once(child, "close").then(([code, signal]) => (child.status = code ?? signal));
  child.lastLine = () => child.text.trim().split("\n").slice(-1)[0];
  return child;
}

/**
 * The same, with its output added to a file.
 * @param {string} logPath @param {string} command @param {string[]} args @param {SpawnOptions} options
 */
export function startWithLog(logPath, command, args, options = {}) {
  const log = fs.openSync(logPath, "a");
  const child = start(command, args, { ...options, stdio: ["ignore", log, log] });
  fs.closeSync(log);
  return child;
}

function hasOwnNetwork() {
  const network = fs.readlinkSync("/proc/self/ns/net");
  return (process.env.OUTER_NETWORK ?? network) !== network;
}

export function assertIsolated() {
  if (!hasOwnNetwork()) throw new Error("a test changes only a network of its own");
}

/**
 * Returns only inside tests/bugs/in-namespace. Outside, it runs this script again in there, and exits as that did.
 * So ports are free, firewall rules touch nothing else, and all processes end with the script.
 */
export function isolate() {
  if (process.pid === 1 && hasOwnNetwork()) return;
  const again = [process.execPath, "--max-old-space-size=8000", ...process.execArgv, ...process.argv.slice(1)];
  process.exit(spawnSync(inCheckout("tests/bugs/in-namespace"), again, { stdio: "inherit" }).status ?? 2);
}
