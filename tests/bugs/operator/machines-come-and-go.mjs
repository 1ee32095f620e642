#!/usr/bin/env node
// A fleet that has [join] is started, grown, edited, moved to new addresses and shrunk as docs/operations.md says,
// and keeps a gift throughout.
import assert from "node:assert/strict";
import fs from "node:fs";
import { newId, play, run, until } from "../lab/case.mjs";
import { Joinable } from "../lab/joinable.mjs";
import { insist } from "../lab/platform.mjs";

await play(async () => {
  const fleet = new Joinable();
  const writeAuthority = async () => {
    const key = ["-newkey", "ed25519", "-nodes", "-keyout", "ca.key"];
    await run("openssl", ["req", "-x509", ...key, "-out", "ca.crt", "-subj", "/CN=hook"], { cwd: fleet.folder });
    return fs.readFileSync(`${fleet.folder}/ca.crt`, "utf8");
  };
  const call = (machine, method, path, body) =>
    insist([`http://${machine.address}:7000`], method, path, { body, token: fleet.key });
  const soon = async (what, test) => assert(await until(test, 20_000, 200), what);
  const refusal = async (more, secret) => {
    const machine = { address: fleet.newAddress(), zone: "a", folder: newId(), ...more };
    assert.equal(await fleet.start(machine, [], secret), 2);
    return fs.readFileSync(`${fleet.data(machine)}.log`, "utf8");
  };

  try {
    const authority = await writeAuthority();
    const webhook = `[webhook]\nurl = "https://127.4.0.2:9000"\nsecret = "${newId()}"\nca = "ca.crt"\n`;
    await fleet.found(3, (text) => `${text}\n[link_tls]\nfrom_secret = true\n${webhook}`);
    assert.doesNotMatch(await fleet.awaitWell(), /can still go back/);
    const [first, second, third] = fleet.machines;
    const { id } = await call(first, "POST", "battle-ids");
    await call(first, "PUT", `battles/${id}`, { hosts: [{ id: "a" }, { id: "b" }], voting_s: 600 });

    const fresh = fleet.add();
    const authorityOnFresh = () => fs.readFileSync(`${fleet.data(fresh)}/fleet.live/ca.crt`, "utf8");
    fleet.start(fresh);
    await soon("the new machine serves", () => fleet.stateOf(fresh) === "serving");
    assert.equal(authorityOnFresh(), authority);
    const gift = await call(fresh, "POST", `battles/${id}/votes`, { id: newId(), host: "a", points: 7 });
    assert.equal(gift.verdict, "counted");

    assert.match(await refusal({ name: "other" }, newId()), /cannot join: .* another secret/);
    assert.match(await refusal({ name: fresh.name }), /cannot join: the name m3 is in use/);

    const renewed = await writeAuthority();
    const editor = { EDITOR: "sed -i 's/^edge_viewers.*/edge_viewers = 999/'" };
    await fleet.command(["fleet", fleet.fleet, "--edit", "--renew"], editor);
    await soon("the edit arrives", () => fleet.fileOn(fresh).settings.edge_viewers === 999);
    assert.equal(authorityOnFresh(), renewed);
    await assert.rejects(
      fleet.command([
        "fleet",
        fleet.fleet,
        "--tally-cells",
        "2",
        "--machines",
        `m3=${fresh.address}`,
        "--cell-size",
        "1",
      ]),
      /too few lasting machines/,
    );

    await Promise.all([first, second, third].map((machine) => fleet.stop(machine)));
    await fleet.stop(fresh);
    fleet.start(fresh);
    await soon("a machine restarts without a writer", async () => {
      const answer = await fetch(`http://${fresh.address}:7000/player/`).catch(() => null);
      return answer?.ok;
    });
    for (const machine of [first, second, third]) machine.address = fleet.newAddress();
    for (const machine of [first, second, third]) fleet.start(machine);
    await soon("all are back", () => fleet.fileOn(fresh).node.every(({ address }) => !/^127.2.0.[123]$/.test(address)));
    await fleet.awaitWell();
    assert.equal((await call(fresh, "GET", `battles/${id}`)).hosts[0].points, 7);

    assert.equal(await fleet.stop(fresh, "SIGTERM"), 0);
    assert.equal(fleet.stateOf(fresh), "leaving");
    await fleet.command(["status"]);
    return [true, "machines join, are refused, restart, move and leave"];
  } catch (error) {
    if (error instanceof assert.AssertionError) return [false, error.message.replaceAll("\n", " ")];
    throw error;
  }
});
