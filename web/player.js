// The page: it reads #battle=ID&token=TOKEN (and optionally &size=portrait1) from its address.
import { AUTO, GRID, LEADER, OWN_ROOM, seatFocus, sizeName, tilesOf } from "./client/layouts.js";
import { Refusal, Viewer } from "./client/viewer.js";
import { canPlay, Screen } from "./screen.js";

/**
 * @typedef {import("./client/messages.js").Segment} Segment
 * @typedef {{name: string, number: number, seat: number | null}} Host
 * @typedef {{hosts: Host[], version: number, sizes: string[], media: {codec: string}}} Battle
 */

/** @param {string} id */
const element = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const video = /** @type {HTMLVideoElement} */ (element("picture"));
const address = new URLSearchParams(location.hash.slice(1));

const ENDINGS = new Map([
  ["ended", "The battle has ended."],
  ["taken_down", "The battle was taken down."],
  ["unauthorized", "This link has expired."],
  ["forbidden", "This link does not open this battle."],
  ["unknown_battle", "There is no such battle."],
]);

/** @type {Viewer} */
let viewer;
/** @type {{id: string, battle: Battle, size: number, inits: Map<number, Promise<ArrayBuffer>>, screen?: Screen}} */
let watching;
/** @type {Map<unknown, string>} */
const drawn = new Map();
let myVotes = 0;

/** @param {string} text */
const notify = (text) => {
  element("notice").textContent = text;
};

/** @param {unknown} error */
const report = (error) => notify((error instanceof Refusal && ENDINGS.get(error.code)) || String(error));

/** @param {Battle} battle The size that the address names, or else the best allowed one, as a ceiling. */
function chooseSize(battle) {
  const order = innerWidth > innerHeight && innerHeight < 600 ? [6, 5, 7, 4, 2, 1, 3, 0] : [2, 1, 3, 0, 6, 5, 7, 4];
  const allowed = order.filter((size) => battle.sizes.includes(sizeName(size)));
  return allowed.find((size) => sizeName(size) === address.get("size")) ?? allowed[0] + AUTO;
}

/** @param {number} size */
function initSegment(size) {
  const { id, inits } = watching;
  const init = inits.get(size) ?? viewer.get(`${id}/init/${sizeName(size)}.mp4`).then((body) => body.arrayBuffer());
  inits.set(size, init);
  return init;
}

/** @param {string} id */
async function watch(id) {
  /** @type {Battle} */
  const battle = await (await viewer.get(id)).json();
  if (battle.media.codec !== "h264") return notify("This battle has synthetic frames. Watch it with duelcast watch.");
  const size = chooseSize(battle);
  watching = { id, battle, size, inits: new Map() };
  myVotes = 0;
  // They are small, and a change of size must not wait for one, or need an edge that has died.
  const top = size % AUTO;
  await Promise.all(
    [0, 1, 2, 3]
      .map((rung) => top - (top % 4) + rung)
      .filter((each) => each <= top)
      .map(initSegment),
  );
  viewer.join(id, { focus: OWN_ROOM, size });
}

/** @param {number} focus */
async function show(focus) {
  const code = await viewer.switchTo({ focus, size: watching.size });
  const refusal = "That view is not available just now.";
  if (code !== "ok" && code !== "superseded") notify(refusal);
  // A vote's answer may have come meanwhile, and stays.
  if (code === "ok" && element("notice").textContent === refusal) notify("");
}

/** @param {Host} host */
async function vote(host) {
  const { verdict } = await viewer.vote(watching.id, host.number);
  const saved = verdict === "counted" || verdict === "already_counted";
  notify(saved ? `Counted for ${host.name}. Your votes: ${++myVotes}` : "Voting has closed.");
}

/**
 * @param {string} label
 * @param {number} seat
 * @param {() => unknown} action
 */
function button(label, seat, action) {
  const made = Object.assign(document.createElement("button"), { ariaLabel: label, onclick: action });
  made.dataset.seat = String(seat);
  return made;
}

/** @param {Segment} segment */
function drawTiles(segment) {
  const hostAt = (/** @type {number} */ seat) => watching.battle.hosts[segment.seating[seat] ?? -1];
  const tiles = tilesOf(segment).map(({ seat, big, x, y, width, height }) => {
    const label = big ? "Show everyone" : `Make ${hostAt(seat)?.name ?? "this host"} big`;
    const tile = button(label, seat, () => show(big ? GRID : seatFocus(seat)));
    tile.style.inset = [y, 1 - x - width, 1 - y - height, x].map((share) => `${share * 100}%`).join(" ");
    return tile;
  });
  element("tiles").replaceChildren(...tiles);
  element("stage").className = segment.layout.size < 4 ? "portrait" : "landscape";
  element("grid").ariaPressed = String(segment.layout.focus === GRID);
  element("leader").ariaPressed = String(segment.layout.focus === LEADER);
}

/** @param {Segment} segment */
function drawVotes(segment) {
  const buttons = segment.seating.flatMap((number, seat) => {
    const host = watching.battle.hosts[number ?? -1];
    if (!host) return [];
    const disabled = segment.phase !== "voting" || segment.countdown === 0;
    return Object.assign(
      button(`Vote for ${host.name}`, seat, () => vote(host)),
      { textContent: host.name, disabled },
    );
  });
  element("votes").replaceChildren(...buttons);
}

/**
 * @param {Segment} segment
 * @param {number} period
 */
function statusOf({ phase, countdown, lost, stale, counts }, period) {
  const left = Math.ceil(countdown * period);
  if (phase === "voting" && left > 0) {
    return `${Math.floor(left / 60)}:${String(left % 60).padStart(2, "0")} left${stale ? ", count delayed" : ""}`;
  }
  if (phase === "voting" || phase === "counting") return "Counting";
  if (lost) return "No result";
  const top = Math.max(...counts);
  const winners = watching.battle.hosts.filter((host) => counts[host.number] === top);
  return winners.length === 1 ? `${winners[0].name} wins with ${top}` : `A tie at ${top}`;
}

// The controls follow the segment on the screen rather than the newest one, so a tap hits what the viewer sees.
function draw() {
  requestAnimationFrame(draw);
  const segment = watching?.screen?.showing;
  if (!segment || !watching.screen) return;
  element("status").textContent = statusOf(segment, watching.screen.period);
  drawIfChanged(drawTiles, [segment.layout, tilesOf(segment), watching.battle.hosts], segment);
  drawIfChanged(drawVotes, [segment.seating, segment.phase, segment.countdown > 0, watching.battle.hosts], segment);
}

/**
 * Replacing a button under a finger would lose the tap.
 * @param {(segment: Segment) => void} drawer
 * @param {unknown[]} inputs
 * @param {Segment} segment
 */
function drawIfChanged(drawer, inputs, segment) {
  const key = JSON.stringify(inputs);
  if (drawn.get(drawer) !== key) drawer(segment);
  drawn.set(drawer, key);
}

/** @param {Segment} segment */
async function receive(segment) {
  const current = watching;
  current.screen?.add(segment).catch(report);
  if (segment.version <= current.battle.version) return;
  // If this fails, the next segment tries again.
  const response = await viewer.get(current.id).catch(() => undefined);
  if (response) current.battle = await response.json();
}

/**
 * @param {string} code
 * @param {string} [next]
 */
function ended(code, next) {
  if (next || code === "out_of_window") return watch(next ?? watching.id).catch(report);
  notify(ENDINGS.get(code) ?? `The battle cannot be shown (${code}).`);
}

async function start() {
  const [battle, token] = [address.get("battle"), address.get("token")];
  if (!battle || !token) return notify("The address needs #battle=ID&token=TOKEN.");
  if (!canPlay()) return notify("This browser cannot play live H.264. Use the battle's HLS address.");
  viewer = await Viewer.connect(new URL("..", location.href).href.slice(0, -1), token, battle, {
    joined: (media) => {
      watching.screen = new Screen(video, media.segmentMs, initSegment);
      notify("");
    },
    segment: receive,
    ended,
  });
  element("grid").onclick = () => show(GRID);
  element("leader").onclick = () => show(LEADER);
  draw();
  await watch(battle);
}

start().catch(report);
