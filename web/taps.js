// A browser makes a click of a touch only while no other finger is on the screen. This makes one of every tap.

/** @param {EventTarget | null} target */
const buttonAt = (target) => (target instanceof Element ? target.closest("button") : null);

/** Two fingers have been on the screen since it was last free. */
let crowded = false;

/** @param {TouchEvent} event */
function lift(event) {
  const pressed = /** @type {HTMLButtonElement} */ (event.currentTarget);
  // The browser sees to a lone finger, and to a swipe or a pinch, whose events cannot be cancelled.
  if (!pressed.dataset.drum && !(crowded && event.cancelable)) return;
  // So that the browser adds no click of its own.
  if (event.cancelable) event.preventDefault();
  for (const { target, clientX, clientY } of event.changedTouches) {
    if (buttonAt(target) !== pressed || pressed.disabled) continue;
    // The button may have been drawn anew under the finger.
    const under = buttonAt(document.elementFromPoint(clientX, clientY));
    if (under === pressed || (under?.ariaLabel && under.ariaLabel === pressed.ariaLabel)) under.click();
  }
}

/** It also lets a key that is held down click only once. A button with `data-drum` takes every touch as a tap. */
export function clickOnEveryTap() {
  addEventListener("touchstart", ({ target, touches }) => {
    crowded = touches.length > 1;
    // A touch's events go to the element where it began, even once that has left the page.
    buttonAt(target)?.addEventListener("touchend", lift);
  });
  addEventListener("keydown", (event) => {
    if (event.repeat && event.key === "Enter" && buttonAt(event.target)) event.preventDefault();
  });
}
