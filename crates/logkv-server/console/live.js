// The newest changes under a prefix, from a watch that resumes after a failure.

import { readWatchEvents } from "./api.js";
import { createElement, createVisibleText, getElement } from "./dom.js";
import { formatCount, formatPreview } from "./format.js";
import { createKeyLink } from "./keys.js";
import { sleepUnlessAborted, throttleCalls } from "./tasks.js";

const MAX_ROWS = 100;
const RENDER_INTERVAL_MS = 200;
const RETRY_DELAY_MS = 1000;

export class ChangeFeed {
  /** Whether a change would arrive now. */
  isConnected = false;
  lastChangeTxid = 0;
  #route;
  #onTransaction;
  #onRender;
  #signal = AbortSignal.abort();
  #resumeTxid = null;
  /** Newest first. */
  #changes = [];
  #changeCount = 0;
  #scheduleRender = throttleCalls(RENDER_INTERVAL_MS, () => this.isFollowing && this.#renderFeed());

  constructor(route, onTransaction, onRender) {
    [this.#route, this.#onTransaction] = [route, onTransaction];
    this.#renderFeed();
    this.#onRender = onRender;
  }

  get isFollowing() {
    return !this.#signal.aborted;
  }

  /** Follows until `signal` aborts: from where the previous call ended, or else after `afterTxid`. */
  async followChanges(afterTxid, signal) {
    this.#signal = signal;
    this.#resumeTxid ??= afterTxid;
    signal.addEventListener("abort", () => this.#setConnected(false));
    do {
      try {
        await this.#readEvents(signal);
      } catch (error) {
        if (signal.aborted) return;
        if (!error.isTransient) [this.#signal, this.#resumeTxid] = [AbortSignal.abort(), null];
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
      this.#resumeTxid = event.resumeTxid;
      if (event.type === "transaction") this.#addTransaction(event.data);
      if (!this.isConnected) this.#setConnected(true);
    }
  }

  #addTransaction(transaction) {
    const { commit_time: time, txid, changes } = transaction;
    for (const change of changes) {
      const row = { time, txid, op: change.op, key: change.key, preview: formatPreview(change) };
      if (this.#changes.unshift(row) > MAX_ROWS) this.#changes.pop();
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
    const idleState = this.isFollowing ? "Reconnecting" : "Stopped";
    const state = this.isConnected ? `${formatCount(this.#changeCount)} received` : idleState;
    getElement("live-state").textContent = state;
    getElement("change-rows").replaceChildren(...this.#changes.map(createRow));
    this.#onRender?.();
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
