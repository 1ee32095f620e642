// Judges a record. `node check.mjs RECORD` judges a kept one again.
// A check that begins with "~" has a time limit, and is judged only where no fault of the record, and no pause of the client, excuses it.
import fs from "node:fs";
import v8 from "node:v8";
import { checkBattle } from "./checks/battle.mjs";
import { checkCalls } from "./checks/calls.mjs";
import { checkClose } from "./checks/close.mjs";
import { group, PARTIAL } from "./checks/common.mjs";
import { checkMatch } from "./checks/match.mjs";
import { checkRegions } from "./checks/regions.mjs";
import { checkSegments } from "./checks/segments.mjs";
import { checkViewers } from "./checks/viewers.mjs";
import { checkVotes } from "./checks/votes.mjs";

const STATUS = {
  malformed: 400,
  unauthorized: 401,
  forbidden: 403,
  unknown_battle: 404,
  unknown_layout: 404,
  unknown_host: 404,
  conflict: 409,
  too_large: 413,
  rate_limited: 429,
  overloaded: 503,
  unavailable: 503,
  timeout: 504,
  out_of_window: 410,
  ended: 410,
  unsupported: 400,
  not_found: 404,
  taken_down: 410,
  draining: 503,
  precondition_failed: 412,
  precondition_required: 428,
};

export function check(rec, quiet = false) {
  const results = new Map(),
    T = (t) => ((t - rec.start) / 1000).toFixed(2),
    S = rec.segments;
  const judge = (name, holds, say, excused) => {
    const r = results.get(name) ?? results.set(name, { checked: 0, excused: 0, broken: 0, cases: [] }).get(name);
    r.checked++;
    if (holds) return;
    if (excused?.()) r.excused++;
    else if (++r.broken <= Number(process.env.SHOW ?? 4)) r.cases.push(say());
  };
  const during = (from, to, after, test = () => true) =>
    rec.spans.filter(
      (span) => span.from <= to && Math.max(span.to, span.whole ? (span.ready ?? 0) : 0) + after >= from && test(span),
    );
  const paused = (from, to) => rec.pauses.some(([a, b]) => a <= to + 100 && b >= from - 100);
  const describe = (span) =>
    `${span.kind} ${span.on.length > 8 ? `${span.on.length} nodes` : span.on}${span.others ? ` from ${span.roles ?? span.others[0]}..` : ""}${/lossy/.test(span.kind) ? ` ${span.percent ?? 20}%` : ""} ${T(span.from)}-${T(span.to)}${span.whole ? " WHOLE" : ""}`;
  const near = (from, to = from) =>
    ` [${during(from, to, 4000, (span) => !span.own)
      .map(describe)
      .join("; ")}]`;
  const faulty = (from, to, after = 3000) =>
    paused(from, to) || during(from, to, after, (span) => !span.own).length > 0;
  const harsh = (from, to, after = 10000) =>
    paused(from, to) || during(from, to, after, (span) => span.whole || PARTIAL.includes(span.kind)).length > 0;
  const own = (name, from, to) => during(from, to, 5000, (span) => span.own && span.on.includes(name)).length > 0;
  const trip = rec.roundTripMs ?? 0,
    tallies = new Set(rec.nodes.filter((node) => node.role === "tally").map((node) => node.cell)).size;
  const noTally = rec.spans.filter((span) => span.noTally && tallies === 1);
  const keepMs = 1000 * (rec.settings.keep_vote_ids_s ?? 120),
    windowMs = 1000 * (rec.settings.cut_window_s ?? 15);
  const votesOf = group(rec.votes, (v) => v.b),
    callsOf = group(rec.calls, (c) => c.b),
    segmentsOf = group(S, (s) => s.b),
    postsOf = group(rec.posts, (p) => p.body.id);
  const world = {
    rec,
    T,
    S,
    judge,
    during,
    paused,
    near,
    faulty,
    harsh,
    own,
    trip,
    noTally,
    keepMs,
    windowMs,
    callsOf,
  };
  const outcomes = {};

  judge("no node exits by itself", !rec.crashes.length, () => JSON.stringify(rec.crashes));
  judge("every node is ready after the faults", !rec.unready.length, () => rec.unready.join("; "));
  judge("(the harness had no error)", !rec.notes.length, () => rec.notes[0]);
  const seen = Object.entries(rec.seen ?? {});
  for (const [name, count] of seen) judge("(the case has shown what it is for)", count > 0, () => name);
  for (const c of rec.calls)
    if (c.status >= 400 && !(rec.proxy && !c.error))
      judge("an error has its tabled status", STATUS[c.error] === c.status && typeof c.message === "string", () =>
        JSON.stringify(c),
      );
  for (const [from, to, url] of rec.bulkWaits)
    judge(
      "~V11 Hold each second while a batch waits",
      to - from < 1400,
      () => `${url} ${T(from)}-${T(to)}`,
      () => faulty(from, to, 1500),
    );

  for (const [n, b] of rec.battles.entries()) {
    if (!b.made) continue;
    const B = `b${n} ${b.id}`,
      votes = votesOf.get(n) ?? [],
      calls = callsOf.get(n) ?? [],
      segments = segmentsOf.get(n) ?? [],
      posts = postsOf.get(b.id) ?? [],
      period = b.spec.media.segment_ms;
    const reads = calls.filter((c) => c.view !== undefined).map((c) => ({ ...c, v: rec.views[c.view] })),
      trusted = reads.filter((c) => c.platform);
    const last = trusted.reduce((a, c) => (c.v.version >= a.version ? c.v : a), trusted[0].v),
      final = last.outcome !== "pending" && last.outcome !== "lost" ? last : null,
      closed = last.closed_ms ?? Infinity;
    const finalSeen = Math.min(
      ...reads.filter((c) => c.v.outcome !== "pending").map((c) => c.t1),
      ...posts.filter((p) => p.path === "/final").map((p) => p.t),
    );
    const op = (...whats) => b.ops.find((o) => whats.includes(o.what)),
      stop = b.ops.filter((o) => ["close", "end", "take-down"].includes(o.what)).sort((x, y) => x.t0 - y.t0)[0],
      byCall = stop && stop.t0 <= closed + 5;
    outcomes[last.outcome] = (outcomes[last.outcome] ?? 0) + 1;
    b.last = last;
    const began = last.started_ms ?? last.created_ms,
      countdownMs = Math.ceil(((b.spec.voting_s + (last.added_s ?? 0)) * 1000) / period) * period,
      onTime = began + countdownMs + (last.overtime ? 10000 : 5000),
      late = closed - onTime;
    const battle = {
      n,
      b,
      B,
      votes,
      calls,
      segments,
      posts,
      period,
      reads,
      trusted,
      last,
      final,
      closed,
      finalSeen,
      op,
      stop,
      byCall,
      onTime,
      late,
    };
    const versions = checkBattle(world, battle);
    checkCalls(world, battle);
    const points = checkVotes(world, battle);
    checkClose(world, battle);
    checkMatch(world, battle);
    checkSegments(world, battle, { versions, ...points });
  }

  checkViewers(world);
  checkRegions(world);

  const rows = [...results].sort(([a], [b]) =>
      a.replace("~", "").localeCompare(b.replace("~", ""), "en", { numeric: true }),
    ),
    broken = rows.filter(([, r]) => r.broken);
  if (process.env.KEEP && !quiet) fs.writeFileSync(`${process.env.KEEP}/counts.json`, JSON.stringify(rows));
  if (quiet) return broken.map(([name]) => name);
  if (process.env.ALL)
    for (const [name, r] of rows)
      console.log(`${name}: ${r.checked} checked, ${r.excused} excused, ${r.broken} broken`);
  for (const [name, r] of broken)
    console.log(
      `BROKEN ${name}: ${r.broken} of ${r.checked}\n${r.cases.map((text) => `    ${text.slice(0, 900)}`).join("\n")}`,
    );
  console.log(
    `${rec.name} seed ${rec.seed}: ${broken.length} checks broken. ${JSON.stringify(outcomes)}, ${rec.votes.length} votes, ${rec.viewers.length} viewers, ${S.length} distinct segments, ` +
      `${rec.spans.length} faults, ${rec.spills} spills${seen.map(([name, count]) => `, ${count} ${name}`).join("")}; the client paused ${rec.pauses.length} times, for ${Math.max(0, ...rec.pauses.map(([a, b]) => b - a))} ms at most`,
  );
  return !broken.length;
}

if (import.meta.filename === process.argv[1])
  process.exit(check(v8.deserialize(fs.readFileSync(process.argv[2]))) ? 0 : 1);
