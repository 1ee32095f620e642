// The host's page: it sends the camera and the microphone to the battle that its address names, as
// #battle=ID&token=TOKEN, and shows that battle without sound, which would echo.
import { Ballots } from "./ballots.js";
import { canHost } from "./client/camera.js";
import { claimsOf } from "./client/claims.js";
import { Edges } from "./client/edges.js";
import { Host } from "./client/host.js";
import { element, statusOf, write } from "./controls.js";
import { Link } from "./link.js";
import { canPlay } from "./screen.js";
import { Show } from "./show.js";

const EDGE = new URL("..", location.href).href;
const WANTED = {
  video: { facingMode: "user", width: { ideal: 1280 }, height: { ideal: 720 } },
  audio: { echoCancellation: true },
};
// With no chunk taken for so long, it is more than a change of edge or of battle.
const NOT_THROUGH_MS = 5000;
const ENDINGS = new Map([
  ["ended", "The battle has ended."],
  ["taken_down", "The battle was taken down."],
  ["displaced", "You went live on another device."],
  ["forbidden", "You have no seat in this battle."],
  ["unknown_battle", "There is no such battle."],
  ["malformed", "This link is incomplete. Open the whole link."],
  ["no_camera", "Your camera or microphone has stopped."],
  ["unsupported", "This battle takes no real video."],
]);

/** @param {string} id */
const video = (id) => /** @type {HTMLVideoElement} */ (document.getElementById(id));
/** @param {string} key */
const given = (key) => new URLSearchParams(location.hash.slice(1)).get(key) ?? "";
/** Whom the address puts on air, and where. */
const seat = () => JSON.stringify([given("battle"), claimsOf(given("token")).sub]);

const link = new Link();
/** @type {{stream: MediaStream, host: Host, sub?: string, waits: boolean, liveAt: number} | undefined} */
let live;
/**
 * It outlasts the feed at a battle's end, for the result.
 * @type {Show | undefined}
 */
let show;
let trouble = "";
/**
 * The camera before she goes live, which only she sees.
 * @type {MediaStream | undefined}
 */
let preview;
/** @type {Edges | undefined} */
let linkCheck;
/** @type {Promise<WakeLockSentinel | undefined> | undefined} */
let wakeLock;

async function openCamera() {
  return navigator.mediaDevices.getUserMedia(WANTED).catch(({ name }) => {
    trouble = name === "NotAllowedError" ? "Allow the camera and the microphone." : "No free camera and microphone.";
    return undefined;
  });
}

async function startPreview() {
  const stream = await openCamera();
  if (live || preview) return release(stream);
  preview = stream;
  video("mirror").srcObject = stream ?? null;
}

function endPreview() {
  release(preview);
  [preview, video("mirror").srcObject] = [undefined, null];
}

/** So that she learns of a bad link before she is asked for her camera. */
function checkLink() {
  const edges = new Edges([EDGE], link.token);
  linkCheck = edges;
  edges.get(`battles/${given("battle")}`).catch(({ code }) => {
    if (linkCheck === edges) trouble = code === "unauthorized" ? link.trouble : (ENDINGS.get(code) ?? "");
  });
}

async function goLive() {
  const chosen = seat();
  stop();
  element("live").disabled = true;
  const stream = await openCamera();
  element("live").disabled = addressTrouble() !== "";
  if (!stream) return;
  if (seat() !== chosen) return release(stream);
  endPreview();
  let token = link.token;
  const battle = given("battle");
  const host = new Host(EDGE, token, battle, stream, {
    answered: (code, message) => {
      trouble = code === "ok" || code === "superseded" ? "" : `Your picture cannot be shown: ${message}`;
    },
    ended: (code) => stop(ENDINGS.get(code) ?? `You cannot go live (${code}).`, code === "ended"),
    token: async () => {
      own.waits = true;
      token = await link.insteadOf(token);
      own.waits = false;
      return token;
    },
  });
  const own = { stream, host, sub: claimsOf(token).sub, waits: false, liveAt: performance.now() };
  live = own;
  show = canPlay() ? new Show(video("picture"), EDGE, battle, link, new Ballots(), "portrait0") : undefined;
  video("mirror").srcObject = stream;
  keepAwakeWhileLive();
}

/** A browser takes the lock away whenever the page is hidden. */
function keepAwakeWhileLive() {
  wakeLock?.then((lock) => lock?.release());
  wakeLock = live && !document.hidden ? navigator.wakeLock?.request().catch(() => undefined) : undefined;
}

/** @param {MediaStream} [stream] */
function release(stream) {
  for (const track of stream?.getTracks() ?? []) track.stop();
}

function stop(why = "", keepsShow = false) {
  live?.host.close();
  release(live?.stream);
  endPreview();
  linkCheck?.close();
  [live, linkCheck, trouble] = [undefined, undefined, why];
  keepAwakeWhileLive();
  if (keepsShow) return;
  show?.retire();
  show = undefined;
}

function addressTrouble() {
  if (!given("battle") || !given("token")) return "The address needs #battle=ID&token=TOKEN.";
  if (claimsOf(given("token")).role !== "host") return "This is not a host's link, or it is incomplete.";
  if (!isSecureContext) return "A browser gives its camera only to an https address.";
  return canHost() ? "" : "This browser cannot encode video. Use a newer one, or OBS.";
}

/** A new token for the same host changes nothing on air, nor does a battle on her way. Any other address needs a tap. */
async function followAddress() {
  const sameHost = live && given("battle") && given("token") && claimsOf(given("token")).sub === live.sub;
  if (!sameHost) stop(addressTrouble());
  link.token = given("token");
  live?.host.setToken(link.token);
  show?.update("portrait0");
  element("live").disabled = addressTrouble() !== "";
  if (!live && !addressTrouble()) checkLink();
  const [own, chosen] = [live, seat()];
  if (!own || (await own.host.leadsTo(given("battle")))) return;
  if (live === own && seat() === chosen) stop(addressTrouble());
}

/** @param {NonNullable<typeof live>} live */
function noticeWhile({ host, sub, waits, liveAt }) {
  if (waits) return link.trouble;
  const own = show?.hostWithId(host.battle, sub);
  if (own?.blanked) return "A moderator has hidden you.";
  if (own?.muted) return "A moderator has muted you.";
  if (show?.viewer.awaitsToken || show?.awaitingNext) return show.trouble;
  return performance.now() - liveAt > NOT_THROUGH_MS ? "Your picture is not getting through." : "";
}

function draw() {
  requestAnimationFrame(draw);
  if (live && (live.host.feeding || live.waits || show?.awaitingNext)) live.liveAt = performance.now();
  const muted = live?.stream.getAudioTracks().some(({ enabled }) => !enabled) ?? false;
  if (live) write("status", live.host.feeding ? "You are live" : "Connecting");
  else write("status", show?.final ? statusOf(show) : "");
  write("notice", trouble || (live ? noticeWhile(live) : ""));
  write("live", live ? "Stop" : "Go live");
  write("look", preview ? "Camera off" : "Check my camera");
  element("look").hidden = !!live || !isSecureContext;
  video("mirror").className = preview ? "alone" : "";
  write("microphone", muted ? "Unmute me" : "Mute me");
  Object.assign(element("microphone"), { disabled: !live, className: muted ? "calling" : "" });
}

element("live").onclick = () => (live ? stop() : goLive());
element("look").onclick = () => (preview ? endPreview() : startPreview());
element("microphone").onclick = () => {
  for (const track of live?.stream.getAudioTracks() ?? []) track.enabled = !track.enabled;
};
addEventListener("hashchange", followAddress);
document.addEventListener("visibilitychange", keepAwakeWhileLive);
followAddress();
draw();
