// The script that comes in the player's page, which a new connection carries in one round trip. It brings the first
// picture on that connection, and then the rest of the player. The build translates it for browsers from 2017 on.
import { battleUrl } from "./edge.js";
import { explain } from "./fallback.js";
import { shapeFor, showOpening } from "./opening.js";
import { canPlay } from "./screen.js";

// After that the player asks for itself, and at other edges.
const OPENING_AWAITED_MS = 2000;
const video = /** @type {HTMLVideoElement} */ (document.getElementById("picture"));

async function open() {
  const { hash } = location;
  const address = new URLSearchParams(hash.slice(1));
  const [battle, token, shape] = [address.get("battle"), address.get("token"), shapeFor(address.get("size"))];
  if (!battle || !token) return;
  const url = `${battleUrl(battle)}/edges?opening=${shape}&token=${encodeURIComponent(token)}`;
  const answer = await (await fetch(url, { signal: AbortSignal.timeout(OPENING_AWAITED_MS) })).json();
  if (!Array.isArray(answer.edges)) return;
  document.getElementById("stage")?.setAttribute("class", shape);
  Object.assign(window, { opened: { hash, ...showOpening(video, answer) } });
}

/**
 * A browser asks for a module only once. If it was lost, the page loads again as soon as that can be had.
 * @param {string} url
 */
function loadAgain(url, ms = 300) {
  const retry = () => loadAgain(url, Math.min(2 * ms, 4000));
  const ask = () => fetch(url, { signal: AbortSignal.timeout(4000) });
  setTimeout(() => ask().then(({ ok }) => (ok ? location.reload() : retry()), retry), ms * (1 + Math.random()));
}

function loadPlayer() {
  const script = Object.assign(document.createElement("script"), { type: "module", src: "player.js" });
  script.onerror = () => loadAgain(script.src);
  document.head.append(script);
}

if (canPlay()) open().then(loadPlayer, loadPlayer);
else explain(video);
