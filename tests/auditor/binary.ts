import { resolve } from "node:path";
import { fileURLToPath } from "node:url";

const built = (path: string) => fileURLToPath(new URL(`../../${path}`, import.meta.url));

export const binary = resolve(process.env.DUELCAST ?? built("build/duelcast"));
/** See tests/formats/build-ahead.py. */
export const madeUp = built("build-ahead/duelcast");
/** The program to which an upgrade goes. It is one format ahead of `binary`. */
export const ahead = resolve(process.env.DUELCAST_AHEAD ?? madeUp);
