// The page for the call alone, at #battle=ID&token=TOKEN. It is for a host whose encoder feeds the battle, so it
// never asks for her seat.
import { canCall } from "./client/call.js";
import { claimsOf } from "./client/claims.js";
import { element, write } from "./controls.js";
import { EDGE } from "./edge.js";
import { HostCall } from "./host-call.js";
import { Devices } from "./host-devices.js";
import { deadLink, watchLink } from "./host-link.js";
import { Link } from "./link.js";
import { t, takeWords } from "./words.js";

const advice = () =>
  t("Wear headphones, and keep this page's sound out of your stream. Your encoder's mute does not reach here.");

/** @param {string} key */
const given = (key) => new URLSearchParams(location.hash.slice(1)).get(key) ?? "";

const link = new Link();
// OBS often holds her only camera.
const devices = new Devices("audio");
const hosts = new HostCall(EDGE, link, element("guests"));
/** @type {import("./host-link.js").Verdict | undefined} */
let verdict;
let followedBattle = "";
let stopWatchingLink = () => {};

function addressTrouble() {
  if (!given("battle") || claimsOf(given("token")).role !== "host")
    return t("This is not a host's link, or it is incomplete.");
  if (!isSecureContext) return t("A browser gives its microphone only to an https address.");
  return canCall() ? "" : t("This browser cannot make calls. Use a newer one.");
}

function linkTrouble() {
  if (hosts.ending === "unsupported") return t("This service has no call.");
  return addressTrouble() || (verdict?.code === "unauthorized" ? link.trouble : deadLink(verdict?.code ?? ""));
}

/** Once she has joined, she is in the call of each battle that seats her. */
function followSeat() {
  if (hosts.ending === "displaced" || hosts.ending === "unsupported") return devices.close();
  if (devices.stream && verdict?.seatedIn) hosts.join(verdict.seatedIn, { stream: devices.stream });
}

function leave() {
  hosts.leave();
  devices.close();
}

function followAddress() {
  takeWords();
  if (claimsOf(given("token")).sub !== claimsOf(link.token).sub) leave();
  if (hosts.call && given("battle") !== followedBattle) hosts.leave();
  [link.token, followedBattle, verdict] = [given("token"), given("battle"), undefined];
  stopWatchingLink();
  if (addressTrouble()) return;
  const take = (/** @type {typeof verdict} */ latest) => {
    verdict = latest;
    followSeat();
  };
  stopWatchingLink = watchLink(EDGE, given("battle"), link.token, take, true);
}

function draw() {
  requestAnimationFrame(draw);
  write("title", t("The hosts' call"));
  write("call-trouble", hosts.draw());
  const waits = devices.stream ? t("Waiting for your next battle") : t("You are not in the call");
  write("status", hosts.call ? (hosts.call.connected ? t("You are in the call") : t("Connecting")) : waits);
  const microphone = devices.muted ? t("Your microphone is off.") : devices.interruption;
  write("notice", (!hosts.call && linkTrouble()) || devices.trouble || microphone || advice());
  write("join", devices.stream ? t("Leave the call") : t("Join the call"));
  element("join").disabled = !devices.stream && !verdict?.seatedIn;
  write("microphone", devices.muted ? t("Unmute me") : t("Mute me"));
  Object.assign(element("microphone"), { className: devices.muted ? "muted" : "", hidden: false });
}

element("join").onclick = async () => {
  const wasIn = !!devices.stream;
  leave();
  if (!wasIn && (await devices.open())) followSeat();
};
element("microphone").onclick = () => {
  devices.muted = !devices.muted;
};
addEventListener("pagehide", leave);
addEventListener("hashchange", followAddress);
followAddress();
draw();
