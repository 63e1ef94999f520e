/** The iterator that scans, diffs, replays and watches return. */

import { addAbortCallback } from "../abort.js";
import { checkProperties, createArgumentError } from "../arguments.js";

const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/** @internal */
export interface Page<T> {
  items: T[];
  /** For transactions, the stream's txid after each item. */
  itemTxids?: number[];
  /** The stream's txid after the last item. */
  txid: number;
  isLast: boolean;
}

/** @internal */
export interface PageSource<T> {
  /** It is not called concurrently, nor after a failure or the last page. */
  readPage(signal: AbortSignal): Promise<Page<T>>;
  /** A reader keeps the process running while it waits, which a page that outlives it must not. */
  addReader?(): void;
  removeReader?(): void;
  close?(): void;
}

/** An asynchronous iterator for one consumer. Leaving a `for await` loop closes it. */
export class Stream<T> implements AsyncIterableIterator<T> {
  readonly #source: PageSource<T>;
  readonly #controller = new AbortController();
  /** The reads that wait for the next page. */
  readonly #waiters = new Set<() => void>();
  #removeAbortCallback: (() => void) | undefined;
  #page: Page<T> = { items: [], txid: 0, isLast: false };
  #nextIndex = 0;
  #txid = 0;
  #isLoading = false;
  #isClosed = false;
  /** Every further read throws it. */
  #failure: { reason: unknown } | undefined;

  /** @internal */
  private constructor(source: PageSource<T>) {
    this.#source = source;
  }

  /**
   * Reads the first page, which fixes the stream's txid or throws the refusal.
   * @internal
   */
  static async open<T>(source: PageSource<T>, signal: AbortSignal | undefined): Promise<Stream<T>> {
    signal?.throwIfAborted();
    const stream = new Stream(source);
    stream.#removeAbortCallback =
      signal && addAbortCallback(signal, () => stream.#failWith(signal.reason));
    await stream.#waitForPage(undefined);
    stream.#throwIfFailed();
    stream.#txid = stream.#page.txid;
    return stream;
  }

  /**
   * The snapshot of a scan, the newer one of a diff, or `through` of a history in reverse.
   *
   * For a watch or a replay, every transaction up to this txid has been returned, and no later one.
   * It advances also when nothing matches. Pass it as `after` to continue.
   */
  get txid(): number {
    return this.#txid;
  }

  /** Whether every item has been returned, or the stream is closed. */
  get isFinished(): boolean {
    return this.#isClosed || (this.#page.isLast && !this.#hasItems());
  }

  async next(): Promise<IteratorResult<T, undefined>> {
    while (!this.isFinished) {
      this.#throwIfFailed();
      if (this.#hasItems()) {
        const value = this.#page.items[this.#nextIndex] as T;
        this.#advanceTo(this.#nextIndex + 1);
        return { done: false, value };
      }
      await this.#waitForPage(undefined);
    }
    return { done: true, value: undefined };
  }

  /** Returns the next items, or none after `timeoutMs` or a page without items. It loses none. */
  async readBatch(options: { timeoutMs?: number | undefined } = {}): Promise<T[]> {
    checkProperties("options", options, ["timeoutMs"]);
    const { timeoutMs } = options;
    const isValid =
      typeof timeoutMs === "number" && timeoutMs >= 0 && timeoutMs <= MAX_TIMER_DELAY_MS;
    if (timeoutMs !== undefined && !isValid) {
      throw createArgumentError("timeoutMs", timeoutMs, `a number from 0 to ${MAX_TIMER_DELAY_MS}`);
    }
    if (!this.isFinished && !this.#hasItems() && !this.#failure) await this.#waitForPage(timeoutMs);
    if (this.isFinished) return [];
    this.#throwIfFailed();
    const items = this.#page.items.slice(this.#nextIndex);
    this.#advanceTo(this.#page.items.length);
    return items;
  }

  /** Returns all remaining items. For a watch, it resolves only once that is closed. */
  async toArray(): Promise<T[]> {
    const batches: T[][] = [];
    while (!this.isFinished) batches.push(await this.readBatch());
    return batches.flat();
  }

  /** Ends the stream, and any iteration over it. */
  close(): void {
    if (this.isFinished) return;
    this.#isClosed = true;
    this.#cancelReads();
  }

  async return(): Promise<IteratorResult<T, undefined>> {
    this.close();
    return { done: true, value: undefined };
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  [Symbol.dispose](): void {
    this.close();
  }

  #hasItems(): boolean {
    return this.#nextIndex < this.#page.items.length;
  }

  #advanceTo(nextIndex: number): void {
    const { itemTxids, txid } = this.#page;
    this.#nextIndex = nextIndex;
    this.#txid = this.#hasItems() ? (itemTxids?.[nextIndex - 1] ?? this.#txid) : txid;
    if (this.isFinished) this.#removeAbortCallback?.();
  }

  #waitForPage(timeoutMs: number | undefined): Promise<void> {
    this.#source.addReader?.();
    if (!this.#isLoading) void this.#loadPage();
    return new Promise((resolve) => {
      const wakeWaiter = () => {
        clearTimeout(timer);
        this.#waiters.delete(wakeWaiter);
        this.#source.removeReader?.();
        resolve();
      };
      const timer = timeoutMs === undefined ? undefined : setTimeout(wakeWaiter, timeoutMs);
      this.#waiters.add(wakeWaiter);
    });
  }

  /** Requires that every item was returned. It outlives a read that times out. */
  async #loadPage(): Promise<void> {
    const { signal } = this.#controller;
    this.#isLoading = true;
    try {
      const page = await this.#source.readPage(signal);
      if (signal.aborted) return;
      this.#page = page;
      this.#advanceTo(0);
      if (page.isLast) this.#source.close?.();
      for (const wakeWaiter of this.#waiters) wakeWaiter();
    } catch (reason) {
      this.#failWith(reason);
    } finally {
      this.#isLoading = false;
    }
  }

  #throwIfFailed(): void {
    if (this.#failure) throw this.#failure.reason;
  }

  #failWith(reason: unknown): void {
    this.#failure ??= { reason };
    this.#cancelReads();
  }

  #cancelReads(): void {
    this.#controller.abort();
    this.#source.close?.();
    this.#removeAbortCallback?.();
    for (const wakeWaiter of this.#waiters) wakeWaiter();
  }
}
