import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { until } from "./cluster.js";

export async function freePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

/** It sends no request, from which a proxy could learn which edges fail. */
export function listens(port) {
  return until("the proxy", () => {
    const socket = connect(port, "127.0.0.1");
    return once(socket, "connect").then(
      () => socket.destroy(),
      () => {},
    );
  });
}

/**
 * Starts a stock nginx that ends with the cluster, and gives its address. `http` and `server` go into those blocks.
 * Without `server`, `http` has that block too.
 */
export async function startNginx(cluster, { http = "access_log off;", server }) {
  const port = await freePort();
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`);
  const blocks = server === undefined ? http : `${http} server { ${server} }`;
  writeFileSync(
    join(cluster.folder, "nginx.conf"),
    `daemon off; master_process off; ${process.getuid() === 0 ? "user root;" : ""} pid nginx.pid; events {}
    http { ${temporary.join(" ")} ${blocks.replace("server {", `server { listen 127.0.0.1:${port};`)} }`,
  );
  cluster.spawn("/usr/sbin/nginx", ["-p", cluster.folder, "-c", "nginx.conf", "-e", "stderr"]);
  const url = `http://127.0.0.1:${port}`;
  await listens(port);
  return url;
}

export const recipePath = (name) => fileURLToPath(new URL(`../../examples/proxies/${name}`, import.meta.url));
export const readRecipe = (name) => readFileSync(recipePath(name), "utf8");

/** The recipe for one name, for the first two edges. With their `authority`, they have TLS. */
export function oneNameRecipe(cluster, authority) {
  const [plain, more] = ["nginx.conf", "nginx-tls.conf"].map(readRecipe);
  const withTls = plain.replaceAll("proxy_pass http:", "proxy_pass https:").replace("server {\n", `$&${more}`);
  return (authority ? withTls.replace("/etc/ssl/certs/ca-certificates.crt", authority) : plain)
    .replace(/10\.0\.0\.(\d):7000/g, (_, number) => new URL(cluster.edges[number - 1]).host)
    .replaceAll("/var/log/nginx", cluster.folder);
}

/** The cache for HLS as the docs print it, apart from its addresses and folders, in front of the first edge. */
export function startHlsCache(cluster) {
  const docs = readFileSync(new URL("../../docs/hls.md", import.meta.url), "utf8");
  const [, http, server] = docs
    .replace("http://edge0.example:7000", cluster.edges[0])
    .replace(/\/var\/log\/nginx\/|\/var\/cache\//g, "")
    .match(/```nginx\n(.*?)server \{(.*?)\}\n```/s);
  return startNginx(cluster, { http, server });
}
