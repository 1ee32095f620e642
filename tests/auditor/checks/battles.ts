import { type Check, groupBy, ownFleet, playsSeasons, same, synthetic } from "../history.ts";
import type { Battle } from "../record.ts";
import { NOBODY, Tile } from "../wire.ts";
import { tallyOf } from "./votes.ts";

type Host = Battle["hosts"][number];

const EFFECTS: Record<string, (host: Host) => boolean> = {
  seat: (host) => host.seat !== null,
  leave: (host) => host.seat === null,
  blank: (host) => host.blanked,
  unblank: (host) => !host.blanked,
  remove: (host) => host.removed && host.seat === null,
};

const seatingOf = (battle: Battle) =>
  [0, 1, 2, 3, 4, 5].map((seat) => battle.hosts.find((host) => host.seat === seat)?.number ?? NOBODY);

export const battleChecks: Record<string, Check> = {
  create: {
    run(history, expect) {
      for (const [battle, [first, ...repeats]] of groupBy(
        history.all("answer").filter(({ call }) => call === "create"),
        (answer) => answer.battle,
      )) {
        const spec = history.battles.get(battle)?.spec;
        const asAsked = spec?.hosts.every(({ id }, n) =>
          same([id, n, n], [first.body.hosts[n]?.id, first.body.hosts[n]?.number, first.body.hosts[n]?.seat]),
        );
        for (const { body, at } of repeats) {
          expect(
            !!asAsked &&
              body.id === battle &&
              body.reference === spec?.reference &&
              body.created_ms === first.body.created_ms,
            at,
            { first, body },
          );
        }
      }
    },
  },

  roster: {
    applies: synthetic,
    exercised: playsSeasons,
    run(history, expect) {
      const contents = groupBy(history.contents.values(), ({ battle }) => battle);
      for (const { call, battle, host, body, at } of history.all("answer")) {
        if (!(call in EFFECTS)) continue;
        const changed = body.hosts.find(({ id }) => id === host);
        expect(!!changed && EFFECTS[call](changed), at, { call, host, body });
        for (const { cut, frames } of contents.get(battle) ?? []) {
          if (cut.index <= (body.newest_index ?? -1) || cut.version > body.version) continue;
          const hidden = frames[0]?.tiles.every(
            (tile) => tile.host === NOBODY || (tile.state === Tile.blanked) === body.hosts[tile.host].blanked,
          );
          expect(cut.version === body.version && same(cut.seating, seatingOf(body)) && hidden, at, {
            call,
            body,
            cut,
            tiles: frames[0]?.tiles,
          });
        }
      }
    },
  },

  take_down: {
    exercised: (plan) => playsSeasons(plan) && synthetic(plan) && plan.battles > 1,
    run(history, expect) {
      for (const { call, battle, body, at } of history.all("answer")) {
        if (call !== "take-down") continue;
        const later = history
          .all("content")
          .find((content) => content.battle === battle && content.cut.index > (body.newest_index ?? -1));
        expect(!later, at, { body, later: later?.cut });
      }
    },
  },

  probes: {
    exercised: playsSeasons,
    run(history, expect) {
      for (const probe of history.all("probe")) expect(probe.got === probe.expected, probe.at, probe);
    },
  },

  webhook: {
    applies: ownFleet,
    run(history, expect) {
      const posts = groupBy(history.all("webhook"), ({ body }) => (JSON.parse(body) as Battle).id);
      for (const { battle, at } of history.battles.values()) {
        expect(posts.get(battle)?.some(({ accepted }) => accepted) ?? false, at, {
          battle,
          posts: posts.get(battle)?.length,
        });
      }
      const matches = history.all("match").flatMap(({ final, givenUp }) => [final, givenUp]);
      for (const post of history.all("webhook")) {
        const body: Battle = JSON.parse(post.body);
        const final = history.finals.get(body.id) ?? matches.find(({ id }) => id === body.id);
        const signed =
          post.signature === post.expectedSignature && Math.abs(Number(post.timestamp) - post.at / 1000) < 60;
        expect(
          signed &&
            !!final &&
            body.outcome === final.outcome &&
            body.reference === final.reference &&
            same(tallyOf(body), tallyOf(final)),
          post.at,
          post,
        );
      }
    },
  },

  restart: {
    applies: ownFleet,
    run(history, expect) {
      for (const { battle, at } of history.battles.values()) {
        const read = history
          .all("answer")
          .find((answer) => answer.call === "read after restart" && answer.battle === battle)?.body;
        const final = history.finals.get(battle);
        expect(!!final && read?.phase === "ended" && same(read.hosts, final.hosts), at, { read, final });
      }
    },
  },

  progress: {
    run(history, expect) {
      for (const entry of [...history.all("failure"), ...history.all("crashed")]) expect(false, entry.at, entry);
      for (const entry of history.all("ready")) expect(entry.ready, entry.at, entry);
      expect(history.all("finished").length === 1, history.plan.at, "the run did not finish");
      if (["none", "changes", "upgrade", "drills"].includes(history.plan.faults)) return;
      expect(
        history.all("fault").some(({ node, at }) => node.startsWith("mixer") && !history.inOutage(at, at)),
        history.plan.at,
        "no mixer failed alone",
      );
    },
  },
};
