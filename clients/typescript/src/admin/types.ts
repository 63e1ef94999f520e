/** The public types of the admin calls. */

import type { CallOptions, Point, WriteOptions } from "../types.js";

export type Scope = "read" | "write" | "admin";

/** What one tenant has used in a period. */
export interface TenantUsage {
  tenant: string;
  writeCount: number;
  writtenBytes: number;
  readCount: number;
  readBytes: number;
  watchEventCount: number;
  sizeBytes: number;
  /** The number of earlier tenants with this name. */
  incarnation: number;
  isDeleted: boolean;
}

/** The usage in whole UTC hours. */
export interface Usage {
  tenants: TenantUsage[];
  fromTime: Date;
  toTime: Date;
  /** Whether the numbers can no longer change. */
  isFinal: boolean;
  /** Writes are counted up to this txid, inclusive. */
  countedTxid: number;
}

/** `null` is unlimited. */
export interface TenantLimits {
  writesPerS: number | null;
  readsPerS: number | null;
  watchCount: number | null;
  storageBytes: number | null;
}

export interface Retention {
  /** How long the tenant's history stays readable. */
  durationMs: number;
  /** The lowest txid that a read may name. */
  floorTxid: number;
}

export interface TokenSummary {
  /** The `writer` of the token's transactions. */
  tokenId: string;
  label: string;
  scope: Scope;
  prefix: string;
  expiryTime: Date;
  isRevoked: boolean;
}

/** A tenant's recent requests, estimated from samples. */
export interface TenantActivity {
  tenant: string;
  readsPerS: number;
  writesPerS: number;
  throttledPerS: number;
  /** The nodes' CPU time for its requests, replays and watches. */
  cpuCores: number;
  /** What it writes, reads, replays and watches. */
  bytesPerS: number;
}

/** The progress of a node's drain. */
export interface NodeDrain {
  url: string;
  isComplete: boolean;
  shardCount: number;
  remainingBytes: number;
  /** Why it cannot finish. */
  obstacle?: string | undefined;
}

/** An operator's change. */
export interface AdminEvent {
  txid: number;
  time: Date;
  /** The ID of the operator's token, or `"admin"` for the cluster's admin token. */
  writer: string;
  writerLabel: string;
  action: string;
  tenant?: string | undefined;
  /** A token's ID or a node's URL. */
  target?: string | undefined;
  /** The values before and after the change, with the names of the HTTP API. */
  old: Record<string, unknown> | undefined;
  new: Record<string, unknown> | undefined;
}

/** The period has the UTC hours that start in it, by default those of the current month. */
export interface UsageOptions extends CallOptions {
  fromTime?: string | Date | undefined;
  toTime?: string | Date | undefined;
  allTenants?: boolean | undefined;
}

export interface ListAdminEventsOptions extends CallOptions {
  /** Exclusive. It may be older than the retention. */
  after?: Point | undefined;
}

export interface RetentionOptions extends CallOptions {
  /** Confirms that history may be destroyed. */
  destroyHistory?: boolean | undefined;
}

export interface DeleteTenantOptions extends WriteOptions {
  destroyHistory: boolean;
}

export interface CreateTokenOptions extends CallOptions {
  prefix?: string | undefined;
  ttlMs?: number | undefined;
  /** Says who holds the token. */
  label?: string | undefined;
  /** Creates a read token for all tenants. */
  allTenants?: boolean | undefined;
}

export interface ListTokensOptions extends CallOptions {
  tokenId?: string | undefined;
}
