// The host's page: it sends the camera and the microphone to the battle that its address names, as
// #battle=ID&token=TOKEN, and shows that battle without sound, which would echo.
import { Ballots } from "./ballots.js";
import { canHost } from "./client/camera.js";
import { claimsOf } from "./client/claims.js";
import { Host } from "./client/host.js";
import { element, lastResultOf, statusOf, write } from "./controls.js";
import { Devices } from "./host-devices.js";
import { watchLink } from "./host-link.js";
import { Link } from "./link.js";
import { canPlay } from "./screen.js";
import { Show } from "./show.js";

const EDGE = new URL("..", location.href).href;
// With no chunk taken for so long, it is more than a change of edge or of battle.
const NOT_THROUGH_MS = 5000;
// A view that has not been current for so long is more than a hiccup.
const STALLED_MS = 3000;
// A tap that comes sooner after a button has changed was meant for what it was before.
const SETTLING_MS = 600;
const DEAD_LINKS = new Map([
  ["ended", "The battle has ended."],
  ["taken_down", "The battle was taken down."],
  ["forbidden", "You have no seat in this battle."],
  ["unknown_battle", "There is no such battle."],
  ["malformed", "This link is incomplete. Open the whole link."],
  ["unsupported", "This battle takes no real video."],
]);
const ENDINGS = new Map([
  ["displaced", "You went live on another device."],
  ["no_camera", "Your camera or microphone has stopped."],
]);

/** @param {string} id */
const video = (id) => /** @type {HTMLVideoElement} */ (document.getElementById(id));
/** @param {string} key */
const given = (key) => new URLSearchParams(location.hash.slice(1)).get(key) ?? "";
/** Whom the address puts on air, and where. */
const seat = () => JSON.stringify([given("battle"), claimsOf(given("token")).sub]);

const link = new Link();
const devices = new Devices();
/**
 * @typedef {object} Live
 * @property {Host} host
 * @property {string} [sub]
 * @property {boolean} waits For a token that the edges take.
 * @property {number} liveAt When her picture last got through, or had a reason not to.
 * @property {number} viewAt When her view of the battle was last current, or she was last not sending.
 * @property {boolean} [wasBlanked] In the last view that was current.
 */
/** @type {Live | undefined} */
let live;
/** She has tapped Go live, and the browser has yet to give its camera. */
let starting = false;
/**
 * It outlasts the feed at a battle's end, for the result.
 * @type {Show | undefined}
 */
let show;
/** Of the last battle that the show has left for a next one. */
let lastResult = "";
let trouble = "";
/**
 * On her link, while she is off air.
 * @type {import("./host-link.js").Verdict}
 */
let verdict = { code: "ok" };
let followedSeat = "";
let stopWatchingLink = () => {};
/** When each button last changed its meaning or its place. */
const changedAt = { live: -Infinity, look: -Infinity, microphone: -Infinity };
/** @type {Promise<WakeLockSentinel | undefined> | undefined} */
let wakeLock;

function openShow() {
  closeShow();
  show = canPlay() ? new Show(video("picture"), EDGE, given("battle"), link, new Ballots(), "portrait0") : undefined;
}

/** @param {boolean} atOnce */
function checkLink(atOnce) {
  link.token = given("token");
  const take = (/** @type {typeof verdict} */ latest) => {
    verdict = latest;
    if (verdict.code === "ended" && !show) openShow();
  };
  stopWatchingLink = watchLink(EDGE, given("battle"), link.token, take, atOnce);
}

async function goLive() {
  trouble = "";
  starting = true;
  const stream = await devices.open();
  starting = false;
  if (!stream) return;
  stopWatchingLink();
  let token = link.token;
  let fed = given("battle");
  const host = new Host(EDGE, token, fed, stream, {
    started: (battle) => {
      fed = battle;
      own.waits = false;
      if (link.token === given("token") || battle !== given("battle")) return;
      takeTokenFor(battle);
      openShow();
    },
    answered: (code, message) => {
      trouble = code === "ok" || code === "superseded" ? "" : `Your picture cannot be shown: ${message}`;
    },
    // If the next battle has no seat for her, it is her own that has ended.
    ended: (code) => leaveAir(code === "forbidden" && host.battle !== fed ? "ended" : code),
    token: async () => {
      own.waits = true;
      token = await link.insteadOf(token);
      own.waits = false;
      return token;
    },
  });
  const own = { host, sub: claimsOf(token).sub, waits: false, liveAt: performance.now(), viewAt: performance.now() };
  live = own;
  openShow();
  keepAwakeWhileLive();
}

/** A browser takes the lock away whenever the page is hidden. */
function keepAwakeWhileLive() {
  wakeLock?.then((lock) => lock?.release());
  wakeLock = live && !document.hidden ? navigator.wakeLock?.request().catch(() => undefined) : undefined;
}

function closeShow() {
  show?.retire();
  [show, lastResult] = [undefined, ""];
}

function stop() {
  if (live) changedAt.live = changedAt.look = performance.now();
  live?.host.close();
  devices.close();
  stopWatchingLink();
  [live, trouble] = [undefined, ""];
  keepAwakeWhileLive();
}

/** @param {string} code Why, or "ok" if she has chosen to. */
function leaveAir(code) {
  stop();
  if (code !== "ended") closeShow();
  verdict = { ...verdict, code: DEAD_LINKS.has(code) ? code : "ok" };
  if (code !== verdict.code) trouble = ENDINGS.get(code) ?? `You cannot go live (${code}).`;
  checkLink(false);
}

function addressTrouble() {
  if (!given("battle") || !given("token")) return "The address needs #battle=ID&token=TOKEN.";
  if (claimsOf(given("token")).role !== "host") return "This is not a host's link, or it is incomplete.";
  if (!isSecureContext) return "A browser gives its camera only to an https address.";
  return canHost() ? "" : "This browser cannot encode video. Use a newer one, or OBS.";
}

function linkTrouble() {
  return addressTrouble() || (verdict.code === "unauthorized" ? link.trouble : (DEAD_LINKS.get(verdict.code) ?? ""));
}

/** She may wait on air for a link that is not valid yet. */
function mayGoLive() {
  const early = verdict.code === "unauthorized" && (claimsOf(link.token).nbf ?? 0) * 1000 > Date.now();
  return !starting && (early || !linkTrouble());
}

/** A new token for the same host changes nothing on air, nor does a battle on her way. Any other address needs a tap. */
async function followAddress() {
  const [own, chosen] = [live, seat()];
  const isRenewal = chosen === followedSeat && !addressTrouble();
  followedSeat = chosen;
  if (!own && isRenewal) return takeLink();
  if (!own || addressTrouble() || claimsOf(given("token")).sub !== own.sub) return startAfresh();
  own.host.setToken(given("token"));
  takeTokenFor(own.host.battle);
  const isOnHerWay = await own.host.mayBeOnItsWay(given("battle"), given("token"));
  if (!isOnHerWay && live === own && seat() === chosen) startAfresh();
}

/** @param {string} battle The one that she feeds. A token for only another battle has to wait. */
function takeTokenFor(battle) {
  if ((claimsOf(given("token")).battle ?? battle) !== battle) return;
  link.token = given("token");
  show?.update("portrait0");
}

function startAfresh() {
  stop();
  closeShow();
  takeLink();
}

/** While she is off air. */
function takeLink() {
  stopWatchingLink();
  verdict = { code: "ok" };
  if (!addressTrouble()) checkLink(true);
}

/** @param {Live} live */
function observe(live) {
  const now = performance.now();
  if (live.host.feeding || live.waits || show?.awaitingNext) live.liveAt = now;
  const seen = show?.hostWithId(live.host.battle, live.sub);
  if (seen || !show || !live.host.feeding) live.viewAt = now;
  if (seen) live.wasBlanked = seen.blanked;
}

/**
 * @param {Live} live
 * @returns {[status: string, notice: string]}
 */
function wordsWhile({ host, sub, waits, liveAt, viewAt, wasBlanked }) {
  const now = performance.now();
  if (!host.feeding) {
    if (waits) return ["Waiting for a valid link", link.trouble];
    if (show?.viewer.awaitsToken || show?.awaitingNext) return ["Connecting", show.trouble];
    return ["Connecting", now - liveAt > NOT_THROUGH_MS ? "Your picture is not getting through." : ""];
  }
  const stalled = now - viewAt > STALLED_MS;
  const known = host.moderation ?? (stalled ? undefined : show?.hostWithId(host.battle, sub));
  if (known?.blanked) return ["Nobody sees or hears you", "A moderator has hidden you."];
  const muted = known?.muted ? "A moderator has muted you." : "";
  if (stalled) {
    const cause = show?.viewer.awaitsToken ? link.trouble : "The battle's picture has stalled.";
    const doubt = known ? "" : "This page cannot tell if you are seen and heard.";
    return ["You are sending", `${muted} ${cause} ${doubt}`.trim()];
  }
  return !known && wasBlanked ? ["You are sending", ""] : ["You are live", muted];
}

/** @returns {[status: string, notice: string]} */
const wordsOffAir = () => [verdict.name ? `${verdict.name}, you are off air` : "You are off air", linkTrouble()];

/** The clock or the result. Her own battle's result stays when the show goes on without her. */
function battleLine() {
  if (!show) return "";
  const recalled = lastResultOf(show);
  lastResult = recalled || (live ? "" : lastResult);
  return lastResult || statusOf(show);
}

/** @param {keyof typeof changedAt} id */
const isSettling = (id) => performance.now() - changedAt[id] < SETTLING_MS;

/**
 * @param {keyof typeof changedAt} id
 * @param {string} label
 */
function drawButton(id, label) {
  write(id, label);
  element(id).ariaDisabled = String(isSettling(id));
}

function draw() {
  if (live) observe(live);
  const [status, notice] = live ? wordsWhile(live) : wordsOffAir();
  write("status", status);
  write("battle", battleLine());
  write("notice", trouble || notice || devices.trouble || (devices.muted ? "Your microphone is off." : ""));
  drawButton("live", live ? "Stop" : "Go live");
  element("live").disabled = !live && !mayGoLive();
  drawButton("look", devices.stream ? "Camera off" : "Check my camera");
  element("look").hidden = !!live || !isSecureContext;
  drawButton("microphone", devices.muted ? "Unmute me" : "Mute me");
  element("microphone").className = devices.muted ? "muted" : "";
  const mirror = video("mirror");
  if (mirror.srcObject !== (devices.stream ?? null)) mirror.srcObject = devices.stream ?? null;
  Object.assign(mirror, { className: live ? "" : "alone", hidden: !devices.stream });
}

/**
 * The second tap of a double tap must not undo the first.
 * @param {keyof typeof changedAt} id
 * @param {() => unknown} act
 */
function onTap(id, act) {
  element(id).onclick = () => {
    if (isSettling(id)) return;
    changedAt[id] = performance.now();
    act();
    draw();
  };
}

function keepDrawing() {
  requestAnimationFrame(keepDrawing);
  draw();
}

onTap("live", () => (live ? leaveAir("ok") : goLive()));
onTap("look", () => (devices.stream ? devices.close() : devices.open()));
onTap("microphone", () => {
  devices.muted = !devices.muted;
});
addEventListener("hashchange", followAddress);
document.addEventListener("visibilitychange", keepAwakeWhileLive);
followAddress();
keepDrawing();
