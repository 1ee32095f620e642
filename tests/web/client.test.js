// The JavaScript client against an edge that the test plays.
import assert from "node:assert/strict";
import { on, once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket, WebSocketServer } from "ws";
import { Viewer } from "../../web/client/viewer.js";

globalThis.WebSocket = WebSocket;

const BATTLE = "ab".repeat(16);
const [BUSY, VOTE, VOTES, SWITCH] = [26, 18, 25, 17];
const segment = (index) => [1, 0, 0, index, ...Array(13).fill(0)];

test("it pools its votes and waits longer while segments come with Busy", async (t) => {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  await once(server, "listening");
  let shown;
  const viewer = new Viewer([`http://127.0.0.1:${server.address().port}`], "token", { segment: () => shown() });
  t.after(() => {
    viewer.close();
    server.close();
  });
  viewer.join(BATTLE, { focus: 0, size: 0 });
  const [socket] = await once(server, "connection");
  const messages = on(socket, "message");
  const next = async () => (await messages.next()).value[0];
  const show = (...frames) => {
    for (const frame of frames) socket.send(Uint8Array.from(frame));
    return new Promise((resolve) => {
      shown = resolve;
    });
  };

  const join = await next();
  await show([20, join[1], join[2], 0, 0, 0, 1, 0, 244, 1], [BUSY], segment(0));
  for (let vote = 0; vote < 9; vote++) viewer.vote(BATTLE, 1);
  viewer.switchTo({ focus: 1, size: 0 });
  assert.equal((await next())[0], SWITCH);

  // Longer than the silence after which it leaves an edge that is not busy.
  await sleep(900);
  assert.equal(socket.readyState, WebSocket.OPEN);
  await show(segment(1));
  for (const votes of [7, 2]) {
    const message = await next();
    assert.deepEqual([message[0], message[1], message.length], [VOTES, votes, 2 + 35 * votes]);
  }

  viewer.vote(BATTLE, 5);
  let lone = await next();
  while (lone.at(-1) !== 5) lone = await next();
  assert.deepEqual([lone[0], lone.length], [VOTE, 36]);
});
