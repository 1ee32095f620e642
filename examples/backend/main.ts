// A platform's back end in small: two hosts play round after round, and each result starts the next.
// docs/integration.md says how to run it.
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { type Battle, type Host, isSigned, signToken } from "./duelcast.ts";
import { duelcast, setting, tokenKey, votingS } from "./settings.ts";

const HOSTS: Host[] = [
  { id: "ana", name: "Ana", room: "room-1" },
  { id: "bo", name: "Bo", room: "room-2" },
];
const MAX_BODY_BYTES = 1 << 20;

const webhookSecret = setting("WEBHOOK_SECRET");

/** A real back end keeps these in its database. */
interface Round {
  number: number;
  battle: string;
  gift: string;
  next?: Promise<Round>;
}
const rounds = new Map<string, Round>();

/** The IDs are chosen before they are used, so that a repeat makes no second battle and no second gift. */
async function plan(number: number, after?: string): Promise<Round> {
  // With `after`, the battle is mixed on the machine to which its audience is connected already.
  const { id } = await duelcast.call<{ id: string }>("POST", "battle-ids", { after });
  const round = { number, battle: id, gift: randomUUID() };
  rounds.set(id, round);
  return round;
}

async function start({ number, battle, gift }: Round) {
  await duelcast.call("PUT", `battles/${battle}`, { hosts: HOSTS, voting_s: votingS, reference: `round-${number}` });
  const vote = { id: gift, host: "ana", points: 100 * number };
  const { verdict } = await duelcast.call<{ verdict: string }>("POST", `battles/${battle}/votes`, vote);
  console.log(`Round ${number} is battle ${battle}. Ana's gift: ${verdict}`);
}

async function follow(round: Round, result: Battle): Promise<Round> {
  const points = result.hosts.map((host) => `${host.name} ${host.free_points} free + ${host.gift_points} gift`);
  console.log(`Round ${round.number}: ${result.outcome === "exact" ? points.join(", ") : "no result"}`);
  return plan(round.number + 1, round.battle);
}

/** Gives the answer's status. Duelcast posts a result again until it gets a 2xx, and may do so even after. */
async function takeWebhook(request: IncomingMessage): Promise<number> {
  if (!(Number(request.headers["content-length"]) <= MAX_BODY_BYTES)) return 413;
  const body = await buffer(request);
  if (!isSigned(webhookSecret, request.headers, body)) return 401;
  const result: Battle = JSON.parse(body.toString());
  const round = rounds.get(result.id);
  if (!round) return 204;

  round.next ??= follow(round, result).catch((error) => {
    round.next = undefined;
    throw error;
  });
  const next = await round.next;
  await start(next);
  await duelcast.call("POST", `battles/${round.battle}/end`, { next: next.battle });
  return 204;
}

const server = createServer(async (request, response) => {
  const status = await takeWebhook(request).catch((error) => {
    console.error(error);
    return 500;
  });
  response.writeHead(status).end();
});
await once(server.listen(Number(setting("PORT", "8080")), "127.0.0.1"), "listening");
console.log(`Webhook: http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
// It names a room, so it opens every round.
console.log(`Viewer token: ${signToken(tokenKey, { role: "viewer", room: HOSTS[0].room })}`);
await start(await plan(1));
