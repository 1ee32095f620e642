// The page for the call alone, at #battle=ID&token=TOKEN. It is for a host whose encoder feeds the battle, so it
// never asks for her seat.
import { drawButton, onSettledTap } from "./buttons.js";
import { canCall } from "./client/call.js";
import { claimsOf } from "./client/claims.js";
import { element, write } from "./controls.js";
import { HostCall } from "./host-call.js";
import { Devices } from "./host-devices.js";
import { watchLink } from "./host-link.js";
import { callPageWords, callTroubleWords, deadLink } from "./host-words.js";
import { Link } from "./link.js";
import { t, takeWords } from "./words.js";

/** @param {string} key */
const given = (key) => new URLSearchParams(location.hash.slice(1)).get(key) ?? "";

const link = new Link();
// OBS often holds her only camera.
const devices = new Devices("audio");
const hosts = new HostCall(link, element("guests"));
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
  return addressTrouble() || (verdict?.code === "unauthorized" ? link.trouble : deadLink(verdict?.code ?? ""));
}

/** No call of this page can come without another tap, so her microphone must not stay open. */
function isOver() {
  if (hosts.call) return false;
  return hosts.ending === "displaced" || hosts.ending === "unsupported" || !!deadLink(verdict?.code ?? "");
}

/** Once she has joined, she is in the call of each battle that seats her. */
function followSeat() {
  if (!devices.stream) return;
  if (isOver()) devices.close();
  else if (verdict?.seatedIn) hosts.join(verdict.seatedIn, { stream: devices.stream });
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
  stopWatchingLink = watchLink(given("battle"), link.token, take, true);
}

function draw() {
  const [call, waits] = [hosts.draw(), !!devices.stream && !isOver()];
  const [status, notice] = callPageWords({ devices, call, waits, bar: verdict?.bar, linkTrouble: linkTrouble() });
  write("title", t("The hosts' call"));
  write("status", status);
  write("call-trouble", callTroubleWords(call));
  write("notice", notice);
  drawButton("join", devices.stream ? t("Leave the call") : t("Join the call"));
  element("join").disabled = !devices.stream && !verdict?.seatedIn;
  drawButton("microphone", devices.muted ? t("Unmute me") : t("Mute me"));
  Object.assign(element("microphone"), { className: devices.muted ? "muted" : "", hidden: false });
}

function keepDrawing() {
  requestAnimationFrame(keepDrawing);
  draw();
}

async function joinOrLeave() {
  const wasIn = !!devices.stream;
  leave();
  if (!wasIn && (await devices.open())) followSeat();
}

onSettledTap("join", joinOrLeave, draw);
onSettledTap("microphone", () => devices.toggleMute(), draw);
devices.onLost = leave;
addEventListener("pagehide", leave);
addEventListener("hashchange", followAddress);
followAddress();
keepDrawing();
