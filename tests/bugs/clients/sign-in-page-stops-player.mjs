#!/usr/bin/env tests/bugs/clients/in-namespace
// The gateway of sign-in-page-taken-for-answer.mjs sends requests without its cookie to a sign-in page. The cookie lapses for 4 s while
// the player waits for the next battle, and then the app renews it. `get` must try until an edge answers, and the player must follow on.
// CONTROL=1: the gateway answers 401 in place of its redirect.
import fs from "node:fs";
import { openPhone } from "../../web/browser.js";
import { Cluster, control, main, sleep, start, until } from "./lab.mjs";
import { configure, PROXY } from "./nginx.mjs";

const GATE = `set $who $cookie_session; if ($uri = /sign-in) { set $who anybody; }
  if ($who = "") { return ${control ? 401 : "302 /sign-in"}; }
  location = /sign-in { default_type text/html; return 200 "<title>Sign in</title>"; }`;

main(async () => {
  const cluster = await Cluster.up({ url: ({ name }) => `${PROXY}/${name}` });
  configure(cluster);
  const conf = `${cluster.folder}/nginx.conf`;
  fs.writeFileSync(
    conf,
    fs.readFileSync(conf, "utf8").replace(/listen \S+;/, (listen) => listen + GATE),
  );
  start("nginx", ["-e", "stderr", "-c", conf]);
  const settings = { sizes: ["portrait0"], media: { codec: "h264", fps: 10 }, result_s: 1 };
  const [battle, next] = [await cluster.create(settings), await cluster.mint()];
  const { page } = await openPhone();
  const signIn = () => page.context().addCookies([{ name: "session", value: "1", url: PROXY }]);
  await signIn();
  await page.goto(`${PROXY}/player/#battle=${battle}&token=${cluster.token({ role: "viewer", room: "room-1" })}`);
  const words = () => page.textContent("#trouble");
  const shows = async (name) => !(await words()) && (await page.textContent("#votes")).includes(name);
  if (!(await until(() => shows("Bo"), 20_000))) throw new Error("no picture");
  await cluster.call("POST", `battles/${battle}/end`, { next });
  await until(async () => (await words()).includes("next battle"), 10_000);
  await page.context().clearCookies();
  await sleep(4000);
  await signIn();
  await cluster.create({ ...settings, hosts: [{ id: "ana", room: "room-1" }, { id: "Cy" }] }, next);
  const follows = await until(() => shows("Cy"), 20_000);
  return [follows, follows ? "it followed on" : `20 s into the next battle the page says "${await words()}"`];
});
