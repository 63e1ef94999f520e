/**
 * Keeps a client on one history.
 *
 * An address may lead to another store that accepts the token, such as a copy, and a store may be
 * restored from a backup. So each call names the newest epoch claim and the highest txid that the
 * client has seen, and a node whose log lacks either refuses it.
 */

import { UnavailableError } from "../errors.js";

export const POSITION_HEADER = "logkv-position";
/** Set by a node whose cluster has not been running since the claim of the call. */
export const CLUSTER_HEADER = "logkv-cluster";

/** What a call has named, and what its node has answered. */
export interface CallPosition {
  readonly sentClaim: bigint;
  readonly sentTxid: number;
  nodeClaim: bigint;
}

export class PositionTracker {
  /** Of the nodes that had met no sequencer at their last response. */
  readonly claimlessUrls = new Set<string>();
  /** The last advertised node that has refused the position, until a node accepts it. */
  refusingUrl: string | undefined;
  #claim = 0n;
  #txid = 0;
  /** With which the client has joined its cluster. A lower one is of an earlier cluster. */
  #joiningClaim = 0n;

  startCall(): CallPosition {
    return { sentClaim: this.#claim, sentTxid: this.#txid, nodeClaim: 0n };
  }

  /** Every answer must pass this, since a cluster that was cut off may still serve. */
  requireCurrentCluster(call: CallPosition): void {
    if (!this.#isCurrent(call)) {
      throw new UnavailableError("the client has joined another cluster since this call started");
    }
  }

  /** Records the claim with which a node ends a stream, as a fenced one does. */
  recordFinalClaim(call: CallPosition, claim: bigint): void {
    if (this.#isCurrent(call) && claim > this.#claim) this.#claim = claim;
  }

  #isCurrent({ sentClaim, nodeClaim }: CallPosition): boolean {
    return sentClaim >= this.#joiningClaim || nodeClaim >= this.#joiningClaim;
  }

  recordTxid(txid: number): void {
    if (txid > this.#txid) this.#txid = txid;
  }

  /**
   * A restarted cluster cannot be told from one on a copy of the bucket. So the client `mayMove` to
   * a new one only at a configured endpoint, once every other node has failed.
   */
  formatHeader(mayMove: boolean): string {
    return `${this.#claim}/${this.#txid}${mayMove ? "" : "/cluster"}`;
  }

  /**
   * Throws if a concurrent call has returned what may be of another store: another new claim, or a
   * txid that a new cluster has not checked.
   */
  recordClaim(url: string, call: CallPosition, nodeClaim: bigint, isNewCluster: boolean): void {
    const { sentClaim, sentTxid } = call;
    const isJoining = isNewCluster && nodeClaim > this.#claim;
    const hasNewTxid = sentClaim > 0n && this.#txid > sentTxid;
    const hasNewClaim = nodeClaim > sentClaim && ![sentClaim, nodeClaim].includes(this.#claim);
    if (hasNewClaim || (isJoining && hasNewTxid)) {
      throw new UnavailableError(`${url} may belong to another store than a concurrent response`);
    }
    if (isJoining) this.#joiningClaim = nodeClaim;
    if (nodeClaim > this.#claim) this.#claim = nodeClaim;
    call.nodeClaim = nodeClaim;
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
