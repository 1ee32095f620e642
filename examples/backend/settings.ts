// What the example programs take from the environment.
import { Duelcast } from "./duelcast.ts";

export function setting(name: string, fallback?: string): string {
  const value = process.env[name] ?? fallback;
  if (value === undefined) throw new Error(`set ${name}`);
  return value;
}

export const duelcast = new Duelcast(
  setting("EDGES")
    .replace(/\/+(?=,|$)/g, "")
    .split(","),
  setting("PLATFORM_KEY"),
);
export const tokenKey = { id: setting("TOKEN_KEY_ID"), secret: setting("TOKEN_SECRET") };
export const votingS = Number(setting("VOTING_S", "30"));
export const resultS = Number(setting("RESULT_S", "10"));
