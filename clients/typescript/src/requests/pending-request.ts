import assert from "node:assert";
import type { BinaryWriter } from "@bufbuild/protobuf/wire";
import {
  InvalidArgumentError,
  isTransientError,
  LogkvError,
  OutcomeUnknownError,
  RequestIdExpiredError,
  TooLargeError,
  UnavailableError,
} from "../errors.js";
import * as v1 from "../generated/logkv/v1/logkv.js";
import { decodeError, decodeRequestId } from "../results.js";
import { getFirstKey } from "../routing/balancing.js";
import { BATCH_SIZE_BYTES, encodeMessage, MAX_MESSAGE_BYTES } from "../transport/wire.js";
import { createRequestId, getRequestTimeMs, REQUEST_ID_BYTES } from "./request-id.js";

/** A larger request could end the stream for all requests. The node checks the lower limits. */
const MAX_REQUEST_BYTES = MAX_MESSAGE_BYTES - 2 * BATCH_SIZE_BYTES;
/** The node's limit. Far more, even of short keys, would end the stream as well. */
const MAX_TRANSACTION_OPERATIONS = 1000;
/** Half of the lead from which the cluster refuses a request ID. */
const EARLY_ID_LEAD_MS = 2500;
const PLACEHOLDER_ID = Buffer.alloc(REQUEST_ID_BYTES, 0xff);

export type Outcome = v1.Response | LogkvError;

/** One request across its attempts. */
export class PendingRequest {
  readonly tenant: string;
  /** Only for a read that may be divided among the replicas. */
  readonly firstKey: string | undefined;
  /** At least the encoded size. */
  readonly sizeBytes: number;
  /** The result of the last attempt, unless that is in progress. */
  outcome: Outcome | undefined;
  /**
   * A `Request` without `id`. A get is encoded directly into its batch, which saves two allocations.
   * Any other is encoded at once, so the caller may reuse its buffers.
   */
  readonly #content: v1.Request | Uint8Array;
  /** For a write, the view of `content` that holds its request ID. */
  readonly #requestId: Buffer | undefined;
  readonly #isIdGenerated: boolean;
  #needsId: boolean;
  /** Whether an attempt had an unknown outcome. Invariant: it then keeps its request ID. */
  #mayBeApplied = false;

  /** Requires that `message.id` is 0. */
  constructor(tenant: string, message: v1.Request) {
    const write = message.put ?? message.transact;
    this.#needsId = this.#isIdGenerated = write?.requestId.length === 0;
    if (write && this.#needsId) write.requestId = PLACEHOLDER_ID;
    this.tenant = tenant;
    this.firstKey = getFirstKey(message);
    if (message.get) {
      this.#content = message;
      this.sizeBytes = checkSize(getMaxSize(message.get));
      return;
    }
    checkOperationCount(message.transact);
    const bytes = encodeMessage(v1.Request, message);
    this.#content = bytes;
    this.sizeBytes = checkSize(bytes.length);
    if (write) {
      const { buffer, byteOffset, length } = bytes;
      this.#requestId = Buffer.from(buffer, byteOffset, length).subarray(-REQUEST_ID_BYTES);
      assert(this.#requestId.equals(write.requestId), "request_id must be a write's last field");
    }
  }

  get isWrite(): boolean {
    return this.#requestId !== undefined;
  }

  writeFields(writer: BinaryWriter): void {
    if (this.#content instanceof Uint8Array) writer.raw(this.#content);
    else v1.Request.encode(this.#content, writer);
  }

  startAttempt(clock: { getTimeMs(): number }): void {
    this.outcome = undefined;
    if (this.#needsId) this.#requestId?.set(createRequestId(clock.getTimeMs()));
    this.#needsId = false;
  }

  recordResponse(response: v1.Response): void {
    this.outcome = response.error ? decodeError(response.error) : response;
    this.#mayBeApplied ||= response.error?.code === v1.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN;
  }

  /** Records why an attempt has no response. */
  recordFailure(error: LogkvError, isSent: boolean): void {
    this.outcome = error;
    this.#mayBeApplied ||= isSent;
  }

  /** Makes the outcome transient if it refused an ID from a clock that had drifted. */
  discardRefusedId(clusterTimeMs: number): void {
    if (!this.#requestId || !this.#isIdGenerated || this.#mayBeApplied) return;
    const { outcome } = this;
    const isEarly = getRequestTimeMs(this.#requestId) > clusterTimeMs + EARLY_ID_LEAD_MS;
    // With a txid, a proxy has repeated an attempt that was applied.
    if (
      (outcome instanceof RequestIdExpiredError && outcome.txid === undefined) ||
      (outcome instanceof InvalidArgumentError && isEarly)
    ) {
      // Every attempt with this ID was refused, so a new ID cannot apply the write twice.
      this.#needsId = true;
      this.outcome = new UnavailableError(outcome.message);
    }
  }

  /**
   * Returns the last outcome, or `OutcomeUnknownError` if a write may have been applied. The
   * caller's ID may repeat an earlier call, of which a transient error says nothing.
   */
  getFinalOutcome(): Outcome {
    const cause = this.outcome;
    assert(cause, "a finished request must have an outcome");
    if (!(this.#requestId && cause instanceof LogkvError)) return cause;
    const isUndecidedRepeat = !this.#isIdGenerated && isTransientError(cause);
    if (!this.#mayBeApplied && !isUndecidedRepeat) return cause;
    const requestId = decodeRequestId(this.#requestId);
    const message = `the write with requestId ${requestId} may be applied: ${cause.message}`;
    return Object.assign(new OutcomeUnknownError(message, { cause }), { requestId });
  }

  /** Returns the field `kind` of the response, or throws the final error. */
  requireResult<K extends keyof v1.Response>(kind: K): NonNullable<v1.Response[K]> {
    const outcome = this.getFinalOutcome();
    if (outcome instanceof LogkvError) throw outcome;
    const result = outcome[kind];
    if (result === undefined) throw new LogkvError(`the response has no field ${kind}`);
    return result;
  }
}

/** A UTF-16 code unit takes up to 3 bytes, and the tags, lengths and txid fewer than 32. */
function getMaxSize({ tenant, key, asOf }: v1.GetRequest): number {
  return 3 * (tenant.length + key.length + (asOf?.time?.length ?? 0)) + 32;
}

function checkOperationCount(transact: v1.TransactRequest | undefined): void {
  const operationCount = transact ? transact.mutations.length + transact.conditions.length : 0;
  if (operationCount > MAX_TRANSACTION_OPERATIONS) {
    throw new TooLargeError(
      `transaction has ${operationCount} mutations and conditions; ` +
        `the limit is ${MAX_TRANSACTION_OPERATIONS}`,
    );
  }
}

function checkSize(sizeBytes: number): number {
  if (sizeBytes <= MAX_REQUEST_BYTES) return sizeBytes;
  throw new TooLargeError(`request needs ${sizeBytes} bytes; the limit is ${MAX_REQUEST_BYTES}`);
}
