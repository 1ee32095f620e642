import { now } from "../record.ts";
import { Link, type Listener } from "./link.ts";
import { ATTEMPT_MS, Route, type Taker } from "./route.ts";
import type { Edge } from "./session.ts";

/** Before the second attempt, the third and each later one. */
const RACE_MS = [400, 800, 1000];

/** How a client of 0.2.0 finds an edge, once it has dropped its connection. One of 0.1.0 has one attempt at a time. */
export class OldRoute extends Route {
  #attempts = new Set<Link>();
  #tries = 0;

  connect() {
    if (this.stopped) return;
    for (const link of this.#attempts) if (now() - link.dialedAt >= ATTEMPT_MS) this.#abandon(link);
    const edge = this.nextEdge([...this.#attempts]);
    if (edge) this.#attempt(edge);
    if (this.phone.release !== "0.1.0")
      this.after(Math.max(RACE_MS[Math.min(this.#tries++, 2)], this.restMs), () => this.connect());
  }

  rest(cause: string, named?: string[]) {
    this.after(this.nextRestMs(cause, named), () => this.connect());
  }

  override stop() {
    super.stop();
    this.#endRace();
  }

  #attempt(edge: Edge) {
    let taken: ReturnType<Taker> | undefined;
    const listener: Listener = {
      open: () => {
        this.#attempts.delete(link);
        this.#endRace();
        this.settleOn(edge);
        taken = this.take(link);
      },
      message: (type, reader) => taken?.message(type, reader),
      lost: (cause, named) => {
        if (taken) taken.lost(cause, named);
        else if (this.#attempts.delete(link)) this.rest(cause);
      },
    };
    const link = new Link(this.session, this.client, edge, this.path, this.token, listener, this.phone);
    if (this.phone.release !== "0.1.0") link.allowSilence(2 * ATTEMPT_MS);
    this.#attempts.add(link);
  }

  #abandon(link: Link) {
    this.#attempts.delete(link);
    link.drop("left");
  }

  #endRace() {
    this.#tries = 0;
    for (const link of this.#attempts) this.#abandon(link);
  }
}
