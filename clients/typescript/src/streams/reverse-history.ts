/** The pages of a history, newest first. */

import type * as v1 from "../generated/logkv/v1/logkv.js";
import { decodeTransaction } from "../results.js";
import type { Transaction } from "../types.js";
import type { Page, PageSource } from "./stream.js";

const MAX_PAGE_TRANSACTIONS = 1000;

type RequestSender = (
  request: v1.ReverseHistoryRequest,
  signal: AbortSignal,
) => Promise<v1.ReverseHistoryResponse>;

export class ReverseHistorySource implements PageSource<Transaction> {
  readonly #sendRequest: RequestSender;
  #request: v1.ReverseHistoryRequest;
  #remainingCount: number;
  /** That of the first page. */
  #throughTxid: number | undefined;

  constructor(request: v1.ReverseHistoryRequest, limit: number, sendRequest: RequestSender) {
    this.#request = request;
    this.#remainingCount = limit;
    this.#sendRequest = sendRequest;
  }

  async readPage(signal: AbortSignal): Promise<Page<Transaction>> {
    const limit = Math.min(this.#remainingCount, MAX_PAGE_TRANSACTIONS);
    const page = await this.#sendRequest({ ...this.#request, limit }, signal);
    this.#remainingCount -= page.transactions.length;
    this.#throughTxid ??= page.throughTxid;
    // An absent `after` stays absent, since the retention floor moves.
    const after = this.#request.after && { txid: page.afterTxid };
    this.#request = { ...this.#request, after, through: { txid: page.nextThroughTxid } };
    const isLast = page.nextThroughTxid === undefined || this.#remainingCount === 0;
    return { items: page.transactions.map(decodeTransaction), txid: this.#throughTxid, isLast };
  }
}
