import { createHmac } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { Recorder } from "../record.ts";
import { freshId } from "./session.ts";

/** The platform's webhook. It fails each battle's first post, so that every result has to be posted again. */
export async function listenForResults(record: Recorder) {
  const secret = freshId();
  const tried = new Set<string>();
  const delivered = new Set<string>();
  const server = createServer(async (request, response) => {
    const body = await text(request).catch(() => undefined);
    if (body === undefined) return;
    const { id } = JSON.parse(body);
    const accepted = tried.has(id);
    (accepted ? delivered : tried).add(id);
    const timestamp = String(request.headers["duelcast-timestamp"]);
    const expectedSignature = `v1=${createHmac("sha256", secret).update(`${timestamp}.${body}`).digest("hex")}`;
    record.add("webhook", {
      body,
      timestamp,
      signature: String(request.headers["duelcast-signature"]),
      expectedSignature,
      accepted,
    });
    response.writeHead(accepted ? 204 : 500).end();
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return { settings: { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/results`, secret }, delivered };
}
