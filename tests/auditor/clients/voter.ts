import type { Random } from "../random.ts";
import type { Ballot } from "../record.ts";
import { message, mustRetry, type Reader, Type } from "../wire.ts";
import type { Link } from "./link.ts";
import type { Session } from "./session.ts";

const VOTES_IN_MESSAGE = 7;

/** A viewer's open votes. Each is repeated until it has a verdict, and waits for `flush` while the link is busy. */
export class Voter {
  #ballots = new Map<number, Ballot>();
  #unsent = new Set<number>();

  constructor(
    readonly session: Session,
    readonly random: Random,
    readonly link: () => Link,
  ) {}

  get done() {
    return this.#ballots.size === 0;
  }

  cast(tag: number, choice: Omit<Ballot, "ballot">) {
    this.#ballots.set(tag, this.session.cast(choice, "viewer"));
    this.#send(tag);
  }

  /** For a new connection. */
  sendAll() {
    this.#unsent = new Set(this.#ballots.keys());
    this.flush();
  }

  flush() {
    const link = this.link();
    const votes = [...this.#ballots].filter(([tag]) => this.#unsent.has(tag));
    this.#unsent.clear();
    while (link.open && votes.length > 0) {
      const some = votes.splice(0, link.busy ? VOTES_IN_MESSAGE : 1);
      const sent = link.busy ? message(Type.votes).varint(some.length) : message(Type.vote);
      for (const [tag, { battle, id, host }] of some) sent.u16(tag).id(battle).id(id).u8(host);
      this.session.record.add("sent", {
        ...link.names,
        ballots: some.map(([, { ballot }]) => ballot),
        pooled: link.busy,
      });
      link.send(sent);
    }
  }

  onAnswers(reader: Reader) {
    reader.list(() => this.#onVerdict(reader.u16(), reader.verdict(), reader.u8()));
  }

  #send(tag: number) {
    this.#unsent.add(tag);
    if (!this.link().busy) this.flush();
  }

  #onVerdict(tag: number, verdict: string, host: number) {
    const link = this.link();
    const ballot = this.#ballots.get(tag);
    if (!ballot)
      return this.session.record.add("failure", {
        what: `${link.names.client}: a verdict for tag ${tag}, which is not open`,
      });
    if (mustRetry(verdict)) {
      setTimeout(() => link.open && this.#send(tag), this.random.between(200, 1000));
      return;
    }
    this.#ballots.delete(tag);
    this.session.record.add("verdict", { ballot: ballot.ballot, verdict, host });
  }
}
