// One host, in a page. She notes when each beep leaves her microphone, and when each of the others' is played.

const now = () => performance.timeOrigin + performance.now();
const log = { said: [], heard: {}, gaps: [] };
const connections = [];
const listened = new WeakSet();

/** The voice has a hum that never stops, and a loud beep each second. */
async function listen(track, beeps, onSound) {
  let loudAt = 0;
  for await (const piece of new MediaStreamTrackProcessor({ track, maxBufferSize: 30 }).readable) {
    const [samples, at] = [new Float32Array(piece.numberOfFrames), now()];
    piece.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
    const first = samples.findIndex((sample) => Math.abs(sample) > 0.3);
    if (first >= 0 && at - loudAt > 500) beeps.push(at - ((samples.length - first) * 1000) / piece.sampleRate);
    if (first >= 0) loudAt = at;
    if (samples.some((sample) => Math.abs(sample) > 0.02)) onSound?.(at);
    piece.close();
  }
}

const soundedAt = {};
function play(id, stream) {
  if (listened.has(stream)) return;
  listened.add(stream);
  // Only a player draws the sound.
  document.body.append(Object.assign(new Audio(), { srcObject: stream, autoplay: true }));
  log.heard[id] ??= [];
  listen(stream.getAudioTracks()[0], log.heard[id], (at) => {
    if (at - soundedAt[id] > 150) log.gaps.push({ from: soundedAt[id], to: at });
    soundedAt[id] = at;
  });
}

async function openDevices(height) {
  const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  const stream = await navigator.mediaDevices.getUserMedia({ audio, video: { width: (height * 9) / 16, height } });
  listen(stream.getAudioTracks()[0], log.said);
  return stream;
}

async function dialMediaMtx(url, add) {
  const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle", iceServers: [] });
  const added = add(connection);
  await connection.setLocalDescription();
  const request = { method: "POST", headers: { "Content-Type": "application/sdp" } };
  const answer = await fetch(url, { ...request, body: connection.localDescription.sdp });
  if (answer.status !== 201) throw new Error(`MediaMTX said ${answer.status}: ${await answer.text()}`);
  await connection.setRemoteDescription({ type: "answer", sdp: await answer.text() });
  connections.push(connection);
  return added;
}

window.host = {
  log: () => log,

  async join({ token, battle, feeds, paces }) {
    const { Call, Host } = await import("/player/client/index.js");
    const stream = await openDevices(feeds ? 1280 : 640);
    if (feeds) this.feed = new Host(location.origin, token, battle, stream, {});
    if (feeds) this.feed.paces = paces;
    const guests = (all) => all.forEach(({ id, sound }) => void play(id, sound));
    this.call = new Call(location.origin, token, battle, { stream }, { guests });
  },

  /** With the same picture as in Duelcast's call. */
  async publish(url) {
    const [sound, picture] = (await openDevices(640)).getTracks().sort((a, b) => a.kind.localeCompare(b.kind));
    const small = { scaleResolutionDownBy: 2, maxBitrate: 150_000, maxFramerate: 20 };
    await dialMediaMtx(url, (connection) => {
      connection.addTransceiver(sound, { direction: "sendonly" });
      const sender = connection.addTransceiver(picture, { direction: "sendonly", sendEncodings: [small] });
      sender.setCodecPreferences(
        RTCRtpReceiver.getCapabilities("video").codecs.filter((each) => /VP8|rtx/.test(each.mimeType)),
      );
    });
  },

  async subscribe(id, url) {
    const receive = (connection) =>
      ["audio", "video"].map((kind) => connection.addTransceiver(kind, { direction: "recvonly" }));
    const [sound] = await dialMediaMtx(url, receive);
    play(id, new MediaStream([sound.receiver.track]));
  },

  leave() {
    for (const each of [this.call, this.feed, ...connections]) each?.close();
  },

  /** Her node's. */
  async port() {
    return Number(this.call.connection.remoteDescription.sdp.match(/ (\d+) typ host/)[1]);
  },

  /** What she has received so far. */
  async totals() {
    const reports = await Promise.all([...connections, this.call?.connection].map((each) => each?.getStats()));
    const rows = reports
      .flatMap((report) => [...(report?.values() ?? [])])
      .filter(({ type }) => type === "inbound-rtp");
    const sum = (key) => rows.reduce((total, row) => total + (row[key] ?? 0), 0);
    return { samples: sum("totalSamplesReceived"), concealed: sum("concealedSamples"), frames: sum("framesDecoded") };
  },
};
