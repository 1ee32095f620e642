import { BANNED, EXTENSION_S, MATCH } from "../clients/match.ts";
import { type Check, groupBy, playsMatch, same } from "../history.ts";

const sum = (numbers: number[]) => numbers.reduce((total, number) => total + number, 0);

export const matchChecks: Record<string, Check> = {
  match: {
    applies: playsMatch,
    run(history, expect) {
      for (const { at, inLobby, votes, final, events, givenUp, feedsRematch } of history.all("match")) {
        expect(same(inLobby, ["forbidden", "forbidden"]), at, { inLobby });
        expect(final.added_s === EXTENSION_S + MATCH.overtime_s, at, final);
        const counted = votes.filter(({ verdicts }) => verdicts.includes("counted"));
        const points = MATCH.hosts.map((_, number) =>
          sum(counted.map((vote) => (vote.host === number ? vote.points : 0))),
        );
        expect(
          same(
            final.hosts.map((host) => host.points),
            points,
          ),
          at,
          { final, points },
        );
        const totals = MATCH.teams.map(({ hosts }) =>
          sum(points.filter((_, number) => hosts.includes(MATCH.hosts[number].id))),
        );
        const winners = MATCH.teams.flatMap(({ hosts }, team) => (totals[team] === Math.max(...totals) ? hosts : []));
        expect(same(final.winners, winners), at, { final, winners });
        expect(same(givenUp.winners, MATCH.teams[0].hosts), at, givenUp);
        const calls = events.filter((kind) => !kind.startsWith("clock_"));
        expect(
          same(calls, ["banner", "banned", "extended", "started", "overtime", "timed_close", "taken_down"]),
          at,
          events,
        );
        expect(same(feedsRematch, [[], [MATCH.hosts[0].id]]), at, { feedsRematch });
      }
    },
  },

  free_votes: {
    applies: playsMatch,
    run(history, expect) {
      for (const { at, votes, givenUp } of history.all("match")) {
        expect(givenUp.banned_viewers === 1, at, givenUp);
        for (const [sub, own] of groupBy(
          votes.filter((vote) => vote.sub),
          (vote) => vote.sub,
        )) {
          const answered = (verdict: string) => own.filter(({ verdicts }) => same(verdicts, [verdict, verdict])).length;
          const limit = sub === BANNED ? 0 : MATCH.free_votes_per_viewer;
          const counted = answered("counted");
          const refused = own.filter(({ verdicts }) =>
            verdicts.every((each) => ["forbidden", "closed"].includes(each)),
          );
          expect(
            counted + refused.length === own.length &&
              (answered("forbidden") > 0 ? counted === limit : counted <= limit),
            at,
            own,
          );
        }
      }
    },
  },
};
