/** Cancellation by an `AbortSignal` that any number of calls may share. */

/** A signal's own listener list is linear, and Node.js warns about more than 10 entries. */
const callbacksBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/** Runs `callback` once `signal` has aborted. Returns the function that removes it. */
export function addAbortCallback(signal: AbortSignal, callback: () => void): () => void {
  const callbacks = callbacksBySignal.get(signal) ?? createCallbackSet(signal);
  if (signal.aborted) callback();
  else callbacks.add(callback);
  return () => callbacks.delete(callback);
}

/** Settles like `promise`, or rejects with the reason of `signal` if that aborts first. */
export function raceAbort<T>(promise: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  if (!signal) return promise;
  return new Promise((resolve, reject) => {
    const removeCallback = addAbortCallback(signal, () => reject(signal.reason));
    promise.then(resolve, reject).finally(removeCallback);
  });
}

function createCallbackSet(signal: AbortSignal): Set<() => void> {
  const callbacks = new Set<() => void>();
  const runCallbacks = () => {
    for (const callback of callbacks) callback();
  };
  signal.addEventListener("abort", runCallbacks, { once: true });
  callbacksBySignal.set(signal, callbacks);
  return callbacks;
}
