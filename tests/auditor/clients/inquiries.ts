// Questions for an edge that may not know of a battle or of its newest host. Each has a true answer that is no refusal.
import { layoutName, message, Type } from "../wire.ts";
import { hostId, postVote, sendBulk } from "./backend.ts";
import { askSocket, isPassing, join } from "./probes.ts";
import { type Edge, freshId, type Session, until } from "./session.ts";

/** A host who has no feed, in the seat of its number. */
export type Guest = { battle: string; number: number; room: string };

/**
 * Has a gift for the guest counted, and a free vote with the same ID. It gives a function that asks every question,
 * once or until it is answered.
 */
export async function prepareInquiries(session: Session, edge: Edge, { battle, number, room }: Guest) {
  const gift = { battle, id: freshId(), host: number, gift: 70 };
  await Promise.all([postVote(session, gift), postVote(session, { ...gift, gift: 0 })]);
  const viewer = session.token({ role: "viewer", battle });
  const fan = session.token({ role: "viewer", room });
  const guest = session.token({ role: "host", battle, sub: hostId(number) });
  const layout = { focus: 1 + number, size: 0 };
  const socket = (path: string, token: string, ...sent: Parameters<typeof askSocket>[4]) =>
    askSocket(session, edge, path, token, sent);
  const http = async (method: string, path: string, token?: string, body?: object) => {
    const { status, data } = await session.requestAt(edge, method, `battles/${battle}${path}`, body, token);
    if (status === 200 && !body) return "ok";
    const { verdict, error } = JSON.parse(data.toString());
    return verdict ?? error;
  };
  const repeat = { id: gift.id, host: hostId(number) };
  const questions: [string, string, () => Promise<string>][] = [
    ["the gift again", "already_counted", () => http("POST", "/votes", undefined, { ...repeat, points: 70 })],
    [
      "the free vote from the guest's room",
      "already_counted",
      () => http("POST", `/votes?visit=${gift.id}`, fan, repeat),
    ],
    [
      "the free vote in a Vote",
      "already_counted",
      () => socket("watch", viewer, message(Type.vote).u16(1).id(battle).id(gift.id).u8(number)),
    ],
    ["a read from the guest's room", "ok", () => http("GET", "", fan)],
    ["the battle's edges", "ok", () => http("GET", "/edges", fan)],
    ["a segment of the guest's seat", "ok", () => http("GET", `/segments/${layoutName(layout)}/newest`, viewer)],
    ["a Join of the guest's seat", "ok", () => socket("watch", viewer, join(battle, layout.focus))],
    ["a Join from the guest's room", "ok", () => socket("watch", fan, join(battle, 0))],
    [
      "a Switch to the guest's seat",
      "ok",
      () => socket("watch", viewer, join(battle, 0), message(Type.switch).u16(1).layout(layout).u16(0)),
    ],
    ["the guest's feed", "ok", () => socket("feed", guest, message(Type.startFeed).id(battle))],
  ];
  return (restored: boolean) =>
    Promise.all([
      sendBulk(session, [gift], edge),
      ...questions.map(async ([what, truth, ask]) => {
        let got = "";
        await until(async () => {
          got = await ask();
          return !restored || !isPassing(got);
        });
        session.record.add("inquiry", { what, edge: edge.name, restored, truth, got });
      }),
    ]);
}
