#!/usr/bin/env node
// GStreamer publishes by WHIP over a path that loses 2% of its packets. Viewers must get its picture and sound whole, and
// the other host must hear it in the call until a moderator mutes it. Chromium then takes over, with a layer for the call.
import assert from "node:assert/strict";
import { fileURLToPath } from "node:url";
import { run, start } from "../lab/case.mjs";
import { firewall } from "../lab/firewall.mjs";
import { admin, valuesIn } from "../lab/node.mjs";
import { addNetworkCard, getting, recordCall } from "./calling.mjs";
import { main, sleep, until } from "./lab.mjs";

/** Runs in the page. */
async function publishLayers(token) {
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 640, height: 360 } });
  window.publishing = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  const layers = [{ rid: "call", scaleResolutionDownBy: 2, maxBitrate: 150_000 }, { rid: "feed" }];
  for (const track of stream.getTracks())
    window.publishing.addTransceiver(track, {
      direction: "sendonly",
      sendEncodings: track.kind === "video" ? layers : [],
    });
  await window.publishing.setLocalDescription();
  const headers = { "Content-Type": "application/sdp", Authorization: `Bearer ${token}` };
  const answer = await fetch("/v1/whip", { method: "POST", headers, body: window.publishing.localDescription.sdp });
  await window.publishing.setRemoteDescription({ type: "answer", sdp: await answer.text() });
  return new URL(answer.headers.get("Location"), answer.url).href;
}

main(async (lab) => {
  addNetworkCard();
  const ingest = lab.fleet.node.find(({ role }) => role === "ingest");
  const metric = async (name) => valuesIn((await admin(ingest, "/metrics", { ms: 5000 })).data, `${name}\\b`)[0];
  const lobby = { media: { codec: "h264", fps: 10 }, sizes: ["portrait0"], start: "manual" };
  const rematch = await lab.create(["Ana", "Bo"], lobby);
  const [url, newToken] = [`${lab.edges[0]}/v1/whip`, () => lab.token({ role: "host", sub: "ana" })];
  const isFed = async (battle) => (await lab.read(battle)).feeding.includes("ana");

  const refusal = async (body, token = newToken(), type = "application/sdp") => {
    const answer = await fetch(url, {
      method: "POST",
      headers: { "Content-Type": type, Authorization: `Bearer ${token}` },
      body,
    });
    return `${answer.status} ${(await answer.json()).message}`;
  };
  assert.match(await refusal("v=0", "guess"), /^401/);
  assert.match(await refusal("v=0", lab.token({})), /^403/);
  assert.match(await refusal("v=0", undefined, "text/plain"), /^400 .*application\/sdp/);
  assert.match(await refusal("v=0\r\n"), /^400 the offer has no track/);

  const heal = await firewall([`udp dport ${ingest.call_port} numgen inc mod 50 == 0 drop`]);
  const script = fileURLToPath(new URL("whip_sender.py", import.meta.url));
  const sender = start("/usr/bin/python3", [script, url, newToken()]);
  await until("GStreamer's feed", () => isFed(rematch), 40_000).catch(() => assert.fail(sender.text));
  // She must be heard here, though her feed has reached the rematch first.
  const id = await lab.create(["Ana", "Bo"], { ...lobby, next: rematch });
  await until("her feed in both", () => isFed(id));
  const { devices } = await lab.call("GET", `battles/${id}/hosts/ana/devices`);
  assert.deepEqual(
    devices.map(({ kind, state }) => `${kind} ${state}`),
    ["whip live"],
  );

  const token = lab.token({ role: "host", sub: "bo", room: "room1" });
  const bo = await lab.open(await lab.browser(), "host", id, token, (page) => page.addInitScript(recordCall));
  await bo.goto(bo.url().replace("/host/", "/host/call"));
  await bo.tap("#join");
  const comesTo = (what) => until(`Bo to get ${what}`, async () => (await getting(bo)) === what);
  await comesTo("sound");

  /** For how many of 3 s a viewer's picture stands still, and the sound is silent. */
  const flaws = async () => {
    // The player starts with the last whole bundle, and so up to a second further back.
    await sleep(1000);
    const playlist = `${lab.edges[0]}/v1/battles/${id}/hls/seat0.portrait0.m3u8?token=${lab.token({})}`;
    const filters = "-vf crop=iw/2:ih/3,freezedetect=d=0.8 -af silencedetect=d=0.8".split(" ");
    const { stderr } = await run(
      "ffmpeg",
      ["-live_start_index", "-1", "-i", playlist, "-t", "3", ...filters, "-f", "null", "-"],
      {
        env: { ...process.env, no_proxy: "*" },
      },
    );
    return stderr.match(/freeze_start|silence_start/g) ?? [];
  };
  assert.deepEqual(await flaws(), []);
  const losses = await metric("ingest_losses_total");
  await heal();

  await lab.call("POST", `battles/${id}/hosts/ana/mute`);
  await sleep(500);
  assert.equal(await getting(bo), "nothing");
  await lab.call("POST", `battles/${id}/hosts/ana/unmute`);
  await comesTo("sound");

  const phone = await lab.open(bo.context().browser(), "host", id, "none");
  const location = await phone.evaluate(publishLayers, newToken());
  await comesTo("sound and picture");
  await sleep(2000);
  assert.equal((await fetch(sender.lastLine(), { method: "DELETE" })).status, 404);
  assert.deepEqual(
    (await flaws()).filter((flaw) => flaw === "freeze_start"),
    [],
  );

  assert.equal((await fetch(location, { method: "DELETE" })).status, 200);
  await until("the end of her feed", async () => !(await isFed(id)));
  assert.equal(await getting(bo), "nothing");
  return [losses === 0, `${losses} losses were left unrepaired`];
});
