// The host's camera and microphone, and her mute, which outlasts every stream and a reload.
import { Kept } from "./kept.js";

const CAMERA = { facingMode: "user", width: { ideal: 1280 }, height: { ideal: 720 } };
const MICROPHONE = { echoCancellation: true };

export class Devices {
  /** @type {MediaStream | undefined} */
  stream;
  /** What was wrong when they were last opened. */
  trouble = "";
  /** @type {Kept<boolean>} */
  #kept = new Kept("host");
  #muted = this.#kept.get("muted") ?? false;
  #openings = 0;

  get muted() {
    return this.#muted;
  }

  set muted(muted) {
    this.#muted = muted;
    this.#applyMute();
  }

  /** Gives nothing if there is no camera, or if they were closed or opened again meanwhile. */
  async open() {
    this.close();
    const opening = this.#openings;
    const { stream, trouble } = await ask();
    if (opening !== this.#openings) return void release(stream);
    [this.stream, this.trouble] = [stream, trouble];
    this.#applyMute();
    return stream;
  }

  close() {
    this.#openings++;
    release(this.stream);
    [this.stream, this.trouble] = [undefined, ""];
  }

  #applyMute() {
    for (const track of this.stream?.getAudioTracks() ?? []) track.enabled = !this.#muted;
    this.#kept.set("muted", this.#muted);
  }
}

/** @returns {Promise<{stream?: MediaStream, trouble: string}>} */
async function ask() {
  const { mediaDevices } = navigator;
  const refused = { trouble: "Allow the camera and the microphone." };
  const isRefusal = (/** @type {unknown} */ error) => error instanceof Error && error.name === "NotAllowedError";
  try {
    return { stream: await mediaDevices.getUserMedia({ video: CAMERA, audio: MICROPHONE }), trouble: "" };
  } catch (error) {
    if (isRefusal(error)) return refused;
  }
  try {
    const stream = await mediaDevices.getUserMedia({ video: CAMERA });
    return { stream, trouble: "No microphone was found, so nobody can hear you." };
  } catch (error) {
    return isRefusal(error) ? refused : { trouble: "No free camera was found." };
  }
}

/** @param {MediaStream} [stream] */
function release(stream) {
  for (const track of stream?.getTracks() ?? []) track.stop();
}
