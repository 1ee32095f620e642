// Two semi-finals and a final, which the audiences of all four hosts watch. Each link lasts the whole bracket.
import { type Host, signToken } from "./duelcast.ts";
import { duelcast, resultS, setting, tokenKey, votingS } from "./settings.ts";

const HOSTS: Host[] = ["Ana", "Bo", "Cy", "Di"].map((name) => {
  const id = name.toLowerCase();
  return { id, name, room: `room-${id}` };
});
const [edge] = setting("EDGES").split(",");
const settings = { voting_s: votingS, result_s: resultS, media: { codec: "h264" } };

/** A tie goes to its first host. If no winner can go on, as she was removed since or the result is lost, another does. */
async function winnerOf(battle: string): Promise<Host> {
  const { outcome, hosts, winners } = await duelcast.until(
    battle,
    (read) => read.phase === "ended" && read.outcome !== "pending",
  );
  const able = hosts.filter(({ removed }) => !removed);
  const winner = able.find(({ id }) => winners.includes(id)) ?? able[0];
  if (!winner) throw new Error(`every host of ${battle} was removed`);
  console.log(
    `${winner.name} ${winners.includes(winner.id) ? "wins" : "goes on by default from"} ${battle} (${outcome})`,
  );
  return { id: winner.id, name: winner.name, room: winner.room };
}

async function semiFinal(hosts: Host[], final: string): Promise<Host> {
  // The final is named before it exists. An audience that comes early waits for it.
  const battle = await duelcast.create(await duelcast.mint(), { ...settings, hosts, next: final });
  for (const { id, name, room } of hosts) {
    console.log(
      `${name} hosts at ${edge}/host/#battle=${battle}&token=${signToken(tokenKey, { role: "host", room, sub: id })}`,
    );
    console.log(
      `${name}'s fans watch at ${edge}/player/#battle=${battle}&token=${signToken(tokenKey, { role: "viewer", room, sub: `fan-of-${id}` })}`,
    );
  }
  return winnerOf(battle);
}

const named = await duelcast.mint();
const hosts = await Promise.all([semiFinal(HOSTS.slice(0, 2), named), semiFinal(HOSTS.slice(2), named)]);
// If the final gets another ID than was named, a real back end sends that to its users itself.
const final = await duelcast.create(named, { ...settings, hosts, rooms: HOSTS.map(({ room }) => room) });
console.log(`The final is ${final}`);
await winnerOf(final);
