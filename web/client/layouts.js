// Focuses and sizes (docs/protocol.md), and where an H.264 picture puts its tiles (docs/media.md).

/**
 * @typedef {import("./messages.js").Segment} Segment
 * @typedef {{x: number, y: number, width: number, height: number}} Rect In shares of the picture.
 * @typedef {{panel?: string, top_percent?: number, tile_shape?: number, colours?: string[]}} Style
 * @typedef {{teams?: {hosts: string[]}[], hosts: {id: string}[], media: {codec_version?: number}}} Sides Of a battle.
 */

export const GRID = 0;
export const LEADER = 37;
/** The focus of a segment that has the bar and no host's video. */
export const BRIDGE = 38;
/** When joining: the host of the token's room. */
export const OWN_ROOM = 255;
/** Added to a size: the edge picks the rung, up to that one. */
export const AUTO = 128;
/** Added to the size in a chained segment. */
export const CHAINED = 64;

/** @param {number} seat */
export const seatFocus = (seat) => 1 + seat;

/** @param {number} size */
export const sizeName = (size) => `${size < 4 ? "portrait" : "landscape"}${size % 4}`;

/**
 * @param {Segment} segment
 * @param {Sides} [battle]
 */
function leadingSeat({ seating, counts }, battle) {
  const { teams = [], hosts = [] } = (battle?.media.codec_version ?? 0) >= 7 ? (battle ?? {}) : {};
  const teamOf = (/** @type {number} */ host) => teams.find((team) => team.hosts.includes(hosts[host]?.id));
  const ranks = seating.flatMap((host, seat) => {
    if (host === null) return [];
    const ofTeam = (/** @type {number} */ other) => other === host || (teamOf(host) && teamOf(other) === teamOf(host));
    return { seat, own: counts[host] ?? 0, total: counts.reduce((sum, each, i) => sum + (ofTeam(i) ? each : 0), 0) };
  });
  return ranks.sort((a, b) => b.total - a.total || b.own - a.own)[0]?.seat ?? 0;
}

/**
 * @param {Segment} segment
 * @param {Sides} [battle]
 */
function bigSeats(segment, battle) {
  const { focus } = segment.layout;
  if (focus === GRID) return [];
  if (focus <= 6) return [focus - 1];
  if (focus === LEADER) return [leadingSeat(segment, battle)];
  const [first, other] = [Math.floor((focus - 7) / 5), (focus - 7) % 5];
  return [first, other >= first ? other + 1 : other];
}

/**
 * Equal parts along an axis.
 * @param {Rect} rect
 * @param {"x" | "y"} axis
 * @param {number} count
 */
function split(rect, axis, count) {
  const extent = axis === "x" ? "width" : "height";
  const part = rect[extent] / count;
  return Array.from({ length: count }, (_, i) => ({ ...rect, [axis]: rect[axis] + i * part, [extent]: part }));
}

/**
 * @param {Rect} area
 * @param {number} count
 * @param {boolean} landscape
 * @param {number} [shape] A tile's width over its height.
 */
function grid(area, count, landscape, shape) {
  const rows = Math.ceil(count / (landscape ? 4 : 2));
  const columns = Math.ceil(count / rows);
  const wide = shape ? ((shape * columns) / rows) * (landscape ? 9 / 16 : 16 / 9) : area.width / area.height;
  const width = Math.min(area.width, area.height * wide);
  const shaped = { x: (1 - width) / 2, y: area.y, width, height: width / wide };
  return split(shape ? shaped : area, "y", rows).flatMap((row, i) =>
    split(row, "x", Math.min(columns, count - i * columns)),
  );
}

/**
 * @param {Rect} area
 * @param {number} big
 * @param {number} small
 * @param {boolean} landscape
 */
function focused(area, big, small, landscape) {
  if (small === 0) return split(area, "x", big);
  if (big === 1 && small === 1 && !landscape) return [area, split(split(area, "y", 3)[2], "x", 3)[2]];
  const quarter = split(area, landscape ? "x" : "y", 4)[3];
  const rest = landscape ? { ...area, width: area.width * 0.75 } : { ...area, height: area.height * 0.75 };
  return [...split(rest, "x", big), ...split(quarter, landscape ? "y" : "x", small)];
}

/**
 * The tiles of a segment's picture, the big ones first. A later one may lie over an earlier one. A bridge has none.
 * @param {Segment} segment
 * @param {Style} style The battle's, if it has one.
 * @param {Sides} [battle] If it has teams, the leader is the best host of the best team.
 * @returns {(Rect & {seat: number, big: boolean})[]}
 */
export function tilesOf(segment, style = {}, battle = undefined) {
  if (segment.bridge) return [];
  const big = bigSeats(segment, battle);
  const small = [...segment.seating.keys()].filter((seat) => segment.seating[seat] !== null && !big.includes(seat));
  const landscape = segment.layout.size >= 4;
  const parts = style.panel === "strip" ? [11, 6] : [6, 4];
  const panel = (style.top_percent ?? 0) / 100 + 1 / parts[Number(landscape)];
  const area = { x: 0, y: panel, width: 1, height: 1 - panel };
  const rects = big.length
    ? focused(area, big.length, small.length, landscape)
    : grid(area, small.length, landscape, style.tile_shape);
  return [...big, ...small].map((seat, i) => ({ ...rects[i], seat, big: i < big.length }));
}
