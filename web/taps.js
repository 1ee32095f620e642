// A browser makes a click of a touch only while no other finger is on the screen. This makes one of every tap.

/** @param {EventTarget | null} target */
const buttonAt = (target) => (target instanceof Element ? target.closest("button") : null);

// A finger that has moved further than this, in CSS pixels, is swiping.
const MOST_SLIP = 24;

/** Two fingers have been on the screen since it was last free. */
let crowded = false;
/**
 * Where each finger came down, by its identifier, until it has moved too far for a tap.
 * @type {Map<number, {x: number, y: number}>}
 */
const tapping = new Map();

/** @param {TouchEvent} event */
function follow({ changedTouches }) {
  for (const { identifier, clientX, clientY } of changedTouches) {
    const start = tapping.get(identifier);
    if (start && Math.hypot(clientX - start.x, clientY - start.y) > MOST_SLIP) tapping.delete(identifier);
  }
}

/** @param {TouchEvent} event */
function lift(event) {
  const pressed = /** @type {HTMLButtonElement} */ (event.currentTarget);
  // The browser sees to a lone finger, and to a swipe or a pinch, whose events cannot be cancelled.
  if (!pressed.dataset.drum && !(crowded && event.cancelable)) return;
  // So that the browser adds no click of its own.
  if (event.cancelable) event.preventDefault();
  follow(event);
  for (const { identifier, target, clientX, clientY } of event.changedTouches) {
    if (buttonAt(target) !== pressed || pressed.disabled || !tapping.has(identifier)) continue;
    // The button may have been drawn anew under the finger.
    const under = buttonAt(document.elementFromPoint(clientX, clientY));
    const same = under?.ariaLabel && under.ariaLabel === pressed.ariaLabel && under.value === pressed.value;
    // A vote stands if its button was on when the finger came down.
    if (under === pressed || same) (under.disabled && pressed.dataset.drum ? pressed : under).click();
  }
}

/** It also lets a key that is held down click only once. A button with `data-drum` takes a long touch as a tap too. */
export function clickOnEveryTap() {
  addEventListener("touchstart", ({ target, touches, changedTouches }) => {
    crowded = touches.length > 1;
    if (!crowded) tapping.clear();
    for (const { identifier, clientX, clientY } of changedTouches) tapping.set(identifier, { x: clientX, y: clientY });
    // A touch's events go to the element where it began, even once that has left the page.
    buttonAt(target)?.addEventListener("touchmove", follow, { passive: true });
    buttonAt(target)?.addEventListener("touchend", lift);
  });
  addEventListener("keydown", (event) => {
    if (event.repeat && event.key === "Enter" && buttonAt(event.target)) event.preventDefault();
  });
}
