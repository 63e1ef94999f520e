// Requests to the node that served the page, with their timeouts, retries and notice.

import { showError } from "./dom.js";
import { sleepUnlessAborted } from "./tasks.js";
import { getToken } from "./token.js";

/** Longer than the 10 s for which a node waits for a handoff, and than a stream's heartbeat. */
const SILENCE_TIMEOUT_MS = 15_000;
const PROBE_TIMEOUT_MS = 3000;
const MISSED_HEARTBEAT_COUNT = 3;
const RETRY_DELAY_MS = 1000;
const TOKEN_CHECK_INTERVAL_MS = 5000;
const TRANSIENT_CODES = ["unavailable", "throttled", "slow_subscriber"];

/** The last error of each operation that is being retried. */
const errorsByOperation = new Map();
let clockOffsetMs = 0;

/** An error response, with its `code` and details. */
class ApiError extends Error {
  constructor({ message, ...details }) {
    super(`${details.code}: ${message}`);
    Object.assign(this, details, { isTransient: TRANSIENT_CODES.includes(details.code) });
  }
}

/** Converts the `error` of a response or of a stream, and signs out if it refuses the token. */
export function handleApiError(details) {
  const error = new ApiError(details);
  if (error.code === "unauthenticated") {
    dispatchEvent(new CustomEvent("unauthenticated", { detail: error }));
  }
  return error;
}

export function createUnavailableError(message) {
  return new ApiError({ code: "unavailable", message });
}

/** Returns an estimate of the node's time in milliseconds, which is never ahead of it. */
export function getServerTime() {
  return Date.now() + clockOffsetMs;
}

/**
 * Yields the body of a GET in pieces, and throws once the node is silent for `timeoutMs`. With
 * `heartbeatMs`, a body that has started must have a heartbeat at that interval.
 */
export async function* streamText(path, parameters, signal, options = {}) {
  let { timeoutMs = SILENCE_TIMEOUT_MS, heartbeatMs } = options;
  const headers = heartbeatMs ? { "logkv-heartbeat-ms": heartbeatMs } : {};
  const controller = new AbortController();
  const limitWait = (promise) => {
    const error = createUnavailableError(`the node did not answer within ${timeoutMs / 1000} s`);
    const timer = setTimeout(() => controller.abort(error), timeoutMs);
    return promise.finally(() => clearTimeout(timer));
  };
  const requestSignal = AbortSignal.any([signal, controller.signal]);
  try {
    const response = await limitWait(sendRequest(path, parameters, headers, requestSignal));
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    const readChunk = () => limitWait(reader.read());
    for (let chunk = await readChunk(); !chunk.done; chunk = await readChunk()) {
      if (heartbeatMs) timeoutMs = MISSED_HEARTBEAT_COUNT * heartbeatMs;
      yield chunk.value;
    }
  } catch (error) {
    requestSignal.throwIfAborted();
    throw error instanceof ApiError ? error : createUnavailableError("the node is unreachable");
  } finally {
    controller.abort();
  }
}

export async function fetchText(path, parameters, signal, timeoutMs) {
  return (await Array.fromAsync(streamText(path, parameters, signal, { timeoutMs }))).join("");
}

export async function fetchJson(path, parameters, signal) {
  return JSON.parse(await fetchText(path, parameters, signal));
}

/** Sends a GET without the `parameters` that are empty, and throws on an error status. */
async function sendRequest(path, parameters, otherHeaders, signal) {
  const query = Object.entries(parameters)
    .filter(([, value]) => (value ?? "") !== "")
    .map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  const url = query.length ? `${path}?${query.join("&")}` : path;
  // With this header, a tenant does not pay for an operator's tab.
  const headers = { ...otherHeaders, "logkv-console": "1", Authorization: `Bearer ${getToken()}` };
  const response = await fetch(url, { headers, signal, cache: "no-store" });
  const serverTimeUs = response.headers.get("logkv-time-us");
  if (serverTimeUs) clockOffsetMs = Math.floor(serverTimeUs / 1000) - Date.now();
  if (response.ok) return response;
  const body = await response.json().catch(() => null);
  throw body?.error ? handleApiError(body.error) : createUnavailableError(`HTTP ${response.status}`);
}

/** Repeats `runOperation` after each transient error, which the page's notice shows meanwhile. */
export async function retryOperation(runOperation, signal) {
  try {
    do {
      try {
        return await runOperation();
      } catch (error) {
        if (!error.isTransient) throw error;
        errorsByOperation.set(runOperation, error);
        renderNotice();
      }
    } while (await sleepUnlessAborted(RETRY_DELAY_MS, signal));
    throw signal.reason;
  } finally {
    if (errorsByOperation.delete(runOperation)) renderNotice();
  }
}

/** Probes the node, so that the notice appears long before a request times out. */
export async function monitorNode() {
  const { signal } = new AbortController();
  const sendProbe = () => fetchText("/livez", {}, signal, PROBE_TIMEOUT_MS);
  while (await sleepUnlessAborted(RETRY_DELAY_MS, signal)) await retryOperation(sendProbe, signal);
}

/** Has the node check the token, so that a page without other requests learns of its end. */
export async function monitorToken() {
  const { signal } = new AbortController();
  while (await sleepUnlessAborted(TOKEN_CHECK_INTERVAL_MS, signal)) {
    // `monitorNode` reports the other failures.
    if (getToken() !== null) await fetchText("/v1/topology", {}, signal).catch(() => {});
  }
}

function renderNotice() {
  const [error] = errorsByOperation.values();
  showError(
    "notice",
    error && new Error(`The page may be out of date. Retrying after ${error.message}`),
  );
}
