import { setTimeout as sleep } from "node:timers/promises";
import type { Ballot } from "../record.ts";
import { message, mustRetry, NOBODY, type Reader, Type } from "../wire.ts";
import { Link } from "./link.ts";
import type { Session } from "./session.ts";

type Choice = Omit<Ballot, "ballot">;

export const hostId = (number: number) => `host${number}`;

const asUuid = (id: string) => id.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-").toUpperCase();

/** Votes over HTTP, on the next edge. Every other ballot spells its ID as a UUID. */
export async function postVote(session: Session, choice: Choice) {
  const { ballot, battle, id, host, gift } = session.cast(choice, "http");
  const body = { id: ballot % 2 ? asUuid(id) : id, host: hostId(host), points: gift || undefined };
  const token = gift ? undefined : session.token({ role: "viewer", battle });
  const path = `battles/${battle}/votes${gift ? "" : `?visit=${crypto.randomUUID()}`}`;
  const { status, data } = await session.request("POST", path, body, token);
  const answer = JSON.parse(data.toString());
  if (status === 0) return;
  session.record.add("verdict", {
    ballot,
    verdict: answer.verdict ?? answer.error,
    host: answer.host ? Number(answer.host.slice("host".length)) : NOBODY,
    // An answer that leaves them out is wrong whatever was counted.
    points: answer.points ?? -1,
  });
}

/** Sends one batch over a connection of its own, and repeats what is left of it on the next edges. */
export async function sendBulk(session: Session, choices: Choice[], first = session.nextEdge()) {
  let open = choices.map((choice) => session.cast(choice, "bulk"));
  const deadline = Date.now() + session.patienceMs;
  for (let edge = first; Date.now() < deadline; edge = session.edgeAfter(edge)) {
    await new Promise((lost) => {
      const link: Link = new Link(session, "backend", edge, "votes", session.platformKey, {
        open: () => {
          link.allowSilence(2000);
          link.send(writeBatch(open));
        },
        message: (type, reader) => {
          if (type !== Type.bulkAnswers) return;
          open = recordAnswers(session, open, reader);
          link.drop("left");
        },
        lost,
      });
    });
    if (open.length === 0) return;
    await sleep(200);
  }
}

function writeBatch(ballots: Ballot[]) {
  const batch = message(Type.bulkVotes).u32(ballots[0].ballot).varint(1).id(ballots[0].battle);
  batch.list(ballots, ({ id }) => batch.id(id));
  batch.list(ballots, ({ host }) => batch.u8(host));
  return batch.list(ballots.some(({ gift }) => gift) ? ballots : [], ({ gift }) => batch.u32(gift));
}

/** Gives the ballots to send again. */
function recordAnswers(session: Session, ballots: Ballot[], reader: Reader) {
  const batch = reader.u32();
  const answers = reader.list(() => ({ verdict: reader.verdict(), host: reader.u8() }));
  const otherPoints = new Map(reader.trailing(() => [reader.varint(), reader.u32() || 1]));
  if (batch !== ballots[0].ballot || answers.length !== ballots.length) {
    session.record.add("failure", {
      what: `batch ${ballots[0].ballot} got ${answers.length} answers for batch ${batch}`,
    });
    return ballots;
  }
  return ballots.filter(({ ballot, gift }, place) => {
    if (mustRetry(answers[place].verdict)) return true;
    session.record.add("verdict", { ballot, ...answers[place], points: otherPoints.get(place) ?? (gift || 1) });
    return false;
  });
}
