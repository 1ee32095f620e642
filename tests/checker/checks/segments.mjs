import { group, isBridge, same, seatsOf } from "./common.mjs";

/** Each distinct segment, each fetch and each feed. */
export function checkSegments(world, battle, { versions, sends, acks }) {
  const { rec, T, S, judge, during, near, faulty, noTally, windowMs } = world;
  const { n, b, B, segments, period, last, final, closed, op, onTime } = battle;
  const upTo = (events) => {
    events.sort((x, y) => x[0] - y[0]);
    let sum = 0;
    const sums = events.map((e) => (sum += e[1]));
    return (t) => {
      let lo = 0,
        hi = events.length;
      while (lo < hi) {
        const mid = (lo + hi) >> 1;
        events[mid][0] <= t ? (lo = mid + 1) : (hi = mid);
      }
      return lo ? sums[lo - 1] : 0;
    };
  };
  const sentBy = sends.map(upTo);
  b.ackedBy = acks.map(upTo);
  for (const [key, copies] of group(segments, (s) => `${s.layout}/${s.index}`))
    judge(
      "one (battle, layout, index) has one content",
      copies.length === 1,
      () => `${B} ${key}: ${JSON.stringify(copies)}`,
    );
  // The least and the most segments that the countdown has gained, since not every version was seen.
  const addedBetween = (from, to) => {
    if (from === to) return [0, 0];
    const added = (test) => [...versions.values()].filter(test).map((v) => ((v.added_s ?? 0) * 1000) / period),
      low = (version) => Math.max(0, ...added((v) => v.version <= version)),
      high = (version) => Math.min(...added((v) => v.version >= Math.min(version, last.version)));
    return [Math.max(0, low(to) - high(from)), high(to) - low(from)];
  };
  let before;
  const header = (s) => [s.phase, s.flags, s.cut, s.countdown, s.version, s.seating, s.counts],
    shown = new Map();
  for (const s of segments.toSorted((x, y) => x.index - y.index)) {
    const W = () => `${B} ${JSON.stringify(s)} at ${T(s.cut)}${near(s.cut)}`,
      v = versions.get(s.version),
      rung = b.spec.media.rungs_kbit[s.layout & 3];
    if (before?.index === s.index) judge("all layouts of an index have one header", same(header(before), header(s)), W);
    else if (before) {
      const [least, most] = addedBetween(before.version, s.version),
        gained = s.countdown - before.countdown + (before.flags & 8 ? 0 : 1);
      judge(
        "no count falls",
        before.counts.every((count, i) => count <= s.counts[i]),
        W,
      );
      judge(
        "the countdown, phase and version never go back",
        s.countdown <= before.countdown + most &&
          s.phase >= before.phase &&
          s.version >= before.version &&
          !(before.flags & 2),
        W,
      );
      if (s.index === before.index + 1 && s.phase === 0 && before.countdown > 0)
        judge(
          "the countdown stands exactly after flag 8",
          gained >= least && gained <= most,
          W,
          () => s.cut > onTime + 50000,
        );
    }
    before = s;
    if (s.index === 0)
      judge("the countdown starts at voting_s", s.countdown === Math.ceil((b.spec.voting_s * 1000) / period), W);
    judge("checksums, layout and hosts' frames are right", !s.flaws.length, W);
    judge(
      "no count exceeds the points sent or the final",
      s.counts.every((count, i) => count <= sentBy[i](s.first) && (!final || count <= final.hosts[i].points)),
      W,
    );
    judge(
      "a cut has every vote acknowledged before it",
      s.counts.every((count, i) => count >= b.ackedBy[i](s.cut - 5)),
      W,
    );
    judge(
      "a segment fits its rung",
      (s.size + 4) * 8 <= (isBridge(s) ? (rung < 300 ? 0.24 : 0.08) : 0.95) * rung * period + 16,
      W,
    );
    for (const span of noTally)
      if (s.cut > span.from && s.cut < (span.healing ?? span.to)) {
        judge(
          "without a tally the bar has only earlier votes",
          s.counts.every((count, i) => count <= sentBy[i](span.from + 300)),
          W,
        );
        if (s.phase === 0 && s.cut > span.from + 1500 && s.cut - Math.max(span.from, last.created_ms) < 50000)
          judge(
            last.created_ms > span.from && s.cut < last.created_ms + 1100
              ? "a battle made in a tally outage starts with its clock stopped"
              : "the clock stops without a tally",
            s.flags & 8,
            W,
          );
      }
    if ((s.flags & 72) === 8) judge("~the clock stops only after a fault", faulty(s.cut - 1000, s.cut), W);
    if (s.phase === 2 && final)
      judge(
        "result segments carry the final",
        s.counts.every((count, i) => count === final.hosts[i].points) &&
          (s.flags & 52) === ({ capped: 16, forced: 32 }[last.outcome] ?? 0),
        W,
      );
    if (s.phase === 0) judge("no voting segment after the close", s.cut <= closed + 100, W);
    if (v)
      judge(
        "the seating is that of the version",
        same(
          s.seating,
          [0, 1, 2, 3, 4, 5].map((seat) => v.hosts.find((h) => h.seat === seat)?.number ?? 255),
        ),
        W,
      );
    const down = op("take-down");
    if (down?.status === 200 && last.taken_down) judge("no cut after a take-down", s.cut <= down.t1 + 2, W);
    if (s.flags & 2 && !op("end"))
      judge("a battle ends result_s after its final", s.cut >= closed + b.spec.result_s * 1000 - period - 100, W, () =>
        faulty(closed - 2000, s.cut),
      );
    if (isBridge(s) || !s.tiles) continue;
    const seated = [0, 1, 2, 3, 4, 5].filter((seat) => s.seating[seat] !== 255),
      most = Math.max(...seated.map((seat) => s.counts[s.seating[seat]]));
    const big =
      s.layout >> 8 === 37
        ? seated.filter((seat) => s.counts[s.seating[seat]] === most).slice(0, 1)
        : seatsOf(s.layout >> 8);
    judge(
      s.layout >> 8 === 37 ? "`leader` shows the leader" : "each tile has the right host and bar",
      same(
        s.tiles.map((t) => [t[0], t[1], t[4]]),
        [...big, ...seated.filter((seat) => !big.includes(seat))].map((seat) => [
          seat,
          s.seating[seat],
          s.counts[s.seating[seat]] ?? 0,
        ]),
      ),
      W,
    );
    for (const [, host, state, frame] of s.tiles)
      if (host !== 255) {
        if (v) judge("a tile is blank exactly while its host is", (state === 3) === v.hosts[host]?.blanked, W);
        const was = shown.get(host);
        if (state < 2 && was)
          judge(
            "a host's frames never go back within a feed",
            frame >= was.frame || Math.floor(frame / 1e6) !== Math.floor(was.frame / 1e6),
            W,
          );
        if (state === 1 && was)
          judge(
            "a frame is held for 2 s at most",
            (s.index - was.since) * period <= 2000 || Math.floor(frame / 100) !== Math.floor(was.frame / 100),
            W,
          );
        if (state < 2)
          shown.set(host, {
            frame,
            since: Math.floor(frame / 100) === Math.floor(was?.frame / 100) ? was.since : s.index,
          });
      }
  }
  const cuts = new Map(segments.map((s) => [s.index, s.cut]));
  for (const f of rec.fetches)
    if (f.b === n && f.status) {
      if (f.s !== undefined)
        judge(
          "a fetch gives what it asked for",
          S[f.s].layout === f.layout && S[f.s].index === f.index,
          () => `${B} ${JSON.stringify(f)}`,
        );
      if (f.status < 500 && f.error !== "not_found")
        if (f.t1 - (cuts.get(f.index) ?? 0) < windowMs - 500)
          judge(
            "a recent segment can be fetched",
            f.status === 200 || (f.error === "taken_down" && op("take-down")?.t0 <= f.t1),
            () => `${B} ${JSON.stringify(f)} cut ${T(cuts.get(f.index))} at ${T(f.t0)}${near(cuts.get(f.index), f.t1)}`,
            () => during(f.t0 - windowMs, f.t1, 0, (span) => span.whole).length,
          );
      const down = op("take-down");
      if (down?.status === 200 && last.taken_down && f.t0 > down.t1)
        judge(
          "no fetch after a take-down",
          f.status !== 200,
          () => `${B} down ${T(down.t1)}, fetched at ${T(f.t0)}${near(f.t0)}`,
          () => f.t0 < down.t1 + 500,
        );
    }
  for (const feed of rec.feeds)
    if (feed.b === n) {
      const F = () =>
          `${B} host ${feed.host} from ${T(feed.from)} stopped ${feed.stopped && [T(feed.stopped[0]), feed.stopped[1]]}${near(feed.stopped?.[0] ?? feed.to)}`,
        [t, code] = feed.stopped ?? [];
      const left = b.ops.some(
        (o) => ["leave", "remove"].includes(o.what) && o.path.split("/")[2] === b.names[feed.host] && o.t0 <= t,
      );
      const rival = rec.feeds.some(
        (other) => other !== feed && other.b === n && other.host === feed.host && other.from <= t,
      );
      // After a stage's restart, a take-down ends the battle before its lanes have closed.
      const over = t >= closed - 100 || b.ops.some((o) => o.what === "take-down" && o.status === 200 && o.t0 <= t);
      judge(
        "a feed ends for its true reason",
        { ended: over, taken_down: last.taken_down, forbidden: left, displaced: rival }[code],
        F,
      );
      judge("a chunk is answered once", new Set(feed.answers.map((a) => a[1])).size === feed.answers.length, F);
      for (const [at, number, answer] of feed.answers)
        judge(
          "~a chunk is taken",
          answer === "ok",
          () => `${F()} chunk ${number} ${answer} at ${T(at)}`,
          () => faulty(at - 2000, at) || Math.abs(at - t) < 1000,
        );
    }
}
