import { thingOf } from "../util.mjs";

/** The platform's changes: their order, and that each stays. */
export function checkCalls(world, battle) {
  const { rec, T, judge, near } = world;
  const { b, B, calls, segments, trusted } = battle;
  const changes = calls.filter(thingOf);
  for (const c of calls)
    if (c.status) judge("a call with a tag gets no 428", c.status !== 428, () => `${B} ${JSON.stringify(c)}`);
  for (const c of trusted)
    judge("the platform's battle comes with an ETag", c.etag, () => `${B} ${c.method} ${c.path} at ${T(c.t0)}`);
  for (const c of changes)
    if (c.status === 412) {
      // The tag was still the newest at this time. An attempt with no lasting answer can take effect at any.
      // A stored result has the first tag again.
      const since = Math.max(
        ...calls.filter((d) => d.etag === c.tag && rec.views[d.view]?.phase !== "ended").map((d) => d.t0),
      );
      const between = (d) =>
        d !== c &&
        thingOf(d) === thingOf(c) &&
        d.t0 <= c.t1 &&
        (!d.status || d.status >= 500 || (d.status !== 412 && d.etag !== c.tag && d.t1 >= since));
      judge(
        "412 only if its own thing has had a call since the tag",
        changes.some(between) && c.etag !== c.tag,
        () => `${B} ${JSON.stringify(c)}${near(c.t0, c.t1)}`,
      );
    }
  const hostOf = (o, v) => v.hosts.find((h) => h.id === o.path.split("/")[2]);
  const effect = (o, v) => {
    const h = hostOf(o, v),
      closed = !["lobby", "voting"].includes(v.phase);
    return {
      seat: h?.seat != null,
      new: h?.seat != null,
      rename: h?.name === o.body?.name,
      leave: h?.seat === null,
      blank: h?.blanked,
      unblank: !h?.blanked,
      mute: h?.muted,
      unmute: !h?.muted,
      remove: h?.removed && h.seat === null,
      close: closed,
      end: closed && (!o.body || v.next === o.body.next || v.phase === "ended"),
      "take-down": v.taken_down || v.phase === "ended",
      next: v.next === o.body?.next,
      create: true,
      start: v.started_ms > 0,
      extend: v.extensions?.some(({ name }) => o.path.endsWith(`/${name}`)),
      ban: v.banned_viewers > 0 || v.phase === "ended",
      "sign-off": v.signed_off || v.closed_ms || (v.added_s ?? 0) > o.body?.added_s,
    }[o.what];
  };
  const subject = (o) =>
    `${o.path.split("/")[2] ?? o.what}/${{ blank: "b", unblank: "b", mute: "m", unmute: "m" }[o.what] ?? "s"}`;
  for (const o of b.ops) {
    judge(
      "every call gets a lasting answer",
      o.status > 0 && o.status < 500 && o.status !== 412,
      () => `${B} ${o.what} at ${T(o.t0)}: ${o.error}`,
    );
    const later = b.ops.find((p) => p.t0 >= o.t1 && p !== o && subject(p) === subject(o));
    if (o.status === 409 && ["new", "seat"].includes(o.what))
      for (const c of trusted)
        if (c.t0 > o.t1 && c.t1 < (later?.t0 ?? Infinity))
          judge(
            "a refused seating takes no effect later",
            !effect(o, c.v),
            () => `${B} ${o.path} refused at ${T(o.t1)}, seated by ${T(c.t1)}${near(o.t0, c.t1)}`,
          );
    if (o.status !== 200) continue;
    judge("an answer shows its change", effect(o, rec.views[o.view]), () => `${B} ${o.what} ${o.path} at ${T(o.t1)}`);
    for (const c of trusted)
      if (c.t0 > o.t1 && c.t1 < (later?.t0 ?? Infinity))
        judge(
          "a saved change stays until the next",
          effect(o, c.v),
          () =>
            `${B} ${o.what} ${o.path} answered at ${T(o.t1)}, undone by ${T(c.t1)} v${c.v.version}${near(o.t0, c.t1)}`,
        );
    for (const s of segments)
      if (s.cut > o.t1 + 2)
        judge(
          "a change applies from the next cut",
          s.version >= rec.views[o.view].version,
          () => `${B} ${o.what} at ${T(o.t1)}, index ${s.index}`,
        );
  }
}
