// The newest changes under a prefix, from a watch that resumes after a failure.

import { ApiError, readWatchEvents } from "./api.js";
import { createElement, createVisibleText, getElement } from "./dom.js";
import { formatCount, formatPreview } from "./format.js";
import { createKeyLink } from "./keys.js";
import { sleepUnlessAborted, throttleCalls } from "./tasks.js";

const MAX_ROWS = 100;
const RENDER_INTERVAL_MS = 200;
const RETRY_DELAY_MS = 1000;
const TRANSIENT_CODES = ["unavailable", "throttled", "slow_subscriber"];

/** Follows the changes after `afterTxid` until `signal` aborts, and calls `onChange` with each. */
export async function followChanges({ tenant, prefix }, afterTxid, onChange, signal) {
  const changes = [];
  let changeCount = 0;
  const scheduleRender = throttleCalls(RENDER_INTERVAL_MS, () => {
    if (signal.aborted) return;
    getElement("change-rows").replaceChildren(...changes.map(createRow));
    showLiveState(`${formatCount(changeCount)} received`);
  });
  const addChange = ({ commit_time: time, txid }, change) => {
    const row = { time, txid, op: change.op, key: change.key, preview: formatPreview(change) };
    if (changes.unshift(row) > MAX_ROWS) changes.pop();
    changeCount++;
    onChange(change);
  };
  let [after, isConnected] = [afterTxid, false];
  do {
    try {
      for await (const event of readWatchEvents(tenant, { prefix, after }, signal)) {
        after = event.resumeTxid;
        event.data.changes?.forEach((change) => addChange(event.data, change));
        if (event.type === "transaction" || !isConnected) scheduleRender();
        isConnected = true;
      }
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof ApiError && !TRANSIENT_CODES.includes(error.code)) throw error;
      isConnected = false;
      showLiveState("Reconnecting");
    }
  } while (await sleepUnlessAborted(RETRY_DELAY_MS, signal));
}

export function showLiveState(text) {
  getElement("live-state").textContent = text;
}

function createRow({ time, txid, op, key, preview }) {
  return createElement(
    "tr",
    {},
    createElement("td", { class: "muted", title: `txid ${txid} at ${time}` }, time.slice(11, 23)),
    createElement("td", {}, createElement("span", { class: `badge ${op}` }, op)),
    createElement("td", {}, createKeyLink(key, { key, asOf: "" })),
    createElement("td", { class: "muted" }, createElement("code", {}, createVisibleText(preview))),
  );
}
