// A fleet on several machines, each with an edge, a relay, a mixer and its share of the cells.
import { spawn } from "node:child_process";
import fs from "node:fs";
import { range, run, until } from "./case.mjs";
import { Nodes } from "./nodes.mjs";
import { request, sign } from "./platform.mjs";

export const PROXY = "127.5.0.1";
/** Where the proxy's connections to the edges come from. */
export const PROXY_SOURCE = "127.5.0.2";

export class Machines extends Nodes {
  /** With a `proxy`, the edges' public addresses are paths of PROXY:8000. */
  constructor({ machines, stages, tallies, size, logs = size, settings = {}, proxy, regions = [] }) {
    super();
    Object.assign(this, { machines, size, logs, settings, proxy, regions });
    for (const m of range(machines))
      for (const [r, role] of ["edge", "relay", "mixer"].entries())
        this.nodes.push({ name: `${role}${m}`, role, ...this.#placeOn(m, r + 1) });
    for (const c of range(stages + tallies)) this.addCell(c < stages ? "stage" : "tally");
    for (const edge of this.all("edge"))
      edge.url = proxy ? `http://${PROXY}:8000/${edge.name}` : `http://${edge.address}:7000`;
  }

  #placeOn(m, host) {
    const region = this.regions[Math.floor((m * this.regions.length) / this.machines)];
    return { machine: `m${m}`, address: `127.2.${m}.${host}`, region };
  }

  /** Regions take cells in turn. */
  addCell(role) {
    const c = this.cells.length;
    const regions = this.regions.length || 1;
    const each = this.machines / regions;
    const nodes = range(this.size).map((i) => {
      const m = (c % regions) * each + ((c * 2 + i) % each);
      return { name: `${role}${c + 1}-${i}`, role, cell: c + 1, ...this.#placeOn(m, 10 + c) };
    });
    this.cells.push({ number: c + 1, role, logs: this.logs, nodes });
    this.nodes.push(...nodes);
    return this.cells[c];
  }

  get urls() {
    return this.all("edge").map((edge) => edge.url);
  }

  token(claims) {
    return sign(this.tokenKey, claims);
  }

  async up() {
    await run("ip", ["link", "set", "lo", "mtu", "1500"]);
    fs.writeFileSync("/proc/sys/net/ipv4/tcp_tw_reuse", "1");
    this.write();
    await this.found();
  }

  /** `http` is that block's text, with one server, which gets the proxy's addresses. */
  startNginx(http) {
    const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
      (kind) => `${kind}_temp_path ${this.folder}/nginx-tmp;`,
    );
    const server = http
      .replaceAll("/var/log/nginx", this.folder)
      .replace("server {", `server { listen ${PROXY}:8000; proxy_bind ${PROXY_SOURCE};`);
    return this.startProxy(
      ["nginx", "-e", "/dev/null", "-c"],
      `daemon off; master_process off; user root; pid ${this.folder}/nginx.pid; error_log /dev/null emerg;
      events { worker_connections 8000; } http { access_log off; ${temporary.join(" ")}\n${server} }`,
    );
  }

  /** The command ends with its option for the file of settings. */
  async startProxy([command, ...options], settings) {
    const file = `${this.folder}/${command}.conf`;
    fs.writeFileSync(file, settings);
    spawn(command, [...options, file], { stdio: "ignore" });
    if (!(await until(async () => (await request(`${this.urls[0]}/v1/battles`)).status, 5000)))
      throw new Error(`${command} did not start`);
  }
}
