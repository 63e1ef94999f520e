/** Resolves host names, and orders their addresses by their failures. */

import dns, { type LookupAddress } from "node:dns";
import { setTimeout as sleep } from "node:timers/promises";

const SLOW_LOOKUP_DURATION_MS = 100;
const MAX_FAILURE_COUNT = 256;

export class AddressCache {
  /** Oldest first. */
  #failedAddresses: string[] = [];
  readonly #pendingLookups = new Map<string, Promise<LookupAddress[]>>();
  readonly #previousAddresses = new Map<string, LookupAddress[]>();

  /**
   * Returns the addresses without a failure first, and the one with the newest failure last.
   *
   * A lookup takes 5 s for each name server that is down, which exceeds the limit on silence. So it
   * outlives its callers, and they use the previous answer while it is slow or has no answer.
   */
  async resolveHost(host: string): Promise<LookupAddress[]> {
    const lookup = this.#pendingLookups.get(host) ?? this.#runLookup(host);
    this.#pendingLookups.set(host, lookup);
    const previous = this.#previousAddresses.get(host);
    const fallbacks = previous ? [sleep(SLOW_LOOKUP_DURATION_MS, previous, { ref: false })] : [];
    const addresses = await Promise.race([lookup, ...fallbacks]);
    const getRank = ({ address }: LookupAddress) => this.#failedAddresses.lastIndexOf(address);
    return addresses.toSorted((left, right) => getRank(left) - getRank(right));
  }

  /** A paused node's kernel accepts connections, so only the caller can tell a failure. */
  recordFailure(address: string): void {
    this.#failedAddresses = [...this.#failedAddresses, address].slice(-MAX_FAILURE_COUNT);
  }

  async #runLookup(host: string): Promise<LookupAddress[]> {
    try {
      const addresses = await dns.promises.lookup(host, { all: true });
      this.#previousAddresses.set(host, addresses);
      return addresses;
    } catch (error) {
      const isUnknownName = (error as NodeJS.ErrnoException).code === dns.NOTFOUND;
      if (isUnknownName) this.#previousAddresses.delete(host);
      return this.#previousAddresses.get(host) ?? Promise.reject(error);
    } finally {
      this.#pendingLookups.delete(host);
    }
  }
}
