// Cancellation and timers.

/** Holds at most one running task: starting a task aborts the previous one. */
export class TaskSlot {
  #controller = new AbortController();

  /** Aborts the running task, and returns the signal of the next. */
  restartTask() {
    this.abortTask();
    this.#controller = new AbortController();
    return this.#controller.signal;
  }

  abortTask() {
    this.#controller.abort();
  }
}

/** Resolves after `durationMs`, with whether `signal` is still not aborted. */
export async function sleepUnlessAborted(durationMs, signal) {
  await new Promise((resolve) => setTimeout(resolve, durationMs));
  return !signal.aborted;
}

/** Returns a function that schedules one call of `callback`, `delayMs` after its first call. */
export function throttleCalls(delayMs, callback) {
  let timer = null;
  return () => {
    timer ??= setTimeout(() => {
      timer = null;
      callback();
    }, delayMs);
  };
}
