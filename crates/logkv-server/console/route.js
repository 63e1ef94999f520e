// The state in the URL fragment, such as `#data?tenant=acme&prefix=users/&key=users/1&asOf=-1h`.

export function getRoute() {
  const [, page, query] = /^#?([^?]*)\??(.*)$/s.exec(location.hash);
  const parameters = Object.fromEntries(new URLSearchParams(query));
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
