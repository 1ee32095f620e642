/**
 * What a token says of itself, as a hint. Only an edge can check it.
 * @param {string} token
 * @returns {{role?: string, exp?: number, nbf?: number, sub?: string, battle?: string, room?: string}}
 */
export function claimsOf(token) {
  try {
    const bytes = atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"));
    const text = new TextDecoder().decode(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0)));
    // Two long numbers could be rounded to one.
    return JSON.parse(text.replace(/([{,]\s*"sub"\s*:\s*)(-?\d+)(?=\s*[,}])/g, '$1"$2"')) ?? {};
  } catch {
    return {};
  }
}

/**
 * Under a limit on free votes, each `sub` has vote IDs of its own. Nothing for a token whose votes cannot count there.
 * @param {string} token
 */
export function personOf(token) {
  const { role, sub } = claimsOf(token);
  if (role !== "viewer" || (sub ?? "") === "") return undefined;
  return typeof sub === "string" ? sub : JSON.stringify(sub);
}

/**
 * Whether a vote could count twice, if it were sent under the one token and then under the other or its successors.
 * @param {string} earlier
 * @param {string} later
 */
export const mayCountTwice = (earlier, later) => ![undefined, personOf(later)].includes(personOf(earlier));

/**
 * Whether a vote gets the same verdict under both tokens, while they are valid.
 * @param {string} one
 * @param {string} other
 */
export function haveSameRights(one, other) {
  const [first, second] = [one, other].map((token) => {
    const { role, sub, battle, room } = claimsOf(token);
    return JSON.stringify([role, sub, battle, room]);
  });
  return claimsOf(one).role !== undefined && first === second;
}
