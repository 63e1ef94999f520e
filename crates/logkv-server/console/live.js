// The newest changes under a prefix, from a watch that resumes after a failure.

import { readWatchEvents } from "./api.js";
import { createElement, createVisibleText, getElement, isClickInProgress } from "./dom.js";
import { formatCount, formatPreview } from "./format.js";
import { createKeyLink } from "./keys.js";
import { sleepUnlessAborted, throttleCalls } from "./tasks.js";
import { hasWatchSlot } from "./tab-slots.js";

const MAX_ROWS = 100;
const RENDER_INTERVAL_MS = 200;
const RETRY_DELAY_MS = 1000;

/** The feed that owns the panel. */
let currentFeed = null;

export class ChangeFeed {
  /** Whether a change would arrive now. */
  isConnected = false;
  /** A snapshot below this txid may lack a change. */
  lastChangeTxid = 0;
  #route;
  #onTransaction;
  #onRender;
  #signal = AbortSignal.abort();
  /** Null before the first watch, and after an error from which no watch can resume. */
  #resumeTxid = null;
  /** Newest first, without gaps. Each keeps its `row` once it is shown. */
  #changes = [];
  #changeCount = 0;
  /** The refusal of the last watch, if it was over a limit. */
  #limitError = null;
  #scheduleRender = throttleCalls(
    RENDER_INTERVAL_MS,
    () => currentFeed === this && this.#renderFeed(),
  );

  constructor(route, onTransaction, onRender) {
    [this.#route, this.#onTransaction] = [route, onTransaction];
    currentFeed = this;
    this.#renderFeed();
    this.#onRender = onRender;
  }

  get isFollowing() {
    return !this.#signal.aborted;
  }

  /** Follows until `signal` aborts: from where the previous call ended, or else after `afterTxid`. */
  async followChanges(afterTxid, signal) {
    this.#signal = signal;
    if (this.#resumeTxid === null) {
      [this.#resumeTxid, this.#changes, this.#changeCount] = [afterTxid, [], 0];
    }
    signal.addEventListener("abort", () => this.#setConnected(false));
    do {
      try {
        await this.#readEvents(signal);
      } catch (error) {
        if (signal.aborted) return;
        if (!error.isTransient) [this.#signal, this.#resumeTxid] = [AbortSignal.abort(), null];
        this.#limitError = error.code === "throttled" ? error : null;
        this.#setConnected(false);
        if (!error.isTransient) throw error;
      }
    } while (await sleepUnlessAborted(RETRY_DELAY_MS, signal));
  }

  async #readEvents(signal) {
    const { tenant, prefix } = this.#route;
    for await (const event of readWatchEvents(
      tenant,
      { prefix, after: this.#resumeTxid },
      signal,
    )) {
      // The watch reports no change up to its start.
      if (this.#resumeTxid === null) this.lastChangeTxid = Number(event.resumeTxid);
      this.#resumeTxid = event.resumeTxid;
      if (event.type === "transaction") this.#addTransaction(event.data);
      if (!this.isConnected) this.#setConnected(true);
    }
  }

  #addTransaction(transaction) {
    const { commit_time: time, txid, changes } = transaction;
    for (const change of changes) {
      const item = { time, txid, op: change.op, key: change.key, preview: formatPreview(change) };
      if (this.#changes.unshift(item) > MAX_ROWS) this.#changes.pop();
    }
    this.#changeCount += changes.length;
    this.lastChangeTxid = txid;
    this.#onTransaction(transaction);
    this.#scheduleRender();
  }

  #setConnected(isConnected) {
    this.isConnected = isConnected;
    this.#renderFeed();
  }

  #renderFeed() {
    const stoppedState = hasWatchSlot() ? "Stopped" : "Paused for other tabs";
    const retryState = this.#limitError ? `Waiting: ${this.#limitError.message}` : "Reconnecting";
    const idleState = this.isFollowing ? retryState : stoppedState;
    const state = this.isConnected ? `${formatCount(this.#changeCount)} received` : idleState;
    getElement("live-state").textContent = state;
    if (isClickInProgress()) this.#scheduleRender();
    else this.#renderRows();
    this.#onRender?.();
  }

  /** Keeps the rows that are shown already, and with them the focus and the selection. */
  #renderRows() {
    const body = getElement("change-rows");
    const newChanges = this.#changes.filter((change) => !change.row);
    body.prepend(...newChanges.map((change) => (change.row = createRow(change))));
    [...body.children].slice(this.#changes.length).forEach((row) => row.remove());
  }
}

function createRow({ time, txid, op, key, preview }) {
  return createElement(
    "tr",
    {},
    createElement("td", { class: "muted", title: `txid ${txid} at ${time}` }, time.slice(11, -1)),
    createElement("td", {}, createElement("span", { class: `badge ${op}` }, op)),
    createElement("td", {}, createKeyLink(key, { key, asOf: "" })),
    createElement("td", { class: "muted" }, createElement("code", {}, createVisibleText(preview))),
  );
}
