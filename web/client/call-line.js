// One WebRTC connection to the hosts' call. Its offer has a pair of receiving tracks for each other seat, so it
// never needs another.

// The others see her small, and every browser has VP8.
const PICTURE = { longSide: 320, maxBitrate: 150_000, maxFramerate: 20 };
const STILL_MS = 1500;
const CODECS = ["audio/opus", "video/VP8", "video/H264", "video/rtx"];

/** @param {RTCRtpTransceiver} transceiver */
function preferCodecs(transceiver) {
  const all = RTCRtpReceiver.getCapabilities(transceiver.receiver.track.kind)?.codecs ?? [];
  transceiver.setCodecPreferences?.(CODECS.flatMap((name) => all.filter(({ mimeType }) => mimeType === name)));
}

/** @param {MediaStreamTrack} track */
function encodingOf(track) {
  if (track.kind === "audio") return { priority: /** @type {const} */ ("high") };
  const { width = 0, height = 0 } = track.getSettings();
  const { longSide, ...limits } = PICTURE;
  return { ...limits, scaleResolutionDownBy: Math.max(1, width / longSide, height / longSide) };
}

export class CallLine {
  /** Its ID at the edges, once it has an answer. */
  id = "";
  /**
   * What arrives in each slot.
   * @type {{sound: MediaStream, picture: MediaStream, hasPicture: () => boolean}[]}
   */
  slots = [];
  // The node has a public address, so no server has to find hers.
  connection = new RTCPeerConnection({ bundlePolicy: "max-bundle", iceServers: [] });
  /** @type {Map<string, RTCRtpSender>} */
  #senders = new Map();
  /**
   * By the `mid` of a picture: its frames so far, and when that count last rose.
   * @type {Map<string | null, {frames: number, at: number}>}
   */
  #pictures = new Map();
  #bytes = 0;
  #heardAt = Infinity;

  /**
   * @param {MediaStream | undefined} stream
   * @param {number} slots
   */
  constructor(stream, slots) {
    for (const track of [stream?.getAudioTracks()[0], stream?.getVideoTracks()[0]]) {
      if (!track) continue;
      const sending = { direction: /** @type {const} */ ("sendonly"), sendEncodings: [encodingOf(track)] };
      this.#senders.set(track.kind, this.connection.addTransceiver(track, sending).sender);
    }
    while (this.slots.length < slots) {
      const pair = ["audio", "video"].map((kind) => this.connection.addTransceiver(kind, { direction: "recvonly" }));
      const [sound, picture] = pair.map(({ receiver }) => new MediaStream([receiver.track]));
      const hasPicture = () => performance.now() < (this.#pictures.get(pair[1].mid)?.at ?? -Infinity) + STILL_MS;
      this.slots.push({ sound, picture, hasPicture });
    }
    this.connection.getTransceivers().forEach(preferCodecs);
  }

  /** The node needs none of her addresses, so the offer waits for none. */
  async offer() {
    const offer = await this.connection.createOffer();
    await this.connection.setLocalDescription(offer);
    return offer.sdp ?? "";
  }

  /**
   * Rejects unless it is connected within that time.
   * @param {string} sdp
   * @param {number} ms
   */
  async connect(sdp, ms) {
    await this.connection.setRemoteDescription({ type: "answer", sdp });
    await new Promise((resolve, reject) => {
      setTimeout(reject, ms, new Error("the call's port is out of reach"));
      this.connection.onconnectionstatechange = () => this.connection.connectionState === "connected" && resolve(0);
    });
    this.#heardAt = performance.now();
  }

  /** @param {MediaStream} stream */
  async send(stream) {
    await Promise.all(stream.getTracks().map((track) => this.#senders.get(track.kind)?.replaceTrack(track)));
  }

  /**
   * The node sends ten times a second, and a browser itself would take many seconds to call it dead. Call it often,
   * since it also notes which pictures move.
   */
  async silenceMs() {
    const asked = performance.now();
    let bytes = 0;
    for (const row of (await this.connection.getStats()).values()) {
      if (row.type === "candidate-pair") bytes += row.bytesReceived ?? 0;
      if (row.type === "inbound-rtp" && row.framesDecoded > (this.#pictures.get(row.mid)?.frames ?? 0))
        this.#pictures.set(row.mid, { frames: row.framesDecoded, at: asked });
    }
    if (bytes !== this.#bytes) [this.#bytes, this.#heardAt] = [bytes, performance.now()];
    return asked - this.#heardAt;
  }
}
