import type { Ballot } from "../record.ts";
import { message, mustRetry, type Reader, Type } from "../wire.ts";
import type { Link } from "./link.ts";
import type { Session } from "./session.ts";

const VOTES_IN_MESSAGE = 7;
export const REPEAT_MS = 1000;

/** A viewer's votes. Each is repeated until it has a verdict. Under a vote gap, those that are due wait for `flush`. */
export class Voter {
  #open = new Map<number, Ballot & { repeat?: NodeJS.Timeout }>();
  /** The host that each finished vote was saved for, or nobody. */
  #settled = new Map<number, number>();
  #due = new Set<number>();
  #gap?: NodeJS.Timeout;

  constructor(
    readonly session: Session,
    readonly client: string,
    readonly link: () => Link | undefined,
  ) {}

  get done() {
    return this.#open.size === 0;
  }

  cast(tag: number, choice: Omit<Ballot, "ballot">, countdownMs?: number) {
    this.#open.set(tag, this.session.cast(choice, this.client, countdownMs));
    this.#send(tag);
  }

  /** For a new connection. */
  sendAll() {
    this.#due = new Set(this.#open.keys());
    this.flush();
  }

  flush() {
    const link = this.link();
    const votes = [...this.#open].filter(([tag]) => this.#due.has(tag));
    this.#due.clear();
    clearTimeout(this.#gap);
    this.#gap = undefined;
    while (link?.open && votes.length > 0) {
      const some = votes.splice(0, VOTES_IN_MESSAGE);
      const sent = some.length > 1 ? message(Type.votes).varint(some.length) : message(Type.vote);
      for (const [tag, vote] of some) {
        sent.u16(tag).id(vote.battle).id(vote.id).u8(vote.host);
        clearTimeout(vote.repeat);
        vote.repeat = setTimeout(() => this.#send(tag), REPEAT_MS);
      }
      link.send(sent);
    }
  }

  onAnswers(reader: Reader) {
    reader.list(() => this.#onVerdict(reader.u16(), reader.verdict(), reader.u8()));
  }

  #send(tag: number) {
    this.#due.add(tag);
    const gapMs = this.link()?.terms.voteGapMs;
    if (gapMs) this.#gap ??= setTimeout(() => this.flush(), gapMs);
    else this.flush();
  }

  #onVerdict(tag: number, verdict: string, host: number) {
    if (mustRetry(verdict)) return;
    const vote = this.#open.get(tag);
    if (vote) {
      clearTimeout(vote.repeat);
      this.#open.delete(tag);
      this.#settled.set(tag, host);
      this.session.record.add("verdict", { ballot: vote.ballot, verdict, host });
    } else if (this.#settled.get(tag) !== host) {
      const what = `${this.client}: ${verdict} for tag ${tag}, which was never sent or had another verdict`;
      this.session.record.add("failure", { what });
    }
  }
}
