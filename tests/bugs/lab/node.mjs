// One `duelcast node` process: its start, its files and its admin port.
import fs from "node:fs";
import { dirname } from "node:path";
import { request } from "./platform.mjs";
import { run, startWithLog } from "./process.mjs";

/** @import { Child, Status } from "./process.mjs" */
/** @typedef {{ address?: string, admin_port?: number }} Entry As in the fleet file. */
/** @typedef {{ child: Child, stopping: boolean }} Running */

export const ADMIN_PORT = 7002;

/**
 * `crashed` is told of an exit that `stopNode` did not ask for.
 * @param {Running} node
 * @param {{ name: string, program: string, fleet: string, data: string, log: string, detached?: boolean }} where
 * @param {(how: Status) => void} crashed
 */
export function startNode(node, { name, program, fleet, data, log, detached }, crashed) {
  node.stopping = false;
  node.child = startWithLog(log, program, ["node", name, "--fleet", fleet, "--data", data], { detached });
  node.child.on("exit", (code, signal) => {
    if (!node.stopping || signal === "SIGABRT" || signal === "SIGSEGV") crashed(signal ?? Number(code));
  });
}

/** @param {Running} node @param {NodeJS.Signals} signal */
export function stopNode(node, signal = "SIGKILL") {
  node.stopping = true;
  node.child.kill(signal);
  return node.child.done;
}

/**
 * A copy of a paused node's disk is what a crash at that moment would have left.
 * @param {Running} node @param {string} disk @param {string} to
 */
export async function copyDisk({ child }, disk, to) {
  fs.mkdirSync(dirname(to), { recursive: true });
  child.kill("SIGSTOP");
  await run("cp", ["-aT", disk, to]).finally(() => child.kill("SIGCONT"));
}

/**
 * In one step, since nodes read it at any time.
 * @param {string} path @param {string | Buffer} text
 */
export function writeFleetFile(path, text) {
  fs.writeFileSync(`${path}.new`, text, { mode: 0o600 });
  fs.renameSync(`${path}.new`, path);
}

/** @param {Entry} node @param {string} path @param {Parameters<typeof request>[1]} options */
export const admin = ({ address, admin_port = ADMIN_PORT }, path, options = {}) =>
  request(`http://${address}:${admin_port}${path}`, { ms: 500, ...options });

/**
 * The value of each series of a page of metrics whose name and labels start like this pattern.
 * @param {unknown} page @param {string} pattern
 */
export const valuesIn = (page, pattern) =>
  [...String(page).matchAll(new RegExp(`^duelcast_${pattern}.* (\\S+)$`, "gm"))].map((match) => Number(match[1]));

/** @param {number[]} values */
export const sum = (values) => values.reduce((total, value) => total + value, 0);

/** @template T @param {T[]} nodes @param {(node: T) => Promise<number>} loadOf */
export async function busiest(nodes, loadOf) {
  const loads = await Promise.all(nodes.map(loadOf));
  return nodes[loads.indexOf(Math.max(...loads))];
}
