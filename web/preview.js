// Shows a tapped layout at once. Every layout has every host, so its tiles can be cut from the picture that plays.

// The heights of the name strips, by rung, and the width at their right end that has no text (docs/media.md).
const STRIPS = [16, 16, 24, 32];
const BLANK = 8;

// A browser converts a frame's colours anew for each part that is drawn of it, so the parts come from a copy.
const copy = document.createElement("canvas");
/** The frame and the focus that were drawn last. */
let drawn = "";

/**
 * @param {HTMLCanvasElement} canvas
 * @param {number} width
 * @param {number} height
 */
function contextOf(canvas, width, height) {
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  return /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
}

/**
 * @param {HTMLCanvasElement} canvas It lies over the video, whose panel shows through.
 * @param {import("./show.js").Show | undefined} show
 */
export function drawPreview(canvas, show) {
  const [screen, seen] = [show?.screen, show?.seen];
  // Shaped tiles would not cover the picture that plays.
  const needed =
    seen?.phase.match(/lobby|voting/) && !show?.style?.tile_shape && (seen !== screen?.showing || !canvas.hidden);
  if (canvas.hidden) drawn = "";
  canvas.hidden = true;
  if (!needed || !seen || !screen || !globalThis.VideoFrame || screen.video.readyState < screen.video.HAVE_CURRENT_DATA)
    return;
  // The video's clock can be a few frames from its picture, so the pixels and their layout come from one frame.
  const frame = new VideoFrame(screen.video);
  const playing = screen.segmentAt(frame.timestamp / 1e6);
  if (show && playing && playing.layout.focus !== seen.layout.focus)
    rearrange(canvas, frame, playing, seen.layout.focus, show);
  frame.close();
}

/**
 * @param {HTMLCanvasElement} canvas
 * @param {VideoFrame} frame
 * @param {import("./client/messages.js").Segment} playing The frame's.
 * @param {number} focus
 * @param {import("./show.js").Show} show
 */
function rearrange(canvas, frame, playing, focus, show) {
  const [width, height] = [frame.displayWidth, frame.displayHeight];
  canvas.hidden = false;
  if (drawn === `${[frame.timestamp, focus]}`) return;
  drawn = `${[frame.timestamp, focus]}`;
  contextOf(copy, width, height).drawImage(frame, 0, 0);
  const context = contextOf(canvas, width, height);
  context.clearRect(0, 0, width, height);
  const strip = STRIPS[playing.layout.size % STRIPS.length];
  /** @param {import("./client/layouts.js").Rect} tile */
  const pictureOf = (tile) =>
    [tile.x * width, tile.y * height, tile.width * width, tile.height * height - strip].map(Math.round);
  const sources = show.tilesOf(playing);
  for (const tile of show.tilesOf({ ...playing, layout: { ...playing.layout, focus } })) {
    const source = sources.find(({ seat }) => seat === tile.seat);
    if (!source) continue;
    const [[x, y, w, h], [toX, toY, toW, toH]] = [pictureOf(source), pictureOf(tile)];
    const scale = Math.max(toW / w, toH / h);
    const [cropW, cropH] = [toW / scale, toH / scale];
    context.drawImage(copy, x + (w - cropW) / 2, y + (h - cropH) / 3, cropW, cropH, toX, toY, toW, toH);
    // The name keeps its size. A small tile may lie over the last third of the picture's width.
    const named = Math.min(w, toW, (width * 2) / 3) - BLANK;
    context.drawImage(copy, x + 2, y + h + strip / 2, 1, 1, toX, toY + toH, toW, strip + 1);
    context.drawImage(copy, x, y + h, named, strip, toX, toY + toH, named, strip);
  }
}
