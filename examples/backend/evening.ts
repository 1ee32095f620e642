// Two teams meet in a lobby, go into overtime, and stay on air for a rematch. docs/matches.md explains each step.
// It leaves a still and a recording in the folder RECORDS, and needs the program `duelcast` for the recording.
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Battle, claimOf, signToken } from "./duelcast.ts";
import { duelcast, resultS, setting, tokenKey, votingS } from "./settings.ts";

const hosts = ["Ana", "Bo", "Cy", "Di"].map((name) => ({ id: name.toLowerCase(), name, room: `room-${name}` }));
// A PNG file of a white diamond.
const LOGO =
  "iVBORw0KGgoAAAANSUhEUgAAABAAAAAQAQAAAAA3iMLMAAAAAnRSTlMAAHaTzTgAAAAvSURBVHjaY2BsYGA+wMD+gIH/A4P8Dwb7Pwz1/xj+/wchIAPIBQoCpYAKgMoYGwCphBHvzTcaRQAAAABJRU5ErkJggg==";
const match = {
  hosts,
  teams: [
    { id: "red", name: "Red", hosts: ["ana", "cy"] },
    { id: "blue", name: "Blue", hosts: ["bo", "di"] },
  ],
  start: "manual",
  await_sign_off: true,
  voting_s: votingS,
  overtime_s: votingS,
  result_s: resultS,
  free_votes_per_viewer: 10,
  media: { codec: "h264" },
  style: {
    panel: "strip",
    top_percent: 8,
    tile_shape: 0.75,
    colours: ["#ff2d55", "#20d5ec"],
    background: "#160a24",
    words: { "Overtime {}": "Extra time {}" },
    logo: LOGO,
  },
};

const gift = (battle: string, host: string, points: number) =>
  duelcast.gift(battle, { id: randomUUID(), host, points });

/** Says that every gift has its verdict. Added time voids it. */
const signOff = (battle: string, added_s = 0) => duelcast.call("POST", `battles/${battle}/sign-off`, { added_s });

function announce(result: Battle) {
  const { teams = [], winners, forfeit } = result;
  const won = teams.filter((team) => team.hosts.some((id) => winners.includes(id)));
  const score = forfeit ? `${forfeit} gave up` : teams.map(({ name, points }) => `${name} ${points}`).join(", ");
  console.log(`${won.length === 1 ? `${won[0].name} ${claimOf(result)}` : "No team wins"}: ${score}`);
}

/** There is none until she has sent a picture. */
async function stillOf(battle: string, host: string): Promise<Buffer> {
  for (; ; await sleep(500)) {
    try {
      return await duelcast.callForBytes("GET", `battles/${battle}/hosts/${host}/still.jpg`);
    } catch (error) {
      if ((error as Error).cause !== 404) throw error;
    }
  }
}

const battle = await duelcast.mint();
const kept = (name: string) => join(setting("RECORDS", "."), `${battle}-${name}`);
const rematch = await duelcast.mint(battle);
await duelcast.call("PUT", `battles/${rematch}`, match);
await duelcast.call("PUT", `battles/${battle}`, {
  ...match,
  hosts: [{ ...hosts[0], blanked: true }, ...hosts.slice(1)],
  next: rematch,
});
const [edge] = setting("EDGES").split(",");
for (const { id, name, room } of hosts) {
  const token = signToken(tokenKey, { role: "host", room, sub: id });
  console.log(`${name} hosts at ${edge}/host/#battle=${battle}&token=${token}`);
}
const fan = signToken(tokenKey, { role: "viewer", room: hosts[0].room, sub: "fan-1" });
console.log(`A fan watches at ${edge}/player/#battle=${battle}&token=${fan}`);
await duelcast.call("PUT", `battles/${battle}/bans/troll-1`);

console.log("The match starts once a moderator has seen Ana");
await writeFile(kept("ana.jpg"), await stillOf(battle, "ana"));
console.log(`The moderator sees ${kept("ana.jpg")}`);
await duelcast.call("POST", `battles/${battle}/hosts/ana/unblank`);
await duelcast.until(battle, ({ feeding }) => feeding.includes("ana"));

// A room's token lets the recording follow into the rematch.
const camera = signToken(tokenKey, { role: "spectator", room: hosts[0].room, sub: "recorder" });
const recording = [
  "record",
  battle,
  kept("evening.mp4"),
  "--layout",
  "grid.portrait1",
  "--edge",
  edge,
  "--token",
  camera,
];
const recorded = once(spawn(setting("DUELCAST", "duelcast"), recording, { stdio: "inherit" }), "exit");

await duelcast.call("POST", `battles/${battle}/start`);
await duelcast.call("PUT", `battles/${battle}/extensions/power-up-1`, { seconds: 2 });
await Promise.all([gift(battle, "ana", 1000), gift(battle, "bo", 600), gift(battle, "di", 400)]);
await signOff(battle, 2);

if ((await duelcast.until(battle, ({ overtime, phase }) => overtime || phase !== "voting")).overtime) {
  console.log("Overtime");
  await duelcast.call("PUT", `battles/${battle}/banner`, { text: "Every gift counts now", seconds: 5 });
  await gift(battle, "di", 50);
  await signOff(battle, 2 + votingS);
}
announce(await duelcast.untilEnded(battle));
const { events } = await duelcast.call<{ events: { kind: string }[] }>("GET", `battles/${battle}/events`);
console.log(`Its events: ${events.map(({ kind }) => kind).join(", ")}`);
const { gifts } = await duelcast.call<{ gifts: { counted_ms: number }[] }>("GET", `battles/${battle}/gifts`);
console.log(`Its last gift counted at ${new Date(Math.max(...gifts.map((each) => each.counted_ms))).toISOString()}`);

await duelcast.call("POST", `battles/${rematch}/start`);
await gift(rematch, "bo", 100);
await duelcast.until(rematch, ({ time_left_s }) => time_left_s <= votingS / 2);
await signOff(rematch);
await duelcast.call("POST", `battles/${rematch}/close`, { forfeit: "bo" });
announce(await duelcast.untilEnded(rematch));

const [status] = await recorded;
if (status !== 0) throw new Error("the recording failed");
console.log(`The recording is ${kept("evening.mp4")}`);
// Usage trails by up to 7 s.
await sleep(7000);
for (const [name, id] of Object.entries({ match: battle, rematch })) {
  const { peak_viewers, viewer_s, bytes } = (await duelcast.call<Battle>("GET", `battles/${id}`)).usage;
  console.log(`The ${name} had ${peak_viewers} viewers at its peak, ${viewer_s} viewer-seconds and ${bytes} bytes`);
}
