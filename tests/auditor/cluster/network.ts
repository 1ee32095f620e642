// Faults of links. Each function that starts one gives the function that ends it.
import { firewall } from "../../bugs/lab/firewall.mjs";

/** Nodes have addresses in here, and clients outside. */
const NODES = "127.0.1.0-127.0.255.255";

/** An address for one viewer, whose link can then fail alone. */
export const phoneAddress = (number: number) =>
  `127.${1 + (Math.floor(number / 62_500) % 250)}.${Math.floor(number / 250) % 250}.${1 + (number % 250)}`;

const bothWays = (address: string, rule: string) =>
  firewall([`ip saddr ${address} ${rule}`, `ip daddr ${address} ${rule}`]);

export const cut = (address: string) => bothWays(address, "drop");
export const makeLossy = (address: string) => bothWays(address, "numgen random mod 100 < 25 drop");

/** Each of the others is an address or a range. */
export const part = (address: string, others: string[]) =>
  firewall(
    others.flatMap((other) => [
      `ip saddr ${address} ip daddr ${other} drop`,
      `ip daddr ${address} ip saddr ${other} drop`,
    ]),
  );

/** The node keeps its clients. */
export const partFromNodes = (address: string) => part(address, [NODES]);
