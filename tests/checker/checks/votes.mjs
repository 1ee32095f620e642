import { same, saved } from "./common.mjs";
import { bansIn, silentVisits } from "./match.mjs";

/** Each vote, which its kind and its ID name. Gives each host's points as they were sent and acknowledged. */
export function checkVotes(world, battle) {
  const { rec, T, judge, paused, near, faulty, own, keepMs } = world;
  const { b, B, votes, calls, last, final, closed, finalSeen, byCall } = battle;
  const sums = last.hosts.map(() => [0, 0]),
    gifts = new Map(),
    acks = last.hosts.map(() => []),
    sends = last.hosts.map(() => []);
  const removal = (host) => b.ops.find((o) => o.what === "remove" && o.path.split("/")[2] === b.names[host]);
  // Viewers with a timely vote that is not in the final, whatever the excuse.
  const missed = new Set(),
    bans = bansIn(rec, b);
  // A banned viewer cannot learn what became of an attempt that had no answer.
  const shutOut = (v) => bans.has(v.sub) && v.sends.length > v.answers.length;
  const isUnknown = (v) =>
    v.sends[0]?.[0] <= closed + 100 &&
    v.answers.every((a) => a[1] === "expired" || (a[1] === "forbidden" && shutOut(v)));
  let unknown = 0,
    firstFull = Infinity;
  for (const v of votes) for (const a of v.answers) if (a[1] === "full") firstFull = Math.min(firstFull, a[0]);
  for (const v of votes) {
    const V = () =>
      `${B} vote ${v.id} closed ${T(closed)} sends ${v.sends.slice(0, 5).map((s) => `${T(s[0])}:h${s[1]}:${s[2]}:${s[3]}`)} answers ${v.answers.slice(0, 6).map((a) => `${T(a[0])}:${a[1]}:h${a[2]}:${a[3]}`)}${near(v.sends[0]?.[0] ?? v.tapped, v.answers[0]?.[0])}`;
    const yes = v.answers.filter((a) => saved(a[1])),
      first = v.sends[0];
    if (first) judge("every vote is answered", v.answers.length, V);
    if (isUnknown(v)) unknown++;
    for (const host of new Set(v.sends.map((s) => s[1])))
      sends[host]?.push([first[0], Math.max(...v.sends.map((s) => s[2] || 1))]);
    if (yes.length) {
      const host = yes[0][2],
        told = yes.find((a) => a[3] !== undefined)?.[3] ?? 1,
        tries = v.sends.filter((s) => s[1] === host && (s[2] || 1) === told);
      judge(
        "an ID has one host and one worth, which it was sent with",
        tries.length && yes.every((a) => a[2] === host && (a[3] ?? told) === told),
        V,
      );
      judge(
        "an ID is `counted` for one attempt's host and points",
        yes.every((a) => a[1] !== "counted" || (a[5] === host && (a[6] || 1) === told)),
        V,
      );
      const fresh = yes.filter((a) => a[1] === "counted");
      judge(
        "no ID is `counted` again after its answer",
        fresh.every((a) => a[4] <= yes[0][0]),
        V,
      );
      v.gift = first[2] > 0;
      if (sums[host]) {
        sums[host][Number(v.gift)] += told;
        acks[host].push([yes[0][0], told]);
      }
      if (v.gift) gifts.set(v.id, [host, told]);
      judge("no vote first sent after the close counts", first[0] <= closed + 100, V);
      const gone = removal(host);
      if (gone?.status === 200) judge("a removed host takes no new vote", tries[0]?.[0] <= gone.t1, V);
      if (firstFull < Infinity)
        judge("a capped battle takes no new ID", first[0] <= firstFull, () => `${V()} first full at ${T(firstFull)}`);
    }
    for (const [t, verdict, , , sent, named, gift] of v.answers) {
      if (verdict === "closed" || verdict === "full") {
        judge("a `closed` or `full` ID is not in the final", !yes.length, V);
        judge("`closed` does not precede the close", verdict === "full" || t >= closed - 100, V);
        if (verdict === "full")
          judge(
            "refused votes make a battle capped",
            last.outcome !== "exact" && (rec.settings.tally_vote_ids ?? 1e9) < 1e8,
            V,
          );
      } else if (verdict === "expired") {
        judge(
          gift ? "a resent gift gets its verdict" : "a free vote has its verdict while IDs are kept",
          !gift && t >= closed + keepMs - 100,
          V,
        );
      } else if (verdict === "unknown_host") {
        judge("`unknown_host` only for a removed host", removal(named)?.t0 <= t, V);
        judge("an ID answered `unknown_host` is not in the final for that host", !yes.length || yes[0][2] !== named, V);
        judge("a known ID gets its verdict, not `unknown_host`", !yes.length || sent < yes[0][0], V);
      } else if (verdict !== "forbidden" || !final)
        judge("a valid vote gets no other lasting answer", saved(verdict), V);
    }
    // match.mjs judges that answer.
    const valid = v.viewer && !v.answers.some((a) => a[1] === "forbidden") && !bans.has(v.viewer);
    if (valid && !yes.length && !removal(v.host) && !v.answers.some((a) => a[1] === "full") && !isUnknown(v))
      missed.add(v.viewer);
    if (valid && !byCall && last.outcome === "exact" && !removal(v.host))
      judge(
        "a timely vote is in the final",
        yes.length,
        () => `${v.viewer} tapped at ${T(v.tapped)} with ${v.left} ms left, ${V()}${near(v.tapped, closed)}`,
        () => own(v.viewer, v.tapped - 5000, closed),
      );
    const beside = rec.spans.find((span) => span.oneCell && last.created_ms > span.from + 2000 && first?.[0] < span.to);
    if (beside && v.answers.length)
      judge(
        "~a new battle avoids a cell that is out",
        v.answers[0][0] - first[0] <= 1500,
        V,
        () => paused(first[0], v.answers[0][0]) && v.answers[0][0] - first[0] < 4000,
      );
    if (v.answers.length && process.env.BAR)
      judge(
        "~a vote is answered in 0.25 s without faults",
        v.answers[0][0] - first[0] <= 250,
        V,
        () => faulty(first[0], v.answers[0][0], 5000) || own(v.viewer, first[0], v.answers[0][0]),
      );
  }
  if (final)
    judge(
      "the final equals the saved votes, by host and kind",
      same(
        sums,
        final.hosts.map((h) => [h.free_points, h.gift_points]),
      ),
      () =>
        `${B} ${last.outcome}: votes ${JSON.stringify(sums)}, final ${JSON.stringify(final.hosts.map((h) => [h.free_points, h.gift_points]))}${near(b.made, closed)}`,
      () =>
        sums.reduce((sum, [free], i) => sum + final.hosts[i].free_points - free, 0) <= unknown &&
        sums.every(([free, gift], i) => free <= final.hosts[i].free_points && gift === final.hosts[i].gift_points),
    );
  if (final && !byCall) {
    const { voters, unheard_voters: unheard, unheard_recent_voters: recent } = final;
    const tappers = new Set(votes.flatMap((v) => v.viewer ?? []));
    const say = () =>
      `${B}: ${voters} voters, ${unheard} unheard, ${recent} lately; ${tappers.size} tapped, and [${[...missed]}] missed${near(b.made, closed)}`;
    judge(
      "a timed close counts its voters",
      [voters, unheard, recent].every(Number.isInteger) &&
        tappers.size <= voters &&
        recent <= unheard &&
        unheard <= voters,
      say,
    );
    judge("`unheard_voters` is never too low", missed.size + silentVisits(battle).length <= unheard, say);
  }
  if (last.outcome === "capped") judge("a capped battle refused a vote", firstFull < Infinity, () => B);
  for (const l of b.ledgers) {
    judge("the gifts can be listed", !l.error, () => `${B} at ${T(l.t0)}: ${l.error}${near(closed, l.t1)}`);
    if (l.error) continue;
    judge(
      "the list is in order, without repeats",
      l.gifts.every(([id], i) => !i || l.gifts[i - 1][0] < id),
      () => B,
    );
    const listed = new Map(l.gifts.map(([id, ...rest]) => [id, rest]));
    for (const id of new Set([...listed.keys(), ...gifts.keys()]))
      judge(
        "the list has exactly the saved gifts",
        same(listed.get(id), gifts.get(id)),
        () => `${B} gift ${id}: listed ${listed.get(id)}, answered ${gifts.get(id)}`,
      );
  }
  for (const r of b.giftReads)
    if (r.status === 200)
      judge(
        "a gift's read is right",
        r.t1 >= closed &&
          same(r.json.counted ? [b.names.indexOf(r.json.host), r.json.points] : undefined, gifts.get(r.id)),
        () => `${B} ${JSON.stringify(r)}`,
      );
  for (const c of calls)
    if (/\/gifts/.test(c.path) && c.status) {
      if (c.error === "conflict")
        judge(
          "gift reads are a conflict only before the final",
          c.t0 <= finalSeen,
          () => `${B} at ${T(c.t0)}, final seen at ${T(finalSeen)}${near(c.t0)}`,
        );
      if (c.t0 > finalSeen + 1100)
        judge(
          "~gifts are readable 1 s after the final",
          c.status === 200,
          () => `${B} final at ${T(finalSeen)}, ${c.error} (${c.message}) at ${T(c.t0)}${near(closed, c.t1)}`,
          () => faulty(closed, c.t1),
        );
    }

  return { sends, acks };
}
