/**
 * Divides a hot tenant's reads among its replicas by key, so that each row stays in one cache. The
 * thresholds are those of the Rust client, but the hash function is not (journal/read-balancing.md).
 */

import { crc32 } from "node:zlib";
import type * as v1 from "../generated/logkv/v1/logkv.js";

const WINDOW_MS = 100;
/** A tenant is hot from this rate, until it falls below half of it. */
const HOT_READS_PER_S = 5000;

/** Finds the tenants with a high read rate. It holds the tenants of one window. */
export class HotTenants {
  #windowStart: number;
  #readCounts = new Map<string, number>();
  #hotTenants = new Set<string>();

  constructor(now: number) {
    this.#windowStart = now;
  }

  /** Counts one read, and returns whether `tenant` is hot. */
  countRead(tenant: string, now: number): boolean {
    if (now - this.#windowStart >= WINDOW_MS) this.#startWindow(now);
    this.#readCounts.set(tenant, (this.#readCounts.get(tenant) ?? 0) + 1);
    return this.#hotTenants.has(tenant);
  }

  #startWindow(now: number): void {
    const hotCount = (HOT_READS_PER_S * (now - this.#windowStart)) / 1000;
    const hotTenants = new Set<string>();
    for (const [tenant, readCount] of this.#readCounts) {
      const minCount = this.#hotTenants.has(tenant) ? hotCount / 2 : hotCount;
      if (readCount >= minCount) hotTenants.add(tenant);
    }
    [this.#windowStart, this.#readCounts, this.#hotTenants] = [now, new Map(), hotTenants];
  }
}

export interface Replica {
  url: string;
  urlHash: number;
}

export function createReplica(url: string): Replica {
  return { url, urlHash: crc32(url) };
}

/**
 * Selects within the first of `groups` that has a usable replica. Rendezvous hashing moves few keys
 * when the replicas change.
 */
export function selectUrlByKey(
  groups: readonly (readonly Replica[])[],
  key: string,
  isUsable: (url: string) => boolean,
): string | undefined {
  const keyHash = crc32(key);
  let bestScore = -1;
  let bestUrl: string | undefined;
  for (const replicas of groups) {
    for (const { url, urlHash } of replicas) {
      const score = mixBits(keyHash ^ urlHash);
      if (score > bestScore && isUsable(url)) {
        bestScore = score;
        bestUrl = url;
      }
    }
    if (bestUrl !== undefined) break;
  }
  return bestUrl;
}

/** MurmurHash3's finalizer. CRC-32 is linear, so its values alone would rank replicas unevenly. */
function mixBits(value: number): number {
  let bits = Math.imul(value ^ (value >>> 16), 0x85ebca6b);
  bits = Math.imul(bits ^ (bits >>> 13), 0xc2b2ae35);
  return (bits ^ (bits >>> 16)) >>> 0;
}

/** Returns undefined for a write, a diff and a scan's later pages, which stay on one replica. */
export function getFirstKey({ get, batchGet, scan }: v1.Request): string | undefined {
  if (!scan) return get ? get.key : batchGet?.keys[0];
  return scan.cursor ? undefined : scan.startAfter || scan.prefix;
}
