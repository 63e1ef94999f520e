// Connects the route to the key table, the versions, the timeline and the live changes.
//
// Invariant: the label, the key table and the versions show one snapshot. A refresh loads new lists
// without showing them, and then replaces all three at once. Any action of the user aborts it.
//
// Invariant: a snapshot is labelled "Latest" only if a latest read that started in the last
// `MAX_LATEST_AGE_MS` has equaled it. A watch proves nothing, since it outlasts its sequencer.

import { findUnchangedTxid } from "./api.js";
import {
  createElement,
  createVisibleText,
  getElement,
  isClickInProgress,
  showError,
} from "./dom.js";
import { exportHistory, exportSnapshot } from "./export.js";
import { formatTime } from "./format.js";
import { fetchJson, getServerTime, retryOperation } from "./http.js";
import { KeyList, describeTxidGap, pinLinks, renderBreadcrumbs, showKeyRows } from "./keys.js";
import { ChangeFeed } from "./live.js";
import { isRelativeTime, isTxid, parsePoint } from "./points.js";
import {
  adoptFrozenTxid,
  createLink,
  getRoute,
  replaceRoute,
  restoreFrozenTxid,
  setFrozenTxid,
} from "./route.js";
import { TaskSlot, sleepUnlessAborted, throttleCalls } from "./tasks.js";
import {
  advanceTimeline,
  extendTimeline,
  followRetentionFloor,
  loadTimeline,
  locateSnapshot,
} from "./timeline.js";
import { getTokenScope } from "./token.js";
import { Totals, showTotals } from "./totals.js";
import { VersionList, showVersionItems } from "./versions.js";
import { hasWatchSlot } from "./tab-slots.js";

const REFRESH_INTERVAL_MS = 1000;
const MAX_LATEST_AGE_MS = 3000;
const FLOOR_INTERVAL_MS = 5000;
const LABEL_INTERVAL_MS = 200;
const CLICK_POLL_INTERVAL_MS = 50;
const SUGGESTED_TENANT_COUNT = 1000;
/** The tasks that fill the key table or the versions. */
const PANEL_TASKS = ["snapshot", "refresh", "keys", "versions"];
const OTHER_TASKS = ["confirmation", "timeline", "floor", "slider", "live", "tenants", "totals"];

const slots = Object.fromEntries(
  [...PANEL_TASKS, ...OTHER_TASKS].map((name) => [name, new TaskSlot()]),
);
/** The failure of each task, until that task starts again. */
const errorsByTask = new Map();
/** The route that is shown, or null while the page is hidden. */
let route = null;
/**
 * The shown snapshot and its lists. `versionList` is null without a key, or after a failure.
 *
 * A latest read that started at `snapshot.confirmedTime` has found no change through
 * `snapshot.confirmedTxid`, which is null once one has. Times are by `Date.now`, because
 * `performance.now` may stop while the computer is suspended.
 */
let snapshot = null;
let keyList = null;
let versionList = null;
let totals = null;
/** Resolves when the last task `snapshot` ends, with whether it was not aborted. */
let snapshotLoad = null;
let feed = null;

export function showDataPage(nextRoute) {
  const previous = route;
  const differs = (...names) => names.some((name) => previous?.[name] !== nextRoute[name]);
  // A key's link in a stopped view names its txid, and must keep the pages that are loaded.
  if (!differs("tenant", "prefix") && !slots.snapshot.isRunning && isFrozen()) {
    adoptFrozenTxid(snapshot.txid);
    nextRoute = getRoute();
  }
  // Back and Forward may return to a stopped view whose snapshot is no longer loaded.
  const isLoaded = !differs("tenant", "prefix", "asOf") && !slots.snapshot.isRunning;
  restoreFrozenTxid(isLoaded ? snapshot?.txid : null);
  nextRoute = getRoute();
  if (!previous && applyTokenScope(nextRoute)) return;
  // The feed reports only the changes under the prefix, so another key could not stay current.
  if (nextRoute.key && !nextRoute.key.startsWith(nextRoute.prefix)) {
    history.replaceState(null, "", createLink({ key: "" }));
    nextRoute = { ...nextRoute, key: "" };
  }
  route = nextRoute;
  if (differs("tenant", "prefix")) resetPrefix();
  if (!previous) runTask("tenants", loadTenants);
  renderQuery();
  if (!route.tenant) return;
  if (differs("tenant", "prefix", "asOf")) loadSnapshot();
  else reloadVersions();
  renderSnapshotLabel();
}

export function hideDataPage() {
  Object.values(slots).forEach((slot) => slot.abortTask());
  route = null;
}

/** Fills in the token's tenant and prefix where they are empty, and returns whether it did. */
function applyTokenScope({ tenant, prefix }) {
  const scope = getTokenScope();
  const isIncomplete = scope && (!tenant || (tenant === scope.tenant && !prefix && scope.prefix));
  if (isIncomplete) replaceRoute({ tenant: scope.tenant, prefix: prefix || scope.prefix });
  return isIncomplete;
}

function setError(name, error) {
  if (error) errorsByTask.set(name, error);
  else errorsByTask.delete(name);
  const messages = new Set([...errorsByTask.values()].map(({ message }) => message));
  showError("data-error", messages.size ? new Error([...messages].join(" · ")) : null);
}

/** Replaces the task `name` and shows its failure. Resolves with whether it was not aborted. */
async function runTask(name, task) {
  let taskSignal;
  setError(name, null);
  try {
    const completion = slots[name].runTask((signal) => task((taskSignal = signal)));
    renderSnapshotLabel();
    await completion;
  } catch (error) {
    if (!taskSignal.aborted) setError(name, error);
  }
  handleProgress();
  return !taskSignal.aborted;
}

function abortTasks(...names) {
  for (const name of names) {
    slots[name].abortTask();
    setError(name, null);
  }
}

function renderQuery() {
  getElement("tenant").value = route.tenant;
  getElement("prefix").value = route.prefix;
  getElement("as-of").value = route.asOf;
  getElement("selected-key").replaceChildren(createVisibleText(route.key));
  renderBreadcrumbs(route);
}

/** Shows the route that the form names, and returns whether it differs from the current one. */
function applyQuery() {
  const tenant = getElement("tenant").value.trim();
  // An input drops line breaks, which a prefix from a link may have.
  const isPrefixEdited = getElement("prefix").value !== route.prefix.replace(/[\r\n]/g, "");
  const link = createLink({
    tenant,
    prefix: isPrefixEdited ? getElement("prefix").value : route.prefix,
    asOf: parsePoint(getElement("as-of").value, getServerTime()),
    key: tenant === route.tenant ? route.key : "",
  });
  if (link === createLink({})) return false;
  history.pushState(null, "", link);
  dispatchEvent(new HashChangeEvent("hashchange"));
  return true;
}

function resetPrefix() {
  abortTasks(...PANEL_TASKS, "confirmation", "timeline", "floor", "slider", "live");
  clearExportMessages();
  feed = new ChangeFeed(route, handleTransaction, handleProgress);
  clearSnapshot(route.tenant ? "Loading" : "Enter a tenant.");
  if (route.tenant) runTask("timeline", (signal) => loadTimeline(route, signal));
}

function clearSnapshot(message) {
  keyList = versionList = totals = snapshot = null;
  abortTasks("totals");
  showTotals("");
  showKeyRows([], message);
  showVersionItems([], "");
  renderSnapshotLabel();
}

function clearExportMessages() {
  setError("export", null);
  getElement("export-notice").hidden = true;
}

function clearVersions() {
  versionList = null;
  showVersionItems([], route.key ? "Loading" : "Select a key to see its versions.");
}

/** Suggests tenants, which only the admin token may list. */
async function loadTenants(signal) {
  try {
    const listTenants = () => fetchJson("/v1/tenants", { limit: SUGGESTED_TENANT_COUNT }, signal);
    const { tenants } = await retryOperation(listTenants, signal);
    const names = tenants.map(({ tenant }) => tenant).sort();
    const options = names.map((value) => createElement("option", { value }));
    getElement("tenant-names").replaceChildren(...options);
    if (!route.tenant && names.length) replaceRoute({ tenant: names[0] });
  } catch (error) {
    if (error.code !== "permission_denied") throw error;
  }
}

/** Shows the keys of the route's snapshot, and then starts to load its versions. */
function loadSnapshot() {
  abortTasks(...PANEL_TASKS, "confirmation", "slider");
  clearVersions();
  getElement("more-keys").hidden = true;
  snapshotLoad = runTask("snapshot", async (signal) => {
    const startTime = Date.now();
    showKeyList(await loadKeyList(signal), startTime);
    // The same link would otherwise open another snapshot later.
    if (isRelativeTime(route.asOf)) return replaceRoute({ asOf: String(snapshot.txid) });
    runTask("slider", (signal) => locateSnapshot(route, signal));
    startFollowing();
    loadVersions();
  });
}

async function loadKeyList(signal) {
  const list = new KeyList(route);
  try {
    await list.loadPage(signal);
  } catch (error) {
    // The rows of the previous snapshot must not appear under the new query.
    if (!signal.aborted) clearSnapshot(describeTxidGap(error));
    throw error;
  }
  return list;
}

/** The load of `list` began at `startTime`, so it may lack any change since then. */
function showKeyList(list, startTime) {
  const txid = list.readTxid;
  [keyList, snapshot] = [list, { ...route, txid, confirmedTxid: txid, confirmedTime: startTime }];
  list.showPage();
  list.selectKey(route.key);
  totals = new Totals(snapshot);
  showTotals("");
  runTask("totals", (signal) => totals.loadPages(signal));
}

/** Shows the versions of the route's key from their first page. */
function reloadVersions() {
  abortTasks("refresh", "versions");
  clearVersions();
  // That task continues with the route's key.
  if (slots.snapshot.isRunning) return;
  keyList?.selectKey(route.key);
  // The latest snapshot may have changed or expired since it was loaded.
  if (!snapshot || (shouldRefresh() && feed.isFollowing)) loadSnapshot();
  else loadVersions();
}

function loadVersions() {
  if (!route.key) return;
  runTask("versions", async (signal) => {
    try {
      showVersionList(await loadVersionList(snapshot.txid, signal));
    } catch (error) {
      if (!signal.aborted) showVersionList(null);
      throw error;
    }
  });
}

async function loadVersionList(txid, signal) {
  const list = new VersionList(route.tenant, route.key, txid);
  await list.loadPage(signal);
  return list;
}

function showVersionList(list) {
  versionList = list;
  if (list) list.showVersions();
  else showVersionItems([], "The versions could not be loaded.");
}

async function refreshSnapshot(signal) {
  const startTime = Date.now();
  const nextKeyList = await loadKeyList(signal);
  let [nextVersionList, versionError] = [versionList, null];
  try {
    if (route.key && !(await versionList?.isCurrentAt(nextKeyList.readTxid, signal))) {
      nextVersionList = await loadVersionList(nextKeyList.readTxid, signal);
    }
  } catch (error) {
    [nextVersionList, versionError] = [null, error];
  }
  while (isClickInProgress() && (await sleepUnlessAborted(CLICK_POLL_INTERVAL_MS, signal)));
  signal.throwIfAborted();
  showKeyList(nextKeyList, startTime);
  if (route.key) showVersionList(nextVersionList);
  setError("versions", versionError);
}

/** Whether a change reloads the panels. It does not discard pages that the user has loaded. */
function shouldRefresh() {
  const hasMorePages = versionList?.pageCount > 1 || totals?.isUnlimited;
  return route?.asOf === "" && keyList?.pageCount === 1 && !hasMorePages;
}

/** Whether the shown snapshot is meant to stay the latest. */
function isLive() {
  return snapshot?.asOf === "" && shouldRefresh() && feed.isFollowing;
}

/** Whether the shown snapshot was the latest, and the user has stopped the view. */
function isFrozen() {
  return snapshot?.asOf === "" && !(shouldRefresh() && getElement("follow").checked);
}

function hasNewerChanges() {
  if (snapshot?.asOf !== "") return false;
  return snapshot.confirmedTxid === null || feed.lastChangeTxid > snapshot.txid;
}

function needsRefresh() {
  return shouldRefresh() && hasNewerChanges();
}

/** Replays the prefix through the latest txid. */
async function confirmSnapshot(signal) {
  const [shownSnapshot, startTime] = [snapshot, Date.now()];
  const { tenant, prefix, confirmedTxid: after } = shownSnapshot;
  shownSnapshot.confirmedTxid = await findUnchangedTxid(tenant, { prefix, after }, signal);
  if (shownSnapshot.confirmedTxid !== null) shownSnapshot.confirmedTime = startTime;
}

/** Also updates the slider and the URL. */
function renderSnapshotLabel() {
  const ageMs = snapshot?.asOf === "" ? Math.abs(Date.now() - snapshot.confirmedTime) : null;
  const isConnected = isLive() && feed.isConnected;
  const isLatest = isConnected && ageMs <= MAX_LATEST_AGE_MS;
  const hasTime = snapshot?.asOf && !isTxid(snapshot.asOf);
  const activity = hasNewerChanges() ? "Loading newer changes" : "Checking for newer changes";
  const parts = [
    (isLatest && "Latest") || (hasTime ? formatTime(snapshot.asOf) : "Snapshot"),
    `txid ${snapshot?.txid}`,
    ...(!isConnected && hasNewerChanges() ? ["Show loads newer changes"] : []),
    ...(isConnected && !isLatest ? [activity] : []),
  ];
  const label = getElement("snapshot-label");
  const text = snapshot ? parts.join(" · ") : "No snapshot";
  // An assignment would end the selection of its text.
  if (label.textContent !== text) label.textContent = text;
  label.classList.toggle("past", !isLatest);
  const frozenTxid = isFrozen() ? snapshot.txid : null;
  advanceTimeline(isFrozen() || ageMs > MAX_LATEST_AGE_MS ? ageMs : null);
  // `hashchange` follows a navigation later, and the new URL must not get the old snapshot's txid.
  const isUrlShown = route && !slots.snapshot.isRunning && createLink(route) === createLink({});
  if (isUrlShown) setFrozenTxid(frozenTxid);
  if (isUrlShown || frozenTxid === null) pinLinks(frozenTxid);
}

const scheduleRefresh = throttleCalls(REFRESH_INTERVAL_MS, () => {
  if (isRefreshDue()) runTask("refresh", refreshSnapshot);
});

function isRefreshDue() {
  return needsRefresh() && !PANEL_TASKS.some((name) => slots[name].isRunning);
}

/** Follows the end of each task and each change of the feed. */
function handleProgress() {
  renderSnapshotLabel();
  if (isRefreshDue()) scheduleRefresh();
}

function handleTransaction(transaction) {
  extendTimeline(transaction);
  if (isRefreshDue()) scheduleRefresh();
}

function startFollowing() {
  if (feed.isFollowing || !getElement("follow").checked || !hasWatchSlot()) return;
  runTask("live", (signal) => feed.followChanges(route.asOf ? null : snapshot.txid, signal));
}

function restartFollowing() {
  slots.live.abortTask();
  if (route && snapshot) startFollowing();
}

/** Ignores the button `id` while `runAction` runs. With `disabled` it would lose the focus. */
function addButtonAction(id, runAction) {
  const button = getElement(id);
  button.addEventListener("click", async () => {
    if (button.ariaDisabled) return;
    const hadFocus = button === document.activeElement;
    button.ariaDisabled = "true";
    await runAction();
    button.ariaDisabled = null;
    // The last page hides its button.
    if (hadFocus && button.hidden && [button, document.body].includes(document.activeElement)) {
      [...button.parentElement.querySelectorAll("a")].at(-1)?.focus({ preventScroll: true });
    }
  });
}

/** Adds a page to a list that is shown, which a refresh in progress would replace. */
function loadNextPage(name, list, showPage) {
  abortTasks("refresh");
  return runTask(name, async (signal) => {
    await list.loadPage(signal);
    showPage();
  });
}

/** Shows what the form names, with every change that is visible as the latest, and exports that. */
async function runExport(exportRows) {
  clearExportMessages();
  try {
    const isOutdated = shouldRefresh() && (feed.isFollowing || needsRefresh());
    if (!applyQuery() && isOutdated) loadSnapshot();
    if (slots.snapshot.isRunning && !(await snapshotLoad)) {
      throw new Error("another snapshot was selected before it started");
    }
    if (!snapshot) throw new Error("no snapshot is loaded");
    // An export continues after the user has left its snapshot.
    const floorTxid = await exportRows(snapshot, new AbortController().signal);
    if (floorTxid) {
      const textContent = `The export starts after txid ${floorTxid}, because the earlier history has expired.`;
      Object.assign(getElement("export-notice"), { textContent, hidden: false });
    }
  } catch (error) {
    setError("export", new Error(`The export failed: ${error.message}`));
  }
}

addButtonAction("more-keys", () =>
  loadNextPage("keys", keyList, () => {
    keyList.showPage();
    keyList.selectKey(route.key);
  }),
);
addButtonAction("more-versions", () =>
  loadNextPage("versions", versionList, () => versionList.showVersions()),
);
addButtonAction("count-keys", () => {
  abortTasks("refresh");
  totals.isUnlimited = true;
  return runTask("totals", (signal) => totals.loadPages(signal));
});
addButtonAction("export-snapshot", () => runExport(exportSnapshot));
addButtonAction("export-history", () => runExport(exportHistory));
getElement("indent-json").addEventListener("change", () => snapshot && reloadVersions());
getElement("follow").addEventListener("change", restartFollowing);
addEventListener("watchslotchange", restartFollowing);
// The route of a frozen view has no `asOf` that the last position could remove.
getElement("time-slider").addEventListener("change", ({ target }) => {
  if (target.value === target.max && route.asOf === "" && !isLive()) loadSnapshot();
});
// Nor can the link of a live change, which is newer than that view's snapshot.
getElement("change-rows").addEventListener("click", ({ target, ctrlKey, metaKey, shiftKey }) => {
  const isNavigation = target.closest("a") && !(ctrlKey || metaKey || shiftKey);
  if (isNavigation && route.asOf === "" && !isLive()) loadSnapshot();
});
setInterval(() => {
  const isDue = route?.tenant && !slots.timeline.isRunning && !slots.floor.isRunning;
  if (isDue) runTask("floor", (signal) => followRetentionFloor(route, signal));
}, FLOOR_INTERVAL_MS);
setInterval(renderSnapshotLabel, LABEL_INTERVAL_MS);
setInterval(() => {
  const isDue = isLive() && !hasNewerChanges() && !slots.confirmation.isRunning;
  if (isDue) runTask("confirmation", confirmSnapshot);
}, REFRESH_INTERVAL_MS);

getElement("query-form").addEventListener("submit", (event) => {
  event.preventDefault();
  clearExportMessages();
  if (!applyQuery()) loadSnapshot();
});
