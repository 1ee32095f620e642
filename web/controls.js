// Draws a show's words and buttons around its picture.
import { GRID, LEADER, seatFocus, tilesOf } from "./client/layouts.js";

/**
 * @typedef {import("./client/messages.js").Segment} Segment
 * @typedef {import("./show.js").Show} Show
 */

/** @param {string} id */
const element = (id) => /** @type {HTMLButtonElement} */ (document.getElementById(id));

/** @type {Map<string, string>} */
const drawn = new Map();

/**
 * Replacing a button under a finger would lose the tap, and a screen reader repeats a text that is set again.
 * @param {string} id
 * @param {unknown} inputs
 * @param {() => (Node | string)[]} children
 */
function fill(id, inputs, children) {
  const key = JSON.stringify(inputs ?? null);
  if (drawn.get(id) !== key) element(id).replaceChildren(...children());
  drawn.set(id, key);
}

/**
 * @param {string} id
 * @param {string} text
 */
const write = (id, text) => fill(id, text, () => (text ? [text] : []));

/** @param {string} text Over the picture. */
export const say = (text) => write("trouble", text);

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
  element(id).onclick = ({ target }) => target instanceof HTMLButtonElement && action(Number(target.value));
}

/**
 * They follow the segment on the screen rather than the newest one, so a tap hits what the viewer sees.
 * @param {Show | undefined} show
 */
function drawTiles(show) {
  const segment = show?.screen?.showing;
  const tiles = !segment
    ? []
    : tilesOf(segment).map((tile) => {
        const host = segment.seating[tile.seat];
        return { ...tile, label: tile.big || host === null ? "Show everyone" : `Make ${show.nameOf(host)} big` };
      });
  fill("tiles", tiles, () =>
    tiles.map(({ seat, big, label, x, y, width, height }) => {
      const tile = Object.assign(button(label, seat), { value: big ? GRID : seatFocus(seat) });
      tile.style.inset = [y, 1 - x - width, 1 - y - height, x].map((share) => `${share * 100}%`).join(" ");
      return tile;
    }),
  );
  if (segment) element("stage").className = segment.layout.size < 4 ? "portrait" : "landscape";
  for (const [id, focus] of Object.entries({ grid: GRID, leader: LEADER })) {
    element(id).ariaPressed = String(segment?.layout.focus === focus);
    element(id).disabled = !show?.viewer.wantedLayout;
    onTap(id, () => show?.look(focus));
  }
  onTap("tiles", (focus) => show?.viewer.wantedLayout && show.look(focus));
}

/** @param {Show | undefined} show */
function drawVotes(show) {
  const disabled = !show?.viewer.countdown.leftMs;
  const hosts = ((show?.mayVote && show.newest?.seating) || []).flatMap((host, seat) =>
    host === null ? [] : { host, seat, name: show?.nameOf(host) },
  );
  fill("votes", [hosts, disabled], () =>
    hosts.map(({ host, seat, name }) =>
      Object.assign(button(`Vote for ${name}`, seat), { textContent: name, value: host, disabled }),
    ),
  );
  onTap("votes", (host) => show?.viewer.countdown.leftMs && show.vote(host));
}

/** @param {Show} show */
function statusOf(show) {
  if (!show.newest) return "";
  const { phase, lost, stale, counts } = show.newest;
  if (phase === "voting") {
    if (!show.viewer.wantedLayout) return "";
    const { leftMs, stopped } = show.viewer.countdown;
    const left = Math.ceil(leftMs / 1000);
    const time = `${Math.floor(left / 60)}:${String(left % 60).padStart(2, "0")}`;
    if (stopped) return `Clock stopped at ${time}`;
    return left > 0 ? `${time} left${stale ? ", count delayed" : ""}` : "Time is up";
  }
  if (phase === "counting") return "Counting";
  if (lost) return "No result";
  const top = Math.max(...counts);
  const winners = [...counts.keys()].filter((host) => counts[host] === top);
  return winners.length === 1 ? `${show.nameOf(winners[0])} wins with ${top}` : `A tie at ${top}`;
}

/** @param {Show | undefined} show */
export function draw(show) {
  if (show) say(show.trouble);
  write("status", show ? statusOf(show) : "");
  write("notice", show?.notice ?? "");
  element("play").hidden = !show?.screen?.needsTap;
  onTap("play", () => show?.screen?.play());
  drawTiles(show);
  drawVotes(show);
}
