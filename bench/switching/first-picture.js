// First visits of the web player in Chromium, over TLS and a path that delays each packet. Prints one line of JSON.
import { execFileSync } from "node:child_process";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { isolate } from "../../tests/bugs/lab/process.mjs";
import { newPage } from "../../tests/web/browser.js";
import { Studio } from "../call/studio.mjs";

const ROUND_TRIP_MS = 150;
const VISITS = 9;
// By then nothing is mixed for the visit before.
const PAUSE_MS = 6000;
const NAMES = ["Ana", "Bo"];

/** Runs in the page before its own scripts. It gives the milliseconds from the end of the page's handshakes. */
function observe() {
  window.times = new Promise((resolve) => {
    const times = {};
    const onFrame = (video, _, { expectedDisplayTime }) => {
      const ms = expectedDisplayTime - performance.getEntriesByType("navigation")[0].connectEnd;
      times.picture ??= ms;
      if (video.paused) video.requestVideoFrameCallback(onFrame.bind(null, video));
      else resolve({ ...times, motion: ms });
    };
    const watch = ({ target }) => target.requestVideoFrameCallback(onFrame.bind(null, target));
    addEventListener("loadstart", watch, true);
  });
}

isolate();
const [cert, key] = ["edge.crt", "edge.key"].map((name) => join(tmpdir(), name));
const make = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge -addext";
execFileSync("openssl", [...make.split(" "), "subjectAltName=IP:10.9.0.1", "-out", cert, "-keyout", key], {
  stdio: "ignore",
});
// Node has read its list of authorities by now, and this network has no other server.
Object.assign(process.env, { SSL_CERT_FILE: cert, NODE_TLS_REJECT_UNAUTHORIZED: "0" });
const studio = await new Studio().open((fleet) => Object.assign(fleet, { client_tls: { cert, key } }));
const { browser } = await studio.launch({ round_trip_ms: ROUND_TRIP_MS }, ["--ignore-certificate-errors"]);
try {
  const battle = await studio.create(NAMES, { media: { codec: "h264" } });
  for (const number of NAMES.keys()) studio.feed(battle, number, "--video", join(tmpdir(), "360x640.y4m"));
  const visits = [];
  while (visits.length < VISITS) {
    const page = await newPage(browser);
    await page.addInitScript(observe);
    await sleep(PAUSE_MS);
    const token = studio.token({ role: "viewer", room: `room${visits.length % NAMES.length}` });
    await page.goto(`${studio.edges[0]}/player/#battle=${battle}&token=${token}`);
    visits.push(await page.evaluate(() => window.times));
    await page.close();
  }
  const sorted = (name) => visits.map((visit) => visit[name] / ROUND_TRIP_MS).sort((a, b) => a - b);
  const figures = {
    first_picture_round_trips: sorted("picture")[VISITS >> 1],
    first_picture_worst_round_trips: sorted("picture").at(-1),
    first_motion_round_trips: sorted("motion")[VISITS >> 1],
  };
  console.log(JSON.stringify(figures));
} finally {
  await browser.close();
  await studio.stop();
}
