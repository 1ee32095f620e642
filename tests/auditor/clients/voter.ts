import type { Random } from "../random.ts";
import type { Ballot } from "../record.ts";
import { message, mustRetry, type Reader, Type } from "../wire.ts";
import type { Link } from "./link.ts";
import type { Session } from "./session.ts";

const VOTES_IN_MESSAGE = 7;

/** A viewer's open votes. Each is repeated until it has a verdict. Under a vote gap, they wait for `flush`. */
export class Voter {
  #ballots = new Map<number, Ballot>();
  #unsent = new Set<number>();
  #gap?: NodeJS.Timeout;

  constructor(
    readonly session: Session,
    readonly random: Random,
    readonly link: () => Link,
  ) {}

  get done() {
    return this.#ballots.size === 0;
  }

  cast(tag: number, choice: Omit<Ballot, "ballot">, countdownMs?: number) {
    this.#ballots.set(tag, this.session.cast(choice, this.link().names.client, countdownMs));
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
    clearTimeout(this.#gap);
    this.#gap = undefined;
    const pooled = link.terms.voteGapMs > 0;
    while (link.open && votes.length > 0) {
      const some = votes.splice(0, pooled ? VOTES_IN_MESSAGE : 1);
      const sent = pooled ? message(Type.votes).varint(some.length) : message(Type.vote);
      for (const [tag, { battle, id, host }] of some) sent.u16(tag).id(battle).id(id).u8(host);
      link.send(sent);
    }
  }

  onAnswers(reader: Reader) {
    reader.list(() => this.#onVerdict(reader.u16(), reader.verdict(), reader.u8()));
  }

  #send(tag: number) {
    this.#unsent.add(tag);
    const { voteGapMs } = this.link().terms;
    if (voteGapMs === 0) this.flush();
    else this.#gap ??= setTimeout(() => this.flush(), voteGapMs);
  }

  #onVerdict(tag: number, verdict: string, host: number) {
    const link = this.link();
    const ballot = this.#ballots.get(tag);
    if (!ballot)
      return this.session.record.add("failure", {
        what: `${link.names.client}: a verdict for tag ${tag}, which is not open`,
      });
    if (mustRetry(verdict)) {
      setTimeout(() => link.open && this.#send(tag), this.random.between(200, 500));
      return;
    }
    this.#ballots.delete(tag);
    this.session.record.add("verdict", { ballot: ballot.ballot, verdict, host });
  }
}
