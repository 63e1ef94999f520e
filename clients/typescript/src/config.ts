/** The settings of a client, checked once. */

import { isIPv4 } from "node:net";
import { checkProperties, createArgumentError, requireBoolean, requireText } from "./arguments.js";
import { TrustStore } from "./transport/trust-store.js";
import type { ClientOptions } from "./types.js";

/** Longer than the 10 s for which a node waits for a handoff. */
const DEFAULT_TIMEOUT_MS = 15_000;
const DEFAULT_PORTS: Record<string, number> = { "http:": 80, "https:": 443 };

export interface Config {
  /** Canonical URLs. Invariant: not empty. */
  endpoints: string[];
  token: string;
  timeoutMs: number;
  trustStore: TrustStore | undefined;
  isDirect: boolean;
  /** Canonical, or empty for none. */
  zone: string;
}

/** Checks `options`, and takes those that are absent from environment variables. */
export function loadConfig(options: ClientOptions): Config {
  checkProperties("options", options, [
    "endpoint",
    "token",
    "tenant",
    "timeoutMs",
    "caCertificate",
    "isDirect",
    "zone",
  ]);
  const { timeoutMs = DEFAULT_TIMEOUT_MS, isDirect = false } = options;
  const endpoint = options.endpoint ?? requireSetting("endpoint");
  const urls = typeof endpoint === "string" ? endpoint.split(",") : endpoint;
  if (!urls.length) throw createArgumentError("endpoint", endpoint, "at least 1 URL as a string");
  const token = (options.token ?? requireSetting("token")).trim();
  if (!/^[ -~]+$/.test(token)) {
    throw new TypeError("token is empty or has a character that is not printable ASCII");
  }
  if (!(typeof timeoutMs === "number" && timeoutMs > 0)) {
    throw createArgumentError("timeoutMs", timeoutMs, "a positive number");
  }
  const caCertificate = options.caCertificate || process.env.LOGKV_CA_CERTIFICATE;
  return {
    endpoints: [...new Set(urls.map(requireEndpoint))],
    token,
    timeoutMs,
    trustStore: caCertificate ? new TrustStore(caCertificate) : undefined,
    isDirect: requireBoolean("isDirect", isDirect),
    zone: parseZone(options.zone ?? process.env.LOGKV_ZONE ?? ""),
  };
}

export function requireSetting(name: string): string {
  const variable = `LOGKV_${name.toUpperCase()}`;
  const value = process.env[variable]?.trim();
  if (value) return value;
  throw new TypeError(`${name} is not set; pass the option ${name} or set ${variable}`);
}

/** Returns `scheme://host:port`, which is equal for all spellings of a valid endpoint. */
export function parseEndpoint(text: string): string | undefined {
  const hasScheme = text.includes("://");
  const absoluteUrl = hasScheme ? text.trim() : `http://${text.trim()}`;
  if (!URL.canParse(absoluteUrl)) return undefined;
  const { protocol, hostname, port, pathname, search } = new URL(absoluteUrl);
  const defaultPort = DEFAULT_PORTS[protocol];
  if (!defaultPort || !/^\/*$/.test(pathname) || search || text.includes("@")) return undefined;
  // For another host, guessing `http` would send the token over the network in plain text.
  if (!hasScheme && !isLoopbackHost(hostname)) return undefined;
  return `${protocol}//${hostname}:${port || defaultPort}`;
}

function requireEndpoint(text: string): string {
  const url = parseEndpoint(requireText("endpoint", text));
  if (url) return url;
  throw createArgumentError("endpoint", text, "http://host:port or https://host:port");
}

function isLoopbackHost(host: string): boolean {
  return host === "localhost" || host === "[::1]" || (isIPv4(host) && host.startsWith("127."));
}

function parseZone(text: string): string {
  const zone = requireText("zone", text).trim();
  if (/^[A-Za-z0-9_.-]{0,63}$/.test(zone)) return zone.toLowerCase();
  throw createArgumentError("zone", text, "at most 63 ASCII letters, digits, '-', '_' and '.'");
}
