// Cancellation and timers.

/** Holds at most one running task: starting a task aborts the previous one. */
export class TaskSlot {
  #controller = new AbortController();
  /** The signal of the last call of `runTask`, until that call ends. */
  #runningSignal = null;

  /** Whether a call of `runTask` is neither complete nor aborted. */
  get isRunning() {
    return this.#runningSignal?.aborted === false;
  }

  /** Aborts the running task, and calls `task` with the signal of the next. */
  async runTask(task) {
    const signal = (this.#runningSignal = this.restartTask());
    try {
      await task(signal);
    } finally {
      if (this.#runningSignal === signal) this.#runningSignal = null;
    }
  }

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
