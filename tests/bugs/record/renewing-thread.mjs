// Plays one battle's viewers for renewers.mjs.
import { once } from "node:events";
import { parentPort, workerData } from "node:worker_threads";
import { sign } from "../lab/platform.mjs";
import { client, newId, now, range, Socket, sleep } from "./lab.mjs";

const { urls, tokenKey, count, firstLifeS } = workerData,
  { Viewer } = await client(),
  viewers = [],
  sockets = [];
let renewed = 0;

parentPort.postMessage("ready");
const [{ id, zero }] = await once(parentPort, "message");
// A second message asks for a reset.
parentPort.once("message", () => {
  for (const socket of sockets) socket.tcp.resetAndDestroy();
});

for (const n of range(count)) {
  const token = (lifeS) => sign(tokenKey, { role: "viewer", battle: id, sub: `v${n}`, jti: newId() }, lifeS),
    first = token(firstLifeS);
  Socket.owners.set(first, { open: (socket) => void sockets.push(socket) });
  const renew = async () => {
    renewed++;
    return token(3600);
  };
  viewers.push(new Viewer(urls, first, { token: renew }));
  viewers[n].join(id, { focus: 0, size: 0 });
  await sleep(30);
}
await sleep(zero - 3000 - now());
const votes = await Promise.all(viewers.map((viewer) => viewer.vote(id, 1)));
parentPort.postMessage({ back: votes.filter(({ verdict }) => verdict === "counted").length, renewed });
