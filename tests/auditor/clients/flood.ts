// One viewer's token that reconnects in a loop, each time with fresh votes.
import { setTimeout as sleep } from "node:timers/promises";
import { now } from "../record.ts";
import { message, mustRetry, Type } from "../wire.ts";
import { hostId } from "./backend.ts";
import { Link } from "./link.ts";
import { type Edge, freshId, type Session, until } from "./session.ts";
import { VOTES_IN_MESSAGE } from "./voter.ts";

const VOTES_AT_ONCE = 2048;
const STAY_MS = 100;
const RESENT = 20;

/** Sends votes on a new connection, and gives the lasting verdicts that came while it stayed. */
function visit(session: Session, edge: Edge, battle: string, token: string, ids: string[], stayMs: number) {
  const verdicts = new Map<string, string>();
  return new Promise<typeof verdicts>((resolve) => {
    const link: Link = new Link(session, "probe", edge, "watch", token, {
      open: () => {
        // A viewer that resumes has a reason to bring many votes.
        if (ids.length === VOTES_AT_ONCE)
          link.send(message(Type.join).u16(1).id(battle).layout({ focus: 0, size: 0 }).u8(1).varint(0).u16(0));
        for (let start = 0; start < ids.length; start += VOTES_IN_MESSAGE) {
          const some = ids.slice(start, start + VOTES_IN_MESSAGE);
          const sent = message(Type.votes).varint(some.length);
          for (const [place, id] of some.entries())
            sent
              .u16(start + place)
              .id(battle)
              .id(id)
              .u8(0);
          link.send(sent);
        }
        setTimeout(() => link.drop("left"), stayMs);
      },
      message: (type, reader) => {
        if (type !== Type.voteAnswers) return;
        for (const [tag, verdict] of reader.list(() => [reader.u16(), reader.verdict(), reader.u8()] as const))
          if (!mustRetry(verdict)) verdicts.set(ids[tag], verdict);
      },
      lost: () => resolve(verdicts),
    });
  });
}

/** It has a battle of its own, outside the other checks, since it does not wait for its answers. */
export async function flood(session: Session, edge: Edge, ms: number) {
  const { id: battle } = await session.demand("POST", "battle-ids");
  const hosts = [0, 1].map((number) => ({ id: hostId(number) }));
  await session.demand("PUT", `battles/${battle}`, { hosts, result_s: 2, reference: "flood" });
  const token = session.token({ role: "viewer", battle, sub: "greedy" });
  const from = now();
  const early = Array.from({ length: RESENT }, freshId);
  const first = await visit(session, edge, battle, token, early, 1000);
  let sent = RESENT;
  for (; now() < from + ms; sent += VOTES_AT_ONCE) {
    await visit(session, edge, battle, token, Array.from({ length: VOTES_AT_ONCE }, freshId), STAY_MS);
    await sleep(10);
  }
  const again = new Map<string, string>();
  await until(async () => {
    const open = early.filter((id) => !again.has(id));
    for (const answer of await visit(session, edge, battle, token, open, 1000)) again.set(...answer);
    return again.size === RESENT;
  }, 10_000);
  session.record.add("ending", { battle, how: "close", next: null });
  let final = await session.call("close", "POST", battle, { path: "/close" });
  while (final?.outcome === "pending") final = await sleep(100).then(() => session.call("read", "GET", battle));
  const [firstAnswers, resentAnswers] = [first, again].map((verdicts) => early.map((id) => verdicts.get(id) ?? "none"));
  session.record.add("flood", { from, sent, points: final?.hosts[0].points ?? 0, firstAnswers, resentAnswers });
}
