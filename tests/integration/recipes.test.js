import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

test("no nginx recipe logs errors at a level that quotes requests, and with them tokens", () => {
  for (const page of ["operations", "web-player"]) {
    const text = readFileSync(new URL(`../../docs/${page}.md`, import.meta.url), "utf8");
    const levels = [...text.matchAll(/^ *error_log \S+ (\w+);/gm)].map(([, level]) => level);
    assert.deepEqual(new Set(levels), new Set(["emerg"]), page);
  }
});
