/** The operator's calls on tenants, tokens and nodes. */

import {
  checkProperties,
  createArgumentError,
  encodeDuration,
  encodePoint,
  encodeRequestId,
  encodeTime,
  requireBoolean,
  requireInteger,
  requireText,
} from "../arguments.js";
import * as admin from "../generated/logkv/v1/admin.js";
import { decodeCommit, decodeTime } from "../results.js";
import type { Router } from "../routing/router.js";
import type { CallOptions, Commit, PublicKey } from "../types.js";
import { AdminCaller } from "./calls.js";
import * as methods from "./methods.js";
import type {
  AdminEvent,
  CreateTokenOptions,
  DeleteTenantOptions,
  ListAdminEventsOptions,
  ListTokensOptions,
  NodeDrain,
  Retention,
  RetentionOptions,
  Scope,
  TenantActivity,
  TenantLimits,
  TokenSummary,
  Usage,
  UsageOptions,
} from "./types.js";

const PAGE_SIZE = 1000;
const USAGE_PAGE_SIZE = 10_000;
/** The name of each limit in the protocol. */
const LIMIT_NAMES: Record<keyof admin.TenantLimits, string> = {
  writesPerS: "writes_per_s",
  readsPerS: "reads_per_s",
  watchCount: "watch_count",
  storageBytes: "storage_bytes",
};
const SCOPES = new Map<Scope, admin.Scope>([
  ["read", admin.Scope.SCOPE_READ],
  ["write", admin.Scope.SCOPE_WRITE],
  ["admin", admin.Scope.SCOPE_ADMIN],
]);

/** The methods of `Client` that need an admin token, unless they name others. */
export abstract class AdminOperations {
  readonly tenant: string;
  readonly #router: Router;

  /** @internal */
  protected constructor(router: Router, tenant: string) {
    this.#router = router;
    this.tenant = tenant;
  }

  /** Returns the usage of the tenant, or of all. A token for all tenants may call it. */
  async getUsage(options: UsageOptions = {}): Promise<Usage> {
    const caller = this.#createCaller(options, "fromTime", "toTime", "allTenants");
    const { fromTime = "", toTime = "", allTenants = false } = options;
    const pages = await caller.listPages(methods.GET_USAGE, {
      tenant: requireBoolean("allTenants", allTenants) ? undefined : this.tenant,
      fromTime: encodeTime("fromTime", fromTime),
      toTime: encodeTime("toTime", toTime),
      limit: USAGE_PAGE_SIZE,
    });
    const { fromTimeUs, toTimeUs, isFinal, countedTxid } = pages[0] as admin.GetUsageResponse;
    const period = { fromTime: decodeTime(fromTimeUs), toTime: decodeTime(toTimeUs) };
    return { tenants: pages.flatMap((page) => page.tenants), ...period, isFinal, countedTxid };
  }

  /** Returns the tenant's limits. */
  async getTenantLimits(options: CallOptions = {}): Promise<TenantLimits> {
    const caller = this.#createCaller(options);
    const limits = await caller.callMethod(methods.GET_TENANT_LIMITS, { tenant: this.tenant });
    const { writesPerS = null, readsPerS = null, watchCount = null, storageBytes = null } = limits;
    return { writesPerS, readsPerS, watchCount, storageBytes };
  }

  /** Changes the given limits, and keeps the others. */
  async setTenantLimits(limits: Partial<TenantLimits>, options: CallOptions = {}): Promise<void> {
    const change = { tenant: this.tenant, ...encodeLimits(limits) };
    await this.#createCaller(options).commitChange(methods.SET_TENANT_LIMITS, change);
  }

  /** Returns the retention that applies to the tenant. */
  async getTenantRetention(options: CallOptions = {}): Promise<Retention> {
    const caller = this.#createCaller(options);
    const response = await caller.callMethod(methods.GET_TENANT_RETENTION, { tenant: this.tenant });
    return { durationMs: response.retentionMs, floorTxid: response.retentionFloorTxid };
  }

  /** Sets a retention up to the store's, which `null` follows. A shorter one destroys history. */
  async setTenantRetention(
    durationMs: number | null,
    options: RetentionOptions = {},
  ): Promise<void> {
    const caller = this.#createCaller(options, "destroyHistory");
    await caller.commitChange(methods.SET_TENANT_RETENTION, {
      tenant: this.tenant,
      retentionMs: durationMs === null ? undefined : requireInteger("durationMs", durationMs),
      destroyHistory: requireBoolean("destroyHistory", options.destroyHistory ?? false),
    });
  }

  /** Destroys the tenant's keys, history, settings and tokens. */
  async deleteTenant(options: DeleteTenantOptions): Promise<Commit> {
    const caller = this.#createCaller(options, "destroyHistory", "requestId");
    const destroyHistory = requireBoolean("destroyHistory", options.destroyHistory);
    const response = await caller.commitChange(
      methods.DELETE_TENANT,
      { tenant: this.tenant, destroyHistory },
      encodeRequestId(options.requestId),
    );
    this.#router.position.recordTxid(response.txid);
    return decodeCommit({ ...response, results: [] });
  }

  /** Returns a new token for the tenant, or with `"admin"` for the operator whom `label` names. */
  async createToken(scope: Scope, options: CreateTokenOptions = {}): Promise<string> {
    const caller = this.#createCaller(options, "prefix", "ttlMs", "label", "allTenants");
    const { prefix, ttlMs, label = "", allTenants = false } = options;
    const response = await caller.callMethod(methods.CREATE_TOKEN, {
      tenant: allTenants || scope === "admin" ? "" : this.tenant,
      allTenants: requireBoolean("allTenants", allTenants),
      scope: encodeScope(scope),
      prefix: prefix === undefined ? undefined : requireText("prefix", prefix),
      ttlMs: encodeDuration("ttlMs", ttlMs),
      label: requireText("label", label),
      requestId: encodeRequestId(undefined),
    });
    return response.token;
  }

  /** Describes the tenant's tokens. Any token that reads the whole tenant may call it. */
  async listTokens(options: ListTokensOptions = {}): Promise<TokenSummary[]> {
    const caller = this.#createCaller(options, "tokenId");
    const tokenId =
      options.tokenId === undefined ? undefined : requireText("tokenId", options.tokenId);
    const request = { tenant: this.tenant, tokenId, limit: PAGE_SIZE };
    const pages = await caller.listPages(methods.LIST_TOKENS, request);
    return pages.flatMap((page) => page.tokens.map(decodeToken));
  }

  /** Returns the operators' changes, oldest first. A token for all tenants may call it. */
  async listAdminEvents(options: ListAdminEventsOptions = {}): Promise<AdminEvent[]> {
    const caller = this.#createCaller(options, "after");
    const request = { after: encodePoint("after", options.after), limit: PAGE_SIZE };
    const pages = await caller.listPages(methods.LIST_ADMIN_EVENTS, request);
    const events = pages.flatMap((page) => page.events.map(decodeEvent));
    this.#router.position.recordTxid(events.at(-1)?.txid ?? 0);
    return events;
  }

  /** Revokes one token. */
  async revokeToken(tokenOrId: string, options: CallOptions = {}): Promise<void> {
    const token = requireText("tokenOrId", tokenOrId);
    await this.#createCaller(options).callMethod(methods.REVOKE_TOKEN, { token });
  }

  /** Revokes every token that the tenant has so far. */
  async revokeTenantTokens(options: CallOptions = {}): Promise<void> {
    const caller = this.#createCaller(options);
    await caller.commitChange(methods.REVOKE_TENANT_TOKENS, { tenant: this.tenant });
  }

  /** Returns the busiest tenants of the cluster, and then the other most throttled ones. */
  async listActiveTenants(options: CallOptions = {}): Promise<TenantActivity[]> {
    const status = await this.#createCaller(options).callMethod(methods.GET_STATUS, {});
    const rows = [...status.busiestTenants, ...status.throttledTenants];
    return [...new Map(rows.map((row) => [row.tenant, row])).values()];
  }

  /** Enables a later release's format, which every process must support. It is permanent. */
  async upgradeFormat(formatVersion: number, options: CallOptions = {}): Promise<void> {
    requireInteger("formatVersion", formatVersion, 0, 2 ** 32 - 1);
    await this.#createCaller(options).callMethod(methods.UPGRADE_FORMAT, { formatVersion });
  }

  /** Tests three zonal buckets, and makes the store commit on them. See its two limits. */
  async enableFastLog(bucketUrls: readonly string[], options: CallOptions = {}): Promise<void> {
    if (!Array.isArray(bucketUrls)) throw createArgumentError("bucketUrls", bucketUrls, "an array");
    await this.#createCaller(options).commitChange(methods.ENABLE_FAST_LOG, {
      bucketUrls: bucketUrls.map((url) => requireText("bucketUrls", url)),
    });
  }

  /** Returns once the store commits on its standard bucket, and needs no zonal one. */
  async disableFastLog(options: CallOptions = {}): Promise<void> {
    await this.#createCaller(options).commitChange(methods.DISABLE_FAST_LOG, {});
  }

  /** Returns where writes commit now. */
  async getLogMode(options: CallOptions = {}): Promise<"standard" | "fast"> {
    const status = await this.#createCaller(options).callMethod(methods.GET_STATUS, {});
    return status.logMode === "fast" ? "fast" : "standard";
  }

  /** Starts to move every shard off a node, and returns its URL in `listDrains`. */
  async drainNode(url: string, options: CallOptions = {}): Promise<string> {
    const caller = this.#createCaller(options);
    return (await caller.commitChange(methods.DRAIN_NODE, { url: requireText("url", url) })).url;
  }

  /** Lets a drained node hold shards again. */
  async undrainNode(url: string, options: CallOptions = {}): Promise<void> {
    const caller = this.#createCaller(options);
    await caller.commitChange(methods.UNDRAIN_NODE, { url: requireText("url", url) });
  }

  /** Returns the keys that verify digests, the one that signs first. Any token may call it. */
  async listPublicKeys(options: CallOptions = {}): Promise<PublicKey[]> {
    return (await this.#createCaller(options).callMethod(methods.LIST_PUBLIC_KEYS, {})).keys;
  }

  /** Returns the drained nodes, and those that are still draining. */
  async listDrains(options: CallOptions = {}): Promise<NodeDrain[]> {
    return (await this.#createCaller(options).callMethod(methods.GET_STATUS, {})).drains;
  }

  #createCaller<T extends CallOptions>(options: T, ...otherNames: (keyof T)[]): AdminCaller {
    checkProperties("options", options, [...otherNames, "signal"]);
    return new AdminCaller(this.#router, this.tenant, options.signal);
  }
}

function encodeLimits(
  changes: Partial<TenantLimits>,
): Pick<admin.SetTenantLimitsRequest, "limits" | "limitNames"> {
  const allNames = Object.keys(LIMIT_NAMES) as (keyof TenantLimits)[];
  checkProperties("limits", changes, allNames);
  const names = allNames.filter((name) => changes[name] !== undefined);
  // An empty list of names would remove every limit.
  if (names.length === 0) throw createArgumentError("limits", changes, "at least 1 limit");
  const limits: admin.TenantLimits = {};
  for (const name of names) {
    if (changes[name] !== null) limits[name] = requireInteger(name, changes[name] as number);
  }
  return { limits, limitNames: names.map((name) => LIMIT_NAMES[name]) };
}

function encodeScope(scope: Scope): admin.Scope {
  const code = SCOPES.get(scope);
  if (code !== undefined) return code;
  throw createArgumentError("scope", scope, `one of ${[...SCOPES.keys()].join(", ")}`);
}

function decodeToken(token: admin.TokenSummary): TokenSummary {
  const { tokenId, label, prefix, isRevoked } = token;
  const scope = [...SCOPES.keys()].find((name) => SCOPES.get(name) === token.scope) ?? "read";
  return { tokenId, label, scope, prefix, expiryTime: decodeTime(token.expiryTimeUs), isRevoked };
}

function decodeEvent({ timeUs, oldJson, newJson, ...fields }: admin.AdminEvent): AdminEvent {
  const parseValues = (json: string) => JSON.parse(json) ?? undefined;
  return {
    ...fields,
    time: decodeTime(timeUs),
    old: parseValues(oldJson),
    new: parseValues(newJson),
  };
}
