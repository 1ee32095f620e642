import { randomBytes } from "node:crypto";
import { assertIsolated, run } from "./process.mjs";

/**
 * Adds rules, and gives the function that removes them. They work on input, so that a sender gets no error.
 * @param {string[]} rules
 */
export async function firewall(rules) {
  assertIsolated();
  const table = `f${randomBytes(8).toString("hex")}`;
  await run("nft", [`table ip ${table} { chain input { type filter hook input priority 0;\n${rules.join("\n")}\n}\n}`]);
  return () => run("nft", ["delete", "table", "ip", table]);
}
