// The page waits for the next battle, behind the nginx recipe with HTTP/2. Its packets are dropped for 8 s, and meanwhile that battle begins.
// A picture is due within 2 s + t / 10 of the end. CONTROL=1: nginx speaks HTTP/1.1. DARK_S sets t.
import fs from "node:fs";
import { openPhone } from "../../web/browser.js";
import { Cluster, control, run, sleep, start, until } from "./lab.mjs";
import { configure, PROXY } from "./nginx.mjs";

export const SITE = PROXY.replace("http", "https");

const GATE = `set $who $cookie_session; if ($uri = /sign-in) { set $who anybody; }
  if ($who = "") { return 302 /sign-in; }
  location = /sign-in { default_type text/html; add_header Set-Cookie session=1; return 200 "<title>Sign in</title>"; }`;

/**
 * `siteOf` gives the address that serves the page, if the proxy does not. A `gated` proxy sends requests without its
 * cookie to a sign-in page, so the picture must wait for TCP.
 */
export async function darkBetweenBattles(siteOf = async () => SITE, gated = false) {
  const darkS = Number(process.env.DARK_S ?? 8);
  const cluster = await Cluster.up({ url: ({ name }) => `${SITE}/${name}` });
  const { folder } = cluster;
  await run(
    "openssl",
    `req -x509 -newkey rsa:2048 -nodes -subj /CN=live -keyout ${folder}/k -out ${folder}/c`.split(" "),
  );
  configure(cluster);
  const conf = `${folder}/nginx.conf`;
  fs.writeFileSync(
    conf,
    fs
      .readFileSync(conf, "utf8")
      .replace(
        /(listen \S+);/,
        `$1 ssl${control ? "" : " http2"}; ssl_certificate ${folder}/c; ssl_certificate_key ${folder}/k; ${gated ? GATE : ""}`,
      ),
  );
  start("nginx", ["-e", "stderr", "-c", conf]);
  const settings = { sizes: ["portrait0"], media: { codec: "h264", fps: 10 }, result_s: 1 };
  const [battle, next] = [await cluster.create(settings), await cluster.mint()];
  const { page } = await openPhone("--ignore-certificate-errors");
  if (gated) await page.goto(`${SITE}/sign-in`);
  await page.goto(
    `${await siteOf(cluster)}/player/#battle=${battle}&token=${cluster.token({ role: "viewer", room: "room-1" })}`,
  );
  const shows = async (name) =>
    !(await page.textContent("#trouble")) && (await page.textContent("#votes")).includes(name);
  if (!(await until(() => shows("Bo"), 20_000))) throw new Error("no picture");
  await sleep(12_000);
  const end = () => cluster.call("POST", `battles/${battle}/end`, { next });
  await end();
  await sleep(4000);
  await run("nft", [
    "table ip cut { chain input { type filter hook input priority 0; tcp dport 8000 drop; tcp sport 8000 drop; }; }",
  ]);
  const dark = sleep(darkS * 1000);
  await cluster.create({ ...settings, hosts: [{ id: "ana", room: "room-1" }, { id: "Cy" }] }, next);
  await dark;
  await run("nft", ["delete table ip cut"]);
  const backAt = Date.now();
  await until(() => shows("Cy"), 80_000);
  const [tookS, limitS] = [(Date.now() - backAt) / 1000, gated ? 25 : 2 + darkS / 10];
  return [tookS <= limitS, `after ${darkS} s the picture took ${tookS.toFixed(1)} s, and the limit is ${limitS} s`];
}
