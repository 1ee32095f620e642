// A platform's back end in small: two hosts play round after round, and each result starts the next.
// docs/integration.md says how to run it.
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { type Battle, claimOf, type Host, isSigned, signToken } from "./duelcast.ts";
import { duelcast, resultS, setting, tokenKey, votingS } from "./settings.ts";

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
  /** The next round's battle. */
  next: string;
  settled?: boolean;
}
const rounds = new Map<string, Round>();

/** A real back end has a queue of jobs for this. */
async function persist<Result>(step: () => Promise<Result>): Promise<Result> {
  for (;;) {
    try {
      return await step();
    } catch (error) {
      console.error(error);
      await sleep(1000);
    }
  }
}

/** The IDs are chosen before they are used, so that a repeat makes no second battle and no second gift. */
async function create(number: number, id: string, after?: string): Promise<Round> {
  const settings = { voting_s: votingS, result_s: resultS, reference: `round-${number}` };
  const battle = await duelcast.create(id, { hosts: HOSTS, await_sign_off: true, ...settings }, after);
  const round = { number, battle, gift: randomUUID(), next: await duelcast.mint(battle) };
  rounds.set(battle, round);
  return round;
}

/** It names the next battle before that exists, so a late webhook strands nobody. Viewers wait for it. */
async function start(round: Round) {
  const { number, battle, gift } = round;
  round.next = await duelcast.nameNext(battle, round.next);
  const fate = await duelcast.gift(battle, { id: gift, host: "ana", points: 100 * number });
  console.log(`Round ${number} is battle ${battle}. Ana's gift: ${fate}`);
  // That was its only gift. A real back end signs off once it has stopped selling, and every gift has its fate.
  await duelcast.call("POST", `battles/${battle}/sign-off`, {});
}

async function follow(round: Round, result: Battle) {
  const { hosts, outcome, winners, unheard_voters } = result;
  const points = hosts.map((host) => `${host.name} ${host.free_points} free + ${host.gift_points} gift`).join(", ");
  // The points of a capped or forced result are final too.
  console.log(`Round ${round.number}: ${outcome === "lost" ? "no result" : `${points} (${outcome})`}`);
  for (const { name } of hosts.filter(({ id }) => winners.includes(id))) console.log(`${name} ${claimOf(result)}`);
  if (unheard_voters) console.log(`${unheard_voters} of its voters were not heard to the end`);
  await persist(() => duelcast.untilEnded(round.battle));
  // The ID changes only if its cell was down when it was named, and has been drained since. A real back end then
  // sends its users the new ID itself.
  const next = await persist(() => create(round.number + 1, round.next, round.battle));
  await persist(() => start(next));
}

/** Gives the answer's status. Duelcast posts a result again until it gets a 2xx, and may do so even after. */
async function takeWebhook(request: IncomingMessage): Promise<number> {
  if (!(Number(request.headers["content-length"]) <= MAX_BODY_BYTES)) return 413;
  const body = await buffer(request);
  if (!isSigned(webhookSecret, request.headers, body)) return 401;
  const result: Battle = JSON.parse(body.toString());
  const round = rounds.get(result.id);
  // A post for `feeds_url` has no outcome yet.
  if (round && !round.settled && result.outcome !== "pending") {
    round.settled = true;
    void follow(round, result);
  }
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
console.log(`Viewer token: ${signToken(tokenKey, { role: "viewer", room: HOSTS[0].room, sub: "fan-1" })}`);
await start(await create(1, await duelcast.mint()));
