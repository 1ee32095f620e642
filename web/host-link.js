// Whether a host's link can put her on air, which her page says before it asks for her camera.
import { claimsOf } from "./client/claims.js";
import { Refusal } from "./client/dialer.js";
import { Edges } from "./client/edges.js";
import { callOnDevices } from "./host-others.js";
import { knownEdges, learnEdges } from "./known-edges.js";

const ASK_AGAIN_MS = 2000;

/**
 * @typedef {import("./show.js").Battle} Battle
 * @typedef {object} Verdict
 * @property {string} code "ok", or the code with which a Host would end.
 * @property {string} [name] Hers.
 * @property {string} [seatedIn] The running battle that seats her.
 * @property {import("./host-words.js").Bar} [bar] Hers in that battle.
 * @property {string} [start] Where a Host must begin, if it is beyond a battle that has removed her.
 * @property {Battle} [decided] The last battle of hers that has a result.
 * @property {boolean} [isPast] Another battle has followed that one.
 */

/**
 * The battle, or only the next one if it has removed her.
 * @param {Edges} edges
 * @param {string} id
 * @returns {Promise<Battle | {removed: true, next?: string | null}>}
 */
async function read(edges, id) {
  try {
    return await (await edges.get(`battles/${id}`)).json();
  } catch (error) {
    if (!(error instanceof Refusal) || error.code !== "forbidden") throw error;
    const token = edges.lastToken;
    const { removed, next } = await callOnDevices({ battle: id, host: claimsOf(token).sub ?? "", token });
    if (!removed) throw error;
    return { removed, next };
  }
}

/**
 * Goes on to the battle that is running, as a Host does.
 * @param {Edges} edges
 * @param {string} first
 * @returns {Promise<Verdict>}
 */
async function judge(edges, first) {
  const passed = new Set();
  /** @type {Verdict} It holds if no later battle has her among its hosts. */
  let sofar = { code: "forbidden" };
  let id = first;
  try {
    while (!passed.has(id)) {
      const battle = await read(edges, id);
      passed.add(id);
      if ("removed" in battle) {
        sofar = { code: "forbidden", start: battle.next ?? undefined };
        if (!battle.next) break;
        id = battle.next;
        continue;
      }
      sofar = judgeOne(sofar, battle, id, claimsOf(edges.lastToken).sub);
      if (battle.phase !== "ended" || !battle.next) break;
      [id, sofar.isPast] = [battle.next, true];
    }
    return sofar;
  } catch (error) {
    const code = error instanceof Refusal ? error.code : "malformed";
    if (id === first) return { code };
    // A next battle may be named before it is created, and need not list her room.
    if (code === "unknown_battle") return sofar.start === id ? sofar : { ...sofar, code: "ok" };
    return code === "forbidden" ? sofar : { code };
  }
}

/**
 * @param {Verdict} sofar By the battles before it.
 * @param {Battle} battle
 * @param {string} id
 * @param {string} [sub]
 * @returns {Verdict}
 */
function judgeOne(sofar, battle, id, sub) {
  const { phase, taken_down, outcome, media, hosts } = battle;
  const own = /** @type {Battle["hosts"][0] & {seat?: number | null} | undefined} */ (
    hosts.find((host) => host.id === sub)
  );
  if (!own) return sofar;
  const { start } = sofar;
  const decided = outcome === "pending" || taken_down ? undefined : battle;
  if (phase === "ended") return { code: taken_down ? "taken_down" : "ended", start, decided };
  if (own.seat === null) return { code: "forbidden", start };
  const code = media.codec === "h264" ? "ok" : "unsupported";
  return { code, name: own.name, seatedIn: id, bar: own, start, decided: decided ?? sofar.decided, isPast: !decided };
}

/**
 * Gives a verdict every few seconds, since a battle can be created or ended, and a host seated or removed.
 * @param {string} battle
 * @param {string} token
 * @param {(verdict: Verdict) => void} tell
 * @param {boolean} atOnce Or else it first gives the edges the time to learn what her feed has just been told.
 * @returns {() => void} Stops it.
 */
export function watchLink(battle, token, tell, atOnce) {
  const edges = new Edges(knownEdges.urls, token);
  let stopped = false;
  const look = async () => {
    const verdict = await judge(edges, battle);
    if (!stopped && verdict.seatedIn) await learnEdges(edges, verdict.seatedIn);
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
