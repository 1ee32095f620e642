/** When the close and the final came. */
export function checkClose(world, battle) {
  const { T, judge, during, paused, near, faulty } = world;
  const { b, B, last, final, closed, finalSeen, stop, byCall, onTime, late, period } = battle;
  if (!byCall && final) {
    judge("no timed close is early", late >= -100, () => `${B} ${-late} ms early${near(b.made, closed)}`);
    const spells = during(last.created_ms, closed, 1500, (span) => !span.own),
      allowed = 1000 + spells.reduce((sum, span) => sum + Math.max(span.to, span.ready ?? 0) - span.from + 6500, 0);
    // A start and overtime each wait for a cut, and a close for its sign-off.
    const cuts = period * (Number(!!b.spec.start) + Number(!!last.overtime)),
      due = (o) =>
        onTime -
        ((last.added_s ?? 0) - o.body.added_s) * 1000 -
        (last.overtime && o.body.added_s !== last.added_s ? 5000 : 0),
      awaited = Math.max(0, ...b.ops.filter((o) => o.what === "sign-off").map((o) => o.t1 - due(o)));
    judge(
      "~a close is late only by its spells",
      late <= cuts + Math.min(allowed + awaited, last.overtime ? 130000 : 65000),
      () => `${B} ${late} ms late at ${T(closed)}${near(b.made, closed)}`,
      () => paused(onTime, closed),
    );
    judge("`forced` only after 60 s", last.outcome !== "forced" || late >= 59000, () => `${B} ${late} ms late`);
  }
  if (stop?.status === 200 && byCall)
    judge(
      "~a call's close gives the final at once",
      finalSeen - stop.t1 < 1000,
      () => `${B} ${stop.what} at ${T(stop.t1)}, final at ${T(finalSeen)}`,
      () => faulty(stop.t0, finalSeen),
    );
}
