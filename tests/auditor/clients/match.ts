// Two teams go from a lobby into overtime, with a limit on free votes and a ban. One then gives the rematch up.
import type { Battle } from "../record.ts";
import { hostId } from "./backend.ts";
import { freshId, type Session, until } from "./session.ts";

export const MATCH = {
  hosts: [0, 1, 2, 3].map((number) => ({ id: hostId(number) })),
  teams: [
    { id: "red", hosts: [hostId(0), hostId(1)] },
    { id: "blue", hosts: [hostId(2), hostId(3)] },
  ],
  start: "manual",
  voting_s: 1,
  overtime_s: 6,
  result_s: 0,
  free_votes_per_viewer: 3,
  reference: "match",
};
export const EXTENSION_S = 1;
export const BANNED = "troll";

export async function playMatch(session: Session) {
  const mint = async (): Promise<string> => (await session.demand("POST", "battle-ids")).id;
  const [battle, rematch] = [await mint(), await mint()];
  const call = (method: string, path: string, body?: object) =>
    session.demand(method, `battles/${battle}${path}`, body);
  const twice = (...request: Parameters<typeof call>) => Promise.all([call(...request), call(...request)]);
  const readWhen = async (id: string, holds: (read?: Battle) => unknown) => {
    await until(async () => holds(await session.demand("GET", `battles/${id}`)), 2 * session.patienceMs, 250);
    return (await session.demand("GET", `battles/${id}`)) as Battle;
  };
  /** Through two edges at once. Without a `sub`, it is a gift. */
  const vote = async (host: number, sub: string, points = 1) => {
    const body = { id: freshId(), host: hostId(host), points: sub ? undefined : points };
    const send = async () => {
      const token = sub ? session.token({ role: "viewer", battle, sub, jti: freshId() }) : undefined;
      const { verdict, error } = JSON.parse(
        `${(await session.request("POST", `battles/${battle}/votes`, body, token)).data}`,
      );
      return (verdict ?? error).replace("already_", "");
    };
    return { host, sub, points, verdicts: await Promise.all([send(), send()]) };
  };

  await session.demand("PUT", `battles/${rematch}`, MATCH);
  await twice("PUT", "", { ...MATCH, next: rematch });
  await twice("PUT", `/bans/${BANNED}`);
  await twice("PUT", "/extensions/glove", { seconds: EXTENSION_S });
  const inLobby = (await vote(0, "early")).verdicts;
  await twice("POST", "/start");
  await readWhen(battle, (read) => read?.overtime || read?.phase !== "voting");
  const taps = ["a", "b", BANNED].flatMap((sub) => Array.from({ length: 6 }, () => vote(3, sub)));
  const votes = await Promise.all([vote(0, "", 100), vote(2, "", 60), vote(3, "", 40), ...taps]);
  const final = await readWhen(battle, (read) => read?.phase === "ended");
  const events = (await call("GET", "/events")).events.map(({ kind }: { kind: string }) => kind);
  await session.demand("POST", `battles/${rematch}/close`, { forfeit: hostId(3) });
  const givenUp = await readWhen(rematch, (read) => read?.phase === "ended");
  session.record.add("match", { inLobby, votes, final, events, givenUp });
}
