import type { Link, Listener, Phone } from "./link.ts";
import type { Edge, Session } from "./session.ts";

const FIRST_REST_MS = 30;
const LONGEST_REST_MS = 1000;
const OVERLOADED_REST_MS = 8000;
export const ATTEMPT_MS = 4000;

/** Is given each connection that is to carry the run or feed, and says what to do with its messages and its end. */
export type Taker = (link: Link) => Omit<Listener, "open">;

/** What the viewers and hosts of every release share: the order of the edges, and the rests. */
export abstract class Route {
  protected random;
  protected stopped = false;
  #order: Edge[];
  #timer?: NodeJS.Timeout;
  protected restMs = FIRST_REST_MS;

  constructor(
    readonly session: Session,
    readonly client: string,
    readonly path: string,
    readonly token: string,
    readonly take: Taker,
    readonly phone: Phone = {},
  ) {
    this.random = session.random(`${client} route`);
    this.#order = [session.nextEdge()];
  }

  abstract connect(): void;

  /** After a failure. `named` are the edges of a Goodbye. */
  abstract rest(cause: string, named?: string[]): void;

  /** An open connection that carries only votes. */
  get second(): Link | undefined {
    return undefined;
  }

  voteIsLate() {}

  /** A tap has waited long, and cannot wait for TCP's next resend. */
  hurry() {}

  works() {
    this.restMs = FIRST_REST_MS;
  }

  stop() {
    this.stopped = true;
    clearTimeout(this.#timer);
  }

  protected nextRestMs(cause: string, named: string[] = []) {
    this.#order.unshift(...named.flatMap((url) => this.session.edges.filter((edge) => edge.url === url)));
    const ms = this.random.between(this.restMs / 2, this.restMs);
    this.restMs = Math.min(2 * this.restMs, cause === "overloaded" ? OVERLOADED_REST_MS : LONGEST_REST_MS);
    return ms;
  }

  protected nextEdge(inUse: Link[]) {
    const isFree = (edge: Edge) => !inUse.some((link) => link.edge.name === edge.name);
    this.#order = this.#order.filter(isFree);
    if (this.#order.length === 0) this.#order = this.random.shuffled(this.session.edges).filter(isFree);
    return this.#order.shift();
  }

  /** No more attempts are due, and this edge is tried last. */
  protected settleOn(edge: Edge) {
    clearTimeout(this.#timer);
    this.#order = [...this.random.shuffled(this.session.edges.filter(({ name }) => name !== edge.name)), edge];
  }

  protected after(ms: number, act: () => void) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(act, ms);
  }
}
