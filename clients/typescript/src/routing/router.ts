/** Owns a client's connections and its timer, and selects the node for each attempt. */

import { setTimeout as sleep } from "node:timers/promises";
import { raceAbort } from "../abort.js";
import type { Config } from "../config.js";
import {
  ClientClosedError,
  InvalidArgumentError,
  type LogkvError,
  requireLogkvError,
  SilentNodeError,
  TlsMismatchError,
  UnauthenticatedError,
  UnavailableError,
} from "../errors.js";
import { getRetryDelay, RetryBudget } from "../requests/retries.js";
import { AddressCache } from "../transport/addresses.js";
import { PositionTracker } from "../transport/position.js";
import { TICK_INTERVAL_MS, TICKS_PER_SECOND } from "../transport/ticks.js";
import type { FailedAttempts } from "./attempts.js";
import { HotTenants } from "./balancing.js";
import { Connection } from "./connection.js";
import { IsolationMonitor } from "./isolation.js";
import { ConnectionOpener } from "./opener.js";
import { type RoutingTable, selectRandomItem } from "./table.js";
import { TopologyTracker } from "./topology.js";

const TOPOLOGY_PROBE_TICK_COUNT = 5 * TICKS_PER_SECOND;
/** In each second, so that the watches of a new replica arrive gradually. */
const MOVE_PROBABILITY = 1 / 3;
/** A node that has just found a sequencer reports that on its old connection within this time. */
const REPLACEMENT_DELAY_MS = 300;
/** For this time after its disk has refused a read, a node gets no other node's refused reads. */
const BUSY_DISK_DURATION_MS = 500;

export class Router {
  readonly config: Config;
  readonly position = new PositionTracker();
  readonly retryBudget = new RetryBudget();
  readonly hotTenants = new HotTenants(performance.now());
  readonly topology: TopologyTracker;
  readonly #addressCache = new AddressCache();
  readonly #connections = new Map<string, Connection>();
  readonly #openers = new Map<string, ConnectionOpener>();
  readonly #isolation = new IsolationMonitor(this);
  /** By URL, the new connections that look for a node with a sequencer behind a proxy. */
  readonly #replacements = new Map<string, Connection>();
  /** Invariant: each has a task that probes it, and removes it at the first response. */
  readonly #unavailableUrls = new Set<string>();
  readonly #isUsable = (url: string) =>
    !this.#unavailableUrls.has(url) && !this.#isolation.urls.has(url);
  readonly #diskRefusalTimes = new Map<string, number>();
  /** The probes of silent nodes that wait for a call, or for the next topology probe. */
  readonly #deferredProbes: (() => void)[] = [];
  readonly #closure = new AbortController();
  /** The client's only handle that keeps the process running, and only while a call is active. */
  readonly #timer = setInterval(() => this.#handleTick(), TICK_INTERVAL_MS).unref();
  /** The endpoints without a `TlsMismatchError`, until a response proves the client's settings. */
  #candidateUrls: Set<string> | undefined;
  #activeCallCount = 0;
  /** Whether a call was active since the last tick. */
  #hasRecentCall = false;
  #tickCount = 0;
  #lastTenant: string | undefined;

  constructor(config: Config) {
    this.config = config;
    this.topology = new TopologyTracker(this, (previous) => this.#moveRequests(previous));
    this.#candidateUrls = new Set(config.endpoints);
  }

  addActiveCall(): void {
    if (this.#activeCallCount++ === 0) this.#timer.ref();
  }

  removeActiveCall(): void {
    this.#hasRecentCall = true;
    if (--this.#activeCallCount === 0) this.#timer.unref();
  }

  /** `hotKey` is the first key of a hot tenant's read. */
  selectUrl(tenant: string, attempts?: FailedAttempts, hotKey?: string): string {
    this.#lastTenant = tenant;
    const { table } = this.topology;
    // A URL whose connection has opened since the call stopped waiting for it counts as untried.
    const failedUrls = attempts?.urls.filter(
      (url) => !(attempts.unopenedUrls.has(url) && this.getOpenConnection(url)),
    );
    if (hotKey !== undefined && !failedUrls?.length) {
      const url = table.selectUrlByKey(tenant, hotKey, this.#isUsable);
      if (url !== undefined) return url;
    }
    return table.selectUrl(tenant, this.#unavailableUrls, failedUrls, this.#isolation.urls);
  }

  /** Returns whether the replica that follows `url` has a disk that refuses no reads. */
  recordDiskRefusal(tenant: string, url: string, now: number): boolean {
    const { table } = this.topology;
    this.#diskRefusalTimes.set(url, now);
    const otherUrl = table.selectUrl(tenant, this.#unavailableUrls, [url], this.#isolation.urls);
    const refusalTime = this.#diskRefusalTimes.get(otherUrl) ?? Number.NEGATIVE_INFINITY;
    return (
      now - refusalTime >= BUSY_DISK_DURATION_MS &&
      this.#isUsable(otherUrl) &&
      table.isFastReplica(tenant, otherUrl)
    );
  }

  /**
   * Returns how many of `attempts` found a node silent that now responds. Only then may the cause be
   * the call's own data on a slow link.
   */
  countSilences(attempts: FailedAttempts): number {
    return attempts.silentUrls.filter((url) => this.getOpenConnection(url)).length;
  }

  hasAvailableNode(): boolean {
    return this.topology.table.urls.some((url) => !this.#unavailableUrls.has(url));
  }

  /** Returns whether a watch leaves `url` now, for a preferred replica that has answered. */
  shouldMoveWatch(tenant: string, url: string): boolean {
    const { table } = this.topology;
    const targetUrl = table.selectUrl(tenant, this.#unavailableUrls);
    if (targetUrl === url || !table.isFastReplica(tenant, targetUrl)) return false;
    const target = this.getOpenConnection(targetUrl);
    if (!target || target.lacksSequencer) {
      this.startProbe(targetUrl);
      return false;
    }
    return table.slowUrls.has(url) || Math.random() < MOVE_PROBABILITY;
  }

  getOpenConnection(url: string): Connection | undefined {
    const connection = this.#connections.get(url);
    return connection?.isOpen ? connection : undefined;
  }

  /** Returns a connection to `url` on which the node has responded. */
  async openConnection(url: string, deadline: number): Promise<Connection> {
    this.#closure.signal.throwIfAborted();
    try {
      return this.getOpenConnection(url) ?? (await this.#getOpener(url).openConnection(deadline));
    } catch (error) {
      if (!(error instanceof TlsMismatchError)) throw error;
      this.#candidateUrls?.delete(url);
      throw this.#candidateUrls?.size === 0 ? new InvalidArgumentError(error.message) : error;
    }
  }

  /** Resolves after `delayMs`, or once the client is closed, which the next attempt reports. */
  waitForRetry(delayMs: number, signal?: AbortSignal): Promise<unknown> {
    const delay = raceAbort(sleep(delayMs, undefined, { ref: false }), this.#closure.signal);
    return raceAbort(delay.catch(requireLogkvError), signal);
  }

  /** Fails every call. */
  close(): void {
    const error = new ClientClosedError("the client is closed");
    this.#closure.abort(error);
    clearInterval(this.#timer);
    for (const connection of this.#listConnections()) connection.closeWith(error);
    for (const opener of this.#openers.values()) opener.closeWith(error);
  }

  #listConnections(): Connection[] {
    return [...this.#connections.values(), ...this.#replacements.values()];
  }

  /** Returns the other available URLs. */
  listAlternatives(url: string): string[] {
    return this.topology.table.urls.filter(
      (other) => other !== url && !this.#unavailableUrls.has(other),
    );
  }

  #handleTick(): void {
    const now = performance.now();
    this.retryBudget.expireRetries(TICK_INTERVAL_MS);
    for (const connection of this.#listConnections()) connection.handleTick(now);
    for (const [url, connection] of this.#connections) {
      if (connection.error) this.#connections.delete(url);
    }
    const hasActiveCall = this.#activeCallCount > 0 || this.#hasRecentCall;
    this.#hasRecentCall = false;
    for (const [url, opener] of this.#openers) {
      opener.handleTick(now, hasActiveCall);
      if (opener.isIdle) this.#openers.delete(url);
    }
    // A response names the topology's version, so an idle client learns of new nodes.
    const isProbeDue = ++this.#tickCount % TOPOLOGY_PROBE_TICK_COUNT === 0;
    if (isProbeDue || hasActiveCall) {
      for (const startProbe of this.#deferredProbes.splice(0)) startProbe();
    }
    if (isProbeDue && !this.config.isDirect && this.#lastTenant !== undefined) {
      const url = this.selectUrl(this.#lastTenant);
      if (!this.#connections.get(url)?.hasSideCalls) this.startProbe(url);
    }
  }

  startProbe(url: string): void {
    const deadline = performance.now() + this.config.timeoutMs;
    this.openConnection(url, deadline)
      .then((connection) => connection.probeNode(deadline, 0))
      .catch(requireLogkvError);
  }

  #getOpener(url: string): ConnectionOpener {
    const opener =
      this.#openers.get(url) ??
      new ConnectionOpener({
        createConnection: () => this.#createConnection(url),
        onOpen: (connection) => {
          this.#connections.set(url, connection);
          this.#candidateUrls = undefined;
        },
        onFailure: (error) => this.#handleFailure(url, error),
      });
    this.#openers.set(url, opener);
    return opener;
  }

  #createConnection(url: string): Connection {
    const mayBeProxy = () => !this.topology.table.listedUrls.has(url);
    const onSlowRequest = () => {
      const otherUrl = selectRandomItem(this.listAlternatives(url));
      if (otherUrl) this.topology.startFetch(otherUrl);
    };
    const connection: Connection = new Connection({
      url,
      config: this.config,
      position: this.position,
      addressCache: this.#addressCache,
      hasAlternative: () =>
        this.listAlternatives(url).some((other) => !this.position.claimlessUrls.has(other)),
      mayBeProxy,
      onSlowRequest,
      onVersion: this.topology.createVersionHandler(url),
      onIsolation: () => {
        if (this.#isolation.urls.has(url)) return;
        onSlowRequest();
        if (!mayBeProxy()) return;
        if (!this.#replacements.has(url)) void this.#replaceConnection(connection);
        void this.#isolation.monitorUrl(url);
      },
      onFailure: (error) => {
        if (this.#connections.get(url) === connection) this.#handleFailure(url, error);
      },
    });
    return connection;
  }

  /** Moves from `old` to a new connection, if only the node behind that has a sequencer. */
  async #replaceConnection(old: Connection): Promise<void> {
    const { url } = old.context;
    old.recordFailure();
    const candidate = this.#createConnection(url);
    this.#replacements.set(url, candidate);
    let unused = candidate;
    try {
      const deadline = performance.now() + this.config.timeoutMs;
      await candidate.probeNode(deadline, 1);
      await this.waitForRetry(REPLACEMENT_DELAY_MS);
      await old.probeNode(deadline, 0);
      if (candidate.isOpen && !candidate.lacksSequencer && old.isOpen && old.lacksSequencer) {
        this.#connections.set(url, candidate);
        unused = old;
      }
    } catch (error) {
      requireLogkvError(error);
    }
    this.#replacements.delete(url);
    unused.closeWith(new UnavailableError(`the node behind ${url} has no sequencer`));
  }

  #handleFailure(url: string, error: LogkvError): void {
    // A node that refuses the token works. Avoiding it would send the calls to a failed one.
    if (error instanceof UnauthenticatedError || this.#unavailableUrls.has(url)) return;
    this.#unavailableUrls.add(url);
    void this.#waitForRecovery(url).finally(() => this.#unavailableUrls.delete(url));
  }

  async #waitForRecovery(url: string): Promise<void> {
    for (let retryCount = 0; !this.#closure.signal.aborted; retryCount++) {
      try {
        await this.openConnection(url, Number.POSITIVE_INFINITY);
        return;
      } catch (thrown) {
        const error = requireLogkvError(thrown);
        if (error instanceof UnauthenticatedError || !this.topology.table.urls.includes(url))
          return;
        if (error.isPositionRefused && this.config.endpoints.includes(url)) {
          // If the cluster has restarted, the seed is accepted once these have failed too.
          for (const otherUrl of this.listAlternatives(url)) this.startProbe(otherUrl);
        }
        await this.waitForRetry(getRetryDelay(retryCount, error));
        // Otherwise some SYN would always be unanswered, and so keep the process running.
        if (error instanceof SilentNodeError) {
          await new Promise<void>((resolve) => this.#deferredProbes.push(resolve));
        }
      }
    }
  }

  /** Retries the requests on the nodes that have left the topology, and the reads on slow ones. */
  #moveRequests(previous: RoutingTable): void {
    const { table } = this.topology;
    for (const [url, connection] of this.#connections) {
      if (previous.listedUrls.has(url) && !table.listedUrls.has(url)) {
        connection.closeWith(new UnavailableError(`${url} has left the topology`));
      } else if (table.slowUrls.has(url) && !previous.slowUrls.has(url)) {
        // A stalled disk would hold the reads, although the node answers probes.
        connection.pipeline.abandonRequests(
          new UnavailableError(`${url} is slow`),
          (request) => !request.isWrite && !table.isFastReplica(request.tenant, url),
        );
      }
    }
  }
}
