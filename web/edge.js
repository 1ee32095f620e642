// The edge that serves the page, which may lie below a path. A copy of the pages on another site names an edge here.
export const EDGE = new URL("..", location.href).href;

/** @param {string} id */
export const battleUrl = (id) => `${EDGE.replace(/\/$/, "")}/v1/battles/${encodeURIComponent(id)}`;
