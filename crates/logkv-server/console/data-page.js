// Connects the route to the key table, the versions, the timeline and the live changes.

import { createElement, createVisibleText, getElement, showError } from "./dom.js";
import { exportHistory, exportSnapshot } from "./export.js";
import { formatTime } from "./format.js";
import { fetchJson, getServerTime, retryOperation } from "./http.js";
import { KeyList, renderBreadcrumbs, showKeyRows } from "./keys.js";
import { ChangeFeed } from "./live.js";
import { isRelativeTime, isTxid, parsePoint } from "./points.js";
import { createLink, replaceRoute } from "./route.js";
import { TaskSlot, throttleCalls } from "./tasks.js";
import { extendTimeline, loadTimeline, locateSnapshot } from "./timeline.js";
import { getTokenScope } from "./token.js";
import { VersionList, showVersionItems } from "./versions.js";

const REFRESH_INTERVAL_MS = 1000;
const SUGGESTED_TENANT_COUNT = 1000;

const slots = Object.fromEntries(
  ["keys", "versions", "timeline", "live", "tenants"].map((name) => [name, new TaskSlot()]),
);
/** The route that is shown, or null while the page is hidden. */
let route = null;
let keyList = null;
/** The snapshot whose rows are shown, which `keyList` replaces once it has loaded a page. */
let snapshot = null;
/** Settles when `snapshot` is that of `route`, or cannot be loaded. */
let snapshotLoad = null;
let versionList = null;
let feed = null;
let hasSelectedKeyChanged = false;

export function showDataPage(nextRoute) {
  const previous = route;
  const differs = (...names) => names.some((name) => previous?.[name] !== nextRoute[name]);
  if (!previous && applyTokenScope(nextRoute)) return;
  route = nextRoute;
  showError("data-error", null);
  if (!previous) reportFailure(loadTenants(slots.tenants.restartTask()));
  renderQuery();
  if (differs("tenant", "prefix")) resetPrefix();
  if (!route.tenant) return;
  if (differs("tenant", "prefix", "asOf")) {
    reportFailure(loadSnapshot(true));
  } else if (snapshot) {
    keyList.selectKey(route.key);
    reportFailure(loadVersions());
  }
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

function reportFailure(promise) {
  return promise.catch((error) => showError("data-error", error));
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
  [slots.keys, slots.timeline, slots.live].forEach((slot) => slot.abortTask());
  feed = new ChangeFeed(route, handleTransaction, renderSnapshotLabel);
  clearSnapshot(route.tenant ? "Loading" : "Enter a tenant.");
  if (route.tenant) reportFailure(loadTimeline(route, slots.timeline.restartTask()));
}

function clearSnapshot(message) {
  slots.versions.abortTask();
  keyList = versionList = snapshot = null;
  showKeyRows([], message);
  showVersionItems([], "");
  renderSnapshotLabel();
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

async function loadSnapshot(shouldLoadVersions) {
  const signal = slots.keys.restartTask();
  await (snapshotLoad = loadKeys(signal));
  // The same link would otherwise open another snapshot later.
  if (isRelativeTime(route.asOf)) return replaceRoute({ asOf: String(snapshot.txid) });
  showError("data-error", null);
  reportFailure(locateSnapshot(route, signal));
  startFollowing();
  renderSnapshotLabel();
  if (shouldLoadVersions || versionList?.key !== route.key) await loadVersions();
}

async function loadKeys(signal) {
  const list = (keyList = new KeyList(route, signal));
  try {
    await list.loadPage();
  } catch (error) {
    // The rows of the previous snapshot must not appear under the new query.
    if (!signal.aborted) clearSnapshot("");
    throw error;
  }
  list.selectKey(route.key);
  snapshot = { ...route, txid: list.readTxid };
}

async function loadVersions() {
  const signal = slots.versions.restartTask();
  if (versionList?.key !== route.key) {
    showVersionItems([], route.key ? "Loading" : "Select a key to see its versions.");
  }
  versionList = route.key ? new VersionList(route.tenant, route.key, snapshot.txid, signal) : null;
  // The previous list may have had several pages, which suspends the refreshes.
  scheduleRefresh();
  await versionList?.loadPage();
}

/** Whether a change reloads the panels. It does not discard pages that the user has loaded. */
function shouldRefresh() {
  return route?.asOf === "" && keyList?.pageCount === 1 && !(versionList?.pageCount > 1);
}

function hasNewerChanges() {
  return snapshot?.asOf === "" && feed.lastChangeTxid > snapshot.txid;
}

function renderSnapshotLabel() {
  const isLatest = snapshot?.asOf === "" && shouldRefresh() && feed.isConnected;
  const hasTime = snapshot?.asOf && !isTxid(snapshot.asOf);
  const parts = [
    (isLatest && "Latest") || (hasTime ? formatTime(snapshot.asOf) : "Snapshot"),
    `txid ${snapshot?.txid}`,
    ...(!isLatest && hasNewerChanges() ? ["Show loads newer changes"] : []),
  ];
  const label = getElement("snapshot-label");
  label.textContent = snapshot ? parts.join(" · ") : "No snapshot";
  label.classList.toggle("past", !isLatest);
}

const scheduleRefresh = throttleCalls(REFRESH_INTERVAL_MS, () => {
  if (!shouldRefresh() || !(hasNewerChanges() || hasSelectedKeyChanged)) return;
  if (keyList.readTxid === null || versionList?.isLoading) return scheduleRefresh();
  reportFailure(loadSnapshot(hasSelectedKeyChanged));
  hasSelectedKeyChanged = false;
});

function handleTransaction({ commit_time: commitTime, changes }) {
  hasSelectedKeyChanged ||= changes.some(({ key }) => key === route.key);
  extendTimeline(commitTime);
  scheduleRefresh();
}

function startFollowing() {
  if (feed.isFollowing || !getElement("follow").checked) return;
  reportFailure(feed.followChanges(route.asOf ? null : snapshot.txid, slots.live.restartTask()));
}

/** Disables the button `id` while `runAction` runs. */
function addButtonAction(id, runAction) {
  const button = getElement(id);
  button.addEventListener("click", async () => {
    button.disabled = true;
    await reportFailure(runAction());
    button.disabled = false;
    renderSnapshotLabel();
  });
}

/** Shows what the form names, with every change that is visible as the latest, and exports that. */
async function runExport(exportRows) {
  if (!applyQuery() && shouldRefresh() && hasNewerChanges()) reportFailure(loadSnapshot(true));
  await snapshotLoad;
  if (!snapshot) throw new Error("no snapshot is loaded; enter a tenant first");
  // An export continues after the user has left its snapshot.
  await exportRows(snapshot, new AbortController().signal);
}

addButtonAction("more-keys", async () => keyList.loadPage());
addButtonAction("more-versions", async () => versionList.loadPage());
addButtonAction("export-snapshot", () => runExport(exportSnapshot));
addButtonAction("export-history", () => runExport(exportHistory));
getElement("indent-json").addEventListener(
  "change",
  () => snapshot && reportFailure(loadVersions()),
);

getElement("follow").addEventListener("change", () => {
  slots.live.abortTask();
  if (snapshot) startFollowing();
});

getElement("query-form").addEventListener("submit", (event) => {
  event.preventDefault();
  if (!applyQuery()) reportFailure(loadSnapshot(true));
});
