import { now } from "../record.ts";
import { Link, type Listener, type Phone } from "./link.ts";
import type { Edge, Session } from "./session.ts";

const FIRST_REST_MS = 30;
const LONGEST_REST_MS = 1000;
const OVERLOADED_REST_MS = 8000;
/** Before the second attempt, the third and each later one. */
const RACE_MS = [400, 800, 1000];
const ATTEMPT_MS = 4000;

/** Is given each connection that opens, and says what to do with its messages and its end. */
type Taker = (link: Link) => Omit<Listener, "open">;

/** How a viewer or host finds an edge. A viewer of 0.1.0 has only one attempt at a time. */
export class Route {
  #random;
  #order: Edge[];
  #attempts = new Map<Link, number>();
  #restMs = FIRST_REST_MS;
  #tries = 0;
  #timer?: NodeJS.Timeout;
  #stopped = false;

  constructor(
    readonly session: Session,
    readonly client: string,
    readonly path: string,
    readonly token: string,
    readonly take: Taker,
    readonly phone: Phone = {},
  ) {
    this.#random = session.random(`${client} route`);
    this.#order = [session.nextEdge()];
  }

  connect() {
    if (this.#stopped) return;
    for (const [link, at] of this.#attempts) if (now() - at >= ATTEMPT_MS) this.#abandon(link);
    const edge = this.#nextEdge();
    if (edge) this.#attempt(edge);
    if (!this.phone.old) this.#connectAfter(Math.max(RACE_MS[Math.min(this.#tries++, 2)], this.#restMs));
  }

  /** After a failure. `named` are the edges of a Goodbye. */
  rest(cause: string, named: string[] = []) {
    this.#order.unshift(...named.flatMap((url) => this.session.edges.filter((edge) => edge.url === url)));
    this.#connectAfter(this.#random.between(this.#restMs / 2, this.#restMs));
    this.#restMs = Math.min(2 * this.#restMs, cause === "overloaded" ? OVERLOADED_REST_MS : LONGEST_REST_MS);
  }

  works() {
    this.#restMs = FIRST_REST_MS;
  }

  stop() {
    this.#stopped = true;
    this.#endRace();
  }

  #nextEdge() {
    const isFree = (edge: Edge) => ![...this.#attempts.keys()].some((link) => link.edge.name === edge.name);
    this.#order = this.#order.filter(isFree);
    if (this.#order.length === 0) this.#order = this.#random.shuffled(this.session.edges).filter(isFree);
    return this.#order.shift();
  }

  #attempt(edge: Edge) {
    let taken: ReturnType<Taker> | undefined;
    const listener: Listener = {
      open: () => {
        this.#attempts.delete(link);
        this.#endRace();
        this.#order = [...this.#random.shuffled(this.session.edges.filter(({ name }) => name !== edge.name)), edge];
        taken = this.take(link);
      },
      message: (type, reader) => taken?.message(type, reader),
      lost: (cause, named) => {
        if (taken) taken.lost(cause, named);
        else if (this.#attempts.delete(link)) this.rest(cause);
      },
    };
    const link = new Link(this.session, this.client, edge, this.path, this.token, listener, this.phone);
    if (!this.phone.old) link.allowSilence(2 * ATTEMPT_MS);
    this.#attempts.set(link, now());
  }

  #connectAfter(ms: number) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.connect(), ms);
  }

  #abandon(link: Link) {
    this.#attempts.delete(link);
    link.drop("left");
  }

  #endRace() {
    clearTimeout(this.#timer);
    this.#tries = 0;
    for (const link of this.#attempts.keys()) this.#abandon(link);
  }
}
