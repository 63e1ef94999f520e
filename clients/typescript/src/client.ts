/** The client, with its data operations. */

import { AdminOperations } from "./admin/operations.js";
import {
  checkProperties,
  createArgumentError,
  encodeMutations,
  encodePoint,
  encodeRequestId,
  encodeSelector,
  encodeValue,
  listEntries,
  listKeys,
  requireBoolean,
  requireInteger,
  requireText,
} from "./arguments.js";
import { loadConfig, requireSetting } from "./config.js";
import { LogkvError, PartialWriteError, UnavailableError } from "./errors.js";
import * as v1 from "./generated/logkv/v1/logkv.js";
import { addUpPages } from "./requests/aggregates.js";
import { executeRequests, readEntries } from "./requests/bulk.js";
import { PendingRequest } from "./requests/pending-request.js";
import { RequestGroup } from "./requests/request-group.js";
import {
  decodeCommit,
  decodeDifference,
  decodeEntry,
  decodeFeedTransaction,
  decodeTransaction,
} from "./results.js";
import { Router } from "./routing/router.js";
import { ChangeSource } from "./streams/changes.js";
import { CursorSource, type PageReader } from "./streams/cursors.js";
import { ReverseHistorySource } from "./streams/reverse-history.js";
import { Stream } from "./streams/stream.js";
import type {
  AddOptions,
  Aggregate,
  AggregateOptions,
  CallOptions,
  ChangesOptions,
  ClientOptions,
  Commit,
  DeleteOptions,
  Difference,
  DiffOptions,
  Digest,
  DigestOptions,
  Entry,
  FeedTransaction,
  HistoryOptions,
  KeyMap,
  ListPrefixesOptions,
  Mutations,
  PutOptions,
  ReadOptions,
  ScanOptions,
  Transaction,
  Value,
  WatchOptions,
  WriteOptions,
} from "./types.js";

const DEFAULT_PAGE_SIZE = 1000;
const MAX_PAGE_SIZE = 10_000;
const READ_OPTIONS = ["asOf", "signal"] as const;
const WRITE_OPTIONS = ["requestId", "signal"] as const;
const SCAN_OPTIONS = ["startAfter", "endBefore", "reverse", "keysOnly", "pageSize"] as const;
const WATCH_OPTIONS = ["prefix", "key", "after", "signal"] as const;
/** The option with which `withTenant` passes its connections. */
const SHARED_ROUTER = Symbol("router");

/** A client for one tenant. It connects at its first call, and concurrent calls share messages. */
export class Client extends AdminOperations {
  readonly #router: Router;

  constructor(options: ClientOptions = {}) {
    const tenant = requireText("tenant", options.tenant ?? requireSetting("tenant"));
    const router =
      (options as { [SHARED_ROUTER]?: Router })[SHARED_ROUTER] ?? new Router(loadConfig(options));
    super(router, tenant);
    this.#router = router;
  }

  /** Returns a client for `tenant` that shares these connections. Closing one closes all. */
  withTenant(tenant: string): Client {
    const options = { tenant: requireText("tenant", tenant), [SHARED_ROUTER]: this.#router };
    return new Client(options);
  }

  /** Returns the version of `key` at `asOf`, by default the latest, unless it has no value. */
  get(key: string, options: ReadOptions = {}): Promise<Entry | undefined> {
    // An async method would add a promise and a stack frame to each get.
    try {
      checkProperties("options", options, READ_OPTIONS);
      const { tenant } = this;
      const get = { tenant, key: requireText("key", key), asOf: encodePoint("asOf", options.asOf) };
      const request = new PendingRequest(tenant, { id: 0, get });
      return new RequestGroup(this.#router, tenant, [request], options.signal).runAttempts(() => {
        const { value, txid } = request.requireResult("get");
        return value && { key, value, txid };
      });
    } catch (error) {
      return Promise.reject(error);
    }
  }

  /** Reads any number of `keys` from one snapshot, and returns those that have a value. */
  async getMany(keys: Iterable<string>, options: ReadOptions = {}): Promise<Map<string, Entry>> {
    checkProperties("options", options, READ_OPTIONS);
    const asOf = encodePoint("asOf", options.asOf);
    return readEntries(this.#router, this.tenant, listKeys("keys", keys), asOf, options.signal);
  }

  /** Writes `key`, and resolves once the write is in the bucket. */
  async put(key: string, value: Value, options: PutOptions = {}): Promise<Commit> {
    checkProperties("options", options, ["ifTxid", "ttlMs", ...WRITE_OPTIONS]);
    const { ttlMs, requestId, signal } = options;
    if (!("ifTxid" in options) && ttlMs === undefined) {
      return this.#executeWrite(this.#createPut(key, value, requestId), signal);
    }
    const [puts, conditions] = [new Map([[key, value]]), createCondition(key, options)];
    return this.transact({ puts, conditions, ttlMs }, { requestId, signal });
  }

  /**
   * Writes each key in a transaction of its own, in no particular order.
   * @throws {PartialWriteError} Some writes failed. It has the outcome of each key.
   */
  async putMany(values: KeyMap<Value>, options: CallOptions = {}): Promise<Map<string, Commit>> {
    checkProperties("options", options, ["signal"]);
    const requests = new Map(
      listEntries("values", values).map(([key, value]) => [key, this.#createPut(key, value)]),
    );
    await executeRequests(this.#router, this.tenant, [...requests.values()], options.signal);
    const [commits, errors] = [new Map<string, Commit>(), new Map<string, LogkvError>()];
    for (const [key, request] of requests) {
      const outcome = request.getFinalOutcome();
      if (outcome instanceof LogkvError) errors.set(key, outcome);
      else commits.set(key, decodeCommit(request.requireResult("write")));
    }
    const [firstFailure] = errors;
    if (!firstFailure) return commits;
    const [key, cause] = firstFailure;
    const summary = `${errors.size} of ${requests.size} puts failed`;
    const error = new PartialWriteError(`${summary}; ${JSON.stringify(key)}: ${cause.message}`, {
      cause,
    });
    throw Object.assign(error, { commits, errors });
  }

  /**
   * Adds `delta` to the decimal 64-bit integer in `key`, or to 0, and returns the result.
   * @throws {ConditionFailedError} The result is out of bounds, or the value is not an integer.
   */
  async add(key: string, delta: number | bigint = 1, options: AddOptions = {}): Promise<bigint> {
    checkProperties("options", options, ["min", "max", "ttlMs", ...WRITE_OPTIONS]);
    const { min, max, ttlMs, requestId, signal } = options;
    const adds = new Map([[key, { delta, min, max }]]);
    const { results } = await this.transact({ adds, ttlMs }, { requestId, signal });
    return results.get(key) as bigint;
  }

  /** Deletes `key`. Its earlier versions stay readable until the retention passes. */
  async delete(key: string, options: DeleteOptions = {}): Promise<Commit> {
    checkProperties("options", options, ["ifTxid", ...WRITE_OPTIONS]);
    const { requestId, signal } = options;
    const conditions = createCondition(key, options);
    return this.transact({ deletes: [key], conditions }, { requestId, signal });
  }

  /** Applies puts, deletes and adds under one txid, if every condition holds. */
  async transact(transaction: Mutations, options: WriteOptions = {}): Promise<Commit> {
    checkProperties("options", options, WRITE_OPTIONS);
    const { tenant } = this;
    const requestId = encodeRequestId(options.requestId);
    const transact = { tenant, requestId, ...encodeMutations(transaction) };
    return this.#executeWrite(new PendingRequest(tenant, { id: 0, transact }), options.signal);
  }

  /** Iterates over one snapshot in key order, or with `reverse` from the highest key. */
  async scan(prefix = "", options: ScanOptions = {}): Promise<Stream<Entry>> {
    checkProperties("options", options, [...SCAN_OPTIONS, ...READ_OPTIONS]);
    return this.#openScan(prefix, "", options, ({ items }) => items.map(decodeEntry));
  }

  /** Iterates over the distinct key prefixes that end at the next `delimiter`. */
  async listPrefixes(prefix = "", options: ListPrefixesOptions = {}): Promise<Stream<string>> {
    checkProperties("options", options, ["delimiter", ...READ_OPTIONS]);
    const { delimiter = "/", asOf, signal } = options;
    return this.#openScan(
      prefix,
      delimiter,
      { asOf, signal, keysOnly: true },
      (page) => page.prefixes,
    );
  }

  /** Iterates over the keys that differ between `old` and `new`, by default the latest. */
  async diff(prefix: string, options: DiffOptions): Promise<Stream<Difference>> {
    checkProperties("options", options, ["old", "new", "pageSize", "signal"]);
    const [tenant, limit] = [this.tenant, encodePageSize(options.pageSize)];
    const [from, to] = [encodePoint("old", options.old), encodePoint("new", options.new)];
    if (!from) throw createArgumentError("old", from, "a txid or a time");
    const firstPage = { prefix: requireText("prefix", prefix), from, to };
    return this.#followCursors(options.signal, async (cursor, signal) => {
      const diff = v1.DiffRequest.create({ tenant, limit, ...(cursor ? { cursor } : firstPage) });
      const request = new PendingRequest(tenant, { id: 0, diff });
      const { items, toTxid, nextCursor } = await this.#executeRequest(request, "diff", signal);
      return { items: items.map(decodeDifference), txid: toTxid, nextCursor };
    });
  }

  /** Counts the keys under `prefix` at one snapshot, and sums a number in their values, on the node. */
  async aggregate(prefix = "", options: AggregateOptions = {}): Promise<Aggregate> {
    checkProperties("options", options, ["sum", ...READ_OPTIONS]);
    const { tenant } = this;
    const firstPage = {
      prefix: requireText("prefix", prefix),
      asOf: encodePoint("asOf", options.asOf),
      sum: options.sum === undefined ? undefined : requireText("sum", options.sum),
    };
    return addUpPages((cursor) => {
      const aggregate = v1.AggregateRequest.create({
        tenant,
        ...(cursor ? { cursor } : firstPage),
      });
      const request = new PendingRequest(tenant, { id: 0, aggregate });
      return this.#executeRequest(request, "aggregate", options.signal);
    });
  }

  /**
   * Replays transactions in txid order, by default from the retention floor to the latest. With
   * `reverse`, it returns the newest first, and at most `limit`.
   */
  async history(options: HistoryOptions = {}): Promise<Stream<Transaction>> {
    checkProperties("options", options, ["through", "reverse", "limit", ...WATCH_OPTIONS]);
    const [{ reverse = false, limit }, request] = [options, this.#createHistoryRequest(options)];
    if (!requireBoolean("reverse", reverse)) {
      if (limit !== undefined) throw createArgumentError("limit", limit, "none without reverse");
      return this.#openChanges("History", request, options);
    }
    const maxCount = limit === undefined ? Infinity : requireInteger("limit", limit, 1);
    const source = new ReverseHistorySource(request, maxCount, (reverseHistory, signal) => {
      const pending = new PendingRequest(this.tenant, { id: 0, reverseHistory });
      return this.#executeRequest(pending, "reverseHistory", signal);
    });
    return Stream.open(source, options.signal);
  }

  /** Returns the signed digest of the transactions that `history` would replay. */
  async digest(options: DigestOptions = {}): Promise<Digest> {
    checkProperties("options", options, ["prefix", "after", "through", "signal"]);
    const request = this.#createHistoryRequest(options);
    request.digest = v1.DigestOptions.create({ omitsTransactions: true });
    await (await this.#openChanges("History", request, options)).toArray();
    if (request.digest?.previous) return request.digest.previous;
    throw new UnavailableError("a node of release 0.5 has served the range, and signs no digest");
  }

  /**
   * Follows the transactions after `after`, by default the latest txid, without gaps or repeats.
   * The watch has started when this resolves, and it resumes by itself after any outage.
   */
  async watch(options: WatchOptions = {}): Promise<Stream<Transaction>> {
    checkProperties("options", options, WATCH_OPTIONS);
    return this.#openChanges("Watch", this.#createHistoryRequest(options), options);
  }

  /**
   * Follows the transactions of all tenants in one partition, in txid order. It needs a token for all
   * tenants, and ignores the client's tenant. It starts and resumes like `watch`, or with `through`
   * like `history`.
   */
  async changes(options: ChangesOptions = {}): Promise<Stream<FeedTransaction>> {
    checkProperties("options", options, ["partition", "after", "through", "signal"]);
    const partition = requireText("partition", options.partition ?? "0/1");
    const call = { method: "Changes", request: { partition, ...encodeRange(options) } } as const;
    const source = new ChangeSource(this.#router, call, decodeFeedTransaction, options.after);
    return Stream.open(source, options.signal);
  }

  /** Returns the entries under `prefix`, and a watch that starts exactly at their snapshot. */
  async snapshotThenFollow(
    prefix = "",
    options: CallOptions = {},
  ): Promise<{ entries: Map<string, Entry>; watch: Stream<Transaction> }> {
    checkProperties("options", options, ["signal"]);
    const scan = await this.scan(prefix, options);
    const entries = new Map((await scan.toArray()).map((entry) => [entry.key, entry]));
    return { entries, watch: await this.watch({ prefix, after: scan.txid, ...options }) };
  }

  /** Closes the connections. Calls in progress and open streams then fail. */
  close(): void {
    this.#router.close();
  }

  [Symbol.dispose](): void {
    this.close();
  }

  #executeRequest<K extends keyof v1.Response>(
    request: PendingRequest,
    kind: K,
    signal: AbortSignal | undefined,
  ): Promise<NonNullable<v1.Response[K]>> {
    const group = new RequestGroup(this.#router, request.tenant, [request], signal);
    return group.runAttempts(() => request.requireResult(kind));
  }

  async #executeWrite(request: PendingRequest, signal: AbortSignal | undefined): Promise<Commit> {
    return decodeCommit(await this.#executeRequest(request, "write", signal));
  }

  #createPut(key: string, value: Value, requestId?: string): PendingRequest {
    const put = {
      tenant: this.tenant,
      key: requireText("key", key),
      value: encodeValue(value),
      requestId: encodeRequestId(requestId),
    };
    return new PendingRequest(this.tenant, { id: 0, put });
  }

  #openScan<T>(
    prefix: string,
    delimiter: string,
    options: ScanOptions,
    decodeItems: (page: v1.ScanResponse) => T[],
  ): Promise<Stream<T>> {
    const { startAfter = "", endBefore = "", reverse = false, keysOnly = false } = options;
    const [tenant, limit] = [this.tenant, encodePageSize(options.pageSize)];
    const firstPage = {
      prefix: requireText("prefix", prefix),
      delimiter: requireText("delimiter", delimiter),
      asOf: encodePoint("asOf", options.asOf),
      startAfter: requireText("startAfter", startAfter),
      endBefore: requireText("endBefore", endBefore),
      reverse: requireBoolean("reverse", reverse),
      keysOnly: requireBoolean("keysOnly", keysOnly),
    };
    return this.#followCursors(options.signal, async (cursor, signal) => {
      const scan = v1.ScanRequest.create({ tenant, limit, ...(cursor ? { cursor } : firstPage) });
      const request = new PendingRequest(tenant, { id: 0, scan });
      const page = await this.#executeRequest(request, "scan", signal);
      return { items: decodeItems(page), txid: page.readTxid, nextCursor: page.nextCursor };
    });
  }

  #followCursors<T>(
    signal: AbortSignal | undefined,
    readCursor: PageReader<T>,
  ): Promise<Stream<T>> {
    return Stream.open(new CursorSource(readCursor, this.#router.config.timeoutMs), signal);
  }

  #createHistoryRequest(options: HistoryOptions): v1.HistoryRequest {
    return v1.HistoryRequest.create({
      tenant: this.tenant,
      selector: encodeSelector(options),
      ...encodeRange(options),
    });
  }

  /** Each page rewrites `request`. */
  #openChanges(
    method: "Watch" | "History",
    request: v1.HistoryRequest,
    options: HistoryOptions,
  ): Promise<Stream<Transaction>> {
    const call = { method, request };
    const source = new ChangeSource(this.#router, call, decodeTransaction, options.after);
    return Stream.open(source, options.signal);
  }
}

function encodeRange({ after, through }: HistoryOptions | ChangesOptions) {
  return { after: encodePoint("after", after), through: encodePoint("through", through) };
}

/** Refuses an undefined `ifTxid`, so that `entry?.txid` cannot make a write unconditional. */
function createCondition(key: string, options: DeleteOptions): KeyMap<number> {
  if (!("ifTxid" in options)) return {};
  return new Map([[key, requireInteger("ifTxid", options.ifTxid as number)]]);
}

function encodePageSize(pageSize = DEFAULT_PAGE_SIZE): number {
  return requireInteger("pageSize", pageSize, 1, MAX_PAGE_SIZE);
}
