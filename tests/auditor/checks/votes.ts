import { type Check, groupBy, type History, same } from "../history.ts";
import type { Battle, Entry } from "../record.ts";
import { Flag, Phase } from "../wire.ts";

export type Attempt = Entry<"vote"> & { answer?: Entry<"verdict"> };

export const isSaved = (attempt: Attempt) => ["counted", "already_counted"].includes(attempt.answer?.verdict ?? "");
export const worth = (attempt: Attempt) => attempt.gift || 1;

/** For each vote ID: every attempt, and the first answer that says it is saved. */
export function votesOf(history: History) {
  const answers = new Map(history.all("verdict").map((verdict) => [verdict.ballot, verdict]));
  const all = history.all("vote").map((vote): Attempt => ({ ...vote, answer: answers.get(vote.ballot) }));
  return [...groupBy(all, ({ battle, id }) => battle + id).values()].map((attempts) => ({
    first: attempts[0],
    attempts,
    saved: attempts
      .filter(isSaved)
      .flatMap(({ answer }) => answer ?? [])
      .sort((a, b) => a.at - b.at)
      .at(0),
  }));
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
        for (const { first, saved } of votes.get(battle) ?? []) {
          const sums = saved && due[saved.host];
          if (!sums) continue;
          sums[0] += worth(first);
          sums[first.gift ? 2 : 1] += worth(first);
        }
        expect(!!final && same(tallyOf(final), due), at, { battle, final: final && tallyOf(final), due });
      }
    },
  },

  verdicts: {
    run(history, expect) {
      const leaves = history.all("answer").filter(({ call }) => call === "leave");
      for (const { attempts, saved } of votesOf(history)) {
        for (const attempt of attempts) {
          const { answer, battle } = attempt;
          const lateMs = (answer?.at ?? 0) - history.closeOf(battle);
          const hasLeft = leaves.some(
            (leave) =>
              leave.battle === battle && leave.host === `host${attempt.host}` && leave.sentAt < (answer?.at ?? 0),
          );
          const allowed: Record<string, boolean> = {
            counted: true,
            already_counted: true,
            closed: lateMs >= 0 && !saved,
            expired: lateMs >= 120_000,
            unknown_host: hasLeft,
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
          expect(body.outcome === "exact" && !!final && same(tallyOf(body), tallyOf(final)), at, { call, body, final });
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
