// Ways to falsify a real record. Each must make the check that it is listed under fail.
import assert from "node:assert/strict";
import { type TimedClose, timedCloses } from "./checks/close.ts";
import { deliveries } from "./checks/runs.ts";
import { type Attempt, votesOf } from "./checks/votes.ts";
import type { History } from "./history.ts";
import type { Entry, Kind } from "./record.ts";
import { Flag, Focus, isBridge, Phase, Tile } from "./wire.ts";

function some<T>(item: T | undefined): T {
  assert.ok(item, "the record has nothing of this kind to doctor");
  return item;
}

type Doctor = (record: History) => unknown;

/** Changes every entry of a kind that is chosen. */
const each =
  <K extends Kind>(
    kind: K,
    change: (entry: Entry<K>, record: History) => unknown,
    chosen = (_: Entry<K>) => true,
  ): Doctor =>
  (record) =>
    record
      .all(kind)
      .filter(chosen)
      .map((entry) => change(entry, record));

/** Sets fields of the first entry of a kind that is chosen. */
const set =
  <K extends Kind>(kind: K, fields: Partial<Entry<K>>, chosen = (_: Entry<K>) => true): Doctor =>
  (record) =>
    Object.assign(some(record.all(kind).find(chosen)), fields);

const drop = (record: History, entry?: Entry) => record.entries.splice(record.entries.indexOf(some(entry)), 1);
const repeat = (record: History, entry?: Entry) =>
  record.entries.splice(record.entries.indexOf(some(entry)), 0, some(entry));
/** On a busy machine, the auditor's own stalls would rightly excuse a delay that is added there. */
const dropStalls = (record: History, from: number, to: number) => {
  for (const entry of [...record.entries])
    if (entry.kind === "stall" && entry.at > from && entry.from < to) drop(record, entry);
};
const delivered = (record: History) => [...deliveries(record)];
const middle = <T>(items: T[]) => some(items[items.length >> 1]);
const taken = (answer: { code: string }) => answer.code === "ok";
const firstTile = (record: History, state: number) =>
  some(
    record
      .all("content")
      .flatMap(({ frames }) => frames[0].tiles)
      .find((tile) => tile.state === state),
  );

const tallyOutage = (record: History) => some(record.all("outage").find(({ of }) => of === "tally"));

/** Delays all that was cut after the tally lost its majority. */
const slowWithTheTally =
  (ms: number): Doctor =>
  (record) => {
    const { from, at } = tallyOutage(record);
    const lagMs = ms + record.stalledMs(from, at);
    for (const content of record.all("content")) if (content.cut.cutMs > from) content.at += lagMs;
  };

/** Moves every entry of a kind that is chosen in time. */
const shift = <K extends Kind>(kind: K, ms: number, chosen?: (entry: Entry<K>) => boolean) =>
  each(kind, (entry) => Object.assign(entry, { at: entry.at + ms }), chosen);

/** Makes one real segment, from before any fault, a bridge that was cut this long before it arrived. */
const bridgeOfAge =
  (ms: number): Doctor =>
  (record) => {
    const { entry, content } = some(delivered(record).find(({ before }) => before));
    const cut = { ...content.cut, cutMs: entry.at - ms };
    entry.hash = "bridge";
    dropStalls(record, 0, entry.at);
    record.entries.push({ ...content, hash: "bridge", layout: { ...content.layout, focus: Focus.bridge }, cut });
  };

/** Gives a vote that is chosen another verdict. */
const answerWith =
  (verdict: string, chosen: (attempt: Attempt) => unknown): Doctor =>
  (record) => {
    const votes = votesOf(record).filter(({ attempts }) => attempts.length === 1);
    Object.assign(some(votes.findLast(({ first }) => chosen(first))?.first.answer), { verdict });
  };

const halfCut = (record: History) => some(record.faults.find(({ action }) => action === "half cut"));

/** Holds back entries of a kind for the first 4 s of a half cut. */
const starveOf =
  (kind: "segment" | "verdict" | "chunkAnswer"): Doctor =>
  (record) => {
    const { from } = halfCut(record);
    for (const entry of record.all(kind)) if (entry.at > from) entry.at = Math.max(entry.at, from + 4000);
    dropStalls(record, from, from + 4000);
  };

/** Moves a timed battle's creation back, so that its close is this much later than its spells allow. */
const closeLateBy =
  (ms: number, pick: (closes: TimedClose[]) => TimedClose | undefined): Doctor =>
  (record) => {
    const { battle, lateMs, allowedMs } = some(pick([...timedCloses(record).values()]));
    for (const { body } of record.all("answer")) if (body.id === battle) body.created_ms -= allowedMs - lateMs + ms;
  };

/** Makes a battle's answers and cuts prompt, which a busy machine may have held up. */
function removeHitches(record: History, battle: string) {
  const answeredAt = new Map(record.all("verdict").map(({ ballot, at }) => [ballot, at]));
  for (const vote of record.all("vote")) if (vote.battle === battle) vote.at = some(answeredAt.get(vote.ballot));
  const cuts = record.all("content").flatMap((content) => (content.battle === battle ? content.cut : []));
  const firstMs = Math.min(...cuts.map(({ cutMs, index }) => cutMs - index * record.plan.segmentMs));
  for (const cut of cuts) cut.cutMs = firstMs + cut.index * record.plan.segmentMs;
}

const calm = (closes: TimedClose[]) => closes.find(({ spellsMs }) => spellsMs.length === 0);
const troubled = (closes: TimedClose[]) => closes.find(({ spellsMs }) => spellsMs.length > 0);
const inLastSecond = ({ countdownMs = 0 }: Attempt) => countdownMs > 0 && countdownMs < 1000;

/** Loses a timely vote whose answer comes just after something else, which happens once the battle has closed. */
const loseVoteBehind =
  (event: (vote: Attempt, at: number) => Entry): Doctor =>
  (record) => {
    const { first } = some(votesOf(record).findLast((vote) => inLastSecond(vote.first)));
    const { at } = some(timedCloses(record).get(first.battle));
    Object.assign(some(first.answer), { verdict: "closed", at: at + 500 });
    record.entries.push(event(first, at + 200));
  };

/** Adds a flood of 8 s that is right but for these fields. */
const floodWith =
  (fields: Partial<Entry<"flood">>): Doctor =>
  ({ entries, plan: { at } }) => {
    const answers = { firstAnswers: ["counted"], resentAnswers: ["already_counted"] };
    entries.push({ kind: "flood", from: at, at: at + 8000, sent: 100_000, points: 2340, ...answers, ...fields });
  };

/** Adds a fault with no effect on the rest of the record. */
function addFault(record: History, node: string, action: string, from: number, to: number, readyAt = to) {
  record.entries.push(
    { kind: "fault", at: from, node, action },
    { kind: "healed", at: to, node, from: to },
    { kind: "ready", at: readyAt, node, ready: true },
  );
}

/** A fault follows a viewer's first segment, and all that the viewer gets after it comes `ms` later. */
const holdUpAfter =
  (ms: number, fault: (record: History, edge: string, from: number) => unknown): Doctor =>
  (record) => {
    const { client, link, at } = delivered(record)[0].entry;
    for (const entry of some(record.viewers.get(client))) if (entry.at > at + 100) entry.at += ms;
    for (const trouble of record.all("trouble")) if (trouble.client === client) drop(record, trouble);
    dropStalls(record, 0, at + ms + 1000);
    fault(record, some(record.edgeOf(link)), at + 100);
  };

function addBlackout(record: History, _edge: string, from: number) {
  addFault(record, "switch", "cut", from, from + 1000);
  record.entries.push({ kind: "outage", of: "blackout", from, at: from + 1000, nodes: ["switch"] });
}

const isViewer = ({ client }: { client: string }) => client.startsWith("viewer");

export const DOCTORED: Record<string, Record<string, Doctor>> = {
  votes: {
    "a final that is one point short": (record) =>
      Object.assign(some([...record.finals.values()][0]).hosts[0], {
        points: ([...record.finals.values()][0].hosts[0].points ?? 0) - 1,
      }),
    "a final with a vote that nobody was told is saved": each("verdict", (answer) =>
      Object.assign(answer, { verdict: "closed" }),
    ),
  },
  verdicts: {
    "closed before the close": set("verdict", { verdict: "closed" }),
    "unknown_battle for a valid vote": set("verdict", { verdict: "unknown_battle" }),
    "full for a valid vote": set("verdict", { verdict: "full" }),
    "unknown_host for a valid vote": answerWith(
      "unknown_host",
      ({ host, answer }) => host === 1 && answer?.verdict === "counted",
    ),
    "unknown_host for a vote that then counts for the removed host": (record) => {
      const refused = ({ answer }: Attempt) => answer?.verdict === "unknown_host";
      const { first } = some(votesOf(record).find(({ first, saved }) => refused(first) && !saved));
      const [ballot, at] = [-1, some(first.answer).at + 1];
      record.entries.push({ ...first, ballot }, { kind: "verdict", at, ballot, verdict: "counted", host: first.host });
    },
    "a new vote that counts for a removed host": each(
      "verdict",
      (answer, record) =>
        Object.assign(answer, {
          verdict: "counted",
          host: record.all("vote").find(({ ballot }) => ballot === answer.ballot)?.host,
        }),
      ({ verdict }) => verdict === "unknown_host",
    ),
    ...Object.fromEntries(
      ["closed", "expired"].map((verdict) => [
        `${verdict} for a gift that counted, three minutes after the close`,
        (record: History) => {
          const { counted } = some(votesOf(record).find(({ counted }) => counted && counted.gift > 1));
          const [ballot, at] = [-1, some(record.entries.at(-1)).at + 180_000];
          record.entries.push({ ...some(counted), ballot, at }, { kind: "verdict", at, ballot, verdict, host: 255 });
        },
      ]),
    ),
    "a vote with no answer": (record) => drop(record, record.all("verdict")[0]),
  },
  first_choice: {
    "a repeat that counts for another host": set(
      "verdict",
      { host: 5 },
      ({ verdict }) => verdict === "already_counted",
    ),
    "a repeat that counts again": each(
      "verdict",
      (answer) => Object.assign(answer, { verdict: "counted" }),
      ({ verdict }) => verdict === "already_counted",
    ),
  },
  gift_points: {
    "a repeat that is told its own points": (record) => {
      for (const { answer, gift } of votesOf(record).flatMap(({ attempts }) => attempts))
        Object.assign(some(answer), { points: gift || 1 });
    },
  },
  timely_votes: {
    "a vote in the last second that is closed": answerWith("closed", inLastSecond),
    "the same, with an end call between the close and its answer": loseVoteBehind(({ battle }, at) => ({
      kind: "ending",
      at,
      battle,
      how: "end",
      next: null,
    })),
    "the same, with its viewer's link in trouble only after the close": loseVoteBehind(({ via }, at) => ({
      kind: "trouble",
      at,
      from: at - 1,
      client: via,
      how: "dark",
    })),
    "the same, with its viewer's link in trouble only after a healthy edge had read it": loseVoteBehind(
      ({ via, at }) => ({
        kind: "trouble",
        at: at + 1200,
        from: at + 1100,
        client: via,
        how: "dark",
      }),
    ),
    "the same, with five of its edges struck": (record) => {
      const { first } = some(votesOf(record).findLast((vote) => inLastSecond(vote.first)));
      Object.assign(some(first.answer), { verdict: "closed" });
      for (let edge = 0; edge < 5; edge++) addFault(record, `edge${edge}`, "kill", first.at, first.at + 1);
    },
    "the same, in an exact result that an outage made 60 s late": (record) => {
      answerWith("closed", inLastSecond)(record);
      each("answer", ({ body }) => Object.assign(body, { created_ms: body.created_ms - 61_000 }))(record);
      const [from, at] = [record.plan.at - 61_000, some(record.entries.at(-1)).at];
      addFault(record, "tally9", "kill", from, at);
      record.entries.push({ kind: "outage", of: "tally", from, at, nodes: ["tally9"] });
    },
    "the same, at a close that is 60 s late for no spell": (record) => {
      answerWith("closed", inLastSecond)(record);
      each("answer", ({ body }) => Object.assign(body, { created_ms: body.created_ms - 61_000 }))(record);
    },
  },
  outcome: {
    "a result that is forced, though its close was on time": each(
      "answer",
      ({ body }) => Object.assign(body, { outcome: "forced" }),
      ({ body }) => body.outcome === "exact",
    ),
  },
  time_left: {
    "a countdown that stays while the stage goes on": each(
      "vote",
      (vote) => Object.assign(vote, { countdownMs: 2000 }),
      ({ countdownMs }) => countdownMs === 0,
    ),
  },
  late_votes: {
    "a vote after the close that counts": answerWith("counted", ({ answer }) => answer?.verdict === "closed"),
  },
  countdown: {
    "a countdown that starts short": each("content", ({ cut }) => cut.countdown--),
    "a clock that runs while it says that it stands": each("content", ({ cut }) =>
      Object.assign(cut, { flags: Flag.clockStopped }),
    ),
  },
  close_time: {
    "a close with no grace": each("answer", ({ body }) => Object.assign(body, { closed_ms: body.created_ms + 5000 })),
    "a grace of 6 s": each("answer", ({ body }) => Object.assign(body, { grace_s: 6 })),
    "a close with no spell that is 1.1 s late": closeLateBy(100, calm),
    "a close that is later than its spells allow": closeLateBy(100, troubled),
    "a close that a member's fault delays, though no vote or cut waited": (record) => {
      const { battle, at } = some(calm([...timedCloses(record).values()]));
      closeLateBy(100, calm)(record);
      addFault(record, "stage9", "pause", at - 1, at);
      removeHitches(record, battle);
    },
    "a close that waits for one broken link, while votes take 0.2 s": (record) => {
      const { battle, at } = some(calm([...timedCloses(record).values()]));
      closeLateBy(100, calm)(record);
      addFault(record, "stage9", "half cut", at - 9000, at);
      for (const { first } of votesOf(record))
        if (first.battle === battle) some(first.answer).at = Math.max(some(first.answer).at, first.at + 200);
    },
    "a close that waits for a relay which failed long before zero": (record) => {
      const { at } = some(calm([...timedCloses(record).values()]));
      closeLateBy(100, calm)(record);
      addFault(record, "relay9", "kill", at - 9000, at);
    },
    "a close that waits for a door, with no loss before it": (record) => {
      const { at } = some(calm([...timedCloses(record).values()]));
      const { client, link } = record.all("connected")[0];
      closeLateBy(100, calm)(record);
      record.entries.push({ kind: "goodbye", at: at - 500, client, link, code: "overloaded", edges: [], unknown: [] });
    },
    "a close that is over 65 s late": (record) => {
      const { battle, at, lateMs } = some(troubled([...timedCloses(record).values()]));
      for (const { body } of record.all("answer")) if (body.id === battle) body.created_ms -= 65_100 - lateMs;
      addFault(record, "tally9", "kill", at - 70_000, at);
      record.entries.push({ kind: "outage", of: "tally", from: at - 70_000, at, nodes: ["tally9"] });
    },
    "a close that is dated before a cut that still takes votes": each("content", ({ cut }) =>
      Object.assign(cut, { phase: Phase.voting }),
    ),
    "a close call that waits": set("answer", { call: "close" }),
  },
  cut_time: {
    "a cut that claims to be older": each("content", ({ cut }) => Object.assign(cut, { cutMs: cut.cutMs - 1500 })),
    "a cut that claims to be newer": each("content", ({ cut }) => Object.assign(cut, { cutMs: cut.cutMs + 1500 })),
  },
  final_fixed: {
    "a final that changes": (record) =>
      some(record.all("answer").findLast(({ call }) => call === "read")).body.hosts.pop(),
    "a result picture with other counts": each(
      "content",
      ({ cut }) => cut.counts[0]--,
      ({ cut }) => cut.phase === Phase.result,
    ),
  },
  bar_monotonic: {
    "a bar that falls": (record) =>
      some(record.all("content").findLast(({ cut }) => cut.counts[0] > 0)).cut.counts.fill(0),
    "a bar ahead of the votes": each("vote", (vote) => Object.assign(vote, { at: vote.at + 3000 })),
  },
  bar_fresh: {
    "a bar 3.1 s late": shift("verdict", -3100),
    "a run that stays 4 s behind after an outage": (record) => {
      const { to } = some(record.interruptions[0]);
      shift("segment", 4000, ({ at }) => at > to)(record);
    },
  },
  no_majority: {
    "a picture that stops with the tally": each("content", (content) =>
      Object.assign(content, { at: content.at + 6000 }),
    ),
    "a picture that falls 1 s behind": slowWithTheTally(1000),
    "an acknowledgement with no majority": each("outage", (outage) => Object.assign(outage, { at: outage.at + 5000 })),
    "a clock that runs on with the bar frozen": each("content", ({ cut }) =>
      Object.assign(cut, { flags: cut.flags & ~Flag.clockStopped }),
    ),
    "a frozen bar that does not say so": each("content", ({ cut }) =>
      Object.assign(cut, { flags: cut.flags & ~Flag.stale }),
    ),
  },
  gapless: {
    "a missing segment": (record) =>
      drop(record, some(delivered(record).find((d, i, all) => d.before && all[i + 1]?.before)).entry),
    "a run that starts with a bridge": (record) =>
      Object.assign(delivered(record)[0].content.layout, { focus: Focus.bridge }),
    "a repeated segment": (record) => repeat(record, middle(record.all("segment"))),
  },
  chains: {
    "a chained segment after a plain one": (record) =>
      Object.assign(
        some(delivered(record).find(({ content }) => content.chained && content.cut.index % 8 > 0)?.before),
        { chained: false },
      ),
  },
  resume: {
    "a resumed run that skips": (record) => some(delivered(record).find(({ resumed }) => resumed)).content.cut.index++,
  },
  auto_size: {
    "an automatic size that starts high": each("content", ({ layout }) => Object.assign(layout, { size: 3 })),
  },
  terms: {
    "a run with no terms": each("terms", (terms, record) => drop(record, terms)),
    "a silence of 2 s to bear": set("terms", { silenceMs: 2000 }),
    "a silence that grows to 1.41 s, though nothing held up a round trip": (record) => {
      const isLater = ({ link, at }: Entry<"terms">) =>
        record.all("terms").some((first) => first.link === link && first.at < at);
      set("terms", { silenceMs: 1410 }, isLater)(record);
      for (const cause of [...record.all("stall"), ...record.all("fault")]) drop(record, cause);
    },
    "a Goodbye that names a stranger": set("goodbye", { unknown: ["http://elsewhere"] }),
  },
  bridge_cause: {
    "a bridge for a viewer whom nothing held up": bridgeOfAge(1600),
    "the same, while a mixer of other battles is dead": (record) => {
      const { entry } = some(delivered(record).find(({ before }) => before));
      bridgeOfAge(1600)(record);
      for (const creating of record.all("creating")) creating.at -= 5000;
      addFault(record, "mixer9", "kill", entry.at - 1000, entry.at);
      Object.assign(some(record.entries.findLast(({ kind }) => kind === "fault")), { served: [] });
    },
    "a bridge for a cut under a second old": (record) => {
      const { entry, content } = some(delivered(record).find((delivery) => isBridge(delivery.content)));
      entry.at = content.cut.cutMs + 900;
    },
  },
  bridge_picture: {
    "a bridge with a host's picture": (record) =>
      some(record.all("content").find(isBridge)).frames[0].tiles.push(record.all("content")[0].frames[0].tiles[0]),
    "a bridge with another cut's checksum": (record) => some(record.all("content").find(isBridge)).cutChecksum++,
    "a bridge of a tenth of its rung": each("content", (content) => Object.assign(content, { bytes: 2000 }), isBridge),
  },
  bridge_identical: { "a mixer with another bridge": set("copy", { hash: "other" }, isBridge) },
  back_to_live: {
    "a viewer who waits for its dead edge to return": holdUpAfter(4500, (record, edge, from) =>
      addFault(record, edge, "kill", from, from + 4400),
    ),
    "a viewer who waits for one dead mixer": holdUpAfter(4500, (record, _, from) =>
      addFault(record, "mixer9", "kill", from, from + 4400),
    ),
    "a viewer who is back 4.5 s after a blackout, and is not one in a hundred": holdUpAfter(5500, addBlackout),
    "a viewer who is back 4 s later": (record) => {
      const { client, at: to } = some(record.all("trouble")[0]);
      shift("segment", 4000, (segment) => segment.client === client && segment.at > to)(record);
      dropStalls(record, to, to + 8000);
    },
  },
  vote_limit: {
    "a token whose limit starts afresh on each connection": floodWith({ points: 4096 }),
    "a resend that gets no true answer": floodWith({ resentAnswers: ["none"] }),
  },
  authority: {
    "a refusal from old knowledge": set("inquiry", { got: "unknown_host" }, ({ restored }) => !restored),
    "an edge that never learns": set("inquiry", { got: "unavailable" }, ({ restored }) => restored),
  },
  starved: {
    "a picture that waits for the starved node": starveOf("segment"),
    "votes that wait for it": starveOf("verdict"),
    "feeds that wait for it": starveOf("chunkAnswer"),
  },
  apart: {
    "answers that are 0.4 s slower in every battle": shift("verdict", 400),
    "finals that wait for another cell": (record) => shift("answer", 4000 + record.stalledMs(0, Infinity))(record),
  },
  join: {
    "an answer after 2 s": each("join", (join) => Object.assign(join, { at: join.at - 3000 })),
    "the same, after a moment's darkness": each("join", (join, record) => {
      join.at -= 3000;
      record.entries.push({ kind: "trouble", client: join.client, how: "dark", from: join.at - 501, at: join.at - 1 });
    }),
  },
  run_end: {
    "a run that the system ends": set("runEnded", { code: "out_of_window" }),
    "an end before the last segment": each("content", ({ cut }) => Object.assign(cut, { flags: 0 })),
  },
  hold: {
    "an edge that goes on talking with the fleet gone": each("fault", (fault) =>
      Object.assign(fault, { node: "edge0", action: "isolate" }),
    ),
    "a healthy edge that falls silent": (record) => {
      const { client, link, at } = delivered(record)[0].entry;
      record.entries.push({ kind: "silence", client, link, at, heardAt: at - 5000, limitMs: 800 });
    },
    "the same, while a stage cell of other battles is slow": (record) => {
      const { client, link, at } = delivered(record)[0].entry;
      for (const creating of record.all("creating")) creating.at -= 10_000;
      record.entries.push(
        { kind: "silence", client, link, at, heardAt: at - 5000, limitMs: 800 },
        { kind: "fault", at: at - 5000, node: "stage9", action: "slow", served: [] },
      );
    },
  },
  switch: {
    "a switch that takes over 2 s": shift("tap", -2000),
    "one that takes 3 s after the viewer's own stall": each(
      "tap",
      (tap, record) => {
        tap.at -= 3001;
        dropStalls(record, tap.at, tap.at + 5000);
        record.entries.push({ kind: "trouble", client: tap.client, how: "stalled", from: tap.at, at: tap.at + 1 });
      },
      (tap) => tap.tap % 50 === 1,
    ),
    "a tap that its viewer refuses while a repaired edge is not yet ready": (record) => {
      const answer = some(record.all("switched").find(taken));
      const edge = some(record.edgeOf(answer.link));
      Object.assign(answer, { kind: "gaveUp", link: undefined });
      addFault(record, edge, "kill", answer.at - 9000, answer.at - 8000, answer.at + 1000);
    },
    "a slow switch long after a blackout": (record) => {
      const [tap] = record.all("tap");
      tap.at -= 5000;
      addBlackout(record, "", tap.at - 5200);
    },
    "taps that a healthy edge ignores": each("switched", (answer) =>
      Object.assign(answer, { kind: "gaveUp", link: undefined }),
    ),
  },
  switch_effect: {
    "a switch to another layout": each("switch", (sent) => Object.assign(sent, { layout: { focus: 36, size: 0 } })),
  },
  switch_answers: {
    "two answers": (record) => repeat(record, record.all("switched").find(taken)),
    "no answer": each("switched", (answer, record) => drop(record, answer), taken),
  },
  identical: { "a mixer with other bytes": set("copy", { hash: "other" }, (copy) => !isBridge(copy)) },
  one_timeline: {
    "layouts with different cuts": each("content", ({ cut, layout }) => Object.assign(cut, { cutMs: layout.size })),
  },
  frames: {
    "a frame of another layout": (record) => middle(record.all("content")).frames[0].layout.focus++,
    "a bad checksum": (record) => Object.assign(middle(record.all("content")).frames[0], { intact: false }),
    "another host in a tile": (record) => firstTile(record, Tile.live).host++,
  },
  tiles: {
    "a frame that no host sent": (record) => Object.assign(firstTile(record, Tile.live), { source: "1/1" }),
    "chunks out of order": each("chunk", (chunk) => Object.assign(chunk, { at: -chunk.at })),
  },
  chunk_answers: {
    "a damaged chunk that is saved": set("chunkAnswer", { code: "ok" }, ({ code }) => code === "bad_chunk"),
  },
  displaced: {
    "a displaced feed in the picture": each("chunk", (chunk) => Object.assign(chunk, { flaw: "displaced" })),
  },
  bitrate: {
    "a fifth more than the bitrate": each("segment", (entry, record) => {
      const received = record.links.get(entry.link)?.findLast(({ kind, at }) => kind === "received" && at <= entry.at);
      Object.assign(some(received), { bytes: 1.2 * 500 * record.bytesPerMs(record.content(entry.hash)) });
    }),
    "a burst over a second after a blackout's backlog": (record) => {
      const { link, at } = delivered(record)[0].entry;
      addFault(record, "switch", "cut", at - 20_000, at - 1);
      record.entries.push({ kind: "outage", of: "blackout", from: at - 20_000, at: at - 1, nodes: ["switch"] });
      const later = record
        .all("received")
        .find((each) => each.client === record.links.get(link)?.[0].client && each.at > at + 1100);
      Object.assign(some(later), { bytes: 500_000 });
    },
    "one burst": (record) =>
      Object.assign(middle(record.all("received").filter(isViewer)), {
        bytes: 500_000,
      }),
  },
  segment_size: { "a segment over its cap": set("content", { bytes: 20_000 }) },
  create: {
    "a repeated create that starts afresh": (record) =>
      some(record.all("answer").findLast(({ call }) => call === "create")).body.created_ms++,
  },
  roster: {
    "a blanked host in the picture": (record) => Object.assign(firstTile(record, Tile.blanked), { state: Tile.live }),
    "a change that misses the next cut": each("content", ({ cut }) => cut.version--),
  },
  take_down: {
    "a picture after the take-down": each("answer", ({ body }) => Object.assign(body, { newest_index: 0 })),
  },
  probes: { "bad input that is accepted": set("probe", { got: "200" }) },
  webhook: {
    "a wrong signature": set("webhook", { signature: "v1=00" }),
    "a failed post that is not repeated": each(
      "webhook",
      (post, record) => drop(record, post),
      ({ accepted }) => accepted,
    ),
  },
  restart: {
    "a result that a restart changes": each(
      "answer",
      ({ body }) => body.hosts.pop(),
      ({ call }) => call === "read after restart",
    ),
  },
  progress: { "a node that never returns": set("ready", { ready: false }) },
  drain_edge: {
    "a drained edge that keeps its viewers": each("edit", (edit) => Object.assign(edit, { at: edit.at - 8000 })),
    "a drained edge that takes viewers": each("edit", (edit, record) =>
      Object.assign(edit, { nodes: record.all("connected").map(({ edge }) => edge) }),
    ),
  },
  drain_cell: {
    "a new battle in a drained stage cell": set("placed", { nodes: ["stage0"] }),
    "new votes in a drained tally cell": set("voting", { nodes: ["tally0"] }),
  },
  match: {
    "a vote that counts in the lobby": set("match", { inLobby: ["counted", "counted"] }),
    "a winner from the losing team": each("match", ({ final }) => Object.assign(final, { winners: ["host0"] })),
    "an extension that counts twice": each("match", ({ final }) => Object.assign(final, { added_s: 8 })),
    "a winner who gave up": each("match", ({ givenUp }) => givenUp.winners.push("host3")),
    "a call that is listed twice": each("match", ({ events }) => events.unshift("banned")),
    "a banner that is lost": each("match", ({ events }) => events.shift()),
    "a rematch without its host": set("match", { feedsRematch: [[], []] }),
  },
  free_votes: {
    "one vote over the limit": each("match", ({ votes }) => {
      for (const vote of votes.filter(({ sub }) => sub === "a").slice(0, 4)) vote.verdicts = ["counted", "counted"];
    }),
    "a banned viewer's vote": each("match", ({ votes }) => some(votes.at(-1)).verdicts.fill("counted")),
  },
  hand_over: {
    "a picture that comes 1.1 s late as a node stops": (record) => {
      const stops = record.all("stopped").filter(({ from }) => !record.harmed("", from - 1000, from + 3000));
      for (const segment of record.all("segment")) {
        if (stops.some(({ from }) => segment.at > from && segment.at < from + 1000)) segment.at += 1100;
      }
    },
  },
  stop: {
    "a node that takes over 10 s": set("stopped", { from: 0 }),
    "a node that the signal kills": set("stopped", { cause: "SIGTERM" }),
    "an edge that exits with no Goodbye": each("lost", (lost) => Object.assign(lost, { cause: "closed connection" })),
  },
  video: {
    "a fragment that is cut short": (record) =>
      Object.assign(record.all("content")[0], { fragment: record.all("content")[0].fragment.slice(0, 400) }),
    "the wrong host in the big tile": each(
      "content",
      ({ layout }) => Object.assign(layout, { focus: 3 - layout.focus }),
      (content) => !isBridge(content),
    ),
    "a wrong timestamp": each("content", ({ cut }) => cut.index++),
  },
  sound: {
    "a segment with no sound": (record) =>
      Object.assign(some(record.all("content").findLast((content) => !isBridge(content))), { sound: "" }),
  },
};
