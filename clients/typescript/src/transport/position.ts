/**
 * Keeps a client on one history.
 *
 * An address may lead to another store that accepts the token, such as a copy, and a store may be
 * restored from a backup. So each call names the newest epoch claim and the highest txid that the
 * client has seen, and a node whose log lacks either refuses it.
 */

import { UnavailableError } from "../errors.js";

export const POSITION_HEADER = "logkv-position";

export class PositionTracker {
  claim = 0n;
  /** Of the nodes that had met no sequencer at their last response. */
  readonly claimlessUrls = new Set<string>();
  /** The last advertised node that has refused the position, until a node accepts it. */
  refusingUrl: string | undefined;
  #txid = 0;

  recordTxid(txid: number): void {
    if (txid > this.#txid) this.#txid = txid;
  }

  /**
   * A restarted cluster cannot be told from one on a copy of the bucket. So the client `mayMove` to
   * a new one only at a configured endpoint, once every other node has failed.
   */
  formatHeader(mayMove: boolean): string {
    return `${this.claim}/${this.#txid}${mayMove ? "" : "/cluster"}`;
  }

  /** Throws if a concurrent call has returned another new claim, possibly of another store. */
  recordClaim(url: string, sentClaim: bigint, nodeClaim: bigint): void {
    if (nodeClaim > sentClaim && this.claim !== sentClaim && this.claim !== nodeClaim) {
      throw new UnavailableError(`${url} may belong to another store than a concurrent response`);
    }
    if (nodeClaim > this.claim) this.claim = nodeClaim;
    this.refusingUrl = undefined;
    if (nodeClaim === 0n) this.claimlessUrls.add(url);
    else this.claimlessUrls.delete(url);
  }

  /** Returns what follows the error of a connection, if nodes that do answer are avoided. */
  describeRefusal(): string {
    if (this.refusingUrl === undefined) return "";
    return (
      `; ${this.refusingUrl} is of a restarted cluster or of another store, which the client ` +
      "joins only through a configured endpoint"
    );
  }
}
