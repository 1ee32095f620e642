import { type Check, groupBy, type History, keepIdsSeconds, same } from "../history.ts";
import type { Battle, Entry } from "../record.ts";
import { Flag, Phase } from "../wire.ts";

export type Attempt = Entry<"vote"> & { answer?: Entry<"verdict"> };

export const isSaved = (attempt: Attempt) => ["counted", "already_counted"].includes(attempt.answer?.verdict ?? "");
export const worth = (attempt: Attempt) => attempt.gift || 1;

/** For each vote, which its kind and its ID name: every attempt, the first answer that says it is saved, and the attempt which that answer describes. */
export function votesOf(history: History) {
  const answers = new Map(history.all("verdict").map((verdict) => [verdict.ballot, verdict]));
  const all = history.all("vote").map((vote): Attempt => ({ ...vote, answer: answers.get(vote.ballot) }));
  return [...groupBy(all, ({ battle, id, gift }) => `${battle} ${id} ${gift > 0}`).values()].map((attempts) => {
    const saved = attempts
      .filter(isSaved)
      .flatMap(({ answer }) => answer ?? [])
      .sort((a, b) => a.at - b.at)
      .at(0);
    // A viewer's answer has no points, and its ID is used once.
    const counted = attempts.find((each) => each.host === saved?.host && worth(each) === (saved.points ?? 1));
    return { first: attempts[0], attempts, saved, counted };
  });
}

/** From when the platform asked to remove a vote's host, and when that was confirmed. */
function removalOf(history: History, { battle, host }: Attempt) {
  const removal = history.all("answer").find((each) => each.call === "remove" && each.battle === battle);
  const removed = removal?.body.hosts.find(({ id }) => id === removal.host);
  return removal && removed?.number === host ? { from: removal.sentAt, at: removal.at } : undefined;
}

export const tallyOf = (battle: Battle) =>
  battle.hosts.map((host) => [host.points, host.free_points, host.gift_points]);

export const voteChecks: Record<string, Check> = {
  votes: {
    run(history, expect) {
      const votes = groupBy(votesOf(history), ({ first }) => first.battle);
      for (const { battle, at } of history.battles.values()) {
        const final = history.finals.get(battle);
        const due = final?.hosts.map(() => [0, 0, 0]) ?? [];
        for (const { counted } of votes.get(battle) ?? []) {
          const sums = counted && due[counted.host];
          if (!sums) continue;
          sums[0] += worth(counted);
          sums[counted.gift ? 2 : 1] += worth(counted);
        }
        expect(!!final && same(tallyOf(final), due), at, { battle, final: final && tallyOf(final), due });
      }
    },
  },

  verdicts: {
    run(history, expect) {
      for (const { attempts, saved } of votesOf(history)) {
        for (const attempt of attempts) {
          const { answer, battle } = attempt;
          const lateMs = (answer?.at ?? 0) - history.closeOf(battle);
          const removal = removalOf(history, attempt);
          const savedOtherwise = !saved || (saved.host !== attempt.host && saved.at > attempt.at);
          const allowed: Record<string, boolean> = {
            counted: !removal || attempt.at < removal.at,
            unknown_host: !!removal && removal.from < (answer?.at ?? 0) && savedOtherwise,
            already_counted: true,
            closed: lateMs >= 0 && !saved,
            expired:
              attempt.gift === 0 &&
              lateMs >= keepIdsSeconds(history.plan) * 1000 &&
              attempt.at > history.closeOf(battle),
          };
          expect(allowed[answer?.verdict ?? "none"] ?? false, answer?.at ?? attempt.at, { attempt, saved });
        }
      }
    },
  },

  first_choice: {
    run(history, expect) {
      for (const { attempts, saved } of votesOf(history)) {
        if (!saved || attempts.length < 2) continue;
        const wasChosen = attempts.some(({ host, at }) => host === saved.host && at < saved.at);
        const agree = attempts
          .filter(isSaved)
          .every(
            ({ answer, host, at }) =>
              answer?.host === saved.host &&
              (answer.verdict === "already_counted" || (host === saved.host && at < saved.at)),
          );
        expect(wasChosen && agree, saved.at, attempts);
      }
    },
  },

  gift_points: {
    run(history, expect) {
      for (const { attempts, saved, counted } of votesOf(history)) {
        if (!saved || attempts[0].via.startsWith("viewer")) continue;
        const agree = attempts
          .filter(isSaved)
          .every(
            (each) =>
              each.answer?.points === saved.points &&
              (each.answer?.verdict === "already_counted" || worth(each) === saved.points),
          );
        // Agreement counts only where an ID was sent with different points.
        const right = !!counted && counted.at < saved.at && agree;
        if (!right || new Set(attempts.map(worth)).size > 1) expect(right, saved.at, attempts);
      }
    },
  },

  final_fixed: {
    run(history, expect) {
      const seenFinal = new Map<string, number>();
      for (const { battle, body, at, sentAt, call } of history.all("answer")) {
        const final = history.finals.get(battle);
        if (body === final) seenFinal.set(battle, at);
        // An edge's copy may still be pending, and then has no points.
        if (call === "token read" && body.outcome === "pending")
          expect(
            body.hosts.every((host) => host.points === undefined),
            at,
            body,
          );
        else if (body.outcome !== "pending" || sentAt > (seenFinal.get(battle) ?? Infinity)) {
          expect(body.outcome === final?.outcome && same(tallyOf(body), tallyOf(final)), at, { call, body, final });
        }
      }
      for (const { battle, cut, at } of history.contents.values()) {
        if (cut.phase < Phase.result) continue;
        const final = history.finals.get(battle)?.hosts.map((host) => host.points);
        expect(same(cut.counts, final) && !(cut.flags & Flag.lost), at, { battle, cut, final });
      }
    },
  },
};
