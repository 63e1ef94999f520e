// The state in the URL fragment, such as `#data?tenant=acme&prefix=users/&key=users/1&asOf=-1h`.

function isFrozenEntry() {
  return history.state?.frozenPageId === performance.timeOrigin;
}

export function getRoute() {
  const [, page, query] = /^#?([^?]*)\??(.*)$/s.exec(location.hash);
  const parameters = Object.fromEntries(new URLSearchParams(query));
  if (isFrozenEntry()) delete parameters.asOf;
  return { tenant: "", prefix: "", key: "", asOf: "", ...parameters, page: page || "data" };
}

/** Returns the fragment of the current route with `changes` applied. */
export function createLink(changes) {
  const { page, ...parameters } = { ...getRoute(), ...changes };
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
  const state = txid === null ? null : { frozenPageId: performance.timeOrigin, txid };
  history.replaceState(state, "", link);
}

/** Makes the txid of `setFrozenTxid` the route's `asOf`, unless it is `shownTxid`. */
export function restoreFrozenTxid(shownTxid) {
  if (isFrozenEntry() && history.state.txid !== shownTxid) history.replaceState(null, "");
}
