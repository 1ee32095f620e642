#!/usr/bin/env node
// A host mutes herself in a frame of another site, which the browser denies storage, and reloads. She should still be muted.
// CONTROL=1: the page is in no frame.
import { createServer } from "node:http";
import { CONTROL, main } from "./lab.mjs";

main(async (lab) => {
  const link = `${lab.edges[0]}/host/#battle=${await lab.create(["Ana", "Bo"])}&token=${lab.token({ role: "host", sub: "ana" })}`;
  const html = `<iframe width=380 height=700 src="${link}"></iframe>`;
  createServer((_, reply) => reply.writeHead(200, { "Content-Type": "text/html" }).end(html)).listen(8099, "127.0.0.1");
  const page = await (await lab.browser()).newPage();
  await page.goto(CONTROL ? link : "http://127.0.0.1:8099/");
  const at = (what) => (CONTROL ? page : page.frameLocator("iframe")).locator(what);
  await at("text=Ana, you are off air").waitFor();
  // A page that can remember nothing starts muted, so she first speaks.
  if (!CONTROL) await at("text=Unmute me").click();
  await at("text=/^Mute me$/").click();
  await at("text=Unmute me").waitFor();
  await page.reload();
  await at("text=Ana, you are off air").waitFor();
  const label = await at("#microphone").textContent();
  return [label === "Unmute me", `after the reload her button says "${label}"`];
});
