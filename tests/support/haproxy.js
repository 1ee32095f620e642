import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { freePort, listens, readRecipe } from "./nginx.js";

/**
 * The recipe for HAProxy, for the first two edges. With their `authority`, they have TLS. HAProxy does not start with
 * more `connections` than its limit of open files allows.
 */
export function haproxyRecipe(cluster, authority, connections = 500) {
  const plain = readRecipe("haproxy.cfg").replace(/(?<=DUELCAST_CONNECTIONS )\d+/, connections);
  const more = readRecipe("haproxy-tls.cfg");
  const withTls = plain.replace("defaults\n", `$&${more}`).replace("/etc/ssl/certs/ca-certificates.crt", authority);
  return (authority ? withTls : plain).replace(
    /10\.0\.0\.(\d):7000/g,
    (_, number) => new URL(cluster.edges[number - 1]).host,
  );
}

/** Starts a stock HAProxy that ends with the cluster. It gives its address, and a function that gives its log. */
export async function startHaproxy(cluster, recipe) {
  const port = await freePort();
  const address = `127.0.0.1:${port}`;
  const path = join(cluster.folder, "haproxy.cfg");
  writeFileSync(path, `global\n  log stdout local0\n${recipe.replace(/bind .*/, `bind ${address}`)}`);
  let log = "";
  cluster.spawn("/usr/sbin/haproxy", ["-db", "-f", path]).stdout.on("data", (text) => {
    log += text;
  });
  await listens(port);
  return { url: `http://${address}`, log: () => log };
}
