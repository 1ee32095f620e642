// From a camera and a microphone, or from an SRT sender, to a viewer's decoded picture and sound.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { after, before, test } from "node:test";
import { Cluster, until } from "../support/cluster.js";
import { bigSeatIs, newPage, openPhone, playHls, recordFrames, recordSound, soundIs } from "./browser.js";

// Light enough for two cores.
const LIGHT = { media: { codec: "h264", fps: 20 }, sizes: ["portrait0"], result_s: 1 };
// Test pictures of these seats are green and amber. Chromium's fake camera is green too.
const [GREEN, AMBER] = [2, 3];

const cluster = new Cluster();
const errors = [];
let browser;

const read = (id) => cluster.call("GET", `battles/${id}`);
const feeds = (id) => until("the feed", async () => (await read(id)).feeding.includes("host0"));

async function open(path, battle, claims, prepare = () => {}) {
  const page = await newPage(browser);
  page.on("pageerror", (error) => errors.push(error));
  await page.addInitScript(prepare);
  await page.goto(`${cluster.edges[0]}/${path}/#battle=${battle}&token=${cluster.token({ room: "room0", ...claims })}`);
  return page;
}

async function watch(battle) {
  const page = await open("player", battle, { role: "viewer" });
  await page.waitForSelector("#tiles button");
  await page.evaluate(recordFrames);
  await page.evaluate(recordSound);
  return page;
}

async function goLive(battle, prepare) {
  const page = await open("host", battle, { role: "host", sub: "host0" }, prepare);
  await page.tap("#live");
  await page.getByText("You are live").waitFor();
  return page;
}

/** By how many ms the sound of each change to amber came after its picture, from the earliest up. */
async function soundDelays(viewer) {
  await viewer.evaluate(() => [window.frames_shown.splice(0), window.heard.splice(0)]);
  const starts = (list, isOn) =>
    list.filter((item, i) => i > 0 && isOn(item) && !isOn(list[i - 1])).map(({ at }) => at);
  const flashes = async () => starts(await viewer.evaluate(() => window.frames_shown), ({ big }) => big === AMBER);
  await until("six flashes", async () => (await flashes()).length >= 6);
  const beeps = starts(await viewer.evaluate(() => window.heard), ({ level }) => level > 0.05);
  const nearest = (flash) => beeps.map((beep) => Math.round(beep - flash)).sort((a, b) => Math.abs(a) - Math.abs(b))[0];
  return (await flashes())
    .slice(0, 5)
    .map(nearest)
    .sort((a, b) => a - b);
}

async function isInStep(t, page, way = "in the player") {
  await bigSeatIs(page, GREEN);
  const delays = await soundDelays(page);
  t.diagnostic(`sound after picture ${way}: ${delays} ms`);
  assert.ok(Math.abs(delays[2]) <= 80, `${delays}`);
}

before(async () => {
  await cluster.start("--cell-size", "1");
  const fakes = ["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"];
  ({ browser } = await openPhone(...fakes, "--autoplay-policy=no-user-gesture-required"));
});

after(async () => {
  await browser?.close();
  await cluster.stop();
  assert.deepEqual(errors, []);
});

test("a camera is seen and heard, can be muted, and goes on through a dead edge and into the next battle", async () => {
  const battle = await cluster.create(["Ana", "Bo"], LIGHT);
  const host = await goLive(battle);
  const viewer = await watch(battle);
  await viewer.waitForFunction(() => {
    const canvas = new OffscreenCanvas(1, 1).getContext("2d");
    canvas.drawImage(document.querySelector("video"), 10, 400, 8, 8, 0, 0, 1, 1);
    const [red, green, blue] = canvas.getImageData(0, 0, 1, 1).data;
    return green > 80 && green > 2 * Math.max(red, blue);
  });
  await soundIs(viewer, true);
  await host.waitForFunction(() => document.querySelector("#picture").videoWidth === 288);
  if (process.env.SCREENSHOTS) await host.screenshot({ path: `${process.env.SCREENSHOTS}/host.png` });

  await cluster.call("POST", `battles/${battle}/hosts/host0/mute`);
  await host.getByText("A moderator has muted you").waitFor();
  await soundIs(viewer, false);
  await cluster.killBusiest("edge", battle);
  await cluster.call("POST", `battles/${battle}/hosts/host0/unmute`);
  await soundIs(viewer, true);

  const { id: next } = await cluster.call("POST", "battle-ids");
  await cluster.call("POST", `battles/${battle}/end`, { next });
  await viewer.getByText("Waiting for the next battle").waitFor();
  await cluster.call("PUT", `battles/${next}`, { hosts: [{ id: "host0", room: "room0" }, { id: "other" }], ...LIGHT });
  await feeds(next);
  await cluster.call("POST", `battles/${next}/hosts/host0/remove`);
  await host.getByText("You have no seat in this battle").waitFor();
  await cluster.call("POST", `battles/${next}/take-down`);
  await Promise.all([host.close(), viewer.close()]);
});

test("a camera's sound is within 80 ms of its picture at the viewer", async (t) => {
  const battle = await cluster.create(["Ana", "Bo"], LIGHT);
  // It is amber and beeps for the first 300 ms of each second.
  const host = await goLive(battle, () => {
    navigator.mediaDevices.getUserMedia = async () => {
      const context = new AudioContext();
      const [tone, gain] = [new OscillatorNode(context), new GainNode(context, { gain: 0 })];
      const microphone = tone.connect(gain).connect(new MediaStreamAudioDestinationNode(context));
      tone.start();
      const canvas = Object.assign(document.createElement("canvas"), { width: 180, height: 320 });
      setInterval(() => {
        const on = context.currentTime % 1 < 0.3;
        gain.gain.value = on ? 0.3 : 0;
        Object.assign(canvas.getContext("2d"), { fillStyle: on ? "#c88c00" : "#1e9632" }).fillRect(0, 0, 180, 320);
      }, 10);
      return new MediaStream([...canvas.captureStream().getTracks(), ...microphone.stream.getTracks()]);
    };
  });
  const viewer = await watch(battle);
  await isInStep(t, viewer);
  await cluster.call("POST", `battles/${battle}/take-down`);
  await Promise.all([host.close(), viewer.close()]);
});

test("an SRT sender with the key is seen and heard in step, and its address lasts into the next battle", async (t) => {
  const socket = createSocket("udp4").bind(0, "127.0.0.1");
  await once(socket, "listening");
  const address = `srt://127.0.0.1:${socket.address().port}`;
  await once(socket.close(), "close");
  const [battle, next] = [await cluster.create(["Ana", "Bo"], LIGHT), await cluster.create(["Ana", "Cy"], LIGHT)];
  await once(cluster.feed(battle, 0, "--listen", address, "--key", "a-stream-key").stdout, "data");
  const picture = "color=0x1e9632:s=180x320:r=30,drawbox=c=0xc88c00:t=fill:enable='lt(mod(t,1),0.3)'";
  const sound = "aevalsrc='lt(mod(t,1),0.3)*sin(2800*t)/3':s=44100:c=stereo";
  const options = `-v fatal -re -f lavfi -i ${picture} -f lavfi -i ${sound} -c:v libx264 -preset veryfast -g 60 -c:a aac`;
  cluster.spawn("ffmpeg", [...options.split(" "), "-f", "mpegts", `${address}?passphrase=a-stream-key`]);
  await feeds(battle);
  const viewer = await watch(battle);
  const puller = await newPage(browser);
  const [edge, token] = [cluster.edges[0], cluster.token({ role: "viewer", battle })];
  await playHls(puller, edge, `${edge}/v1/battles/${battle}/hls/seat0.portrait0.m3u8?token=${token}`);
  await Promise.all([isInStep(t, viewer), isInStep(t, puller, "over HLS")]);
  await puller.close();

  await cluster.call("POST", `battles/${battle}/end`, { next });
  await feeds(next);
  await viewer.getByText("Cy").waitFor();
  await viewer.evaluate(recordFrames);
  await bigSeatIs(viewer, AMBER);
});
