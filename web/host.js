// The host's page: it sends the camera and the microphone to the battle that its address names, as
// #battle=ID&token=TOKEN, and shows that battle without sound, which would echo. She hears the others in the call.
import { Ballots } from "./ballots.js";
import { drawButton, isSettling, noteChange, onSettledTap } from "./buttons.js";
import { canHost } from "./client/camera.js";
import { claimsOf } from "./client/claims.js";
import { Host } from "./client/host.js";
import { element, fill, finalOf, lastResultOf, statusOf, write } from "./controls.js";
import { HostCall } from "./host-call.js";
import { Devices } from "./host-devices.js";
import { watchLink } from "./host-link.js";
import { OtherDevices } from "./host-others.js";
import { callTroubleWords, deadLink, hostPageWords } from "./host-words.js";
import { knownEdges } from "./known-edges.js";
import { Link } from "./link.js";
import { canPlay } from "./screen.js";
import { Show } from "./show.js";
import { t, takeWords } from "./words.js";

// With no chunk taken for so long, it is more than a change of edge or of battle.
const NOT_THROUGH_MS = 5000;
// A view that has not been current for so long is more than a hiccup.
const STALLED_MS = 3000;
// How often it asks for her other devices. A page that is live hears at once if another takes over.
const OTHERS_EVERY_MS = { offAir: 1500, live: 5000 };
const UNCHECKED = { code: "unchecked" };

// The battle's picture is only for her to check, so it leaves her downlink to the call.
const smallestSize = () => (matchMedia("(orientation: landscape)").matches ? "landscape0" : "portrait0");

/** @param {string} id */
const video = (id) => /** @type {HTMLVideoElement} */ (document.getElementById(id));
/** @param {string} key */
const given = (key) => new URLSearchParams(location.hash.slice(1)).get(key) ?? "";
/** Whom the address puts on air, and where. */
const seat = () => JSON.stringify([given("battle"), claimsOf(given("token")).sub]);

const link = new Link();
const devices = new Devices();
const others = new OtherDevices();
const hosts = new HostCall(link, element("guests"));
/**
 * @typedef {object} Live
 * @property {Host} host
 * @property {string} [sub]
 * @property {boolean} waits For a token that the edges take.
 * @property {number} liveAt When her picture last got through, or had a reason not to.
 * @property {number} viewAt When her view of the battle was last current, or she was last not sending.
 * @property {boolean} [wasBlanked] In the last view that was current.
 * @property {string} [refusal] Of her last chunk.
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
/** The code with which her feed has ended by itself. */
let ending = "";
/**
 * On her link, while she is off air.
 * @type {import("./host-link.js").Verdict}
 */
let verdict = UNCHECKED;
let followedSeat = "";
let stopWatchingLink = () => {};
/** @type {Promise<WakeLockSentinel | undefined> | undefined} */
let wakeLock;

/** @param {string} battle */
function openShow(battle) {
  closeShow();
  show = canPlay()
    ? new Show(video("picture"), knownEdges.urls, battle, link, new Ballots(), smallestSize())
    : undefined;
}

/** @param {boolean} atOnce */
function checkLink(atOnce) {
  link.token = given("token");
  const take = (/** @type {typeof verdict} */ latest) => {
    verdict = latest;
    if (verdict.seatedIn)
      return show?.goesOnWith(verdict.seatedIn) ? show.update(smallestSize()) : openShow(verdict.seatedIn);
    // The show has kept her battle's last picture. It would go on to battles that are not hers.
    if (verdict.code !== "unauthorized" && (verdict.code !== "ended" || verdict.isPast)) closeShow();
  };
  stopWatchingLink = watchLink(given("battle"), link.token, take, atOnce);
}

async function goLive() {
  ending = "";
  starting = true;
  const stream = await devices.open();
  starting = false;
  if (!stream) return;
  stopWatchingLink();
  let token = link.token;
  const first = verdict.start ?? given("battle");
  let fed = first;
  const host = new Host(knownEdges.urls, token, fed, stream, {
    started: (battle) => {
      fed = battle;
      own.waits = false;
      others.leaveOut(host.since);
      others.assume(undefined);
      if (link.token !== given("token") && battle === given("battle")) {
        takeTokenFor(battle);
        openShow(battle);
      }
      if (hosts.ending !== "displaced") joinCall();
    },
    answered: (code, message) => {
      own.refusal = code === "ok" || code === "superseded" ? undefined : message;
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
  /** @type {Live} */
  const own = { host, sub: claimsOf(token).sub, waits: false, liveAt: performance.now(), viewAt: performance.now() };
  live = own;
  if (!show || !verdict.seatedIn) openShow(first);
  keepAwakeWhileLive();
}

function joinCall() {
  if (live && devices.stream) hosts.join(live.host.battle, { stream: devices.stream, feed: live.host.since });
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
  if (live) noteChange("live", "look");
  live?.host.close();
  hosts.leave();
  devices.close();
  stopWatchingLink();
  [live, ending] = [undefined, ""];
  keepAwakeWhileLive();
}

/** @param {string} code Why, or "ok" if she has chosen to. */
function leaveAir(code) {
  const [battle, hadSeat] = [live?.host.battle, !!live?.host.since];
  stop();
  const isDead = !!deadLink(code);
  if (isDead && code !== "ended") closeShow();
  verdict = isDead ? { code } : { code: "ok", name: verdict.name, start: verdict.start, seatedIn: battle };
  if (code !== verdict.code) ending = code;
  // If this device had her seat to the last, no other is on air.
  others.assume(hadSeat && !isDead && code !== "displaced" ? [] : undefined);
  checkLink(!isDead);
}

function addressTrouble() {
  if (!given("battle") || !given("token")) return t("The address needs #battle=ID&token=TOKEN.");
  if (claimsOf(given("token")).role !== "host") return t("This is not a host's link, or it is incomplete.");
  if (!isSecureContext) return t("A browser gives its camera only to an https address.");
  return canHost() ? "" : t("This browser cannot encode video. Use a newer one, or OBS.");
}

function linkTrouble() {
  return addressTrouble() || (verdict.code === "unauthorized" ? link.trouble : deadLink(verdict.code));
}

/** She may wait on air for a link that is not valid yet. */
function mayGoLive() {
  const early = verdict.code === "unauthorized" && (claimsOf(link.token).nbf ?? 0) * 1000 > Date.now();
  return !starting && verdict !== UNCHECKED && (early || !linkTrouble());
}

/** A new token for the same host changes nothing on air, nor does a battle on her way. Any other address needs a tap. */
async function followAddress() {
  takeWords();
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
  show?.update(smallestSize());
}

function startAfresh() {
  stop();
  closeShow();
  takeLink();
}

/** While she is off air. */
function takeLink() {
  stopWatchingLink();
  verdict = UNCHECKED;
  if (!addressTrouble()) checkLink(true);
}

/** @param {Live} live */
function observe(live) {
  const now = performance.now();
  // A call that has been answered also shows that the edges take paced chunks.
  live.host.paces = !!hosts.call?.connection;
  if (live.host.feeding || live.waits || show?.awaitingNext) live.liveAt = now;
  const seen = show?.hostWithId(live.host.battle, live.sub);
  if (seen || !show || !live.host.feeding) live.viewAt = now;
  if (seen) live.wasBlanked = seen.blanked;
}

const liveElsewhere = () => (live ? undefined : others.all?.find(({ state }) => state === "live"));

/**
 * @param {Live} live
 * @returns {Pick<import("./host-words.js").HostPage, "feed" | "bar">}
 */
function stateWhile({ host, sub, waits, liveAt, viewAt, wasBlanked, refusal }) {
  const now = performance.now();
  const viewStalls = now - viewAt > STALLED_MS;
  const viewWaits = show?.viewer.awaitsToken || (show?.awaitingNext && !host.feeding);
  return {
    bar: host.moderation ?? (viewStalls ? undefined : show?.hostWithId(host.battle, sub)),
    feed: {
      isTaken: host.feeding,
      refusal,
      awaitsToken: waits,
      isOverdue: now - liveAt > NOT_THROUGH_MS,
      viewTrouble: viewWaits ? show?.trouble : "",
      viewStalls,
      wasBlanked,
    },
  };
}

/** @returns {Omit<import("./host-words.js").HostPage, "devices">} */
function stateOffAir() {
  const kind = liveElsewhere()?.kind;
  return {
    name: verdict.name,
    bar: show?.hostWithId(verdict.seatedIn ?? "", claimsOf(link.token).sub) ?? verdict.bar,
    elsewhere: kind ? (kind === "app" ? kind : "encoder") : others.all && "none",
    linkTrouble: linkTrouble(),
    ending,
  };
}

/** The clock or the result. Her own battle's result stays when the show goes on without her. */
function battleLine() {
  if (!live && verdict.decided) {
    const result = finalOf(verdict.decided);
    return verdict.isPast ? t("Last battle: {result}", { result }) : result;
  }
  if (!show) return "";
  const recalled = lastResultOf(show);
  lastResult = recalled || (live ? "" : lastResult);
  // Only a valid token can read the winners from the battle, but her call has told of them too.
  const winners = show.viewer.awaitsToken ? hosts.winnersOf(live?.host.battle) : [];
  if (winners.length > 1) return t("Winners: {names}", { names: winners.join(", ") });
  if (winners.length > 0) return t("Winner: {name}", { name: winners[0] });
  return lastResult || statusOf(show);
}

/** Her encoders that are off the air each get a button, and so does stopping the device that is on air. */
function drawOthers() {
  const battle = live ? live.host.battle : (verdict.seatedIn ?? "");
  const seat = { battle, host: claimsOf(link.token).sub ?? "", token: link.token };
  others.follow(seat, live ? OTHERS_EVERY_MS.live : OTHERS_EVERY_MS.offAir);
  const waiting = others.all?.filter(({ state }) => state !== "live") ?? [];
  const choices = waiting.map(({ id, kind }, place) => ({
    id,
    label:
      waiting.length > 1
        ? t("Go live on my encoder {number} ({kind})", { number: place + 1, kind: kind.toUpperCase() })
        : t("Go live on my encoder"),
  }));
  if (liveElsewhere()) choices.push({ id: "", label: t("Take me off air") });
  fill("others", choices, () => {
    noteChange("others");
    return choices.map(({ id, label }) =>
      Object.assign(document.createElement("button"), { type: "button", value: id, textContent: label }),
    );
  });
  for (const button of element("others").children) button.ariaDisabled = String(isSettling("others"));
}

function draw() {
  if (live) observe(live);
  drawOthers();
  // The page now says where she is live, and stops saying so when she is not.
  if (liveElsewhere()) ending = "";
  const state = live ? stateWhile(live) : stateOffAir();
  const [status, notice] = hostPageWords({
    ...state,
    devices,
    tokenTrouble: link.trouble,
    pickTrouble: others.trouble,
  });
  write("title", t("Host a Duelcast battle"));
  write("status", status);
  write("battle", battleLine());
  write("clock", !live && verdict.decided && verdict.isPast && show ? statusOf(show) : "");
  element("stage").className = (show?.seen?.layout.size ?? 0) < 4 ? "" : "landscape";
  write("call-trouble", callTroubleWords(hosts.draw()));
  write("notice", notice);
  drawButton("rejoin", t("Join the call"));
  element("rejoin").hidden = !live || hosts.ending !== "displaced";
  drawButton("live", live ? t("Stop") : t("Go live"));
  element("live").disabled = !live && !mayGoLive();
  drawButton("look", devices.stream ? t("Camera off") : t("Check my camera"));
  element("look").hidden = !!live || !isSecureContext;
  const [mute, unmute] = liveElsewhere()
    ? [t("Mute this page"), t("Unmute this page")]
    : [t("Mute me"), t("Unmute me")];
  drawButton("microphone", devices.muted ? unmute : mute);
  element("microphone").className = devices.muted ? "muted" : "";
  drawButton("turn", t("Turn camera"));
  element("turn").hidden = !devices.stream || !devices.canTurn;
  element("buttons").hidden = false;
  const mirror = video("mirror");
  mirror.style.transform = devices.facesAway ? "none" : "";
  if (mirror.srcObject !== (devices.stream ?? null)) mirror.srcObject = devices.stream ?? null;
  Object.assign(mirror, { className: live ? "" : "alone", hidden: !devices.stream });
}

/**
 * @param {string} id
 * @param {(tapped: HTMLButtonElement) => unknown} act
 */
const onTap = (id, act) => onSettledTap(id, act, draw);

function keepDrawing() {
  requestAnimationFrame(keepDrawing);
  draw();
}

onTap("live", () => (live ? leaveAir("ok") : goLive()));
onTap("look", () => (devices.stream ? devices.close() : devices.open()));
onTap("turn", async () => {
  await devices.turn();
  if (devices.stream) await hosts.call?.setStream(devices.stream);
});
devices.onLost = () => live && leaveAir("no_camera");
onTap("microphone", () => devices.toggleMute());
onTap("rejoin", joinCall);
onTap("others", ({ value }) => others.pick(value));
// A page that comes back from the browser's cache must not go on sending by itself.
addEventListener("pagehide", () => live && leaveAir("ok"));
addEventListener("hashchange", followAddress);
document.addEventListener("visibilitychange", keepAwakeWhileLive);
followAddress();
keepDrawing();
