// The state in the URL fragment, such as `#data?tenant=acme&prefix=users/&key=users/1&asOf=-1h`.

function isFrozenEntry() {
  return history.state?.frozenPageId === performance.timeOrigin;
}

export function parseRoute(fragment) {
  const [, page, query] = /^#?([^?]*)\??(.*)$/s.exec(fragment);
  const parameters = Object.fromEntries(new URLSearchParams(query));
  return { tenant: "", prefix: "", key: "", asOf: "", ...parameters, page: page || "data" };
}

export function getRoute() {
  return { ...parseRoute(location.hash), ...(isFrozenEntry() && { asOf: "" }) };
}

/** Returns the fragment of `route`, by default the current one, with `changes` applied. */
export function createLink(changes, route = getRoute()) {
  const { page, ...parameters } = { ...route, ...changes };
  return `#${page}?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;
}

/** Applies `changes` without adding an entry to the browser's history. */
export function replaceRoute(changes) {
  location.replace(createLink(changes));
}

/**
 * Adds `txid` to the URL of a route without `asOf`, or removes it if it is null. The route stays as
 * it is until the page is loaded again.
 */
export function setFrozenTxid(txid) {
  const link = createLink({ asOf: String(txid ?? "") });
  if (getRoute().asOf || link === location.hash || (txid === null && !isFrozenEntry())) return;
  history.replaceState(txid === null ? null : createFrozenState(txid), "", link);
}

/** Makes a URL that names `txid` stand for the stopped view at that txid, without `asOf`. */
export function adoptFrozenTxid(txid) {
  if (getRoute().asOf === String(txid)) history.replaceState(createFrozenState(txid), "");
}

function createFrozenState(txid) {
  return { frozenPageId: performance.timeOrigin, txid };
}

/** Makes the txid of `setFrozenTxid` the route's `asOf`, unless it is `shownTxid`. */
export function restoreFrozenTxid(shownTxid) {
  if (isFrozenEntry() && history.state.txid !== shownTxid) history.replaceState(null, "");
}
