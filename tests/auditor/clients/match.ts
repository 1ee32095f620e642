// Two teams go from a lobby into overtime, with a limit on free votes, a ban and a banner. A host stays on air into the
// rematch, which one team gives up.
import { spawn } from "node:child_process";
import { binary } from "../binary.ts";
import type { Battle } from "../record.ts";
import { hostId } from "./backend.ts";
import { freshId, type Session, until } from "./session.ts";

export const MATCH = {
  hosts: [0, 1, 2, 3].map((number) => ({ id: hostId(number), room: `match-${number}` })),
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
    let read: Battle | undefined;
    const look = async () => {
      read = await session.demand("GET", `battles/${id}`);
      return holds(read);
    };
    await until(look, 2 * session.patienceMs, 250);
    return read as Battle;
  };
  /** Through two edges at once. Without a `sub`, it is a gift. */
  const vote = async (host: number, sub: string, points = 1) => {
    const body = { id: freshId(), host: hostId(host), points: sub ? undefined : points };
    const send = async () => {
      const token = sub ? session.token({ role: "viewer", battle, sub, jti: freshId() }) : undefined;
      const { verdict, error } = JSON.parse(
        `${(await session.request("POST", `battles/${battle}/votes?visit=${body.id}`, body, token)).data}`,
      );
      return (verdict ?? error).replace("already_", "");
    };
    return { host, sub, points, verdicts: await Promise.all([send(), send()]) };
  };

  await session.demand("PUT", `battles/${rematch}`, MATCH);
  await twice("PUT", "", { ...MATCH, result_s: 3600, next: rematch });
  // Only the first token opens the rematch too.
  const feeds = [{ room: MATCH.hosts[0].room }, { battle }].map((opens, number) => {
    const token = session.token({ role: "host", sub: hostId(number), ...opens });
    return spawn(binary, ["host", "--fleet", session.fleetPath, "--token", token, battle], { stdio: "ignore" });
  });
  await readWhen(battle, (read) => read?.feeding?.length === feeds.length);
  const feedsRematch = [(await session.demand("GET", `battles/${rematch}`)).feeding];
  await twice("PUT", "/banner", { text: "Gifts count double", seconds: 3600 });
  await twice("PUT", `/bans/${BANNED}`);
  await twice("PUT", "/extensions/glove", { seconds: EXTENSION_S });
  const inLobby = (await vote(0, "early")).verdicts;
  await twice("POST", "/start");
  await readWhen(battle, (read) => read?.overtime || read?.phase !== "voting");
  const taps = ["a", "b", BANNED].flatMap((sub) => Array.from({ length: 6 }, () => vote(3, sub)));
  const votes = await Promise.all([vote(0, "", 100), vote(2, "", 60), vote(3, "", 40), ...taps]);
  await readWhen(battle, (read) => read?.phase === "result");
  feedsRematch.push((await readWhen(rematch, (read) => read?.feeding?.length)).feeding);
  await twice("POST", "/take-down");
  const final = await readWhen(battle, (read) => read?.phase === "ended");
  const events = (await call("GET", "/events")).events.map(({ kind }: { kind: string }) => kind);
  await session.demand("POST", `battles/${rematch}/close`, { forfeit: hostId(3) });
  const givenUp = await readWhen(rematch, (read) => read?.phase === "ended");
  for (const feed of feeds) feed.kill("SIGKILL");
  session.record.add("match", { inLobby, votes, final, events, givenUp, feedsRematch });
}
