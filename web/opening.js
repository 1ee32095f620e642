// The answer that brings a battle's first picture (docs/protocol.md), which stands until the run's has come.
import { sizeName } from "./client/layouts.js";
import { decode } from "./client/messages.js";
import { Screen } from "./screen.js";

/**
 * @typedef {{edges: string[], battle?: import("./show.js").Battle, inits?: Record<string, string>, picture?: string}}
 * Answer The edge may leave out all but the edges.
 * @typedef {{answer: Answer, screen?: Screen}} Opening
 */

export const onItsSide = matchMedia("(orientation: landscape) and (max-height: 600px)");

/** @param {string | null} size The one that the address names. */
export const shapeFor = (size) =>
  (size ? size.startsWith("landscape") : onItsSide.matches) ? "landscape" : "portrait";

/** @param {string} text */
const fromBase64 = (text) => Uint8Array.from(atob(text), (byte) => byte.charCodeAt(0)).buffer;

/**
 * @param {Answer} answer
 * @param {number} [size] None for the sound.
 */
export function initIn({ inits = {} }, size) {
  const init = inits[size === undefined ? "sound" : sizeName(size)];
  return init ? fromBase64(init) : undefined;
}

/**
 * @param {HTMLVideoElement} video
 * @param {Answer} answer
 * @returns {Opening}
 */
export function showOpening(video, answer) {
  const message = answer.picture ? decode(fromBase64(answer.picture)) : undefined;
  if (message?.type !== "segment" || !answer.battle) return { answer };
  const init = async (/** @type {number | undefined} */ size) => initIn(answer, size) ?? new ArrayBuffer(0);
  const screen = new Screen(video, answer.battle.media.segment_ms, init);
  screen.showStill(message.segment);
  return { answer, screen };
}
