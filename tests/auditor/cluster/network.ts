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

/** Each is a set of addresses in the firewall. */
const LINK_FAULTS = ["cut", "isolate", "loss"] as const;
type LinkFault = (typeof LINK_FAULTS)[number];
export const isLinkFault = (action: string): action is LinkFault => LINK_FAULTS.some((fault) => fault === action);

const SOME_PACKETS = "numgen random mod 100 < 25";

export class Network {
  static async open() {
    if (!isPrivate()) throw new Error("the auditor changes only a network of its own");
    await run("ip", ["link", "set", "lo", "up"]);
    // Dropping on input gives the sender no error.
    await run("nft", [
      `table ip auditor { ${LINK_FAULTS.map((fault) => `set ${fault} { type ipv4_addr; };`).join(" ")}
      chain input { type filter hook input priority 0; ip saddr @cut drop; ip daddr @cut drop;
      ip saddr @isolate ip daddr != 127.0.0.1 drop; ip daddr @isolate ip saddr != 127.0.0.1 drop;
      ip saddr @loss ip daddr 127.0.0.1 ${SOME_PACKETS} drop;
      ip daddr @loss ip saddr 127.0.0.1 ${SOME_PACKETS} drop; }; }`,
    ]);
    return new Network();
  }

  private constructor() {}

  /** Clients dial from 127.0.0.1, so they still reach a node that is only isolated, and only they suffer its loss. */
  cut = (how: LinkFault, address: string) => run("nft", [`add element ip auditor ${how} { ${address} }`]);
  heal = (how: LinkFault, address: string) => run("nft", [`delete element ip auditor ${how} { ${address} }`]);
}
