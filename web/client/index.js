// What an app imports. docs/web-player.md describes it.
export { Call, canCall } from "./call.js";
export { canHost } from "./camera.js";
export { Host } from "./host.js";
export { AUTO, GRID, LEADER, OWN_ROOM, seatFocus, sizeName, tilesOf } from "./layouts.js";
export { Refusal, Viewer } from "./viewer.js";

/**
 * @typedef {import("./call.js").CallListener} CallListener
 * @typedef {import("./call.js").Guest} Guest
 * @typedef {import("./host.js").HostListener} HostListener
 * @typedef {import("./messages.js").Layout} Layout
 * @typedef {import("./messages.js").Media} Media
 * @typedef {import("./messages.js").Segment} Segment
 * @typedef {import("./viewer.js").Listener} Listener
 * @typedef {import("./viewer.js").VoteAnswer} VoteAnswer
 */
