import { group, saved } from "./common.mjs";

const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const bansOf = (b) => b.ops.filter((o) => o.what === "ban").map((o) => ({ ...o, sub: o.path.split("/")[2] }));

/** For each `sub` with a ban in this battle or one that it follows: from when that `may` hold here, and `must`. */
export function bansIn(rec, b) {
  const bans = new Map(),
    names = (o) => o.body?.next === b.id,
    before = rec.battles.find((other) => other.ops.some(names));
  if (before) {
    const named = before.ops.find((o) => names(o) && o.status === 200)?.t1 ?? Infinity;
    for (const [sub, { may, must }] of bansIn(rec, before)) bans.set(sub, { may, must: Math.max(must, named) });
  }
  for (const { sub, t0, t1, status } of bansOf(b)) {
    const { may, must } = bans.get(sub) ?? { may: Infinity, must: Infinity };
    bans.set(sub, { may: Math.min(may, t0), must: Math.min(must, status === 200 ? t1 : Infinity) });
  }
  return bans;
}

/** The sides that can win if the battle closes in state `v`, each with its hosts' numbers and those who are able. */
export function sidesOf({ b, last, trusted }, v) {
  const absent = (host) => {
    const since = trusted.filter((c) => c.v.phase !== "lobby" && c.v.version <= v.version);
    return b.spec.start && host.seat === null && since.every((c) => c.v.hosts[host.number]?.seat === null);
  };
  const able = v.hosts.filter((host) => !host.removed);
  // A host who left just after the start may have been seen only without a seat.
  return [able, able.filter((host) => !absent(host))].map((some) =>
    [...group(last.hosts, (host) => host.team ?? host.id).values()]
      .filter((hosts) => !hosts.some((host) => host.id === last.forfeit))
      .map((hosts) => ({
        numbers: hosts.map((host) => host.number),
        able: hosts.filter((host) => some.some(({ id }) => id === host.id) && !leftTheLobby(b, trusted, host, v)),
      }))
      .filter((side) => side.able.length),
  );
}

function leftTheLobby(b, trusted, host, v) {
  const states = trusted.map((c) => c.v).filter((state) => state.version <= v.version && state.hosts[host.number]),
    seated = Math.max(...states.filter((state) => state.hosts[host.number].seat !== null).map((s) => s.version));
  return b.spec.start && states.some((state) => state.phase === "lobby" && state.version > seated);
}

/** The lists of winners that a close in state `v` allows. */
export function winnersOf(battle, v) {
  const { final } = battle,
    points = (side) => sum(side.numbers.map((number) => final.hosts[number].points));
  if (final.started_ms === null && !final.forfeit) return [[]];
  return sidesOf(battle, v).map((sides) => {
    const most = Math.max(...sides.map(points)),
      winners = sides.filter((side) => points(side) === most).flatMap((side) => side.able);
    return final.hosts.filter((host) => winners.includes(host)).map((host) => host.id);
  });
}

/** Lobbies, teams, added time, forfeits, limits on free votes, bans and sign-offs. */
export function checkMatch(world, battle) {
  if (!battle.final) return;
  checkCourse(world, battle);
  checkOvertime(world, battle);
  checkRefusals(world, battle);
  checkSignOff(world, battle);
}

function checkCourse({ T, judge }, { b, B, calls, segments, trusted, final, closed }) {
  const ops = (what) => b.ops.filter((o) => o.what === what),
    say = (o) => () => `${B} ${o.path} ${o.status} at ${T(o.t0)}-${T(o.t1)}: ${JSON.stringify(final)}`;
  for (const { v, t1 } of trusted)
    for (const team of v.teams ?? [])
      judge(
        "a team has its hosts' points",
        team.points === sum(v.hosts.filter((host) => host.team === team.id).map((host) => host.points)),
        () => `${B} at ${T(t1)}`,
      );
  if (b.spec.start) {
    const started = final.started_ms ?? Infinity,
      done = ops("start").find((o) => o.status === 200);
    judge(
      "a battle starts once, by its call",
      trusted.every((c) => [null, started].includes(c.v.started_ms)) &&
        started >= (ops("start")[0]?.t0 ?? Infinity) - 5 &&
        started <= (done?.t1 ?? Infinity) + 5,
      () => `${B} started ${T(started)}`,
    );
    for (const s of segments)
      if (s.phase === 0 && Math.abs(s.cut - started) > 5)
        judge(
          "the lobby shows until the start, with no points",
          s.cut < started ? s.flags & 64 && !sum(s.counts) : !(s.flags & 64),
          () => `${B} started ${T(started)}: ${JSON.stringify(s)}`,
        );
  }
  const extensions = final.extensions ?? [];
  for (const o of ops("extend")) {
    const times = extensions.filter(({ name }) => o.path.endsWith(`/${name}`)).length,
      taken = calls.some((c) => c.path.endsWith(o.path) && !(c.status >= 400 && c.status < 500));
    judge("an extension counts once, unless refused", o.status === 200 ? times === 1 : times <= Number(taken), say(o));
    if (o.status !== 200)
      judge(
        "an extension is refused only from zero on",
        o.t1 >= closed - 5 || !segments.some((s) => s.cut > o.t1 && s.countdown > 0 && !(s.flags & 128)),
        say(o),
      );
  }
  judge(
    "`added_s` is the extensions and the overtime",
    (final.added_s ?? 0) === sum(extensions.map((e) => e.seconds)) + (final.overtime ? b.spec.overtime_s : 0),
    () => `${B} ${JSON.stringify(final)}`,
  );
  for (const o of ops("close"))
    if (o.body)
      judge("a forfeit stands as answered", (o.status === 200) === (final.forfeit === o.body.forfeit), say(o));
}

function checkOvertime({ judge }, battle) {
  const { b, B, segments, trusted, final, byCall } = battle;
  if (!b.spec.overtime_s) return;
  if (!final.overtime) {
    const sides = new Set(final.hosts.filter(({ id }) => final.winners.includes(id)).map((h) => h.team ?? h.id));
    if (!byCall && final.outcome !== "capped") judge("a tie brings overtime", sides.size <= 1, () => B);
    return;
  }
  // The points at the judging lie between those that were seen before it and after. A read has those of its newest cut.
  const lastCut = Math.min(...trusted.filter(({ v }) => v.overtime).map(({ v }) => v.newest_index)),
    reads = [final, ...trusted.map(({ v }) => v).filter((v) => !v.overtime || v.newest_index > lastCut)];
  const seen = [
    ...segments.filter((s) => s.phase === 0).map((s) => [s.flags & 128, s.counts]),
    ...reads.map((v) => [v.overtime, v.hosts.map((host) => host.points)]),
  ];
  const points = (side, after) =>
    seen.filter(([over]) => !!over === after).map(([, counts]) => sum(side.numbers.map((n) => counts[n] ?? 0)));
  const tie = (sides) => {
    const least = Math.max(...sides.flatMap((side) => points(side, false)));
    return sides.filter((side) => Math.min(...points(side, true)) >= least).length > 1;
  };
  const states = trusted.map((c) => c.v).sort((x, y) => x.version - y.version),
    first = states.findIndex((v) => v.overtime);
  judge(
    "overtime only on a tie",
    states.slice(Math.max(0, first - 1), first + 1).some((v) => sidesOf(battle, v).some(tie)),
    () => `${B} ${JSON.stringify(states[first])}`,
  );
}

function checkRefusals({ rec, T, judge, near, faulty }, { b, B, votes, final }) {
  const bans = bansIn(rec, b),
    limit = b.spec.free_votes_per_viewer,
    counts = (v) => v.answers.some((a) => saved(a[1])),
    started = b.spec.start ? (final.started_ms ?? Infinity) : 0;
  for (const [sub, its] of group(votes, (v) => v.sub)) {
    const counted = its.filter(counts).length,
      unknown = its.filter((v) => v.sends.length && v.answers.every((a) => a[1] === "expired")).length,
      ban = bans.get(sub);
    if (sub && limit !== undefined)
      judge("no more free votes count than the limit", counted <= limit, () => `${B} ${sub}: ${counted} of ${limit}`);
    for (const v of its.filter((v) => v.sends.length)) {
      const [first, , gift] = v.sends[0],
        V = () =>
          `${B} ${sub} vote ${v.id} sent ${v.sends.map((s) => T(s[0]))}, answers ${v.answers.map((a) => `${T(a[0])}:${a[1]}`)}; started ${T(started)}, ${counted} of ${limit}, banned ${T(ban?.may)}-${T(ban?.must)}${near(first)}`;
      for (const [t, verdict, , , sent] of v.answers) {
        if (saved(verdict) && started) judge("no vote counts in the lobby", t >= started - 5, V);
        if (verdict === "forbidden")
          judge(
            "`forbidden` only in the lobby, at the limit or after a ban",
            !gift && (sent <= started + 5 || ban?.may <= t || (counted + unknown >= limit && !counts(v))),
            V,
          );
      }
      if (ban?.must < b.asked) judge("a ban holds in the battles that follow", !counts(v), V);
      else if (ban?.must < first - 500) judge("~a ban stops votes", !counts(v), V, () => faulty(ban.must, first));
    }
  }
}

function checkSignOff({ T, judge, near }, { b, B, votes, final, closed, byCall }) {
  if (!b.spec.await_sign_off || byCall || final.outcome !== "exact") return;
  const signed = b.ops.find((o) => o.what === "sign-off" && o.body.added_s === (final.added_s ?? 0));
  judge(
    "an exact close has awaited the sign-off",
    final.signed_off && signed?.t0 <= closed + 5,
    () => `${B} closed ${T(closed)}, signed off ${T(signed?.t0)}${near(closed)}`,
  );
  for (const v of votes)
    if (v.sends[0]?.[2] && v.sends[0][0] < signed?.t0)
      judge(
        "no gift before the sign-off is `closed`",
        v.answers[0]?.[1] !== "closed",
        () => `${B} gift ${v.id} sent ${T(v.sends[0][0])}, closed ${T(closed)}${near(closed)}`,
      );
}

/** The voters over HTTP who had a vote counted while the countdown surely showed time, and never signed off. */
export function silentVisits({ votes, calls, segments }) {
  const shown = Math.max(...segments.filter((s) => s.phase === 0 && s.countdown > 0).map((s) => s.cut));
  const visits = votes
    .filter((v) => (v.visit || v.sub === "by-http") && v.answers.some((a) => saved(a[1]) && a[0] < shown))
    .map((v) => v.visit ?? v.sub);
  return [...new Set(visits)].filter((visit) => !calls.some((c) => c.path.endsWith(`sign-off?visit=${visit}`)));
}
