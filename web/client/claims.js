/**
 * What a token says of itself, as a hint. Only an edge can check it.
 * @param {string} token
 * @returns {{role?: string, exp?: number, nbf?: number, sub?: string}}
 */
export function claimsOf(token) {
  try {
    return JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))) ?? {};
  } catch {
    return {};
  }
}
