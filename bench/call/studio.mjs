// A cluster, MediaMTX, and hosts who each have a Chromium behind a path of her own.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";
import { writeFleetFile } from "../../tests/bugs/lab/node.mjs";
import { assertIsolated } from "../../tests/bugs/lab/process.mjs";
import { Cluster } from "../../tests/support/cluster.js";

const ADDRESS = "10.9.0.1";
const MEDIAMTX = `http://${ADDRESS}:8889`;
const here = (name) => fileURLToPath(new URL(name, import.meta.url));
const scratch = (name) => `${tmpdir()}/${name}`;

function makeVoiceAndFilm() {
  const make = (source, ...rest) => execFileSync("ffmpeg", ["-v", "error", "-filter_complex", source, ...rest]);
  const speech = `flite=voice=slt:text=${"we only need a few more points to win this round ".repeat(4)},aresample=48000`;
  const marked = "clip(0.3*val(0),-0.18,0.18)+0.03*sin(2*PI*120*t)+0.6*lt(mod(t,1),0.06)*sin(2*PI*700*t)";
  make(`${speech},aeval='${marked}'`, "-t", "8", scratch("voice.wav"));
  for (const size of ["360x640", "720x1280"])
    make(`testsrc2=s=${size}:r=30,noise=alls=6:allf=t`, "-t", "3", "-pix_fmt", "yuv420p", scratch(`${size}.y4m`));
}

export class Studio extends Cluster {
  #lastChild;
  #paths = 0;

  spawn(...how) {
    this.#lastChild = super.spawn(...how);
    return this.#lastChild;
  }

  /** Its edges and ingest nodes listen at the paths' end, which takes a restart. `change` gets the fleet before it. */
  async open(change = () => {}) {
    assertIsolated();
    execFileSync("ip", ["address", "add", `${ADDRESS}/32`, "dev", "lo"]);
    makeVoiceAndFilm();
    await this.start("--cell-size", "1", "--edges", "2", "--ingests", "2");
    this.#lastChild.kill();
    await once(this.#lastChild, "exit");
    for (const [number, node] of this.fleet.node.entries()) {
      if (node.role === "edge") Object.assign(node, { client_address: ADDRESS, client_port: 8000 + number });
      if (node.role !== "ingest") continue;
      Object.assign(node, { client_address: ADDRESS, call_port: 8000 + number });
      for (const key of ["rtmp_port", "rtmps_port", "srt_port"]) delete node[key];
    }
    change(this.fleet);
    this.save();
    return this.start();
  }

  /** Gives its address and its process. */
  async startMediaMtx(program) {
    const off = Object.fromEntries(
      ["rtsp", "rtmp", "hls", "srt", "webrtcIPsFromInterfaces"].map((key) => [key, false]),
    );
    const ports = { webrtcAddress: `${ADDRESS}:8889`, webrtcLocalUDPAddress: `${ADDRESS}:8189` };
    const ice = { webrtcAdditionalHosts: [ADDRESS], webrtcICEServers2: [] };
    writeFileSync(scratch("mediamtx.yml"), JSON.stringify({ ...off, ...ports, ...ice, paths: { all_others: {} } }));
    const child = this.spawn(program, [scratch("mediamtx.yml")]);
    child.stdout.resume();
    await sleep(1000);
    return { url: MEDIAMTX, pid: child.pid };
  }

  /** A Chromium behind that path, for which see path.py. */
  async launch(path, flags) {
    const number = ++this.#paths;
    const [file, program] = [scratch(`path${number}.json`), scratch(`chromium${number}`)];
    const setPath = (to) => writeFleetFile(file, JSON.stringify(to));
    setPath(path);
    writeFileSync(program, `#!/bin/sh\nexec python3 ${here("path.py")} ${number} ${file} chromium "$@"`, {
      mode: 0o755,
    });
    const args = ["--no-proxy-server", "--disable-gpu", ...flags];
    return { setPath, browser: await chromium.launch({ executablePath: program, args }) };
  }

  /** `do` calls a function of page.js. */
  async host(path, film = "360x640") {
    const { setPath, browser } = await this.launch(path, [
      "--use-fake-ui-for-media-stream",
      "--use-fake-device-for-media-stream",
      `--use-file-for-fake-audio-capture=${scratch("voice.wav")}`,
      `--use-file-for-fake-video-capture=${scratch(`${film}.y4m`)}`,
      `--unsafely-treat-insecure-origin-as-secure=${this.edges[0]}`,
      "--autoplay-policy=no-user-gesture-required",
    ]);
    const page = await browser.newPage({ viewport: { width: 200, height: 60 } });
    page.on("pageerror", (error) => console.error(error));
    await page.goto(`${this.edges[0]}/player/player.css`);
    await page.addScriptTag({ content: readFileSync(here("page.js"), "utf8") });
    const call = (name, ...values) => page.evaluate(([name, values]) => window.host[name](...values), [name, values]);
    return { setPath, do: call, close: () => call("leave").then(() => browser.close()) };
  }
}
