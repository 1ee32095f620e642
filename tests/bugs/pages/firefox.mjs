// A host goes live in Firefox with the default media, and must be heard. She and a host in Chromium must see and hear each
// other in the call. Firefox's player must then play her and switch.
// It needs firefox-esr and pulseaudio, so CI leaves it out. Run it with `node`.
import { spawn } from "node:child_process";
import { on, once } from "node:events";
import { existsSync, mkdtempSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { stringify } from "smol-toml";
import { run } from "../lab/case.mjs";
import { writeFleetFile } from "../lab/node.mjs";
import { addNetworkCard, getting, ingestNodes, recordCall } from "./calling.mjs";
import { happens, main, sleep, until } from "./lab.mjs";

const PREFERENCES = {
  "media.navigator.streams.fake": true,
  "media.navigator.permission.disabled": true,
  "network.manage-offline-status": false,
};

/** Gives a function that sends WebDriver commands, through Firefox's own protocol. */
async function startFirefox(folder) {
  const home = mkdtempSync(`${folder}/firefox`);
  const env = { ...process.env, HOME: home, XDG_RUNTIME_DIR: home, PULSE_SERVER: `unix:${home}/sound` };
  // It starts no AudioContext without a sound card.
  const card = `module-native-protocol-unix auth-anonymous=1 socket=${home}/sound`;
  spawn("pulseaudio", ["-n", "--exit-idle-time=-1", "--disable-shm", "-L", "module-null-sink", "-L", card], { env });
  await until("a sound card", () => existsSync(`${home}/sound`));
  const lines = Object.entries(PREFERENCES).map(([name, value]) => `user_pref("${name}", ${value});\n`);
  writeFileSync(`${home}/user.js`, lines.join(""));
  spawn("firefox-esr", ["--headless", "--marionette", "--profile", home], { env, stdio: "ignore" });
  await until("Firefox", () => existsSync(`${home}/MarionetteActivePort`), 60_000);
  const socket = connect(2828, "127.0.0.1");
  const pieces = on(socket, "data");
  const read = async () => {
    let text = "";
    while (!text.includes(":") || text.length - text.indexOf(":") <= Number.parseInt(text, 10))
      text += (await pieces.next()).value[0].toString("latin1");
    return JSON.parse(text.slice(text.indexOf(":") + 1));
  };
  await once(socket, "connect").then(read);
  return async (command, details = {}) => {
    const text = JSON.stringify([0, 1, `WebDriver:${command}`, details]);
    socket.write(`${text.length}:${text}`);
    const [, , error, answer] = await read();
    if (error) throw new Error(`${command}: ${error.message}`);
    return answer?.value ?? answer;
  };
}

/** Firefox dials no address on loopback. */
async function moveCallToCard({ fleet, fleetPath }) {
  const [{ name, pid }] = await ingestNodes(fleet);
  const entry = fleet.node.find((node) => node.name === name);
  Object.assign(entry, { client_address: "0.0.0.0", public_address: "10.9.0.2" });
  writeFleetFile(fleetPath, stringify(fleet));
  process.kill(pid, "SIGKILL");
}

main(async (lab) => {
  addNetworkCard();
  await moveCallToCard(lab);
  const id = await lab.create(["Ana", "Bo"], { media: { codec: "h264" }, sizes: ["portrait0"] });
  const ask = await startFirefox(lab.folder);
  await ask("NewSession");
  const holds = async (claim) => (await ask("ExecuteScript", { script: `return !!(${claim})`, args: [] })) === true;
  const click = async (value) =>
    ask("ElementClick", { id: Object.values(await ask("FindElement", { using: "css selector", value }))[0] });
  const open = (path, claims) =>
    ask("Navigate", { url: `${lab.edges[0]}/${path}/#battle=${id}&token=${lab.token(claims)}` });

  await open("host", { role: "host", sub: "ana" });
  await ask("ExecuteScript", { script: `(${recordCall})()`, args: [] });
  await until("her link's check", () => holds('!document.getElementById("live").disabled'));
  await click("#live");
  if (!(await happens(async () => (await lab.read(id)).feeding.length))) return [false, "she never went on air"];
  await sleep(2000);
  const playlist = `${lab.edges[0]}/v1/battles/${id}/hls/seat0.portrait0.m3u8?token=${lab.token({})}`;
  const listen = ["-v", "error", "-live_start_index", "-1", "-i", playlist, ..."-t 5 -ar 8000 -f s8 -".split(" ")];
  const { stdout } = await run("ffmpeg", listen, { encoding: "buffer", env: { ...process.env, no_proxy: "*" } });
  const tenths = Array.from({ length: 50 }, (_, k) => Int8Array.from(stdout.subarray(800 * k, 800 * k + 800)));
  const heardS = tenths.filter((samples) => samples.some((sample) => sample > 1)).length / 10;

  const token = lab.token({ role: "host", sub: "bo", room: "room1" });
  const bo = await lab.open(await lab.browser(), "host", id, token, (page) => page.addInitScript(recordCall));
  await bo.tap("#live");
  if (!(await happens(async () => (await getting(bo)) === "sound and picture"))) return [false, "Chromium lacks her"];
  const hasBo = 'window.heardAt.length > 100 && document.querySelector("#guests figure:not(.covered)")';
  if (!(await happens(() => holds(hasBo)))) return [false, "Firefox lacks the other host"];
  if (!(await holds("window.connections.length === 1"))) return [false, "Firefox has dialled again"];

  await ask("SwitchToWindow", await ask("NewWindow", { type: "window" }));
  await open("player", {});
  const video = 'document.querySelector("video")';
  const plays = (frames) => happens(() => holds(`${video}.getVideoPlaybackQuality().totalVideoFrames > ${frames}`));
  if (!(await plays(90))) return [false, "the player shows nothing"];
  await click("#grid");
  const switched = (await plays(240)) && (await holds(`${video}.buffered.length === 1 && !${video}.error`));
  return [
    heardS > 2.5 && switched,
    `she was heard for ${heardS} of 5 s, and the switch ${switched ? "left no" : "left a"} gap`,
  ];
});
