// Connects the route to the key table, the versions, the timeline and the live changes.

import { fetchJson } from "./api.js";
import { createElement, createVisibleText, getElement, showError } from "./dom.js";
import { exportHistory, exportSnapshot } from "./export.js";
import { KeyList, renderBreadcrumbs, showKeyRows } from "./keys.js";
import { followChanges, showLiveState } from "./live.js";
import { createLink, getRoute, replaceRoute } from "./route.js";
import { TaskSlot, throttleCalls } from "./tasks.js";
import { extendTimeline, loadTimeline, renderSnapshot } from "./timeline.js";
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
let snapshotTxid = null;
let versionList = null;
let isFollowing = false;
let hasSelectedKeyChanged = false;

export function showDataPage(nextRoute) {
  const previous = route;
  const differs = (...names) => names.some((name) => previous?.[name] !== nextRoute[name]);
  route = nextRoute;
  showError("data-error", null);
  if (!previous) reportFailure(loadTenants(slots.tenants.restartTask()));
  renderQuery();
  if (differs("tenant", "prefix")) resetPrefix();
  if (!route.tenant) return;
  if (differs("tenant", "prefix", "asOf")) {
    reportFailure(loadSnapshot(true));
  } else if (snapshotTxid !== null) {
    keyList.setRoute(route);
    reportFailure(loadVersions());
  }
}

export function hideDataPage() {
  Object.values(slots).forEach((slot) => slot.abortTask());
  route = null;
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

function resetPrefix() {
  [slots.keys, slots.versions, slots.timeline].forEach((slot) => slot.abortTask());
  clearSnapshot(route.tenant ? "Loading" : "Enter a tenant.");
  stopFollowing();
  getElement("change-rows").replaceChildren();
  if (route.tenant) reportFailure(loadTimeline(route, slots.timeline.restartTask()));
}

function clearSnapshot(message) {
  keyList = versionList = snapshotTxid = null;
  showKeyRows([], message);
  showVersionItems([], "");
  getElement("snapshot-label").textContent = "No snapshot";
}

/** Suggests tenants, which only the admin token may list. */
async function loadTenants(signal) {
  try {
    const { tenants } = await fetchJson("/v1/tenants", { limit: SUGGESTED_TENANT_COUNT }, signal);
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
  const list = (keyList = new KeyList(route, signal));
  try {
    await list.loadPage();
  } catch (error) {
    // The rows of the previous snapshot must not appear under the new query.
    if (!signal.aborted) clearSnapshot("");
    throw error;
  }
  showError("data-error", null);
  snapshotTxid = list.readTxid;
  renderSnapshot(route.asOf, snapshotTxid);
  startFollowing(route.asOf ? null : snapshotTxid);
  const isSelectionLoaded = versionList?.key === route.key;
  if (shouldLoadVersions || !isSelectionLoaded) await loadVersions();
}

async function loadVersions() {
  const signal = slots.versions.restartTask();
  if (versionList?.key !== route.key) {
    showVersionItems([], route.key ? "Loading" : "Select a key to see its versions.");
  }
  versionList = route.key ? new VersionList(route.tenant, route.key, snapshotTxid, signal) : null;
  await versionList?.loadPage();
}

/** Reloads the latest snapshot, unless that would discard pages that the user has loaded. */
const scheduleRefresh = throttleCalls(REFRESH_INTERVAL_MS, () => {
  if (!route || route.asOf || keyList?.pageCount > 1) return;
  if (keyList?.readTxid === null) return scheduleRefresh();
  const shouldLoadVersions = hasSelectedKeyChanged && versionList?.pageCount === 1;
  hasSelectedKeyChanged = false;
  reportFailure(loadSnapshot(shouldLoadVersions));
});

function startFollowing(afterTxid) {
  if (isFollowing || !getElement("follow").checked) return;
  isFollowing = true;
  const handleChange = ({ key }) => {
    hasSelectedKeyChanged ||= key === route.key;
    extendTimeline();
    scheduleRefresh();
  };
  followChanges(route, afterTxid, handleChange, slots.live.restartTask()).catch((error) => {
    stopFollowing();
    showError("data-error", error);
  });
}

function stopFollowing() {
  slots.live.abortTask();
  isFollowing = false;
  showLiveState("Stopped");
}

/** Disables the button `id` while `runAction` runs. */
function addButtonAction(id, runAction) {
  const button = getElement(id);
  button.addEventListener("click", async () => {
    button.disabled = true;
    await reportFailure(runAction());
    button.disabled = false;
  });
}

function getSnapshotTxid() {
  if (snapshotTxid === null) throw new Error("no snapshot is loaded; enter a tenant first");
  return snapshotTxid;
}

addButtonAction("more-keys", async () => keyList.loadPage());
addButtonAction("more-versions", async () => versionList.loadPage());
addButtonAction("export-snapshot", async () => exportSnapshot(route, getSnapshotTxid()));
addButtonAction("export-history", async () => exportHistory(route, getSnapshotTxid()));
getElement("indent-json").addEventListener("change", () => versionList?.renderVersions());

getElement("follow").addEventListener("change", () => {
  stopFollowing();
  if (route.tenant && getElement("follow").checked) reportFailure(loadSnapshot(true));
});

getElement("query-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const [tenant, asOf] = ["tenant", "as-of"].map((id) => getElement(id).value.trim());
  const prefix = getElement("prefix").value;
  const link = createLink({ tenant, prefix, asOf, key: tenant === route.tenant ? route.key : "" });
  if (link === createLink({})) reportFailure(loadSnapshot(true));
  else location.assign(link);
});
