// Nodes that are alive but starved or out of date, and cells in trouble beside healthy ones.
import { isPassing } from "../clients/probes.ts";
import { REPEAT_MS } from "../clients/voter.ts";
import { type Check, drills, groupBy, type History } from "../history.ts";
import type { Entry } from "../record.ts";
import { isBridge } from "../wire.ts";
import { deliveries } from "./runs.ts";
import { votesOf } from "./votes.ts";

const GO_ON_MS = 2000;
/** The service bar's limits for a vote's answer with and without faults, and for the final with them. */
const ANSWER_MS = 1500;
const USUAL_ANSWER_MS = 250;
const FINAL_MS = 3000;
/** A few seconds hold too few answers for a 99th percentile. */
const USUAL_SHARE = 0.9;
/** What one edge takes from one token. */
const [VOTES_PER_S, SAVED_UP_S] = [30, 70];

const attemptsOf = (history: History) => votesOf(history).flatMap(({ attempts }) => attempts);

/** For each battle of a confined trouble, whether its votes' answers, its picture and its final kept their pace. */
function effects(history: History, { battles, from, at: to }: Entry<"confined">) {
  const votes = groupBy(attemptsOf(history), ({ battle }) => battle);
  const bridged = [...deliveries(history)].filter(({ entry, content }) => isBridge(content) && entry.at < to);
  return battles.map((battle) => {
    const waits = (votes.get(battle) ?? [])
      .filter(({ at }) => at > from && at < to - ANSWER_MS)
      .map(({ at, answer }) => history.elapsedMs(at, answer?.at ?? Infinity))
      .sort((a, b) => a - b);
    const [usualMs, longestMs] = [waits[Math.floor(USUAL_SHARE * waits.length)], waits[waits.length - 1]];
    const closedAt = history.closeOf(battle);
    const finalAt = history.all("answer").find(({ body }) => body === history.finals.get(battle))?.at ?? Infinity;
    const finalMs = closedAt < to ? history.elapsedMs(closedAt, finalAt) : 0;
    const bridges = bridged.filter(({ entry, content }) => content.battle === battle && entry.at > from).length;
    const untouched = usualMs <= USUAL_ANSWER_MS && longestMs <= ANSWER_MS && finalMs <= FINAL_MS && bridges === 0;
    return { battle, untouched, usualMs, longestMs, finalMs, bridges };
  });
}

export const troubleChecks: Record<string, Check> = {
  authority: {
    exercised: drills("authority"),
    run(history, expect) {
      for (const inquiry of history.all("inquiry"))
        expect(inquiry.got === inquiry.truth || (!inquiry.restored && isPassing(inquiry.got)), inquiry.at, inquiry);
    },
  },

  starved: {
    // Among random faults, others can stop the picture or the votes at the same time.
    applies: (plan) => plan.faults === "drills",
    exercised: drills("starved"),
    run(history, expect) {
      const pictures = groupBy(
        [...deliveries(history)].filter(({ content }) => !isBridge(content)).map(({ entry }) => entry),
        ({ client }) => client,
      );
      const votes = attemptsOf(history).filter(({ via }) => via.startsWith("viewer"));
      const saved = history.all("chunkAnswer").filter(({ code }) => code === "ok");
      const feeds = groupBy([...history.all("chunk"), ...saved], ({ client }) => client);
      const { segmentMs } = history.plan;
      for (const { node, action, from, healedAt } of history.faults) {
        if (action !== "half cut") continue;
        for (const [client, got] of pictures) {
          for (const [place, { at }] of got.entries()) {
            const nextAt = got[place + 1]?.at;
            if (nextAt > from && at < healedAt)
              expect(history.within(at, nextAt, segmentMs + GO_ON_MS), at, { node, client, noPictureMs: nextAt - at });
          }
        }
        for (const { via, at, answer } of votes) {
          const answerAt = answer?.at ?? Infinity;
          if (answerAt > from && at < healedAt)
            expect(history.within(at, answerAt, GO_ON_MS + REPEAT_MS), at, { node, via, noAnswerMs: answerAt - at });
        }
        for (const [client, entries] of feeds) {
          // A host that is still sending after that long has had a chunk taken, by the time its next is due.
          for (const { kind, at } of entries) {
            if (kind !== "chunk" || at < from || at > healedAt) continue;
            const takenAt = entries.find((each) => each.kind === "chunkAnswer" && each.at > at)?.at ?? Infinity;
            const again = entries.find((each) => each.kind === "chunk" && each.at > at + GO_ON_MS);
            if (again)
              expect(history.within(again.at, takenAt, segmentMs), at, { node, client, notTakenMs: takenAt - at });
          }
        }
      }
    },
  },

  vote_limit: {
    exercised: drills("greedy"),
    run(history, expect) {
      for (const flood of history.all("flood")) {
        const { from, at, sent, points, firstAnswers, resentAnswers } = flood;
        const most = VOTES_PER_S * (SAVED_UP_S + (at - from) / 1000);
        const truthful =
          firstAnswers.every((verdict) => verdict === "counted") &&
          resentAnswers.every((verdict) => verdict === "already_counted");
        expect(sent > 2 * most && points >= firstAnswers.length && points <= most && truthful, at, { ...flood, most });
      }
    },
  },

  apart: {
    exercised: drills("apart"),
    run(history, expect) {
      const troubles = history.all("confined");
      for (const trouble of troubles) {
        for (const effect of effects(history, trouble))
          if (trouble.spared.includes(effect.battle)) expect(effect.untouched, trouble.at, effect);
      }
      // Each tally cell had its turn, and may have touched twice its share.
      const turns = troubles.filter(({ role }) => role === "tally");
      if (turns.length === 0) return;
      const touched = turns.map((turn) => effects(history, turn).filter(({ untouched }) => !untouched).length);
      const { battles, at } = turns[0];
      expect(touched.reduce((a, b) => a + b) <= 2 * battles.length, at, { touched, battles: battles.length });
    },
  },
};
