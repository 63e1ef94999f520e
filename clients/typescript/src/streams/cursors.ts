/** The pages of a scan or a diff. A cursor holds the snapshot, and works on any node. */

import { isTransientError } from "../errors.js";
import type { Page, PageSource } from "./stream.js";

export interface CursorPage<T> {
  items: T[];
  txid: number;
  /** Empty at the end. */
  nextCursor: string;
}

/** `cursor` is empty for the first page. */
export type PageReader<T> = (cursor: string, signal: AbortSignal) => Promise<CursorPage<T>>;

/**
 * From the second page on, the node reads the next one while the caller uses one. Many callers read
 * only the first page, so nothing is read ahead of it.
 */
export class CursorSource<T> implements PageSource<T> {
  readonly #readCursor: PageReader<T>;
  readonly #timeoutMs: number;
  #cursor = "";
  #prefetch: { page: Promise<CursorPage<T>>; startTime: number } | undefined;

  constructor(readCursor: PageReader<T>, timeoutMs: number) {
    this.#readCursor = readCursor;
    this.#timeoutMs = timeoutMs;
  }

  async readPage(signal: AbortSignal): Promise<Page<T>> {
    const { items, txid, nextCursor } =
      (await this.#takePrefetch()) ?? (await this.#readCursor(this.#cursor, signal));
    if (this.#cursor && nextCursor) {
      this.#prefetch = { page: this.#readCursor(nextCursor, signal), startTime: performance.now() };
      // The next read reports a failure, and there may be none.
      this.#prefetch.page.catch(() => {});
    }
    this.#cursor = nextCursor;
    return { items, txid, isLast: !nextCursor };
  }

  async #takePrefetch(): Promise<CursorPage<T> | undefined> {
    if (!this.#prefetch) return undefined;
    // The caller may have blocked the event loop, or outlasted an outage, with the previous page.
    const isTimeoutSpent = performance.now() - this.#prefetch.startTime > this.#timeoutMs / 2;
    try {
      return await this.#prefetch.page;
    } catch (error) {
      if (isTimeoutSpent && isTransientError(error)) return undefined;
      throw error;
    }
  }
}
