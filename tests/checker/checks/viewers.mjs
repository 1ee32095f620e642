import { isBridge, PARTIAL, seatsOf } from "./common.mjs";
import { bansIn } from "./match.mjs";

/** What each viewer got, and when. */
export function checkViewers(world) {
  const { rec, T, S, judge, during, paused, near, faulty, harsh, own, trip, callsOf } = world;
  for (const viewer of rec.viewers) {
    const { name } = viewer;
    for (const run of viewer.runs) {
      const b = rec.battles[run.b],
        R = `${name} b${run.b}`,
        [endAt, code, next] = run.end ?? [];
      let before,
        beforeAt = run.t,
        pictureAt = run.t;
      for (const [t, n] of run.segments) {
        const s = S[n],
          W = () => `${R} index ${s.index} cut ${T(s.cut)} came ${T(t)}${near(s.cut - 1000, t)}`;
        if (before) judge("each segment has the next index", s.index === before.index + 1, W);
        else {
          judge("a join starts with a picture", !isBridge(s), W);
          judge(
            "~a join takes under 1.5 s",
            t - Math.max(run.t, b.made) < 1500 + 5 * trip,
            W,
            () => faulty(run.t, t) || own(name, run.t, t),
          );
        }
        const from = (isBridge(s) || own(name, s.cut, t) ? s.cut : t) - 3000;
        judge(
          "~the bar is at most 3 s old",
          s.counts.every((count, i) => count >= b.ackedBy[i](from - 100)),
          W,
          () => paused(s.cut, t) || during(s.cut, t, 0, (span) => span.kind === "blackout").length,
        );
        if (isBridge(s))
          judge(
            "~a bridge only for an old cut, after a fault",
            t - s.cut > 1000 && (faulty(s.cut - 1000, t, 8000) || own(name, s.cut - 8000, t)),
            W,
            () => harsh(s.cut - 2000, t),
          );
        else {
          // The limit counts from the end of the last fault that the gap overlaps. A minority's failure is an interruption of 2 s at most.
          const causes = during(pictureAt - 2000, t, 0, (span) => !span.own || span.on.includes(name)).map((span) =>
            span.whole || span.own || PARTIAL.includes(span.kind)
              ? Math.max(span.to, span.ready ?? 0) + (span.kind === "blackout" ? 7000 : 0)
              : Math.min(span.to, span.from + 2000),
          );
          const back = Math.max(pictureAt + b.spec.media.segment_ms, b.made, ...causes),
            gap = back - pictureAt,
            was = pictureAt;
          judge(
            "~back to live in time",
            t <= back + 2000 + 5 * trip + gap / (b.spec.media.rungs_kbit[s.layout & 3] < 300 ? 3 : 10) + 100,
            () => `${R} no picture from ${T(was)} to ${T(t)}${near(was, t)}`,
            () => paused(was, t),
          );
          pictureAt = t;
        }
        [before, beforeAt] = [s, t];
      }
      if (!b.made) continue;
      const E = () =>
        `${R} joined ${T(run.t)}, ${run.segments.length} segments, last at ${T(beforeAt)} (index ${before?.index} of ${b.last.newest_index}), end ${run.end && [T(endAt), code, next]}; next ${b.last.next}, down ${b.last.taken_down}${near(beforeAt, endAt)}`;
      if (!run.end) {
        judge("a run ends with its battle", run.left < (b.last.closed_ms ?? Infinity) + 60000, E);
        continue;
      }
      judge(
        "a run ends for its true reason",
        {
          ended: !before || before.flags & 2,
          taken_down: b.last.taken_down,
          unknown_battle: run.t < b.made,
          forbidden: bansIn(rec, b).get(name)?.may <= endAt,
        }[code],
        E,
      );
      if (code === "ended" && before) judge("the end names the next battle", (next ?? null) === b.last.next, E);
    }
    for (const tap of viewer.taps) {
      const b = rec.battles[tap.b],
        P = () =>
          `${name} b${tap.b} tap ${T(tap.t)} ${tap.layout >> 8}.${tap.layout & 255} ${tap.code} ${T(tap.at)}${near(tap.t, tap.at)}`,
        focus = tap.layout >> 8;
      judge(
        "~a tap has its outcome in 2 s",
        tap.at - tap.t <= 2000,
        P,
        () => paused(tap.t, tap.at) || tap.at - tap.t < 2040,
      ); // pauses under 120 ms are not recorded
      if (tap.code === "timeout")
        judge("~a tap times out only after a fault", faulty(tap.t, tap.at, 5000) || own(name, tap.t, tap.at), P);
      if (tap.code === "ok")
        judge(
          "no switch to a bridge or a seat never used",
          focus !== 38 && seatsOf(focus).every((seat) => b.last.seats_used.includes(seat)),
          P,
        );
      if (tap.code === "unknown_layout")
        judge(
          "no false unknown_layout",
          focus === 38 ||
            seatsOf(focus).some(
              (seat) => !callsOf.get(tap.b).some((c) => c.t1 < tap.t && rec.views[c.view]?.seats_used.includes(seat)),
            ),
          P,
        );
    }
    for (const conn of viewer.conns) {
      const asked = new Map(),
        taps = new Map();
      let run, join, heard;
      for (const [t, what, ...f] of conn.events) {
        const W = () =>
          `${name} at ${conn.url} ${T(t)} ${what} ${what === "segment" ? `${S[f[0]].layout >> 8}.${S[f[0]].layout & 255} #${S[f[0]].index}` : f} in ${JSON.stringify(run)}${near(heard ?? t, t)}`;
        if (what === "join") {
          asked.set(f[0], (join = { b: f[1], layout: f[2], next: f[3] }));
          heard ??= t;
        }
        if (what === "leave") heard = join = undefined;
        if (what === "switch") taps.set(f[0], f[1]);
        if (what === "joined") run = { ...asked.get(f[0]), layout: (f[1] & 0xff00) | (asked.get(f[0]).layout & 255) };
        if (what === "ended" || (what === "refused" && asked.get(f[0]) === join)) heard = undefined;
        if (what === "switched") {
          judge("a Switch is answered once", taps.has(f[0]), W);
          if (f[1] === 0) Object.assign(run, { layout: taps.get(f[0]), fresh: true });
          taps.delete(f[0]);
        }
        if ((what === "segment" || what === "hold") && heard) {
          const period = rec.battles[(run ?? join).b].spec?.media.segment_ms ?? 1000,
            from = heard;
          judge(
            "~a segment or Hold comes every duration + 150 ms",
            t - heard <= period + 250 + trip,
            W,
            () => faulty(from, t) || own(name, from, t),
          );
          heard = t;
        }
        if (what !== "segment") continue;
        const s = S[f[0]],
          size = s.layout & 255,
          wanted = run.layout & 255;
        if (run.next !== null) judge("a run goes on at its next index", s.index === run.next, W);
        if (run.fresh) judge("a picture follows an accepted Switch", !isBridge(s), W);
        judge(
          wanted & 128 ? "an automatic size stays within the one asked for" : "a segment has the layout in force",
          (isBridge(s) || s.layout >> 8 === run.layout >> 8) &&
            (wanted & 128 ? (size & 4) === (wanted & 4) && size <= (wanted & 7) : size === wanted),
          W,
        );
        Object.assign(run, { next: s.index + 1, fresh: false });
      }
    }
    // Windows that start at a message, with the highest rung that was in force in them or just before.
    const got = viewer.conns
      .flatMap((conn) =>
        conn.events
          .filter((e) => e[1] === "segment")
          .map(([t, , n]) => [t, rec.battles[S[n].b].spec.media.rungs_kbit[S[n].layout & 3], S[n].size + 4]),
      )
      .sort((x, y) => x[0] - y[0]);
    for (const [i, [from]] of got.entries())
      for (const w of [1000, 3000, 10000]) {
        const inside = got.slice(Math.max(0, i - 1)).filter(([t]) => t < from + w + 1000),
          rate = Math.max(...inside.map((e) => e[1])) / 8,
          largest = Math.max(...inside.map((e) => e[2]));
        const bytes = viewer.bytes.reduce((sum, [t, size]) => (t >= from && t < from + w ? sum + size : sum), 0),
          cap = w >= 10000 ? 1.1 * rate * w : 1.1 * rate * (w + 250) + largest;
        judge(
          `~the bitrate cap, over ${w < 10000 ? "short windows" : "10 s"}`,
          bytes <= cap,
          () => `${name} ${bytes} bytes against ${Math.round(cap)} in ${w} ms from ${T(from)}${near(from, from + w)}`,
          () =>
            paused(from - 500, from + w) ||
            own(name, from, from + w) ||
            during(from, from + w, 7000, (span) =>
              ["blackout", "lossy", "limit", "clients-cut", "door-lossy"].includes(span.kind),
            ).length,
        );
      }
  }
}
