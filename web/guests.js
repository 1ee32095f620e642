// Plays the other hosts of a call, each in a tile with her name.
import { t } from "./words.js";

/** @typedef {import("./client/call.js").Guest} Guest */

const NAME_HERE = "\0";

class Tile {
  element = document.createElement("figure");
  #sound = Object.assign(document.createElement("audio"), { autoplay: true });
  #picture = Object.assign(document.createElement("video"), { autoplay: true, muted: true, playsInline: true });
  #caption = document.createElement("figcaption");

  /** @param {Guest} guest */
  constructor(guest) {
    this.element.dataset.host = guest.id;
    this.element.append(this.#picture, this.#sound, this.#caption);
  }

  /** @param {Guest} guest */
  play({ sound, picture }) {
    if (this.#sound.srcObject !== sound) [this.#sound.srcObject, this.#picture.srcObject] = [sound, picture];
  }

  /** @param {Guest} guest */
  draw({ name, inCall, muted, blanked, hasPicture }) {
    this.element.className = hasPicture() ? "" : "covered";
    const place = { name: NAME_HERE };
    const present = muted ? t("{name}, muted", place) : NAME_HERE;
    const words = blanked ? t("{name}, hidden", place) : inCall ? present : t("{name}, not in the call", place);
    if (this.#caption.textContent === words.replace(NAME_HERE, () => name)) return;
    const [before, after = ""] = words.split(NAME_HERE);
    const named = Object.assign(document.createElement("span"), { className: "name", dir: "auto", textContent: name });
    this.#caption.replaceChildren(before, named, after);
  }
}

export class Guests {
  /** @type {Map<string, {guest: Guest, tile: Tile}>} */
  #shown = new Map();
  #element;

  /** @param {HTMLElement} element */
  constructor(element) {
    this.#element = element;
  }

  /**
   * It starts their sound at once, since a page in the background draws nothing.
   * @param {Guest[]} guests
   */
  show(guests) {
    const before = this.#shown;
    this.#shown = new Map(
      guests.map((guest) => [guest.id, { guest, tile: before.get(guest.id)?.tile ?? new Tile(guest) }]),
    );
    for (const [id, { tile }] of before) if (!this.#shown.has(id)) tile.element.remove();
    for (const { guest, tile } of this.#shown.values()) {
      // A player that is moved pauses.
      if (!tile.element.isConnected) this.#element.append(tile.element);
      tile.play(guest);
    }
    this.draw();
  }

  draw() {
    for (const { guest, tile } of this.#shown.values()) tile.draw(guest);
  }
}
