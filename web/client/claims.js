/**
 * What a token says of itself, as a hint. Only an edge can check it.
 * @param {string} token
 * @returns {{role?: string, exp?: number, nbf?: number, sub?: string}}
 */
export function claimsOf(token) {
  try {
    const bytes = atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"));
    return JSON.parse(new TextDecoder().decode(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0)))) ?? {};
  } catch {
    return {};
  }
}
