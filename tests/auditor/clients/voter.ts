import { type Ballot, now } from "../record.ts";
import { message, mustRetry, type Reader, Type } from "../wire.ts";
import type { Link } from "./link.ts";
import type { Route } from "./route.ts";
import type { Session } from "./session.ts";

export const VOTES_IN_MESSAGE = 7;
export const REPEAT_MS = 1000;

type Open = Ballot & { repeat?: NodeJS.Timeout; limited?: boolean };

/** A viewer's votes. Each is repeated until it has a verdict. Under a vote gap, those that are due wait for `flush`. */
export class Voter {
  #open = new Map<number, Open>();
  /** Whether the last segment said that part of the tally is silent, so that another edge would do no better. */
  stale = false;
  /** The host that each finished vote was saved for, or nobody. */
  #settled = new Map<number, number>();
  /** When the first connection last brought a lasting verdict. */
  #settledAt = 0;
  #due = new Set<number>();
  #gap?: NodeJS.Timeout;

  constructor(
    readonly session: Session,
    readonly client: string,
    readonly link: () => Link | undefined,
    readonly route: Route,
    readonly hasRun: () => boolean,
  ) {}

  get done() {
    return this.#open.size === 0;
  }

  cast(tag: number, choice: Omit<Ballot, "ballot">, countdownMs?: number) {
    this.#open.set(tag, this.session.cast(choice, this.client, countdownMs));
    this.#send(tag);
  }

  /** For a new connection. */
  sendAll(link: Link) {
    this.#write([link], [...this.#open]);
  }

  flush() {
    const votes = [...this.#open].filter(([tag]) => this.#due.has(tag));
    this.#due.clear();
    clearTimeout(this.#gap);
    this.#gap = undefined;
    this.#write(
      [this.link(), this.route.second].filter((link) => link?.open),
      votes,
    );
  }

  #write(links: (Link | undefined)[], votes: [number, Open][]) {
    while (links.length > 0 && votes.length > 0) {
      const some = votes.splice(0, VOTES_IN_MESSAGE);
      const twice = this.route.second !== undefined;
      const sent = some.length > 1 || twice ? message(Type.votes).varint(some.length) : message(Type.vote);
      for (const [tag, vote] of some) {
        sent.u16(tag).id(vote.battle).id(vote.id).u8(vote.host);
        clearTimeout(vote.repeat);
        for (const link of links) link?.asked(tag);
        vote.limited = false;
        vote.repeat = setTimeout(() => {
          const firstFails = this.route.second && now() - this.#settledAt >= REPEAT_MS;
          if (!vote.limited && (firstFails || !this.hasRun())) this.#onLate();
          this.#send(tag);
        }, REPEAT_MS);
      }
      if (twice) sent.u8(1);
      for (const link of links) link?.send(sent);
    }
  }

  #onLate() {
    if (!this.stale) this.route.voteIsLate();
  }

  onAnswers(reader: Reader, first?: Link) {
    const before = this.#open.size;
    reader.list(() => {
      const tag = reader.u16();
      first?.answered(tag);
      this.#onVerdict(tag, reader.verdict(), reader.u8());
    });
    if (first && this.#open.size < before) this.#settledAt = now();
  }

  #send(tag: number) {
    this.#due.add(tag);
    const gapMs = this.link()?.terms.voteGapMs;
    if (gapMs) this.#gap ??= setTimeout(() => this.flush(), gapMs);
    else this.flush();
  }

  #onVerdict(tag: number, verdict: string, host: number) {
    const vote = this.#open.get(tag);
    if (vote && verdict === "rate_limited") vote.limited = true;
    if (vote && verdict === "retry" && !this.route.second) this.#onLate();
    if (mustRetry(verdict)) return;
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
