/** The public value types. A txid is below 2^53, so a `number` holds it exactly. */

/** A txid, or a time: a `Date`, RFC 3339 text, or relative text such as `"-24h"`. */
export type Point = number | string | Date;

/** A value to write. A string is stored as UTF-8. */
export type Value = Uint8Array | string;

/** A plain object or a `Map`, by key. */
export type KeyMap<T> = Readonly<Record<string, T>> | ReadonlyMap<string, T>;

/** One version of a key. */
export interface Entry {
  key: string;
  value: Buffer;
  /** The transaction that wrote this version. */
  txid: number;
}

/** The result of a write. */
export interface Commit {
  txid: number;
  /** Rounded up to a millisecond, so that a read as of this time includes the write. */
  commitTime: Date;
  /** The value that each add wrote. */
  results: Map<string, bigint>;
}

/** An add whose result must be from `min` to `max`, inclusive. */
export interface Add {
  delta: number | bigint;
  min?: number | bigint | undefined;
  max?: number | bigint | undefined;
}

/** A put, or a delete if `value` is undefined. */
export interface Change {
  key: string;
  value: Buffer | undefined;
  ttlMs: number | undefined;
}

/** A committed transaction with its matching changes. */
export interface Transaction {
  txid: number;
  commitTime: Date;
  requestId: string;
  /** Identifies the token that wrote it. */
  writer: string;
  changes: Change[];
}

/** A transaction in the feed of all tenants. With either flag, it has no changes. */
export interface FeedTransaction extends Transaction {
  tenant: string;
  /** The tenant was deleted, with all its keys. */
  isTenantDeletion: boolean;
  /** The tenant's own retention has passed this transaction. Scan the tenant to learn its state. */
  isExpired: boolean;
}

/** A key whose value differs between two points. A side is undefined where it has no value. */
export interface Difference {
  key: string;
  old: Entry | undefined;
  new: Entry | undefined;
}

/** The totals of the keys under a prefix at `readTxid`. */
export interface Aggregate {
  readTxid: number;
  count: number;
  sizeBytes: number;
  /** If requested: an exact decimal number, such as `"-12.5"`, for `BigInt` or `Number`. */
  sum: string | undefined;
  /** The values, of `count`, that have no number at the pointer. */
  skippedCount: number;
}

/** A signed statement of the transactions under `prefix` in a txid range. */
export interface Digest {
  tenant: string;
  prefix: string;
  afterTxid: number;
  throughTxid: number;
  transactionCount: number;
  sha256: string;
  keyId: string;
  signature: string;
}

/** An Ed25519 key that verifies digests, in hexadecimal. */
export interface PublicKey {
  keyId: string;
  publicKey: string;
}

export interface CallOptions {
  /** Rejects the call, and ends its stream, with the signal's reason. A write may be applied. */
  signal?: AbortSignal | undefined;
}

export interface ReadOptions extends CallOptions {
  /** Defaults to the latest txid. */
  asOf?: Point | undefined;
}

export interface WriteOptions extends CallOptions {
  /** Repeats a write that failed with `OutcomeUnknownError`. */
  requestId?: string | undefined;
}

export interface DeleteOptions extends WriteOptions {
  /** Requires this version of the key, or with 0 that the key is absent. */
  ifTxid?: number;
}

export interface PutOptions extends DeleteOptions {
  /** The store deletes this version after this time, unless it is replaced. */
  ttlMs?: number | undefined;
}

export interface AddOptions extends WriteOptions, Omit<Add, "delta"> {
  ttlMs?: number | undefined;
}

/** The content of one transaction. */
export interface Mutations {
  puts?: KeyMap<Value> | undefined;
  deletes?: Iterable<string> | undefined;
  adds?: KeyMap<number | bigint | Add> | undefined;
  /** The required version of each key, where 0 requires an absent key. */
  conditions?: KeyMap<number> | undefined;
  /** By prefix, the txid, such as a scan's, after which no key under it may have changed. */
  unchangedSince?: KeyMap<number> | undefined;
  /** The time to live of every put and add, or of some of their keys. */
  ttlMs?: number | KeyMap<number> | undefined;
}

export interface ScanOptions extends ReadOptions {
  /** The lower bound in both directions, exclusive. */
  startAfter?: string | undefined;
  /** The upper bound in both directions, exclusive. */
  endBefore?: string | undefined;
  reverse?: boolean | undefined;
  /** Leaves each value empty. */
  keysOnly?: boolean | undefined;
  pageSize?: number | undefined;
}

export interface ListPrefixesOptions extends ReadOptions {
  /** Defaults to `"/"`. */
  delimiter?: string | undefined;
}

export interface DiffOptions extends CallOptions {
  old: Point;
  /** Defaults to the latest txid. */
  new?: Point | undefined;
  pageSize?: number | undefined;
}

export interface AggregateOptions extends ReadOptions {
  /** A JSON pointer, such as `"/total"`, to a number in each value. `""` takes the value itself. */
  sum?: string | undefined;
}

/** Without `prefix` or `key`, it selects the whole tenant. */
export interface WatchOptions extends CallOptions {
  prefix?: string | undefined;
  key?: string | undefined;
  /** Exclusive. Defaults to the latest txid in a watch, and to the retention floor in a replay. */
  after?: Point | undefined;
}

export interface HistoryOptions extends WatchOptions {
  /** Inclusive. Defaults to the latest txid. */
  through?: Point | undefined;
  /** Returns the newest transaction first. */
  reverse?: boolean | undefined;
  /** With `reverse`: the most transactions. Defaults to all. */
  limit?: number | undefined;
}

export type DigestOptions = Omit<HistoryOptions, "key" | "reverse" | "limit">;

export interface ChangesOptions extends CallOptions {
  /** `"INDEX/COUNT"`, such as `"3/8"`. Defaults to all tenants. */
  partition?: string | undefined;
  /** Exclusive. Defaults to the latest txid, or with `through` to the retention floor. */
  after?: Point | undefined;
  /** Inclusive. Without it, the feed has no end. */
  through?: Point | undefined;
}

export interface ClientOptions {
  /** URLs of nodes or load balancers, also separated by commas. Defaults to `LOGKV_ENDPOINT`. */
  endpoint?: string | readonly string[] | undefined;
  /** Defaults to `LOGKV_TOKEN`. */
  token?: string | undefined;
  /** Defaults to `LOGKV_TENANT`. */
  tenant?: string | undefined;
  /** The limit on one request with all its retries. Defaults to 15,000. */
  timeoutMs?: number | undefined;
  /** The path of the PEM file that `https` trusts. Defaults to `LOGKV_CA_CERTIFICATE`. */
  caCertificate?: string | undefined;
  /** Contacts only `endpoint`, and not the other nodes that the cluster advertises. */
  isDirect?: boolean | undefined;
  /** The zone whose replicas are preferred. Defaults to `LOGKV_ZONE`. */
  zone?: string | undefined;
}
