// The host's page: it sends the camera and the microphone to the battle that its address names, as
// #battle=ID&token=TOKEN, and shows that battle without sound, which would echo.
import { canHost } from "./client/camera.js";
import { claimsOf } from "./client/claims.js";
import { Host } from "./client/host.js";
import { element, write } from "./controls.js";
import { canPlay } from "./screen.js";
import { Show, tokenTrouble } from "./show.js";

const EDGE = new URL("..", location.href).href;
const WANTED = {
  video: { facingMode: "user", width: { ideal: 1280 }, height: { ideal: 720 } },
  audio: { echoCancellation: true },
};
const ENDINGS = new Map([
  ["ended", "The battle has ended."],
  ["displaced", "You went live on another device."],
  ["forbidden", "You have no seat in this battle."],
  ["unknown_battle", "There is no such battle."],
  ["unsupported", "This battle takes no real video."],
]);

/** @param {string} id */
const video = (id) => /** @type {HTMLVideoElement} */ (document.getElementById(id));
/** @param {string} key */
const given = (key) => new URLSearchParams(location.hash.slice(1)).get(key) ?? "";

/** @type {{stream: MediaStream, host: Host, show?: Show} | undefined} */
let live;
let trouble = "";

async function goLive() {
  trouble = "";
  element("live").disabled = true;
  const stream = await navigator.mediaDevices.getUserMedia(WANTED).catch(({ name }) => {
    trouble = name === "NotAllowedError" ? "Allow the camera and the microphone." : "No free camera and microphone.";
  });
  element("live").disabled = false;
  if (!stream) return;
  let token = given("token");
  const host = new Host(EDGE, token, given("battle"), stream, {
    answered: (code, message) => {
      trouble = code === "ok" || code === "superseded" ? "" : `Your picture cannot be shown: ${message}`;
    },
    ended: (code) => stop(ENDINGS.get(code) ?? `You cannot go live (${code}).`),
    token: async () => {
      trouble = tokenTrouble(token);
      if (given("token") === token)
        await new Promise((resolve) => addEventListener("hashchange", resolve, { once: true }));
      [token, trouble] = [given("token"), ""];
      return token;
    },
  });
  live = {
    stream,
    host,
    show: canPlay() ? new Show(video("picture"), EDGE, host.battle, token, "portrait0") : undefined,
  };
  video("mirror").srcObject = stream;
  navigator.wakeLock?.request().catch(() => {});
}

function stop(why = "") {
  live?.host.close();
  live?.show?.retire();
  for (const track of live?.stream.getTracks() ?? []) track.stop();
  [live, trouble, video("mirror").srcObject] = [undefined, why, null];
}

function moderation() {
  const own = live?.show?.hostWithId(claimsOf(given("token")).sub);
  if (own?.blanked) return "A moderator has hidden you.";
  return own?.muted ? "A moderator has muted you." : "";
}

function draw() {
  requestAnimationFrame(draw);
  const muted = live?.stream.getAudioTracks().some(({ enabled }) => !enabled) ?? false;
  write("status", !live ? "" : live.host.feeding ? "You are live" : "Connecting");
  write("notice", trouble || moderation());
  write("live", live ? "Stop" : "Go live");
  Object.assign(element("microphone"), { disabled: !live, ariaPressed: String(muted) });
}

element("live").onclick = () => (live ? stop() : goLive());
element("microphone").onclick = () => {
  for (const track of live?.stream.getAudioTracks() ?? []) track.enabled = !track.enabled;
};
addEventListener("hashchange", () => live?.show?.update(given("token"), "portrait0"));

if (!given("battle") || !given("token")) trouble = "The address needs #battle=ID&token=TOKEN.";
else if (!isSecureContext) trouble = "A browser gives its camera only to an https address.";
else if (!canHost()) trouble = "This browser cannot encode video. Use a newer one, or OBS.";
element("live").disabled = trouble !== "";
draw();
