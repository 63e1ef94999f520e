// The time slider, which spans from the oldest retained transaction under the prefix to now.

import { getServerTime, readHistory } from "./api.js";
import { getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { replaceRoute } from "./route.js";
import { throttleCalls } from "./tasks.js";

const DRAG_INTERVAL_MS = 150;
const slider = getElement("time-slider");
/** In milliseconds, or null while no transaction is known. */
let startTime = null;
/** The `asOf` that the slider last set. It does not move in response to its own changes. */
let sliderAsOf = null;

export async function loadTimeline({ tenant, prefix }, signal) {
  setStartTime(null);
  for await (const transaction of readHistory(tenant, { prefix }, signal)) {
    // `Date` truncates the microseconds, so the next millisecond includes the transaction.
    return setStartTime(Date.parse(transaction.commit_time) + 1);
  }
}

/** Starts the timeline at a live change, if the prefix had no history. */
export function extendTimeline() {
  if (startTime === null) setStartTime(getServerTime());
}

function setStartTime(time) {
  startTime = time;
  slider.disabled = time === null;
  getElement("timeline-start").textContent = time === null ? "No history" : formatTime(time);
}

/** Shows that `asOf` resolved to `readTxid`. */
export function renderSnapshot(asOf, readTxid) {
  const time = /^\d{4}-/.test(asOf) ? Date.parse(asOf) : NaN;
  const label = getElement("snapshot-label");
  const description = Number.isNaN(time) ? (asOf ? "Snapshot" : "Latest") : formatTime(time);
  label.textContent = `${description} · txid ${readTxid}`;
  label.classList.toggle("past", asOf !== "");
  if (asOf === sliderAsOf) return;
  sliderAsOf = null;
  const fraction = (time - startTime) / (getServerTime() - startTime);
  slider.value = slider.max * (Number.isNaN(fraction) ? 1 : fraction);
}

function applySliderValue() {
  const fraction = slider.value / slider.max;
  const time = startTime + fraction * (getServerTime() - startTime);
  sliderAsOf = fraction === 1 ? "" : new Date(time).toISOString();
  replaceRoute({ asOf: sliderAsOf });
}

slider.addEventListener("input", throttleCalls(DRAG_INTERVAL_MS, applySliderValue));
