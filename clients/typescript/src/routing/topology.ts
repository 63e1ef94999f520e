/** Keeps the routing table current. */

import { requireLogkvError } from "../errors.js";
import * as v1 from "../generated/logkv/v1/logkv.js";
import { sendUnaryCall, type UnaryMethod } from "../requests/unary.js";
import type { Router } from "./router.js";
import { createTenantHasher, RoutingTable, type TenantHasher } from "./table.js";

const MIN_FETCH_INTERVAL_MS = 200;
const FIRST_FETCH_TIMEOUT_MS = 1000;
const GET_TOPOLOGY: UnaryMethod<v1.GetTopologyRequest, v1.Topology> = {
  name: "KeyValue/GetTopology",
  requestCodec: v1.GetTopologyRequest,
  responseCodec: v1.Topology,
  effect: "none",
};

export class TopologyTracker {
  table: RoutingTable;
  readonly #router: Router;
  readonly #onChange: (previous: RoutingTable) => void;
  #hasher: Promise<TenantHasher | undefined> | undefined;
  /** Undefined after a failed fetch, so that the next response starts another. */
  #version: string | undefined;
  #isFetching = false;
  #firstFetch: Promise<unknown> | undefined;

  constructor(router: Router, onChange: (previous: RoutingTable) => void) {
    this.table = new RoutingTable(router.config.endpoints);
    this.#router = router;
    this.#onChange = onChange;
  }

  /** Waits briefly for the fetch that the first response has started. */
  async waitForFirstFetch(): Promise<void> {
    await this.#firstFetch;
  }

  /** Returns the handler of the topology versions in the responses on one connection. */
  createVersionHandler(url: string): (version: string) => void {
    let handledVersion: string | undefined;
    return (version) => {
      // Only a change counts: a node without a sequencer repeats a stale version.
      const isKnown = version === handledVersion || version === this.#version;
      if ((isKnown && this.#version !== undefined) || this.startFetch(url))
        handledVersion = version;
    };
  }

  /** Returns whether a fetch from `url` has started. */
  startFetch(url: string): boolean {
    const router = this.#router;
    if (router.config.isDirect || this.#isFetching) return false;
    this.#isFetching = true;
    const fetch = this.#fetchTopology(url);
    const timeoutMs = Math.min(FIRST_FETCH_TIMEOUT_MS, router.config.timeoutMs / 2);
    this.#firstFetch ??= Promise.race([fetch, router.waitForRetry(timeoutMs)]);
    void fetch.then(async () => {
      await router.waitForRetry(MIN_FETCH_INTERVAL_MS);
      this.#isFetching = false;
    });
    return true;
  }

  async #fetchTopology(url: string): Promise<void> {
    try {
      const deadline = performance.now() + this.#router.config.timeoutMs;
      const connection = await this.#router.openConnection(url, deadline);
      const topology = await sendUnaryCall(connection, GET_TOPOLOGY, {}, deadline, 0);
      this.#hasher ??= createTenantHasher();
      this.#applyTopology(topology, await this.#hasher);
    } catch (error) {
      requireLogkvError(error);
      this.#version = undefined;
    }
  }

  #applyTopology(topology: v1.Topology, hashTenant: TenantHasher | undefined): void {
    const previous = this.table;
    // It may be older than the table, and would then move requests to the isolated nodes.
    if (topology.isStale && previous.listedUrls.size > 0) return;
    const { endpoints, zone } = this.#router.config;
    const earlierUrls = new Set([...previous.listedUrls, ...previous.departedUrls]);
    this.table = new RoutingTable(endpoints, { topology, hashTenant, zone, earlierUrls });
    this.#version = topology.version;
    this.#onChange(previous);
  }
}
