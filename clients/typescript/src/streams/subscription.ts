import type { LogkvError } from "../errors.js";
import * as v1 from "../generated/logkv/v1/logkv.js";
import { decodeMessage } from "../transport/wire.js";

export interface SubscriptionHandlers {
  /** Runs when the reader takes a batch of this encoded size. */
  onConsumption?(sizeBytes: number): void;
  /** Runs once, and stops the node's messages. */
  onEnd(error: LogkvError): void;
}

/** The batches that one node has sent for a watch or a replay, until its one reader takes them. */
export class Subscription {
  /** The encoded size of the queued batches. */
  queuedBytes = 0;
  hasResponse = false;
  /** Whether the end of a replay has arrived. */
  hasLastBatch = false;
  readonly #handlers: SubscriptionHandlers;
  readonly #queue: { batch: v1.ChangeBatch; sizeBytes: number }[] = [];
  #error: LogkvError | undefined;
  #wakeReader: (() => void) | undefined;

  constructor(handlers: SubscriptionHandlers) {
    this.#handlers = handlers;
  }

  get hasWaitingReader(): boolean {
    return this.#wakeReader !== undefined;
  }

  addBatch(message: Buffer): void {
    if (this.#error) return;
    const [batch, sizeBytes] = [decodeMessage(v1.ChangeBatch, message), message.length];
    // A later batch includes the progress of an empty one. The first fixes the stream's start.
    const isSuperseded =
      this.#queue.length > 1 && this.#queue.at(-1)?.batch.transactions.length === 0;
    const superseded = isSuperseded ? this.#queue.pop() : undefined;
    this.#queue.push({ batch, sizeBytes: sizeBytes + (superseded?.sizeBytes ?? 0) });
    this.queuedBytes += sizeBytes;
    this.hasResponse = true;
    this.hasLastBatch = batch.throughTxid !== undefined && batch.resumeTxid >= batch.throughTxid;
    this.#wakeReader?.();
  }

  /** `receiveBatch` throws `error` after the queued batches. */
  endWith(error: LogkvError): void {
    if (this.#error) return;
    this.#error = error;
    this.#handlers.onEnd(error);
    this.#wakeReader?.();
  }

  async receiveBatch(): Promise<v1.ChangeBatch> {
    if (this.#queue.length === 0 && !this.#error) {
      await new Promise<void>((resolve) => {
        this.#wakeReader = resolve;
      });
      this.#wakeReader = undefined;
    }
    const item = this.#queue.shift();
    if (!item) throw this.#error;
    this.queuedBytes -= item.sizeBytes;
    if (!this.#error) this.#handlers.onConsumption?.(item.sizeBytes);
    return item.batch;
  }
}
