// Whether a host's link can put her on air, which her page says before it asks for her camera.
import { claimsOf } from "./client/claims.js";
import { Refusal } from "./client/dialer.js";
import { Edges } from "./client/edges.js";

const ASK_AGAIN_MS = 2000;

/**
 * @typedef {object} Verdict
 * @property {string} code "ok", or the code with which a Host would end.
 * @property {string} [name] Hers.
 */

/**
 * Goes on to the battle that is running, as a Host does.
 * @param {Edges} edges
 * @param {string} first
 * @param {string} token
 * @returns {Promise<Verdict>}
 */
async function judge(edges, first, token) {
  const passed = new Set();
  try {
    for (let id = first; ; ) {
      const { phase, taken_down, next, media, hosts } = await (await edges.get(`battles/${id}`)).json();
      if (phase !== "ended") {
        const own = hosts.find((/** @type {{id: string}} */ host) => host.id === claimsOf(token).sub);
        if (!own || own.seat === null) return { code: id === first ? "forbidden" : "ended" };
        return { code: media.codec === "h264" ? "ok" : "unsupported", name: own.name };
      }
      passed.add(id);
      if (!next || passed.has(next)) return { code: taken_down ? "taken_down" : "ended" };
      id = next;
    }
  } catch (error) {
    const code = error instanceof Refusal ? error.code : "malformed";
    // A next battle may be named before it is created, and need not list her room.
    if (passed.size > 0 && code === "unknown_battle") return { code: "ok" };
    return { code: passed.size > 0 && code === "forbidden" ? "ended" : code };
  }
}

/**
 * Gives a verdict every few seconds, since a battle can be created or ended, and a host seated or removed.
 * @param {string} edge
 * @param {string} battle
 * @param {string} token
 * @param {(verdict: Verdict) => void} tell
 * @param {boolean} atOnce Or else it first gives the edges the time to learn what her feed has just been told.
 * @returns {() => void} Stops it.
 */
export function watchLink(edge, battle, token, tell, atOnce) {
  const edges = new Edges([edge], token);
  let stopped = false;
  const look = async () => {
    const verdict = await judge(edges, battle, token);
    if (stopped) return;
    timer = setTimeout(look, ASK_AGAIN_MS);
    tell(verdict);
  };
  let timer = setTimeout(look, atOnce ? 0 : ASK_AGAIN_MS);
  return () => {
    stopped = true;
    clearTimeout(timer);
    edges.close();
  };
}
