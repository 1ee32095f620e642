import { same } from "./common.mjs";

const voterCounts = (v) => [v.voters, v.unheard_voters, v.unheard_recent_voters];

/** The battle, as calls, posts and lists showed it. Gives its state at each version. */
export function checkBattle(world, battle) {
  const { rec, T, judge, during, near } = world;
  const { period, b, B, calls, posts, reads, trusted, last, final, closed } = battle;
  judge(
    "every battle gets its final and ends",
    final && last.phase === "ended",
    () => `${B} is ${last.phase}, ${last.outcome}`,
  );
  const lasting = (v) => [
    v.created_ms,
    v.closed_ms,
    v.phase,
    v.outcome,
    v.next,
    v.taken_down,
    v.seats_used,
    v.hosts.map((h) => [h.id, h.name, h.room, h.number, h.seat, h.blanked, h.muted, h.removed]),
  ];
  const points = (v) => v.hosts.map((h) => [h.points, h.free_points, h.gift_points]),
    versions = new Map();
  for (const { v, t1, platform } of [...reads, ...posts.map((p) => ({ v: p.body, t1: p.t, platform: true }))]) {
    if (!versions.has(v.version)) versions.set(v.version, v);
    judge(
      "one version is one state",
      same(lasting(v), lasting(versions.get(v.version))),
      () => `${B} v${v.version} at ${T(t1)}: ${JSON.stringify([lasting(v), lasting(versions.get(v.version))])}`,
    );
    judge("a repeated create makes no second battle", v.created_ms === last.created_ms, () => `${B} at ${T(t1)}`);
    judge(
      "a host keeps its number and room",
      v.hosts.every((h, i) => h.number === i && last.hosts[i]?.id === h.id && last.hosts[i].room === h.room),
      () => `${B} at ${T(t1)}`,
    );
    if (v.outcome !== "pending")
      judge(
        "a final never changes",
        v.outcome === last.outcome &&
          v.closed_ms === last.closed_ms &&
          same(voterCounts(v), voterCounts(last)) &&
          same(points(v), points(last).slice(0, v.hosts.length)),
        () => `${B} at ${T(t1)}: ${points(v)} and ${points(last)}`,
      );
    judge(
      "the winners never change, and come with the final",
      same(v.winners, v.outcome === "pending" ? [] : last.winners),
      () => `${B} at ${T(t1)}: ${v.winners} and ${last.winners}`,
    );
    if (platform && v.outcome !== "lost")
      judge(
        "points = free + gift",
        v.hosts.every((h) => h.points === h.free_points + h.gift_points),
        () => `${B} at ${T(t1)}`,
      );
    if (!platform)
      judge(
        "a token sees no platform field",
        !v.reference && !("feeding" in v) && (v.outcome !== "pending" || v.hosts.every((h) => h.points == null)),
        () => JSON.stringify(v),
      );
    if (platform && final)
      judge(
        "no read exceeds the final",
        v.hosts.every((h, i) => h.points <= final.hosts[i].points),
        () => `${B} at ${T(t1)}`,
      );
  }
  if (final) {
    // One call at most lies between the two states that were seen on either side of the close.
    const states = [...versions.values()].sort((x, y) => x.version - y.version),
      after = states.findIndex((v) => v.phase !== "voting");
    const leaders = (v) => {
      const able = final.hosts.filter((_, i) => v.hosts[i]?.removed === false),
        most = Math.max(...able.map((h) => h.points));
      return able.filter((h) => h.points === most).map((h) => h.id);
    };
    judge(
      "the winners have the most points of those who were in it at the close",
      states.slice(Math.max(0, after - 1), after + 1).some((v) => same(leaders(v), final.winners)),
      () => `${B}: ${final.winners} with ${points(final)}`,
    );
  }
  const byEnd = trusted.toSorted((x, y) => x.t1 - y.t1);
  let seen = 0,
    newest = null;
  for (const c of trusted.toSorted((x, y) => x.t0 - y.t0)) {
    for (; seen < byEnd.length && byEnd[seen].t1 < c.t0; seen++)
      if (!(newest?.v.version > byEnd[seen].v.version)) newest = byEnd[seen];
    if (newest)
      judge(
        "the platform reads no older version than it has seen",
        c.v.version >= newest.v.version,
        () =>
          `${B} ${c.method} ${c.path.slice(40)} at ${T(c.t0)}-${T(c.t1)} via ${c.url} gave v${c.v.version} ${c.v.phase}, but v${newest.v.version} ${newest.v.phase} at ${T(newest.t1)}${near(c.t0, c.t1)}`,
      );
  }
  for (const c of calls)
    if (c.t0 > b.made && c.status) {
      const roster = /\/hosts\//.test(c.path) || /votes$/.test(c.path);
      judge(
        "no false unknown_battle or forbidden",
        c.error !== "unknown_battle" && (c.error !== "forbidden" || roster || (!c.platform && /edges$/.test(c.path))),
        () =>
          `${B} ${c.method} ${c.path.slice(40)} at ${T(c.t0)} via ${c.url}: ${c.error} ${c.message}${near(c.t0, c.t1)}`,
      );
      if (c.method === "PUT" && c.path.length === 40)
        judge(
          "a repeated create is no conflict",
          c.status === 200 || c.status >= 500,
          () => `${B} at ${T(c.t0)}: ${c.error}`,
        );
    }
  const finals = posts.filter((p) => p.path === "/final");
  if (final)
    judge(
      "each final is posted",
      finals.some((p) => p.status === 200),
      () => `${B} closed at ${T(closed)}, posts ${finals.map((p) => T(p.t))}`,
      () => finals.length > 2,
    );
  for (const p of posts)
    judge(
      "a post is signed",
      p.signed &&
        p.agent &&
        Math.abs(p.stamp * 1000 - p.t) < 60000 &&
        (p.path !== "/final" || p.body.outcome !== "pending"),
      () => `${B} at ${T(p.t)}`,
    );
  const told = posts.filter((p) => p.path === "/feeds" && p.status === 200),
    live = trusted.filter((c) => c.v.phase === "voting" && c.v.feeding).toSorted((x, y) => x.t1 - y.t1);
  for (const c of live) {
    const lately = live.filter((d) => d.t1 <= c.t1 && d.t1 > c.t1 - 6000),
      post = told.findLast((p) => p.t <= c.t1);
    if (
      lately.length > 15 &&
      lately[0].t1 < c.t1 - 5000 &&
      !during(c.t1 - 6000, c.t1, 0, (span) => span.whole).length &&
      // A change can be over before the next read, so a post of that time is a witness too.
      [...lately.map((d) => d.v), ...(post?.body.newest_index > lately[0].v.newest_index ? [post.body] : [])].every(
        (v) => same(v.feeding, c.v.feeding),
      )
    )
      judge(
        "~feeds_url has heard who feeds",
        same(post?.body.feeding ?? [], c.v.feeding),
        () =>
          `${B} at ${T(c.t1)}: ${c.v.feeding}, last post ${post?.body.feeding} at ${T(post?.t)}${near(c.t1 - 6000, c.t1)}`,
        // A post that the checker has refused comes again with the first cut after 2 s.
        () =>
          rec.posts.some((p) => p.path === "/feeds" && p.status !== 200 && p.t > c.t1 - 2000 - period && p.t <= c.t1),
      );
  }
  const endedSeen = Math.min(...reads.filter((c) => c.v.phase === "ended").map((c) => c.t1)),
    runningSeen = Math.max(...trusted.filter((c) => c.v.phase !== "ended").map((c) => c.t0));
  for (const l of rec.lists) {
    if (l.t0 > b.made && l.t1 < runningSeen)
      judge(
        "the list has each running battle once",
        l.ids.filter((id) => id === b.id).length === 1,
        () => `${B} at ${T(l.t0)}-${T(l.t1)}${near(l.t0, l.t1)}`,
      );
    if (l.t0 > endedSeen)
      judge(
        "the list has no ended battle",
        !l.ids.includes(b.id),
        () => `${B} ended by ${T(endedSeen)}, listed at ${T(l.t0)}-${T(l.t1)}${near(l.t0, l.t1)}`,
      );
  }

  return versions;
}
