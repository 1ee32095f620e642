// The buttons of the hosts' pages. The second tap of a double tap must not undo the first.
import { element, write } from "./controls.js";

// A tap that comes sooner after a button has changed was meant for what it was before.
const SETTLING_MS = 600;

/** @type {Map<string, number>} When each last changed its meaning or its place. */
const changedAt = new Map();

/** @param {string[]} ids */
export function noteChange(...ids) {
  for (const id of ids) changedAt.set(id, performance.now());
}

/** @param {string} id */
export const isSettling = (id) => performance.now() - (changedAt.get(id) ?? -Infinity) < SETTLING_MS;

/**
 * @param {string} id
 * @param {string} label
 */
export function drawButton(id, label) {
  write(id, label);
  element(id).ariaDisabled = String(isSettling(id));
}

/**
 * @param {string} id A button, or an element that holds some.
 * @param {(tapped: HTMLButtonElement) => unknown} act
 * @param {() => void} draw
 */
export function onSettledTap(id, act, draw) {
  element(id).onclick = ({ target }) => {
    if (isSettling(id) || !(target instanceof HTMLButtonElement)) return;
    noteChange(id);
    act(target);
    draw();
  };
}
