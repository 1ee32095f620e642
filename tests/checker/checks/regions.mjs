import { isBridge } from "./common.mjs";

/** Whether a region's fault lies between a client in one region and a battle in another, or the same. */
export const parts = (span, client, battle) =>
  span.region && [client, battle].includes(span.region) && (span.kind !== "isolation" || client !== battle);

/** A region's trouble stays there. */
export function checkRegions({ rec, T, S, judge, paused, near }) {
  const viewers = new Map(rec.viewers.map((viewer) => [viewer.name, viewer]));
  for (const span of rec.spans.filter((span) => span.region)) {
    const spared = (viewer, b) => !rec.spans.some((s) => s.from <= span.to && parts(s, viewer.region, b.region)),
      meets = (from, to) => to >= span.from && from <= span.to + 10000,
      excused = (from, to) => () =>
        paused(from, to) || rec.spans.some((s) => !s.region && s.from <= to && s.to + 3000 >= from);
    for (const viewer of rec.viewers)
      for (const run of viewer.runs.filter((run) => spared(viewer, rec.battles[run.b]))) {
        const times = run.segments.filter(([, n]) => !isBridge(S[n])).map(([t]) => t);
        for (const [i, t] of times.entries())
          if (meets(times[i - 1], t))
            judge(
              "~pictures go on beside a region's fault",
              t - times[i - 1] <= rec.battles[run.b].spec.media.segment_ms + 1000,
              () => `${viewer.name} in ${viewer.region}, b${run.b}: ${T(times[i - 1])}-${T(t)}${near(t)}`,
              excused(times[i - 1], t),
            );
      }
    for (const v of rec.votes) {
      const [from, to] = [v.tapped, v.answers[0]?.[0]];
      if (
        v.viewer &&
        meets(from, to) &&
        v.answers[0][1] !== "forbidden" &&
        spared(viewers.get(v.viewer), rec.battles[v.b])
      )
        judge(
          "~votes are answered beside a region's fault",
          to - from <= 2000,
          () => `${v.viewer} in ${viewers.get(v.viewer).region}, b${v.b}: ${T(from)}-${T(to)}${near(to)}`,
          excused(from, to),
        );
    }
    const regionAt = (url) => rec.nodes.find((node) => node.url === url).region;
    for (const c of rec.calls) {
      const home = c.path === "battle-ids" ? c.body.region : c.body?.hosts && rec.battles[c.b].region;
      if (home && c.t0 > span.from && c.t1 < span.to && !parts(span, regionAt(c.url), home))
        judge(
          "~battles can be created beside a region's fault",
          c.status === 200,
          () => `${c.path} in ${home} via ${c.url} at ${T(c.t0)}: ${c.status} ${c.message}`,
          excused(c.t0, c.t1),
        );
    }
  }
  for (const b of rec.battles.filter((b) => b.region)) {
    const cell = Buffer.from(b.id, "hex").readUInt16LE(4);
    judge(
      "a battle is in the region asked for",
      rec.nodes.find((node) => node.cell === cell).region === b.region,
      () => b.id,
    );
  }
}
