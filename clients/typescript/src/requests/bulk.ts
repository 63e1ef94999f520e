/** Calls with any number of requests: `getMany` and `putMany`. */

import { LogkvError, TooLargeError, UnavailableError } from "../errors.js";
import type * as v1 from "../generated/logkv/v1/logkv.js";
import { decodeEntry } from "../results.js";
import type { Router } from "../routing/router.js";
import type { Entry } from "../types.js";
import { PendingRequest } from "./pending-request.js";
import { RequestGroup } from "./request-group.js";

const MAX_BATCH_KEYS = 1000;
const GROUP_REQUEST_COUNT = 1000;
const GROUP_SIZE_BYTES = 1 << 20;
const CONCURRENT_GROUP_COUNT = 16;
const INITIAL_WINDOW_BYTES = 2 * GROUP_SIZE_BYTES;
/**
 * The window doubles with each round of faster groups. So a write's request ID does not expire in
 * the client's queue, and the client's other calls do not wait there for long.
 */
const MAX_PROMPT_LATENCY_MS = 4000;

/**
 * Runs independent requests in concurrent groups. No group starts after a failure, unless that is
 * an `expectedError`.
 */
export async function executeRequests(
  router: Router,
  tenant: string,
  requests: PendingRequest[],
  signal: AbortSignal | undefined,
  expectedError?: typeof LogkvError,
): Promise<void> {
  const progress = requests.length > 1 ? { successTime: 0 } : undefined;
  const runningGroups = new Set<Promise<unknown>>();
  let [freeBytes, hasFailed] = [INITIAL_WINDOW_BYTES, false];
  const isFailure = ({ outcome }: PendingRequest) =>
    outcome instanceof LogkvError && outcome.constructor !== expectedError;

  async function executeGroup(group: PendingRequest[], sizeBytes: number): Promise<void> {
    const startTime = performance.now();
    freeBytes -= sizeBytes;
    const attempts = new RequestGroup(router, tenant, group, signal, progress);
    if (await attempts.runAttempts(() => group.some(isFailure))) hasFailed = true;
    const isPrompt = performance.now() - startTime < MAX_PROMPT_LATENCY_MS;
    freeBytes += isPrompt ? 2 * sizeBytes : sizeBytes;
  }

  for (const [group, sizeBytes] of splitIntoGroups(requests)) {
    while (freeBytes <= 0 || runningGroups.size >= CONCURRENT_GROUP_COUNT) {
      await Promise.race(runningGroups);
    }
    if (hasFailed) {
      const error = new UnavailableError("not sent, because another request of the batch failed");
      for (const request of group) request.recordFailure(error, false);
      continue;
    }
    const task: Promise<unknown> = executeGroup(group, sizeBytes).then(() =>
      runningGroups.delete(task),
    );
    runningGroups.add(task);
  }
  await Promise.all(runningGroups);
}

/** Returns those of `keys` that have a value at `point`, in their order. */
export async function readEntries(
  router: Router,
  tenant: string,
  keys: string[],
  point: v1.Point | undefined,
  signal: AbortSignal | undefined,
): Promise<Map<string, Entry>> {
  const entries = new Map<string, Entry>();
  let asOf = point;

  async function readBatches(batches: string[][]): Promise<void> {
    const reads = batches.map((batch) => ({
      batch,
      request: new PendingRequest(tenant, { id: 0, batchGet: { tenant, keys: batch, asOf } }),
    }));
    const requests = reads.map(({ request }) => request);
    await executeRequests(router, tenant, requests, signal, TooLargeError);
    for (const { batch, request } of reads) {
      if (request.outcome instanceof TooLargeError && batch.length > 1) {
        await readBatches([batch.slice(0, batch.length >> 1)]);
        await readBatches([batch.slice(batch.length >> 1)]);
        continue;
      }
      const { readTxid, items } = request.requireResult("batchGet");
      asOf = { txid: readTxid };
      for (const item of items) entries.set(item.key, decodeEntry(item));
    }
  }

  const batches = Array.from({ length: Math.ceil(keys.length / MAX_BATCH_KEYS) }, (_, index) =>
    keys.slice(index * MAX_BATCH_KEYS, (index + 1) * MAX_BATCH_KEYS),
  );
  // The first response fixes the snapshot of the others.
  await readBatches(batches.slice(0, 1));
  await readBatches(batches.slice(1));
  return entries;
}

/** Yields each group with its size in bytes. */
function* splitIntoGroups(requests: PendingRequest[]): Generator<[PendingRequest[], number]> {
  let group: PendingRequest[] = [];
  let sizeBytes = 0;
  for (const request of requests) {
    group.push(request);
    sizeBytes += request.sizeBytes;
    if (group.length === GROUP_REQUEST_COUNT || sizeBytes >= GROUP_SIZE_BYTES) {
      yield [group, sizeBytes];
      [group, sizeBytes] = [[], 0];
    }
  }
  if (group.length > 0) yield [group, sizeBytes];
}
