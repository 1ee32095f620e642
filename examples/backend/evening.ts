// Two teams meet in a lobby, go into overtime, and stay on air for a rematch. docs/matches.md explains each step.
import { randomUUID } from "node:crypto";
import { type Battle, signToken } from "./duelcast.ts";
import { duelcast, resultS, setting, tokenKey, votingS } from "./settings.ts";

const hosts = ["Ana", "Bo", "Cy", "Di"].map((name) => ({ id: name.toLowerCase(), name, room: `room-${name}` }));
const match = {
  hosts,
  teams: [
    { id: "red", name: "Red", hosts: ["ana", "cy"] },
    { id: "blue", name: "Blue", hosts: ["bo", "di"] },
  ],
  start: "manual",
  voting_s: votingS,
  overtime_s: votingS,
  result_s: resultS,
  free_votes_per_viewer: 10,
  media: { codec: "h264" },
  style: { panel: "strip", colours: ["#ff2d55", "#20d5ec"], words: { "Overtime {}": "Extra time {}" } },
};

const mint = async (after?: string) => (await duelcast.call<{ id: string }>("POST", "battle-ids", { after })).id;
const gift = (battle: string, host: string, points: number) =>
  duelcast.call("POST", `battles/${battle}/votes`, { id: randomUUID(), host, points });

function announce({ teams = [], winners, forfeit }: Battle) {
  const won = teams.filter((team) => team.hosts.some((id) => winners.includes(id)));
  const score = forfeit ? `${forfeit} gave up` : teams.map(({ name, points }) => `${name} ${points}`).join(", ");
  console.log(`${won.length === 1 ? `${won[0].name} wins` : "No team wins"}: ${score}`);
}

const battle = await mint();
const rematch = await mint(battle);
await duelcast.call("PUT", `battles/${rematch}`, match);
await duelcast.call("PUT", `battles/${battle}`, { ...match, next: rematch });
const [edge] = setting("EDGES").split(",");
for (const { id, name, room } of hosts) {
  const token = signToken(tokenKey, { role: "host", room, sub: id });
  console.log(`${name} hosts at ${edge}/host/#battle=${battle}&token=${token}`);
}
const fan = signToken(tokenKey, { role: "viewer", room: hosts[0].room, sub: "fan-1" });
console.log(`A fan watches at ${edge}/player/#battle=${battle}&token=${fan}`);
await duelcast.call("PUT", `battles/${battle}/bans/troll-1`);

console.log("The match starts once a host is on air");
await duelcast.until(battle, ({ feeding }) => feeding.length > 0);
await duelcast.call("POST", `battles/${battle}/start`);
await duelcast.call("PUT", `battles/${battle}/extensions/power-up-1`, { seconds: 2 });
await Promise.all([gift(battle, "ana", 1000), gift(battle, "bo", 600), gift(battle, "di", 400)]);

if ((await duelcast.until(battle, ({ overtime, phase }) => overtime || phase !== "voting")).overtime) {
  console.log("Overtime");
  await duelcast.call("PUT", `battles/${battle}/banner`, { text: "Every gift counts now", seconds: 5 });
  await gift(battle, "di", 50);
}
announce(await duelcast.untilEnded(battle));
const { events } = await duelcast.call<{ events: { kind: string }[] }>("GET", `battles/${battle}/events`);
console.log(`Its events: ${events.map(({ kind }) => kind).join(", ")}`);

await duelcast.call("POST", `battles/${rematch}/start`);
await gift(rematch, "bo", 100);
await duelcast.until(rematch, ({ time_left_s }) => time_left_s <= votingS / 2);
await duelcast.call("POST", `battles/${rematch}/close`, { forfeit: "bo" });
announce(await duelcast.untilEnded(rematch));
