// The host's camera and microphone, and her mute, which holds in every later stream and tab of this browser.

const MUTED = "duelcast.host.muted";
const CAMERA = { facingMode: "user", width: { ideal: 1280 }, height: { ideal: 720 } };
const MICROPHONE = { echoCancellation: true };

/** Nothing if the browser denies the page its storage. */
function readMute() {
  try {
    // Only a write shows that a later mute can be kept.
    localStorage[MUTED] ??= "false";
    return localStorage[MUTED] === "true";
  } catch {
    return undefined;
  }
}

/** @param {boolean} muted */
function keepMute(muted) {
  try {
    localStorage[MUTED] = String(muted);
  } catch {
    // A page without storage starts muted anyway.
  }
}

export class Devices {
  /** @type {MediaStream | undefined} */
  stream;
  /** What was wrong when they were last opened. */
  trouble = "";
  /** A page that cannot tell whether she has muted herself must not let her be heard. */
  #muted = readMute() ?? true;
  #openings = 0;
  #ask;

  /** @param {"audio"} [only] */
  constructor(only) {
    this.#ask = only ? askForMicrophone : ask;
  }

  get muted() {
    return this.#muted;
  }

  set muted(muted) {
    this.#muted = muted;
    keepMute(muted);
    this.#applyMute();
  }

  /** The kinds of her tracks that the system has taken for now, as it does for a phone call. */
  get interrupted() {
    return (this.stream?.getTracks() ?? []).filter(({ muted }) => muted).map(({ kind }) => kind);
  }

  /** The same in words, if it has taken any. */
  get interruption() {
    const taken = ["video", "audio"].filter((kind) => this.interrupted.includes(kind));
    const names = taken.map((kind) => (kind === "video" ? "camera" : "microphone")).join(" and ");
    return names && `The system has taken your ${names}, as it does for a call. You are back when that ends.`;
  }

  /** Gives nothing if there is no camera, or if they were closed or opened again meanwhile. */
  async open() {
    this.close();
    const opening = this.#openings;
    const { stream, trouble } = await this.#ask();
    if (opening !== this.#openings) return void release(stream);
    [this.stream, this.trouble] = [stream, trouble];
    // She may have muted herself in another tab.
    this.#muted ||= readMute() ?? false;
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
  }
}

/** @param {unknown} error */
const isRefusal = (error) => error instanceof Error && error.name === "NotAllowedError";

/** @returns {ReturnType<typeof ask>} */
async function askForMicrophone() {
  try {
    return { stream: await navigator.mediaDevices.getUserMedia({ audio: MICROPHONE }), trouble: "" };
  } catch (error) {
    return { trouble: isRefusal(error) ? "Allow the microphone." : "No free microphone was found." };
  }
}

/** @returns {Promise<{stream?: MediaStream, trouble: string}>} */
async function ask() {
  const { mediaDevices } = navigator;
  const refused = { trouble: "Allow the camera and the microphone." };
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
