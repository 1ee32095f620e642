// Where a seat's vote button is. None ever moves while its battle lasts, so a finger that drums keeps its host.

/**
 * The seats that the viewer found fill their rows from the top, on the side of their tile in the grid. A row that comes
 * later goes above them, since the buttons stand on the screen's lower edge. Both counts go up to the last seat in use.
 * @param {number} first The seats when the viewer came.
 * @param {number} most The most since.
 * @returns {{rows: number, columns: number, places: [row: number, column: number][]}} Counted from 1, by seat.
 */
export function placeVotes(first, most) {
  const seats = Array.from({ length: Math.max(first, most, 2) }, (_, seat) => seat);
  // A third row would cost the picture too much.
  if (first > 4) {
    const places = seats.map((seat) => (seat < 4 ? [1 + Math.floor(seat / 2), 1 + 2 * (seat % 2)] : [seat - 3, 2]));
    return { rows: 2, columns: 3, places: /** @type {[number, number][]} */ (places) };
  }
  const [firstRows, rows] = [Math.max(first, 2), seats.length].map((count) => Math.ceil(count / 2));
  const rowOf = (/** @type {number} */ pair) => (pair < firstRows ? rows - firstRows + pair + 1 : rows - pair);
  return { rows, columns: 2, places: seats.map((seat) => [rowOf(Math.floor(seat / 2)), 1 + (seat % 2)]) };
}
