// Ways to falsify a real record. Each must make the check that it is listed under fail.
import assert from "node:assert/strict";
import { deliveries } from "./checks/runs.ts";
import type { History } from "./history.ts";
import type { Entry, Kind } from "./record.ts";
import { Flag, Phase, Tile } from "./wire.ts";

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
    const { from } = tallyOutage(record);
    for (const content of record.all("content")) if (content.cut.cutMs > from) content.at += ms;
  };

/** An earlier outage has put every viewer 3.5 s behind, and none keeps its edge. This alone breaks no promise. */
export const putBehind: Doctor = (record) => {
  const at = tallyOutage(record).from - 1000;
  const node = "another mixer";
  record.entries.push(
    { kind: "fault", at, node, action: "kill" },
    { kind: "outage", at, from: at, of: "mixer", nodes: [node] },
    { kind: "ready", at: at + 1, node, ready: true },
  );
  for (const content of record.all("content")) content.at += 3500;
  for (const segment of record.all("segment")) drop(record, segment);
};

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
  bar_fresh: { "a bar 3.1 s late": each("verdict", (answer) => Object.assign(answer, { at: answer.at - 3100 })) },
  no_majority: {
    "a picture that stops with the tally": each("content", (content) =>
      Object.assign(content, { at: content.at + 6000 }),
    ),
    "a picture that falls 1 s behind": slowWithTheTally(1000),
    "a backlog that grows by 1 s": (record) => [putBehind(record), slowWithTheTally(1000)(record)],
    "an acknowledgement with no majority": each("outage", (outage) => Object.assign(outage, { at: outage.at + 5000 })),
    "a frozen bar that does not say so": each("content", ({ cut }) =>
      Object.assign(cut, { flags: cut.flags & ~Flag.stale }),
    ),
  },
  gapless: {
    "a missing segment": (record) =>
      drop(record, some(delivered(record).find((d, i, all) => d.before && all[i + 1]?.before)).entry),
    "a repeated segment": (record) => repeat(record, middle(record.all("segment"))),
  },
  resume: {
    "a resumed run that skips": (record) => some(delivered(record).find(({ resumed }) => resumed)).content.cut.index++,
  },
  join: { "an answer after 2 s": each("join", (join) => Object.assign(join, { at: join.at - 3000 })) },
  run_end: {
    "a run that the system ends": set("runEnded", { code: "out_of_window" }),
    "an end before the last segment": each("content", ({ cut }) => Object.assign(cut, { flags: 0 })),
  },
  hold: {
    "an edge that keeps its viewers with the fleet gone": each("fault", (fault) =>
      Object.assign(fault, { node: "edge0", action: "isolate" }),
    ),
    "a healthy edge that falls silent": each("lost", (lost) =>
      Object.assign(lost, { cause: "silent", at: lost.at + 900 }),
    ),
  },
  switch: { "a switch that takes over 2 s": each("tap", (tap) => Object.assign(tap, { at: tap.at - 2000 })) },
  switch_effect: {
    "a switch to another layout": each("switch", (sent) => Object.assign(sent, { layout: { focus: 36, size: 0 } })),
  },
  switch_answers: {
    "two answers": (record) => repeat(record, record.all("switched").find(taken)),
    "no answer": each("switched", (answer, record) => drop(record, answer), taken),
  },
  identical: { "a mixer with other bytes": set("copy", { hash: "other" }) },
  one_timeline: {
    "layouts with different cuts": each("content", ({ cut, layout }) => Object.assign(cut, { cutMs: layout.size })),
  },
  frames: {
    "a frame of another layout": (record) => middle(record.all("content")).frames[1].layout.focus++,
    "a bad checksum": (record) => Object.assign(middle(record.all("content")).frames[1], { intact: false }),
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
    "one burst": (record) =>
      Object.assign(middle(record.all("received").filter(({ client }) => client.startsWith("viewer"))), {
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
  stop: {
    "a node that takes over 10 s": set("stopped", { from: 0 }),
    "a node that the signal kills": set("stopped", { cause: "SIGTERM" }),
    "an edge that exits with no Goodbye": each("lost", (lost) => Object.assign(lost, { cause: "closed" })),
  },
  busy: {
    "an edge that never says so": each("busy", (busy, record) => drop(record, busy)),
    "two for one segment": (record) => repeat(record, record.all("busy")[0]),
  },
  busy_ends: {
    "a jam that never ends": (record) =>
      record
        .all("segment")
        .map((segment) => record.entries.splice(record.entries.indexOf(segment), 0, { ...segment, kind: "busy" })),
  },
  busy_answers: {
    "answers that are held 1 s longer": each("verdict", (answer) => Object.assign(answer, { at: answer.at + 1000 })),
    "answers that are withheld behind a vote from the end of a loss": (record) => {
      const { at: healed, node } = some(record.all("healed")[0]);
      const since = record.all("sent").filter(({ at, link }) => at > healed - 1000 && record.edgeOf(link) === node);
      const links = new Set(since.filter(({ at }) => at < healed).map(({ link }) => link));
      const held = new Set(since.filter(({ link }) => links.has(link)).flatMap(({ ballots }) => ballots));
      for (const answer of record.all("verdict")) {
        if (held.has(answer.ballot)) answer.at = Math.max(answer.at, healed + 8000);
      }
    },
  },
  video: {
    "a fragment that is cut short": (record) =>
      Object.assign(record.all("content")[0], { fragment: record.all("content")[0].fragment.slice(0, 400) }),
    "the wrong host in the big tile": each("content", ({ layout }) =>
      Object.assign(layout, { focus: 3 - layout.focus }),
    ),
    "a wrong timestamp": each("content", ({ cut }) => cut.index++),
  },
};
