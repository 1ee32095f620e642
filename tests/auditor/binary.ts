import { resolve } from "node:path";
import { binary, inCheckout } from "../bugs/lab/process.mjs";

export { binary };
/** See tests/formats/build-ahead.py. */
export const madeUp = inCheckout("build-ahead/duelcast");
/** The program to which an upgrade goes. It is one format ahead of `binary`. */
export const ahead = resolve(process.env.DUELCAST_AHEAD ?? madeUp);
