import type { Session } from "./session.ts";

const FIRST_WAIT_MS = 30;
const LONGEST_WAIT_MS = 500;

/** The edge that a viewer or host uses, and its doubling random wait before the next. */
export class Route {
  edge;
  #random;
  #waitMs = FIRST_WAIT_MS;

  constructor(
    readonly session: Session,
    client: string,
  ) {
    this.#random = session.random(`${client} route`);
    this.edge = session.nextEdge();
  }

  works() {
    this.#waitMs = FIRST_WAIT_MS;
  }

  /** Moves to the first edge that a Goodbye named, or else to the fleet's next, and gives the wait. */
  leave([named]: string[]) {
    this.edge = this.session.edges.find(({ url }) => url === named) ?? this.session.edgeAfter(this.edge);
    const waitMs = this.#random.between(this.#waitMs / 2, this.#waitMs);
    this.#waitMs = Math.min(2 * this.#waitMs, LONGEST_WAIT_MS);
    return waitMs;
  }
}
