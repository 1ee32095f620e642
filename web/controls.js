// Draws a show's words and buttons around its picture.
import { GRID, LEADER, seatFocus } from "./client/layouts.js";
import { placeVotes } from "./places.js";
import { sidesOf } from "./show.js";
import { figure, minutesAndSeconds, t } from "./words.js";

/**
 * @typedef {import("./client/messages.js").Segment} Segment
 * @typedef {import("./show.js").Show} Show
 */

/** @param {string} id */
export const element = (id) => /** @type {HTMLButtonElement} */ (document.getElementById(id));

// As in the picture.
const COLOURS = ["#dc2828", "#2864e6", "#1e9632", "#c88c00", "#aa32d2", "#00a0aa"];
// A result stays for so long, even if the next battle follows at once.
const RESULT_SHOWN_MS = 4000;

/** @type {Map<string, string>} */
const drawn = new Map();
/** @type {(battle: string, host: number) => void} A button can outlast the show that it was drawn for. */
let voteOf = () => {};

/**
 * Replacing a button under a finger would lose the tap, and a screen reader repeats a text that is set again.
 * @param {string} id
 * @param {unknown} inputs
 * @param {() => (Node | string)[]} children
 */
export function fill(id, inputs, children) {
  const key = JSON.stringify(inputs ?? null);
  if (drawn.get(id) !== key) element(id).replaceChildren(...children());
  drawn.set(id, key);
}

/**
 * @param {string} id
 * @param {string} text
 */
export const write = (id, text) => fill(id, text, () => (text ? [text] : []));

/**
 * @param {string} id A button that may show only its sign.
 * @param {string} text
 */
function drawLabel(id, text) {
  write(id, text);
  if (element(id).title !== text) element(id).title = text;
}

/**
 * @param {string} label
 * @param {number} seat
 */
function button(label, seat) {
  const made = Object.assign(document.createElement("button"), { ariaLabel: label });
  made.dataset.seat = String(seat);
  return made;
}

/**
 * @param {string} id
 * @param {(value: number) => void} action Gets the value of the button that was tapped in that element.
 */
function onTap(id, action) {
  element(id).onclick = ({ target }) => {
    const tapped = /** @type {Element} */ (target).closest("button");
    if (tapped) action(Number(tapped.value));
  };
}

/**
 * They follow the segment on the screen rather than the newest one, so a tap hits what the viewer sees.
 * @param {Show | undefined} show
 */
function drawTiles(show) {
  const segment = show?.seen;
  const tiles = !segment
    ? []
    : show.tilesOf(segment).map((tile) => {
        const host = segment.seating[tile.seat];
        const focus = tile.big || host === null ? GRID : seatFocus(tile.seat);
        const label =
          host === null || tile.big ? t("Show everyone") : t("Make {name} big", { name: show.nameOf(host) });
        return { ...tile, focus, label, disabled: !show.offers(focus === GRID ? "grid" : `seat${tile.seat}`) };
      });
  fill("tiles", tiles, () =>
    tiles.map(({ seat, focus, label, disabled, x, y, width, height }) => {
      const tile = Object.assign(button(label, seat), { value: focus, disabled });
      tile.style.inset = [y, 1 - x - width, 1 - y - height, x].map((share) => `${share * 100}%`).join(" ");
      return tile;
    }),
  );
  const wanted = show?.viewer.wantedLayout?.focus;
  for (const tile of element("tiles").querySelectorAll("button")) {
    tile.ariaBusy = String(
      seatFocus(Number(tile.dataset.seat)) === wanted && wanted !== show?.screen?.showing?.layout.focus,
    );
  }
  if (show?.landscape !== undefined) element("stage").className = show.landscape ? "landscape" : "portrait";
  drawLabel("grid", t("Everyone"));
  drawLabel("leader", t("Follow the lead"));
  for (const [id, focus] of Object.entries({ grid: GRID, leader: LEADER })) {
    element(id).hidden = show?.offers(id) === false;
    element(id).ariaPressed = String(wanted === focus);
    element(id).disabled = !show?.mayLook;
    onTap(id, () => show?.look(focus));
  }
  onTap("tiles", (focus) => show?.mayLook && show.look(focus));
}

/**
 * The style of a button in the host's colour.
 * @param {Show | undefined} show
 * @param {number} host
 * @param {number} seat
 */
function paintOf(show, host, seat) {
  const place = show?.colourOf(host, seat) ?? seat;
  const colour = show?.style?.colours?.[place] ?? COLOURS[place] ?? "#272a33";
  const [red, green, blue] = [1, 3, 5].map((at) => (Number.parseInt(colour.slice(at, at + 2), 16) / 255) ** 2);
  return `--colour: ${colour}; --ink: ${21 * red + 72 * green + 7 * blue > 21 ? "#000" : "#fff"}`;
}

/** @param {Show | undefined} show */
function drawVotes(show) {
  const { rows, columns, places } = placeVotes(show?.seatCount.first ?? 2, show?.seatCount.most ?? 2);
  const hosts = ((show?.mayVote && show.newest?.seating) || []).flatMap((host, seat) => {
    if (host === null || !show) return [];
    const name = show.nameOf(host);
    const style = `${paintOf(show, host, seat)}; grid-area: ${places[seat].join(" / ")}`;
    return { host, seat, name, label: t("Vote for {name}", { name }), style, disabled: !show.takesVotes(seat) };
  });
  const battle = show?.id ?? "";
  fill("votes", [battle, hosts], () =>
    hosts.map(({ host, seat, name, label, style, disabled }) => {
      const made = Object.assign(button(label, seat), { value: host, disabled });
      made.append(span("", name));
      made.dataset.drum = "true";
      made.style.cssText = style;
      made.onclick = () => voteOf(battle, host);
      return made;
    }),
  );
  element("votes").style.cssText = show?.mayVote ? `--rows: ${rows}; --columns: ${columns}` : "";
  voteOf = (id, host) => show?.vote(id, host);
}

/**
 * @param {Pick<Show, "sides">} show
 * @param {import("./show.js").Result} result
 * @param {import("./show.js").Battle} [battle] If it is not the one that is watched.
 */
function resultOf(show, result, battle) {
  if (result.lost) return t("No result");
  const words = winnersOf(show.sides(result.counts, battle), result.inexact);
  return result.inexact ? `${t("Not all votes counted.")} ${words}` : words;
}

/**
 * @param {ReturnType<typeof sidesOf>} sides
 * @param {boolean} inexact
 */
function winnersOf(sides, inexact) {
  const winners = sides.filter(({ won }) => won);
  if (winners.length === 0) return t("Voting has closed");
  const { name, points } = winners[0];
  // The side that gave up may have more points than the winner.
  const forfeit = sides.some(({ gaveUp }) => gaveUp);
  if (winners.length > 1)
    return forfeit ? t("A tie at {points} after a forfeit", { points }) : t("A tie at {points}", { points });
  if (forfeit) return t("{name} wins after a forfeit", { name });
  return inexact
    ? t("{name} is ahead with {points}", { name, points })
    : t("{name} wins with {points}", { name, points });
}

/** @param {import("./show.js").Battle} battle It has its final. */
export function finalOf(battle) {
  const counts = battle.hosts.map(({ points }) => points ?? 0);
  return resultOf(
    { sides: sidesOf },
    { counts, lost: battle.outcome === "lost", inexact: battle.outcome !== "exact" },
    battle,
  );
}

/**
 * @param {Show} show
 * @param {Segment} segment
 */
function clockOf(show, { stale, overtime }) {
  const { stopped, leftMs } = show.viewer.countdown;
  const left = Math.ceil((stopped ? leftMs : show.leftMs) / 1000);
  const time = minutesAndSeconds(left);
  if (stopped) return t("Clock stopped at {time}", { time });
  if (left === 0) return t("Time is up");
  const clock = overtime ? t("Overtime: {time} left", { time }) : t("{time} left", { time });
  return stale ? t("{clock}, count delayed", { clock }) : clock;
}

/** @param {Show} show */
export function statusOf(show) {
  if (show.final) return resultOf(show, show.final);
  if (!show.newest) return "";
  const { phase } = show.newest;
  if (phase === "lobby") return t("Starting soon");
  if (phase === "voting") return show.viewer.countdown.known ? clockOf(show, show.newest) : "";
  return phase === "counting" ? t("Counting") : resultOf(show, show.newest);
}

/**
 * @param {string} className
 * @param {(Node | string)[]} children
 */
function span(className, ...children) {
  const made = Object.assign(document.createElement("span"), { className });
  made.append(...children);
  return made;
}

/**
 * Teams' totals have a line of their own, on which only their names give way.
 * @param {Show | undefined} show
 */
function drawStatus(show) {
  const status = show ? statusOf(show) : "";
  const voting = status && show?.hasTeams && !show.final && show.newest?.phase === "voting";
  const teams = voting ? show.sides(show.newest?.counts ?? []) : [];
  const totalOf = (/** @type {{name: string, points: number}} */ { name, points }) => [
    span("", " · "),
    Object.assign(span("name", name), { dir: "auto" }),
    span("", ` ${figure(points)}`),
  ];
  fill("status", [status, teams], () => (voting ? [status, span("totals", ...teams.flatMap(totalOf))] : [status]));
}

/** @param {Show} show */
export function lastResultOf(show) {
  const { previous, newest, final } = show;
  if (!previous || !newest || final) return "";
  // A page in the background draws nothing.
  previous.drawnAt ??= performance.now();
  const recalls = performance.now() - previous.drawnAt < RESULT_SHOWN_MS;
  return recalls ? t("Last battle: {result}", { result: resultOf(show, previous.result, previous.battle) }) : "";
}

/** @param {Show | undefined} show */
export function draw(show) {
  // Before the clock, so that they are on in every frame in which that shows time.
  drawVotes(show);
  write("trouble", show ? show.trouble : t("The address needs #battle=ID&token=TOKEN."));
  drawStatus(show);
  write("notice", show ? [lastResultOf(show), show.notice].filter(Boolean).join("\n") : "");
  fill("play", t("Tap to play"), () => [span("", t("Tap to play"))]);
  element("play").hidden = !show?.screen?.needsTap;
  onTap("play", () => show?.screen?.play());
  const video = /** @type {HTMLVideoElement} */ (document.getElementById("picture"));
  drawLabel("sound", video.muted ? t("Unmute") : t("Mute"));
  element("sound").className = video.muted ? "calling" : "";
  onTap("sound", () => {
    video.muted = !video.muted;
  });
  drawTiles(show);
}
