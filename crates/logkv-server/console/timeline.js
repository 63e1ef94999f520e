// The time slider, which spans from the oldest retained transaction under the prefix to now.

import { readFirstTransaction } from "./api.js";
import { getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { getServerTime } from "./http.js";
import { isTxid } from "./points.js";
import { replaceRoute } from "./route.js";
import { throttleCalls } from "./tasks.js";

const DRAG_INTERVAL_MS = 150;
const slider = getElement("time-slider");
/** In milliseconds, or null while no transaction is known. */
let startTime = null;
/** The time of the shown snapshot in milliseconds, or NaN if it has the latest state. */
let snapshotTime = NaN;
/** The `asOf` that the slider last set. It does not move in response to its own changes. */
let sliderAsOf = null;

export async function loadTimeline(route, signal) {
  setStartTime(null);
  const commitTime = await findFirstCommitTime(route, null, signal);
  if (commitTime) setStartTime(commitTime);
}

/** Starts the timeline at a live change, if the prefix had no history. */
export function extendTimeline(commitTime) {
  if (startTime === null) setStartTime(commitTime);
}

/** Moves the slider to `route.asOf`. A txid has the time of the first transaction from it on. */
export async function locateSnapshot(route, signal) {
  if (route.asOf === sliderAsOf) return;
  sliderAsOf = null;
  snapshotTime = Date.parse(isTxid(route.asOf) ? await findTxidTime(route, signal) : route.asOf);
  renderSlider();
}

function findTxidTime(route, signal) {
  return findFirstCommitTime(route, Math.max(0, route.asOf - 1), signal).catch((error) => {
    if (error.code !== "history_expired") throw error;
    return findFirstCommitTime(route, null, signal);
  });
}

/** Returns the time of the first transaction above `after`, or above the floor if it is null. */
async function findFirstCommitTime({ tenant, prefix }, after, signal) {
  return (await readFirstTransaction(tenant, { prefix, after }, signal))?.commit_time ?? null;
}

function setStartTime(commitTime) {
  // `Date` truncates the microseconds, so the next millisecond includes the transaction.
  startTime = commitTime && Date.parse(commitTime) + 1;
  slider.disabled = !commitTime;
  getElement("timeline-start").textContent = commitTime ? formatTime(commitTime) : "No history";
  renderSlider();
}

function renderSlider() {
  const fraction = (snapshotTime - startTime) / (getServerTime() - startTime);
  slider.value = slider.max * (Number.isFinite(fraction) ? fraction : 1);
}

function applySliderValue() {
  const fraction = slider.value / slider.max;
  snapshotTime = fraction === 1 ? NaN : startTime + fraction * (getServerTime() - startTime);
  sliderAsOf = fraction === 1 ? "" : new Date(snapshotTime).toISOString();
  replaceRoute({ asOf: sliderAsOf });
}

slider.addEventListener("input", throttleCalls(DRAG_INTERVAL_MS, applySliderValue));
