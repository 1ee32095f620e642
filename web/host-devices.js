// The host's camera and microphone, and her mute, which holds in every later stream and tab of this browser.
import { t } from "./words.js";

const MUTED = "duelcast.host.muted";
const SIZE = { width: { ideal: 1280 }, height: { ideal: 720 } };
export const lost = () => t("Your camera or microphone has stopped.");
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
  /** Whether she has another camera to turn to. It is known once one is open. */
  canTurn = false;
  /** Hears of a track that has ended by itself. They are closed by then. */
  onLost = () => {};
  /** @type {MediaTrackConstraints} */
  #camera = { facingMode: "user" };
  #isTurning = false;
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
    const [camera, microphone] = ["video", "audio"].map((kind) => this.interrupted.includes(kind));
    if (camera && microphone)
      return t("The system has taken your camera and microphone, as it does for a call. You are back when that ends.");
    if (camera) return t("The system has taken your camera, as it does for a call. You are back when that ends.");
    return microphone
      ? t("The system has taken your microphone, as it does for a call. You are back when that ends.")
      : "";
  }

  /** Gives nothing if there is no camera, or if they were closed or opened again meanwhile. */
  async open() {
    this.close();
    const opening = this.#openings;
    const { stream, trouble } = await this.#ask(this.#camera);
    if (opening !== this.#openings) return void release(stream);
    [this.stream, this.trouble] = [stream, trouble];
    // She may have muted herself in another tab.
    this.#muted ||= readMute() ?? false;
    this.#applyMute();
    for (const track of stream?.getTracks() ?? []) this.#watch(track);
    cameraIds().then((ids) => {
      this.canTurn = ids.length > 1;
    });
    return stream;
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
    this.trouble = other ? "" : t("Your other camera is not free.");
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
    // A camera that she had picked may be the one that has gone.
    [this.trouble, this.#camera] = [lost(), { facingMode: "user" }];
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

/** @param {unknown} error */
const microphoneTrouble = (error) =>
  error instanceof Error && error.name === "NotReadableError"
    ? t("Another app has your microphone, so nobody can hear you.")
    : t("No microphone was found, so nobody can hear you.");

/** @returns {ReturnType<typeof ask>} */
async function askForMicrophone() {
  try {
    return { stream: await navigator.mediaDevices.getUserMedia({ audio: MICROPHONE }), trouble: "" };
  } catch (error) {
    return { trouble: isRefusal(error) ? t("Allow the microphone.") : microphoneTrouble(error) };
  }
}

/**
 * @param {MediaTrackConstraints} camera
 * @returns {Promise<{stream?: MediaStream, trouble: string}>}
 */
async function ask(camera) {
  const [{ mediaDevices }, video] = [navigator, { ...SIZE, ...camera }];
  const refused = { trouble: t("Allow the camera and the microphone.") };
  let trouble = "";
  try {
    return { stream: await mediaDevices.getUserMedia({ video, audio: MICROPHONE }), trouble };
  } catch (error) {
    if (isRefusal(error)) return refused;
    trouble = microphoneTrouble(error);
  }
  try {
    return { stream: await mediaDevices.getUserMedia({ video }), trouble };
  } catch (error) {
    return isRefusal(error) ? refused : { trouble: t("No free camera was found.") };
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
