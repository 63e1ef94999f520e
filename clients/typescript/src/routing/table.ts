/** An immutable map from tenants to URLs. Any node answers any request: it affects only speed. */

import { crc32 } from "node:zlib";
import { createXXHash3 } from "hash-wasm";
import { parseEndpoint } from "../config.js";
import type * as v1 from "../generated/logkv/v1/logkv.js";
import { createReplica, type Replica, selectUrlByKey } from "./balancing.js";

const MAX_CACHED_TENANTS = 100_000;
const NO_URLS: readonly string[] = [];

export type TenantHasher = (tenant: string) => bigint;

export interface Placement {
  topology: v1.Topology;
  /** Without it, the routes are unused. */
  hashTenant: TenantHasher | undefined;
  /** The client's zone, or empty. */
  zone: string;
  /** The URLs that earlier topologies have listed. */
  earlierUrls: ReadonlySet<string>;
}

interface Route {
  firstHash: bigint;
  /** Inclusive. */
  lastHash: bigint;
  /** The fast replicas in the client's zone. */
  localUrls: string[];
  fastUrls: string[];
  slowUrls: string[];
  /** The same three groups, for `selectUrlByKey`. */
  replicaGroups: Replica[][];
}

interface TenantRoute {
  /** The replicas, the preferred one first. */
  urls: string[];
  fastUrls: string[];
  replicaGroups: Replica[][];
}

/**
 * Returns XXH3-64, by which shards divide the tenants, unless WebAssembly is unavailable, as with
 * `--jitless` or a limit on the address space.
 */
export async function createTenantHasher(): Promise<TenantHasher | undefined> {
  try {
    const hasher = await createXXHash3();
    return (tenant) => BigInt(`0x${hasher.init().update(tenant).digest("hex")}`);
  } catch {
    return undefined;
  }
}

export class RoutingTable {
  /** The seeds and the listed nodes. */
  readonly urls: string[];
  /** The nodes in the topology. */
  readonly listedUrls: Set<string>;
  /** Seeds that have left the topology. They may answer probes without having a sequencer. */
  readonly departedUrls: Set<string>;
  readonly slowUrls: Set<string>;
  readonly #seeds: string[];
  readonly #routes: Route[];
  readonly #hashTenant: TenantHasher | undefined;
  readonly #routesByTenant = new Map<string, TenantRoute>();

  constructor(seeds: string[], placement?: Placement) {
    // The token is not sent in plain text if the configuration asks for TLS.
    const scheme = seeds.some((url) => url.startsWith("https")) ? "https" : "http";
    const nodeUrls = (placement?.topology.nodeUrls ?? [])
      .map(parseEndpoint)
      .map((url) => (url?.startsWith(scheme) ? url : undefined));
    this.#seeds = seeds;
    this.#hashTenant = placement?.hashTenant;
    this.#routes = placement?.hashTenant ? decodeRoutes(placement, nodeUrls) : [];
    this.listedUrls = new Set(nodeUrls.filter((url) => url !== undefined));
    this.urls = [...new Set([...seeds, ...this.listedUrls])];
    this.departedUrls = new Set(
      seeds.filter((url) => placement?.earlierUrls.has(url) && !this.listedUrls.has(url)),
    );
    this.slowUrls = new Set(this.#routes.flatMap((route) => route.slowUrls));
  }

  isFastReplica(tenant: string, url: string): boolean {
    return this.#getTenantRoute(tenant).fastUrls.includes(url);
  }

  /** Selects within the first group of the tenant's replicas that has a usable one. */
  selectUrlByKey(
    tenant: string,
    key: string,
    isUsable: (url: string) => boolean,
  ): string | undefined {
    return selectUrlByKey(this.#getTenantRoute(tenant).replicaGroups, key, isUsable);
  }

  /**
   * Returns the first available URL among the tenant's replicas, the seeds and the rest.
   *
   * Each group starts at an index that depends only on the tenant, which therefore stays in one
   * node's cache. If all are among a call's `failedUrls`, it returns the one that failed first. Seeds
   * that have left the topology follow those, and `isolatedUrls` are the last choice.
   */
  selectUrl(
    tenant: string,
    unavailableUrls: ReadonlySet<string>,
    failedUrls: readonly string[] = NO_URLS,
    isolatedUrls?: ReadonlySet<string>,
  ): string {
    const routeUrls = this.#getTenantRoute(tenant).urls;
    for (const url of routeUrls) {
      if (!(unavailableUrls.has(url) || isolatedUrls?.has(url) || failedUrls.includes(url)))
        return url;
    }
    const availableUrls = [
      ...routeUrls,
      ...[this.#seeds, this.urls].flatMap((urls) => this.#orderCurrentUrls(urls, tenant)),
      ...this.departedUrls,
    ].filter((url) => !unavailableUrls.has(url));
    const isUsable = (url: string) => !isolatedUrls?.has(url);
    const urls =
      [
        availableUrls.filter((url) => isUsable(url) && !this.departedUrls.has(url)),
        availableUrls.filter(isUsable),
        availableUrls,
      ].find((group) => group.length > 0) ??
      rotateItems(this.#seeds, Math.floor(Math.random() * this.#seeds.length));
    return urls.reduce((best, url) =>
      failedUrls.indexOf(url) < failedUrls.indexOf(best) ? url : best,
    );
  }

  #getTenantRoute(tenant: string): TenantRoute {
    let route = this.#routesByTenant.get(tenant);
    if (route === undefined) {
      if (this.#routesByTenant.size >= MAX_CACHED_TENANTS) this.#routesByTenant.clear();
      route = this.#computeTenantRoute(tenant);
      this.#routesByTenant.set(tenant, route);
    }
    return route;
  }

  #computeTenantRoute(tenant: string): TenantRoute {
    const hash = this.#hashTenant?.(tenant) ?? 0n;
    const route = this.#routes.findLast(({ firstHash }) => firstHash <= hash);
    if (!route) {
      return { urls: this.#orderCurrentUrls(this.#seeds, tenant), fastUrls: [], replicaGroups: [] };
    }
    const groups = [route.localUrls, route.fastUrls, route.slowUrls];
    const urls = groups
      .filter((replicas) => replicas.length > 0)
      .flatMap((replicas) => {
        // Each replica takes a contiguous part of the shard, as in every other client.
        const partLength = (route.lastHash - route.firstHash) / BigInt(replicas.length) + 1n;
        return rotateItems(replicas, Number((hash - route.firstHash) / partLength));
      });
    return { urls, fastUrls: route.fastUrls, replicaGroups: route.replicaGroups };
  }

  #orderCurrentUrls(urls: string[], tenant: string): string[] {
    const currentUrls = urls.filter((url) => !this.departedUrls.has(url));
    return rotateItems(currentUrls, crc32(tenant) % currentUrls.length);
  }
}

export function selectRandomItem<T>(items: T[]): T | undefined {
  return items[Math.floor(Math.random() * items.length)];
}

function rotateItems<T>(items: T[], startIndex: number): T[] {
  return [...items.slice(startIndex), ...items.slice(0, startIndex)];
}

function decodeRoutes({ topology, zone }: Placement, nodeUrls: (string | undefined)[]): Route[] {
  const convertIndexes = (indexes: number[]) => indexes.flatMap((index) => nodeUrls[index] ?? []);
  const isLocal = (index: number) => zone !== "" && topology.nodes[index]?.zone === zone;
  return topology.routes.map((route, index) => {
    const localUrls = convertIndexes(route.nodeIndexes.filter(isLocal));
    const fastUrls = convertIndexes(route.nodeIndexes);
    const slowUrls = convertIndexes(route.slowNodeIndexes);
    return {
      firstHash: BigInt(route.firstHash),
      lastHash: BigInt(topology.routes[index + 1]?.firstHash ?? 1n << 64n) - 1n,
      localUrls,
      fastUrls,
      slowUrls,
      replicaGroups: [localUrls, fastUrls, slowUrls].map((urls) => urls.map(createReplica)),
    };
  });
}
