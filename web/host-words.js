// What the hosts' pages say. It follows from their present state alone, so no sentence outlasts its cause.
import { t } from "./words.js";

/**
 * @typedef {{muted: boolean, blanked: boolean}} Bar A moderator's.
 * @typedef {"notAllowed" | "microphoneNotAllowed" | "noCamera" | "otherCameraBusy" | "noMicrophone" | "microphoneBusy" | "lost" | "microphoneLost"} DeviceFault
 * @typedef {{muted: boolean, faults: DeviceFault[], interrupted: string[]}} DeviceState See Devices.
 * @typedef {[status: string, notice: string]} Words
 *
 * @typedef {object} Feed Of a page that is live.
 * @property {boolean} isTaken The stage takes her video.
 * @property {string} [refusal] Why it has refused her last chunk.
 * @property {boolean} [awaitsToken]
 * @property {boolean} [isOverdue] Nothing has got through for longer than a change of edge or of battle takes.
 * @property {string} [viewTrouble] Her view of the battle waits for this: a token, or the next battle.
 * @property {boolean} [viewStalls]
 * @property {boolean} [wasBlanked] In the last view that was current.
 *
 * @typedef {object} HostPage
 * @property {DeviceState} devices
 * @property {Feed} [feed]
 * @property {string} [name] Hers.
 * @property {Bar} [bar] If it is known.
 * @property {"app" | "encoder" | "none"} [elsewhere] Her other device that is on air, if it is known.
 * @property {string} [tokenTrouble] Why the edges would refuse her token.
 * @property {string} [linkTrouble] Why the address cannot put her on air.
 * @property {string} [ending] The code with which her feed has ended by itself.
 * @property {string} [pickTrouble] Why her choice of a device has just failed.
 *
 * @typedef {object} CallState
 * @property {"out" | "connecting" | "connected"} stage
 * @property {string} [ending] The code with which the last call has ended by itself.
 * @property {boolean} [isLate] It has been connecting for long enough to say so.
 * @property {boolean} [blocked]
 * @property {string} [tokenTrouble] Set while it waits for another token.
 *
 * @typedef {object} CallPage
 * @property {DeviceState} devices
 * @property {CallState} call
 * @property {boolean} [waits] She will be in the call of the next battle that seats her.
 * @property {Bar} [bar]
 * @property {string} [linkTrouble]
 */

/** @param {string} code Of a verdict or an ending. What a host is told if it leaves her no way on air, or else nothing. */
export const deadLink = (code) =>
  ({
    ended: t("The battle has ended."),
    taken_down: t("The battle was taken down."),
    forbidden: t("You have no seat in this battle."),
    unknown_battle: t("There is no such battle."),
    malformed: t("This link is incomplete. Open the whole link."),
    unsupported: t("This battle takes no real video."),
  })[code] ?? "";

/** @param {DeviceFault} fault */
const faultWords = (fault) =>
  ({
    notAllowed: t("Allow the camera and the microphone."),
    microphoneNotAllowed: t("Allow the microphone."),
    noCamera: t("No free camera was found."),
    otherCameraBusy: t("Your other camera is not free."),
    noMicrophone: t("No microphone was found, so nobody can hear you."),
    microphoneBusy: t("Another app has your microphone, so nobody can hear you."),
    lost: t("Your camera or microphone has stopped."),
    microphoneLost: t("Your microphone has stopped."),
  })[fault];

/** @param {DeviceState} devices */
const deviceWords = ({ faults, muted }) =>
  faults.map(faultWords).join(" ") || (muted ? t("Your microphone is off.") : "");

/** @param {Bar} [bar] */
const barWords = (bar) =>
  bar?.blanked ? t("A moderator has hidden you.") : bar?.muted ? t("A moderator has muted you.") : "";

/**
 * @param {DeviceState} devices
 * @returns {Words | undefined}
 */
function interruptionWords({ interrupted }) {
  const [camera, microphone] = ["video", "audio"].map((kind) => interrupted.includes(kind));
  if (camera && microphone) {
    return [
      t("Nobody sees or hears you"),
      t("The system has taken your camera and microphone, as it does for a call. You are back when that ends."),
    ];
  }
  if (camera) {
    return [
      t("Nobody sees you"),
      t("The system has taken your camera, as it does for a call. You are back when that ends."),
    ];
  }
  if (microphone) {
    return [
      t("Nobody hears you"),
      t("The system has taken your microphone, as it does for a call. You are back when that ends."),
    ];
  }
}

/**
 * @param {HostPage} page
 * @param {Feed} feed
 * @returns {Words}
 */
function wordsWhileLive({ devices, bar, tokenTrouble = "" }, feed) {
  const interruption = interruptionWords(devices);
  if (!feed.isTaken) {
    if (interruption) return [t("Connecting"), interruption[1]];
    if (feed.awaitsToken) return [t("Waiting for a valid link"), tokenTrouble];
    return [t("Connecting"), feed.viewTrouble || (feed.isOverdue ? t("Your picture is not getting through.") : "")];
  }
  if (bar?.blanked) return [t("Nobody sees or hears you"), barWords(bar)];
  if (interruption) return interruption;
  if (feed.viewStalls) {
    const cause = feed.viewTrouble || t("The battle's picture has stalled.");
    const doubt = bar ? "" : t("This page cannot tell if you are seen and heard.");
    return [t("You are sending"), `${barWords(bar)} ${cause} ${doubt}`.trim()];
  }
  return !bar && feed.wasBlanked ? [t("You are sending"), ""] : [t("You are live"), barWords(bar)];
}

/** @param {string} code */
const endingWords = (code) =>
  ({ displaced: t("This page was stopped from another device."), no_camera: faultWords("lost") })[code] ??
  t("You cannot go live ({code}).", { code });

/**
 * @param {HostPage} page
 * @returns {Words}
 */
function wordsOffAir({ name, bar, elsewhere, linkTrouble, ending }) {
  if (elsewhere === undefined || elsewhere === "none") {
    const offAir = name ? t("{name}, you are off air", { name }) : t("You are off air");
    const notice = linkTrouble || (ending && endingWords(ending)) || barWords(bar);
    return [elsewhere ? offAir : t("This device is off air"), notice];
  }
  if (bar?.blanked) return [t("Nobody sees or hears you"), barWords(bar)];
  if (elsewhere === "app") {
    return [
      name ? t("{name}, you are live on another device", { name }) : t("You are live on another device"),
      barWords(bar) || t("Viewers get the picture and sound of another device. This page mutes only this browser."),
    ];
  }
  return [
    name ? t("{name}, you are live on your encoder", { name }) : t("You are live on your encoder"),
    barWords(bar) || t("Viewers get the picture and sound of your encoder. Muting this page does not mute it."),
  ];
}

/**
 * @param {HostPage} page
 * @returns {Words}
 */
export function hostPageWords(page) {
  const { feed, devices, pickTrouble } = page;
  const [status, notice] = feed ? wordsWhileLive(page, feed) : wordsOffAir(page);
  const refusal = feed?.refusal !== undefined && t("Your picture cannot be shown: {reason}", { reason: feed.refusal });
  return [status, pickTrouble || refusal || notice || deviceWords(devices)];
}

/** @param {CallState} call What is wrong with it, on either page. */
export function callTroubleWords({ stage, ending, isLate, blocked, tokenTrouble }) {
  if (ending === "displaced") return t("You joined the call on another device, so this page left it.");
  if (stage !== "connecting" || !isLate) return "";
  if (tokenTrouble) return tokenTrouble;
  return blocked ? t("Your network blocks the call. The others cannot hear you.") : t("The call is connecting.");
}

/**
 * @param {CallPage} page
 * @returns {Words}
 */
export function callPageWords({ devices, call, waits, bar, linkTrouble }) {
  const advice = t(
    "Wear headphones, and keep this page's sound out of your stream. Your encoder's mute does not reach here.",
  );
  const own = deviceWords(devices) || interruptionWords(devices)?.[1];
  if (call.stage === "out") {
    const trouble = call.ending === "unsupported" ? t("This service has no call.") : linkTrouble;
    const waiting = trouble ? t("Waiting for a valid link") : t("Waiting for your next battle");
    return [waits ? waiting : t("You are not in the call"), trouble || own || barWords(bar) || advice];
  }
  const notice = [barWords(bar), own].filter(Boolean).join(" ") || advice;
  if (call.stage === "connecting") return [call.tokenTrouble ? t("Waiting for a valid link") : t("Connecting"), notice];
  return [bar?.muted || bar?.blanked ? t("Nobody hears you") : t("You are in the call"), notice];
}
