// The cluster's status, charts, nodes, tenants and shards. It needs an admin token.

import { LineChart } from "./chart.js";
import { createElement, createVisibleText, getElement, showError, updateChildren } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatDuration, formatTime } from "./format.js";
import { fetchJson, fetchText, getServerTime } from "./http.js";
import { estimateQuantile, fetchLatencyBuckets } from "./metrics.js";
import { createLink } from "./route.js";
import { TaskSlot, sleepUnlessAborted } from "./tasks.js";

const STATUS_INTERVAL_MS = 1000;
/** A node waits for a sequencer far longer than this before its status fails. */
const MAX_STATUS_DELAY_MS = 2000;
const TENANT_INTERVAL_MS = 10_000;
const USAGE_INTERVAL_MS = 60_000;
const RETRY_INTERVAL_MS = 2000;
const TENANT_ROWS = 100;
const EVENT_ROWS = 100;
const MAX_PAGE_ROWS = 10_000;

const slot = new TaskSlot();
/** The error of each poll whose last attempt has failed or is overdue. */
const errorsByPoll = new Map();
/** It outlasts a visit to another page, so that a takeover during that visit is noticed. */
let lastStatus = null;

export function showClusterPage() {
  const signal = slot.restartTask();
  const sampler = new StatusSampler();
  errorsByPoll.clear();
  showError("cluster-error", null);
  pollNode(() => sampler.loadStatus(signal), STATUS_INTERVAL_MS, signal);
  pollNode(() => loadTenants(signal), TENANT_INTERVAL_MS, signal);
  pollNode(() => loadUsage(signal), USAGE_INTERVAL_MS, signal);
  const events = [];
  pollNode(() => loadAdminHistory(events, signal), TENANT_INTERVAL_MS, signal);
}

export function hideClusterPage() {
  slot.abortTask();
}

function setPollError(poll, error) {
  if (error) errorsByPoll.set(poll, error);
  else errorsByPoll.delete(poll);
  const [firstError] = errorsByPoll.values();
  showError("cluster-error", firstError);
}

async function pollNode(loadData, intervalMs, signal) {
  let delayMs;
  do {
    try {
      await loadData();
      if (!signal.aborted) setPollError(loadData, null);
      delayMs = intervalMs;
    } catch (error) {
      if (signal.aborted) return;
      if (error.code === "permission_denied") {
        return setPollError(loadData, new Error("This page needs the admin token."));
      }
      setPollError(loadData, error);
      delayMs = Math.min(intervalMs, RETRY_INTERVAL_MS);
    }
  } while (await sleepUnlessAborted(delayMs, signal));
}

/** Turns consecutive readings into the samples of the charts. */
class StatusSampler {
  #previous = null;
  #rateChart = new LineChart("Cluster rates, per second", ["Reads", "Commits"], formatCompact);
  #readChart = new LineChart("Get latency on this node", ["p50", "p99"], formatDuration);
  #writeChart = new LineChart("Write latency on this node", ["p50", "p99"], formatDuration);
  #tailChart = new LineChart("Unindexed tail", ["Size"], formatBytes, 1024);

  async loadStatus(signal) {
    const [status, buckets] = await this.#fetchStatus(signal);
    const current = { time: performance.now() / 1000, status, buckets };
    if (this.#previous) this.#addSamples(this.#previous, current);
    if (lastStatus?.epoch < status.epoch) showTakeover(lastStatus, status);
    [this.#previous, lastStatus] = [current, status];
    this.#renderCharts();
    renderStatus(status);
  }

  /** Shows the state as unknown from when the request is overdue or has failed. */
  async #fetchStatus(signal) {
    const timer = setInterval(() => {
      if (signal.aborted) return;
      setPollError(this, new Error("The status is overdue. The cluster may have no sequencer."));
      this.#renderUnknownState();
    }, MAX_STATUS_DELAY_MS);
    try {
      return await Promise.all([fetchJson("/v1/status", {}, signal), fetchLatencyBuckets(signal)]);
    } catch (error) {
      if (!signal.aborted) this.#renderUnknownState();
      throw error;
    } finally {
      clearInterval(timer);
      errorsByPoll.delete(this);
    }
  }

  #renderUnknownState() {
    if (!lastStatus) return;
    this.#listCharts().forEach((chart) => chart.addGap(performance.now() / 1000));
    this.#renderCharts();
    renderUnknownStatus(lastStatus);
  }

  #listCharts() {
    return [this.#rateChart, this.#tailChart, this.#readChart, this.#writeChart];
  }

  #renderCharts() {
    updateChildren(
      getElement("charts"),
      this.#listCharts().map((chart) => chart.renderChart()),
    );
  }

  #addSamples(previous, { time, status, buckets }) {
    const readRate = status.nodes.reduce((sum, node) => sum + node.requests_per_s, 0);
    const commitCount = status.epoch_commit_count - previous.status.epoch_commit_count;
    const hasRate = status.epoch === previous.status.epoch;
    const commitRate = hasRate ? commitCount / (time - previous.time) : null;
    const getQuantiles = (operation) =>
      [0.5, 0.99].map((fraction) =>
        estimateQuantile(previous.buckets, buckets, operation, fraction),
      );
    this.#rateChart.addSample(time, [readRate, commitRate]);
    this.#tailChart.addSample(time, [status.tail_size_bytes]);
    this.#readChart.addSample(time, getQuantiles("get"));
    this.#writeChart.addSample(time, getQuantiles("write"));
  }
}

function formatServerTime() {
  return formatTime(new Date(getServerTime()).toISOString().replace(/\.\d+/, ""));
}

/** The status keeps no record of an earlier sequencer. */
function showTakeover(previous, current) {
  const time = formatServerTime();
  const [oldName, newName] = [previous, current].map(
    (status) => `${status.sequencer_address} (epoch ${status.epoch})`,
  );
  const textContent = `Sequencer ${oldName} was replaced by ${newName}, as seen at ${time}.`;
  Object.assign(getElement("takeover"), { hidden: false, textContent });
}

function describeFormatVersion({ format_version: enabled, newest_format_versions: byProcess }) {
  const versions = Object.values(byProcess);
  const newerCount = versions.filter((version) => version > enabled).length;
  if (newerCount === 0) return `${enabled}`;
  return `${enabled}; ${newerCount} of ${versions.length} support ${enabled + 1}`;
}

function renderStatus(status) {
  const problems = status.problems.map((text) => createElement("li", { class: "error" }, text));
  updateChildren(getElement("problems"), problems);
  const { sequencer_address: address, sequencer_zones: zones } = status;
  const zoneSuffix = zones?.[address] ? ` (${zones[address]})` : "";
  renderSummary({
    "Committed txid": formatCount(status.committed_txid),
    [`Sequencer, epoch ${status.epoch}`]: address + zoneSuffix,
    Standbys: formatCount(status.standby_addresses.length),
    "Tail records": formatCount(status.tail_record_count),
    Retention: formatDuration(status.retention_ms / 1000),
    "Retention floor txid": formatCount(status.retention_floor_txid),
    "Format version": describeFormatVersion(status),
    Log: status.log_mode,
  });
  renderNodes(status);
  renderActivity("busiest-tenants", status.busiest_tenants);
  renderActivity("throttled-tenants", status.throttled_tenants);
  const removeScheme = (url) => url.replace(/^https?:\/\//, "");
  renderTable("shards", status.shards, [
    ["Shard", (shard) => shard.shard_id],
    ["First hash", (shard) => createElement("code", {}, shard.first_hash)],
    ["Indexer", (shard) => removeScheme(shard.indexer_url)],
    ["Replicas", (shard) => shard.replica_urls.map(removeScheme).join(", ")],
    ["Warm", (shard) => formatCount(shard.warm_replica_urls.length), "number"],
    ["Indexed txid", (shard) => formatCount(shard.watermark_txid), "number"],
    ["Tail records", (shard) => formatCount(shard.tail_record_count), "number"],
    ["Tail size", (shard) => formatBytes(shard.tail_size_bytes), "number"],
    ["Index size", (shard) => formatBytes(shard.stored_size_bytes), "number"],
  ]);
}

/** Only the sequencer knows the cluster's state, so that is unknown while the status fails. */
function renderUnknownStatus({ nodes }) {
  renderSummary({ Sequencer: "unknown", Standbys: "unknown" });
  for (const id of ["problems", "busiest-tenants", "throttled-tenants", "shards"]) {
    updateChildren(getElement(id), []);
  }
  renderTable("nodes", nodes, [
    ["URL", (node) => node.url],
    ["State", () => "unknown"],
    ["Zone", (node) => node.zone],
  ]);
}

/** Lists the lost nodes first, then the drained ones, and then the other connected ones. */
function renderNodes({ nodes, node_losses: losses, drains }) {
  const rowsByUrl = new Map(losses.map((loss) => [loss.url, { url: loss.url, loss }]));
  for (const drain of drains) {
    rowsByUrl.set(drain.url, { ...rowsByUrl.get(drain.url), url: drain.url, drain });
  }
  for (const node of nodes.toSorted((left, right) => left.url.localeCompare(right.url))) {
    rowsByUrl.set(node.url, { ...rowsByUrl.get(node.url), ...node });
  }
  const formatField = (name) => (row) => (name in row ? formatCount(row[name]) : "");
  renderTable(
    "nodes",
    [...rowsByUrl.values()],
    [
      ["URL", (row) => row.url],
      ["State", (row) => (row.loss || row.state ? createStateBadge(row.loss) : "absent")],
      ["Replicas", describeReplicas],
      ["Zone", (row) => row.zone ?? row.loss?.zone ?? ""],
      ["Shards", formatField("shard_count"), "number"],
      ["Reads/s", formatField("requests_per_s"), "number"],
      ["Watches", formatField("watch_count"), "number"],
    ],
  );
}

function describeReplicas({ state = "", missing_bytes: missingBytes, drain }) {
  if (!drain) return missingBytes ? `${state}, ${formatBytes(missingBytes)} left` : state;
  if (drain.is_complete) return "drained";
  const progress = `draining, ${formatBytes(drain.remaining_bytes)} left`;
  return drain.obstacle ? `${progress}; blocked: ${drain.obstacle}` : progress;
}

function createStateBadge(loss) {
  if (!loss) return createElement("span", { class: "badge connected" }, "connected");
  const recoveredState = loss.replacement_url ? "replaced" : "recovered";
  const state = loss.recovery_time_us ? recoveredState : "lost";
  const time = new Date((loss.recovery_time_us ?? loss.loss_time_us) / 1000).toISOString();
  const attributes = { class: `badge ${state}`, title: formatTime(time) };
  return createElement("span", attributes, `${state} at ${time.slice(11, 19)}`);
}

function createTenantLink({ tenant }) {
  const href = createLink({ page: "data", tenant, prefix: "", key: "", asOf: "" });
  return createElement("a", { href }, tenant);
}

function renderActivity(id, tenants) {
  const formatRate = (name) => (row) => formatCount(Math.ceil(row[name]));
  renderTable(id, tenants, [
    ["Tenant", createTenantLink],
    ["Reads/s", formatRate("reads_per_s"), "number"],
    ["Writes/s", formatRate("writes_per_s"), "number"],
    ["Throttled/s", formatRate("throttled_per_s"), "number"],
    ["CPU cores", (row) => row.cpu_cores.toFixed(2), "number"],
    ["Bytes/s", formatRate("bytes_per_s"), "number"],
  ]);
}

async function loadTenants(signal) {
  const page = await fetchJson("/v1/tenants", { limit: TENANT_ROWS }, signal);
  getElement("tenants-note").textContent = page.next_cursor
    ? `First ${page.tenants.length}; logkv tenant lists all`
    : "Estimated from the index";
  renderTable("tenants", page.tenants, [
    ["Tenant", createTenantLink],
    ["Keys", (summary) => formatCount(summary.key_count), "number"],
    ["Size", (summary) => formatBytes(summary.size_bytes), "number"],
    ["Last txid", formatLastTxid, "number"],
  ]);
}

/** After a loss of usage, only a range is known. */
function formatLastTxid({ last_txid, last_known_txid }) {
  return [last_known_txid ?? [], last_txid].flat().map(formatCount).join(" to ");
}

async function loadUsage(signal) {
  const page = await fetchJson("/v1/usage", { limit: TENANT_ROWS }, signal);
  const limitNote = `. First ${page.tenants.length}; logkv tenant usage lists all`;
  const note = `As of ${formatServerTime()}${page.next_cursor ? limitNote : ""}`;
  getElement("usage-note").textContent = note;
  // A link would open the name's next tenant.
  const describeDeleted = (row) => `${row.tenant} (incarnation ${row.incarnation}, deleted)`;
  renderTable("usage", page.tenants, [
    ["Tenant", (row) => (row.is_deleted ? describeDeleted(row) : createTenantLink(row))],
    ["Writes", (row) => formatCount(row.write_count), "number"],
    ["Written", (row) => formatBytes(row.written_bytes), "number"],
    ["Reads", (row) => formatCount(row.read_count), "number"],
    ["Read", (row) => formatBytes(row.read_bytes), "number"],
    ["Watch events", (row) => formatCount(row.watch_event_count), "number"],
    ["Size", (row) => formatBytes(row.size_bytes), "number"],
  ]);
}

/** A reviver that keeps the digits of an integer above 2^53, which a number would round. */
function keepLargeInteger(_, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && context ? JSON.rawJSON(context.source) : value;
}

/** Extends `events`, which holds the newest ones that were read so far, and shows it. */
async function loadAdminHistory(events, signal) {
  const start = events.length ? { after: events.at(-1).txid } : { after_time: "-24h" };
  let cursor = null;
  do {
    const parameters = { ...start, limit: MAX_PAGE_ROWS, cursor };
    const text = await fetchText("/v1/admin-history", parameters, signal);
    const page = JSON.parse(text, keepLargeInteger);
    events.push(...page.events);
    events.splice(0, events.length - EVENT_ROWS);
    cursor = page.next_cursor;
  } while (cursor);
  const formatValue = (value) => createVisibleText(value ? JSON.stringify(value) : "");
  renderTable("admin-history", events.toReversed(), [
    ["Time", (event) => formatTime(event.time)],
    ["Writer", (event) => event.writer],
    ["Label", (event) => createVisibleText(event.writer_label), "wrapped"],
    ["Action", (event) => event.action],
    ["Tenant", (event) => event.tenant ?? ""],
    ["Target", (event) => createVisibleText(event.target ?? ""), "wrapped"],
    ["Old", (event) => formatValue(event.old), "wrapped"],
    ["New", (event) => formatValue(event.new), "wrapped"],
  ]);
}

function renderSummary(valuesByLabel) {
  const createTile = ([label, value]) =>
    createElement(
      "div",
      { class: "card" },
      createElement("dt", {}, label),
      createElement("dd", {}, value),
    );
  updateChildren(getElement("summary"), Object.entries(valuesByLabel).map(createTile));
}

/** Each of `columns` is a title, a function from a row to its cell, and optionally a class. */
function renderTable(id, rows, columns) {
  const createRow = (tag, getContent) => {
    const createCell = (column) =>
      createElement(tag, { class: column[2] ?? "" }, getContent(column));
    return createElement("tr", {}, ...columns.map(createCell));
  };
  updateChildren(getElement(id), [
    createRow("th", ([title]) => title),
    ...rows.map((row) => createRow("td", ([, getCell]) => getCell(row))),
  ]);
}
