/**
 * Leaves an endpoint that has no sequencer for one that has. Such a node answers probes, and holds
 * each request for seconds. The topology reports this only of the nodes that it has listed.
 */

import { UnavailableError } from "../errors.js";
import type { Connection } from "./connection.js";
import type { Router } from "./router.js";

/** For the other endpoints' answers. A node that has just found a sequencer also reports that. */
const CONFIRMATION_DELAY_MS = 600;
const RECOVERY_PROBE_INTERVAL_MS = 1000;

export class IsolationMonitor {
  /** Those without a sequencer while another has one. Invariant: a task probes each. */
  readonly urls = new Set<string>();
  readonly #monitoredUrls = new Set<string>();
  readonly #router: Router;

  constructor(router: Router) {
    this.#router = router;
  }

  /** Keeps calls off `url`, which reports no sequencer, while another node reports one. */
  async monitorUrl(url: string): Promise<void> {
    if (this.#monitoredUrls.has(url)) return;
    const router = this.#router;
    this.#monitoredUrls.add(url);
    for (const otherUrl of router.listAlternatives(url)) {
      if (router.config.endpoints.includes(otherUrl)) router.startProbe(otherUrl);
    }
    await router.waitForRetry(CONFIRMATION_DELAY_MS);
    for (let isolated = this.#findIsolated(url); isolated; isolated = this.#findIsolated(url)) {
      this.urls.add(url);
      isolated.abandonCalls(new UnavailableError(`${url} has no sequencer`));
      router.startProbe(url);
      await router.waitForRetry(RECOVERY_PROBE_INTERVAL_MS);
    }
    this.urls.delete(url);
    this.#monitoredUrls.delete(url);
  }

  /** Returns the connection to `url`, if that lacks a sequencer and another does not. */
  #findIsolated(url: string): Connection | undefined {
    const router = this.#router;
    const hasSequencer = (other: string) =>
      router.getOpenConnection(other)?.lacksSequencer === false;
    const connection = router.getOpenConnection(url);
    const isIsolated =
      connection?.lacksSequencer && router.listAlternatives(url).some(hasSequencer);
    return isIsolated ? connection : undefined;
  }
}
