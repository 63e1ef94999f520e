// The time slider, which spans from the oldest retained transaction under the prefix to now.

import { findUnchangedTxid, readHistoryPage, resolveTime } from "./api.js";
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
/** The txid of the transaction at `startTime`. */
let startTxid = null;
/** Resolves when the last call of `loadTimeline` ends. */
let timelineLoad = null;
/** The time of the route's `asOf` in milliseconds, or null without one. */
let pointTime = null;
/** When a view without `asOf` was last known to be the latest, or null while it is. */
let outdatedTime = null;
/** The `asOf` that the slider last set. It does not move in response to its own changes. */
let sliderAsOf = null;
/** The `asOf` that the slider is about to set, or null. */
let pendingAsOf = null;

export async function loadTimeline({ tenant, prefix }, signal) {
  setStart(null);
  const load = readHistoryPage(tenant, { prefix }, 1, signal).then(({ transactions }) => {
    if (transactions.length) setStart(transactions[0]);
  });
  timelineLoad = Promise.allSettled([load]);
  await load;
}

/** Moves the start to the oldest retained transaction, if the present one has expired. */
export async function followRetentionFloor({ tenant, prefix }, signal) {
  if (startTxid === null) return;
  const parameters = { prefix, after: startTxid, through: startTxid };
  if ((await findUnchangedTxid(tenant, parameters, signal)) !== null) return;
  const { transactions } = await readHistoryPage(tenant, { prefix }, 1, signal);
  setStart(transactions[0] ?? null);
}

/** Starts the timeline at a live change, if the prefix had no history. */
export function extendTimeline(transaction) {
  if (startTime === null) setStart(transaction);
}

/** Moves the slider to `route.asOf`. */
export async function locateSnapshot(route, signal) {
  if (route.asOf === sliderAsOf) return;
  sliderAsOf = null;
  if (isTxid(route.asOf)) pointTime = await findTxidTime(route, signal);
  else pointTime = route.asOf ? Date.parse(route.asOf) : null;
  renderSlider();
}

/** Moves the slider with the clock. `outdatedMs` is the age of a view that is no longer the latest. */
export function advanceTimeline(outdatedMs) {
  outdatedTime = outdatedMs === null ? null : getServerTime() - outdatedMs;
  renderSlider();
}

/** No read returns the time of a txid, so this bisects the slider's positions. */
async function findTxidTime({ tenant, prefix, asOf }, signal) {
  await timelineLoad;
  signal.throwIfAborted();
  if (startTime === null) return 0;
  const stepMs = (getServerTime() - startTime) / slider.max;
  let [lowPosition, highPosition] = [0, Number(slider.max)];
  while (lowPosition < highPosition) {
    const position = Math.floor((lowPosition + highPosition) / 2);
    const txid = await resolveTime(tenant, prefix, startTime + position * stepMs, signal);
    if (txid >= Number(asOf)) highPosition = position;
    else lowPosition = position + 1;
  }
  return startTime + lowPosition * stepMs;
}

function setStart(transaction) {
  const commitTime = transaction && transaction.commit_time;
  startTxid = transaction && transaction.txid;
  // `Date` truncates the microseconds, so the next millisecond includes the transaction.
  startTime = commitTime && Date.parse(commitTime) + 1;
  slider.disabled = !commitTime;
  getElement("timeline-start").textContent = commitTime ? formatTime(commitTime) : "No history";
  renderSlider();
}

/** Only the latest state has the last position. */
function renderSlider() {
  if (pendingAsOf !== null || slider.matches(":active")) return;
  const time = pointTime ?? outdatedTime;
  const position = (slider.max * (time - startTime)) / Math.max(1, getServerTime() - startTime);
  slider.value = time === null ? slider.max : Math.min(position, slider.max - 1);
}

const scheduleRouteChange = throttleCalls(DRAG_INTERVAL_MS, () => {
  [sliderAsOf, pendingAsOf] = [pendingAsOf, null];
  pointTime = sliderAsOf ? Date.parse(sliderAsOf) : null;
  replaceRoute({ asOf: sliderAsOf });
});

slider.addEventListener("input", () => {
  const fraction = slider.value / slider.max;
  const time = startTime + fraction * (getServerTime() - startTime);
  pendingAsOf = fraction === 1 ? "" : new Date(time).toISOString();
  scheduleRouteChange();
});
