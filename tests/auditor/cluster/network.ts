// The auditor's cluster lives in namespaces of its own. So its ports are free, its firewall rules touch nothing
// else, and its processes end with it.
import { execFile, spawnSync } from "node:child_process";
import { readlinkSync } from "node:fs";
import { promisify } from "node:util";

export const run = promisify(execFile);

const currentNetwork = () => readlinkSync("/proc/self/ns/net");

/** True only in the process that `rerunInPrivate` started. */
export const isPrivate = () =>
  process.pid === 1 && ![undefined, currentNetwork()].includes(process.env.AUDITOR_OUTER_NETWORK);

/** Runs this program again in new namespaces, and gives its exit status. */
export function rerunInPrivate() {
  const command = [process.execPath, ...process.execArgv, ...process.argv.slice(1)];
  const env = { ...process.env, AUDITOR_OUTER_NETWORK: currentNetwork() };
  const { status, error } = spawnSync("unshare", ["--map-root-user", "--net", "--pid", "--kill-child", ...command], {
    stdio: "inherit",
    env,
  });
  if (error) throw error;
  return status ?? 1;
}

/** Nodes have addresses in here, and clients outside. */
const NODES = "127.0.1.0-127.0.255.255";

/** An address for one viewer, whose link can then fail alone. */
export const phoneAddress = (number: number) =>
  `127.${1 + (Math.floor(number / 62_500) % 250)}.${Math.floor(number / 250) % 250}.${1 + (number % 250)}`;

/** Each is a set in the firewall. An isolated node keeps its clients, and a pair is written "A . B". */
export type LinkFault = "cut" | "isolate" | "pairs" | "loss";
const SOME_PACKETS = "numgen random mod 100 < 25";

export class Network {
  static async open() {
    if (!isPrivate()) throw new Error("the auditor changes only a network of its own");
    await run("ip", ["link", "set", "lo", "up"]);
    // Dropping on input gives the sender no error.
    await run("nft", [
      `table ip auditor { set cut { type ipv4_addr; }; set isolate { type ipv4_addr; };
      set pairs { type ipv4_addr . ipv4_addr; }; set loss { type ipv4_addr; };
      chain input { type filter hook input priority 0; ip saddr @cut drop; ip daddr @cut drop;
      ip saddr @isolate ip daddr ${NODES} drop; ip daddr @isolate ip saddr ${NODES} drop;
      ip saddr @loss ${SOME_PACKETS} drop; ip daddr @loss ${SOME_PACKETS} drop;
      ip saddr . ip daddr @pairs drop; ip daddr . ip saddr @pairs drop; }; }`,
    ]);
    return new Network();
  }

  private constructor() {}

  cut = (how: LinkFault, ...elements: string[]) => run("nft", [`add element ip auditor ${how} { ${elements} }`]);
  heal = (how: LinkFault, ...elements: string[]) => run("nft", [`delete element ip auditor ${how} { ${elements} }`]);
}
