// The host's camera and microphone.
import { Mute } from "./host-mute.js";

/** @typedef {import("./host-words.js").DeviceFault} DeviceFault */

const SIZE = { width: { ideal: 1280 }, height: { ideal: 720 } };
const FRONT = { facingMode: "user" };
const MICROPHONE = { echoCancellation: true };

export class Devices {
  /** @type {MediaStream | undefined} */
  stream;
  /** @type {DeviceFault | undefined} Why there is no stream, or why it has no sound. */
  #fault;
  #turnFailed = false;
  #mute;
  /** Whether she has another camera to turn to. It is known once one is open. */
  canTurn = false;
  /** Hears of a track that has ended by itself. They are closed by then. */
  onLost = () => {};
  /** @type {MediaTrackConstraints} */
  #camera = FRONT;
  #isTurning = false;
  #openings = 0;
  #hasCamera;

  /** @param {"audio"} [only] */
  constructor(only) {
    this.#hasCamera = !only;
    this.#mute = new Mute(only ? "call" : "air", () => this.#applyMute());
  }

  get muted() {
    return this.#mute.isOn;
  }

  toggleMute() {
    this.#mute.toggle();
  }

  /** @returns {DeviceFault[]} */
  get faults() {
    return [
      ...(this.#fault ? [this.#fault] : []),
      ...(this.#turnFailed ? [/** @type {const} */ ("otherCameraBusy")] : []),
    ];
  }

  /** The kinds of her tracks that the system has taken for now, as it does for a phone call. */
  get interrupted() {
    return (this.stream?.getTracks() ?? []).filter(({ muted }) => muted).map(({ kind }) => kind);
  }

  /** Gives nothing if there is no camera, or if they were closed or opened again meanwhile. */
  async open() {
    this.close();
    const opening = this.#openings;
    const { stream, fault } = await (this.#hasCamera ? this.#askForBoth() : askForMicrophone());
    if (opening !== this.#openings) return void release(stream);
    [this.stream, this.#fault] = [stream, fault];
    this.#mute.catchUp();
    for (const track of stream?.getTracks() ?? []) this.#watch(track);
    cameraIds().then((ids) => {
      this.canTurn = ids.length > 1;
    });
    return stream;
  }

  /** The camera that she had turned to may be gone. */
  async #askForBoth() {
    const answer = await ask(this.#camera);
    if (answer.fault !== "noCamera" || this.#camera === FRONT) return answer;
    this.#camera = FRONT;
    return ask(FRONT);
  }

  /** Only her own face looks right in a mirror. */
  get facesAway() {
    return this.stream?.getVideoTracks()[0]?.getSettings().facingMode === "environment";
  }

  /** Goes to her back camera or her front one, or else to the next. The stream stays the same object. */
  async turn() {
    const [stream, old] = [this.stream, this.stream?.getVideoTracks()[0]];
    if (!stream || !old || this.#isTurning) return;
    this.#isTurning = true;
    const wanted = await cameraAfter(old);
    // A phone opens one camera at a time.
    old.stop();
    const other = await askForCamera(wanted);
    const track = other ?? (await askForCamera(this.#camera));
    this.#isTurning = false;
    if (stream !== this.stream) return track?.stop();
    if (!track) return this.#lose();
    if (other) this.#camera = wanted;
    this.#turnFailed = !other;
    stream.addTrack(track);
    stream.removeTrack(old);
    this.#watch(track);
  }

  /** @param {MediaStreamTrack} track */
  #watch(track) {
    track.addEventListener("ended", () => this.stream?.getTracks().includes(track) && this.#lose());
  }

  #lose() {
    this.close();
    this.onLost();
    this.#fault = this.#hasCamera ? "lost" : "microphoneLost";
  }

  close() {
    this.#openings++;
    release(this.stream);
    [this.stream, this.#fault, this.#turnFailed] = [undefined, undefined, false];
  }

  #applyMute() {
    for (const track of this.stream?.getAudioTracks() ?? []) track.enabled = !this.muted;
  }
}

/** @param {unknown} error */
const isRefusal = (error) => error instanceof Error && error.name === "NotAllowedError";

/** @param {unknown} error */
const microphoneFault = (error) =>
  error instanceof Error && error.name === "NotReadableError" ? "microphoneBusy" : "noMicrophone";

/** @returns {ReturnType<typeof ask>} */
async function askForMicrophone() {
  try {
    return { stream: await navigator.mediaDevices.getUserMedia({ audio: MICROPHONE }) };
  } catch (error) {
    return { fault: isRefusal(error) ? "microphoneNotAllowed" : microphoneFault(error) };
  }
}

/**
 * @param {MediaTrackConstraints} camera
 * @returns {Promise<{stream?: MediaStream, fault?: DeviceFault}>}
 */
async function ask(camera) {
  const [{ mediaDevices }, video] = [navigator, { ...SIZE, ...camera }];
  /** @type {DeviceFault} */
  let fault;
  try {
    return { stream: await mediaDevices.getUserMedia({ video, audio: MICROPHONE }) };
  } catch (error) {
    if (isRefusal(error)) return { fault: "notAllowed" };
    fault = microphoneFault(error);
  }
  try {
    return { stream: await mediaDevices.getUserMedia({ video }), fault };
  } catch (error) {
    return { fault: isRefusal(error) ? "notAllowed" : "noCamera" };
  }
}

/** @param {MediaTrackConstraints} camera */
async function askForCamera(camera) {
  const stream = await navigator.mediaDevices.getUserMedia({ video: { ...SIZE, ...camera } }).catch(() => undefined);
  return stream?.getVideoTracks()[0];
}

async function cameraIds() {
  const all = await navigator.mediaDevices.enumerateDevices();
  return all.filter(({ kind }) => kind === "videoinput").map(({ deviceId }) => deviceId);
}

/**
 * A phone lists several lenses for each side, and a computer's cameras have no side.
 * @param {MediaStreamTrack} track
 * @returns {Promise<MediaTrackConstraints>}
 */
async function cameraAfter(track) {
  const { facingMode, deviceId = "" } = track.getSettings();
  if (facingMode) return { facingMode: facingMode === "user" ? "environment" : "user" };
  const ids = await cameraIds();
  return { deviceId: { exact: ids[(ids.indexOf(deviceId) + 1) % ids.length] } };
}

/** @param {MediaStream} [stream] */
function release(stream) {
  for (const track of stream?.getTracks() ?? []) track.stop();
}
