import type { Ballot } from "../record.ts";
import { mustRetry, type Reader, Type } from "../wire.ts";
import type { Session } from "./session.ts";

export const VOTES_IN_MESSAGE = 7;
export const REPEAT_MS = 1000;

/** Records a viewer's votes, and the verdicts that its connections bring. */
export class Voter {
  /** By vote ID. */
  #open = new Map<string, Ballot>();
  /** The vote ID that each tag was sent with. */
  #ids = new Map<number, string>();
  /** The host that each finished vote was saved for, or nobody. */
  #settled = new Map<string, number>();

  constructor(
    readonly session: Session,
    readonly client: string,
  ) {}

  get done() {
    return this.#open.size === 0;
  }

  cast(choice: Omit<Ballot, "ballot">, countdownMs?: number) {
    this.#open.set(choice.id, this.session.cast(choice, this.client, countdownMs));
  }

  sent(type: number, reader: Reader) {
    const readVote = () => {
      const [tag, , id] = [reader.u16(), reader.id(), reader.id(), reader.u8()];
      this.#ids.set(tag, id);
    };
    if (type === Type.vote) readVote();
    if (type === Type.votes) reader.list(readVote);
  }

  onAnswers(reader: Reader) {
    reader.list(() => this.#onVerdict(reader.u16(), reader.verdict(), reader.u8()));
  }

  #onVerdict(tag: number, verdict: string, host: number) {
    if (mustRetry(verdict)) return;
    const id = this.#ids.get(tag) ?? "";
    const vote = this.#open.get(id);
    if (vote) {
      this.#open.delete(id);
      this.#settled.set(id, host);
      this.session.record.add("verdict", { ballot: vote.ballot, verdict, host });
    } else if (this.#settled.get(id) !== host) {
      const what = `${this.client}: ${verdict} for tag ${tag}, which was never sent or had another verdict`;
      this.session.record.add("failure", { what });
    }
  }
}
