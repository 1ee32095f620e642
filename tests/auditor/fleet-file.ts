import { readFileSync } from "node:fs";
import { parse } from "smol-toml";

export type NodeEntry = {
  name: string;
  role: string;
  cell?: number;
  machine?: string;
  address?: string;
  link_port: number;
  admin_port: number;
  client_address?: string;
  client_port?: number;
  url?: string;
};
type FleetFile = {
  secrets: { platform_keys: string[]; token_keys: { id: string; secret: string }[] };
  node: NodeEntry[];
};

export const readFleet = (path: string) => parse(readFileSync(path, "utf8")) as FleetFile;
