// What became of a page's votes, in whichever battle they were cast. Open votes and counts outlast a reload.
import { claimsOf, personOf } from "./client/claims.js";
import { EarlierTokens } from "./client/earlier-tokens.js";
import { Viewer } from "./client/viewer.js";
import { randomId } from "./client/wire.js";
import { Kept } from "./kept.js";
import { t } from "./words.js";

/**
 * @typedef {{battle: string, id: number, votes: number}} Visit One that a page has left with so many votes open.
 * @typedef {{battle: string, id: string, host: number, token: string, doubted?: boolean, visits?: Visit[]}} Ballot The
 * token names whose vote it is. It is `doubted` once a page has said that it may not have counted.
 */

// A vote's answer that is later than this is worth a word.
const NOTICEABLE_MS = 500;
// Bad news stays for at least so long on the screen, whatever follows it.
const READ_IN_MS = 5000;

/**
 * @param {string} battle
 * @param {string} token
 */
export const voterKey = (battle, token) => `${battle}.${personOf(token) ?? ""}`;

export class Ballots {
  lastTapAt = -Infinity;
  /** @type {Kept<Ballot>} */
  #unanswered = new Kept("vote");
  /** @type {Kept<number>} */
  #counts = new Kept("counted");
  /**
   * The voters who have used up their free votes, here or on another device.
   * @type {Kept<true>}
   */
  spent = new Kept("spent");
  #leftOver = this.#unanswered.values();
  /** @type {Map<Ballot, {at: number, viewer: Viewer}>} */
  #open = new Map();
  /**
   * The battles whose voting is over.
   * @type {Set<string>}
   */
  #closed = new Set();
  /**
   * For each earlier page's visit, how many of its votes have their verdicts.
   * @type {Map<number, number>}
   */
  #settled = new Map();
  #missed = 0;
  #doubtful = 0;
  /** When the bad news was first drawn as it is now. */
  #drawnAt = Infinity;
  /** A vote has counted or a battle has begun since. */
  #outdated = false;

  /**
   * A new vote.
   * @param {string} battle
   * @param {number} host
   * @param {string} token
   */
  tap(battle, host, token) {
    this.lastTapAt = performance.now();
    const ballot = { battle, id: randomId(), host, token };
    this.#unanswered.set(ballot.id, ballot);
    return ballot;
  }

  /**
   * Of the votes that the tab has kept, it gives those of this battle or room, once. It sends the others itself.
   * @param {string} edge
   * @param {string} battle
   * @param {string} token
   */
  takeLeftOver(edge, battle, token) {
    const [all, { room }] = [this.#leftOver.splice(0), claimsOf(token)];
    const own = all.filter((ballot) => ballot.battle === battle || (room && claimsOf(ballot.token).room === room));
    const voters = new EarlierTokens((theirs) => Viewer.forOneToken([edge], theirs));
    for (const ballot of all) if (!own.includes(ballot)) this.#castForAnother(voters, ballot);
    return own;
  }

  /**
   * The vote may be another player's in this tab. If its token has lapsed, it stays kept for that one's next token.
   * @param {EarlierTokens} voters
   * @param {Ballot} ballot
   */
  async #castForAnother(voters, ballot) {
    const { verdict } = await voters.settle({ ...ballot, earlierTokens: [ballot.token] });
    const kept = this.#unanswered.reread(ballot.id);
    // Its own player has settled it meanwhile, or has passed it on.
    if (kept?.token !== ballot.token) return;
    if (verdict === "retry") this.#unanswered.set(ballot.id, { ...ballot, doubted: true });
    else this.#unanswered.delete(ballot.id);
    if (verdict !== "retry" || !kept.doubted) this.#note(ballot, verdict);
  }

  /**
   * A viewer's open votes that have no `sub` pass to its new token, and must stay with that after a reload.
   * @param {Viewer} viewer
   * @param {string} token
   */
  passOn(viewer, token) {
    for (const [ballot, open] of this.#open) {
      if (open.viewer !== viewer || personOf(ballot.token) !== undefined || personOf(token) === undefined) continue;
      ballot.token = token;
      this.#unanswered.set(ballot.id, ballot);
    }
  }

  /**
   * The page goes. If its viewer could not end its visit, the page that settles its votes does that.
   * @param {Viewer} viewer
   */
  handOn(viewer) {
    const visit = viewer.unendedVisit;
    if (!visit) return;
    const ballots = [...this.#open].filter(([, open]) => open.viewer === viewer).map(([ballot]) => ballot);
    for (const ballot of ballots) {
      const visits = [...(ballot.visits ?? []), { ...visit, votes: ballots.length }];
      this.#unanswered.set(ballot.id, { ...ballot, visits });
    }
  }

  /**
   * Gives the vote's verdict, and whether that means that it counted.
   * @param {Viewer} viewer
   * @param {Ballot} ballot
   */
  async cast(viewer, ballot) {
    this.#open.set(ballot, { at: performance.now(), viewer });
    const { verdict } = await viewer.vote(ballot.battle, ballot.host, ballot.id, ballot.token);
    this.#open.delete(ballot);
    this.#unanswered.delete(ballot.id);
    for (const visit of verdict === "retry" ? [] : (ballot.visits ?? [])) {
      this.#settled.set(visit.id, (this.#settled.get(visit.id) ?? 0) + 1);
      if (this.#settled.get(visit.id) === visit.votes) viewer.signOff(visit);
    }
    return this.#note(ballot, verdict);
  }

  /**
   * @param {Ballot} ballot
   * @param {string} verdict
   */
  #note(ballot, verdict) {
    const counted = verdict === "counted" || verdict === "already_counted";
    this.#outdated = counted;
    if (counted) this.#counts.set(voterKey(ballot.battle, ballot.token), this.countOf(ballot.battle, ballot.token) + 1);
    else if (verdict === "retry" || verdict === "expired") this.#doubtful++;
    else this.#missed++;
    if (!counted) this.#drawnAt = Infinity;
    return { verdict, counted };
  }

  /**
   * How many votes have counted that the token's `sub` cast in this tab.
   * @param {string} battle
   * @param {string} token
   */
  countOf(battle, token) {
    return this.#counts.get(voterKey(battle, token)) ?? 0;
  }

  /** @param {string} battle Its open votes are still sent, but only to learn what became of them. */
  close(battle) {
    this.#closed.add(battle);
  }

  /** The next battle has begun. */
  moveOn() {
    this.#outdated = true;
  }

  /** The words to draw now, if any vote is late or has not counted. */
  draw() {
    const now = performance.now();
    if (this.#outdated && now - this.#drawnAt > READ_IN_MS) [this.#missed, this.#doubtful] = [0, 0];
    this.#drawnAt = Math.min(this.#drawnAt, now);
    const open = [...this.#open].map(([{ battle }, { at }]) => ({
      closed: this.#closed.has(battle),
      late: now - at > NOTICEABLE_MS,
    }));
    const waiting = open.filter(({ closed }) => !closed);
    const doubtful = this.#doubtful + open.filter(({ closed, late }) => closed && late).length;
    const words = [
      this.#missed > 0 && t("{count} votes did not count.", { count: this.#missed }),
      doubtful > 0 && t("{count} votes may not have counted.", { count: doubtful }),
      waiting.some(({ late }) => late) && t("{count} votes are waiting.", { count: waiting.length }),
    ];
    return words.filter(Boolean).join(" ");
  }
}
