// Signs in, and shows the page that the route names.

import { hideClusterPage, showClusterPage } from "./cluster-page.js";
import { hideDataPage, showDataPage } from "./data-page.js";
import { getElement, showError } from "./dom.js";
import { monitorNode, monitorToken } from "./http.js";
import { createLink, getRoute } from "./route.js";
import { getToken, setToken } from "./token.js";

/** Holds the refusal of a token while the page loads again. */
const ERROR_ITEM = "logkv-sign-in-error";
const PAGES = {
  data: { showPage: showDataPage, hidePage: hideDataPage },
  cluster: { showPage: showClusterPage, hidePage: hideClusterPage },
};

function renderRoute() {
  const route = getRoute();
  const isSignedIn = getToken() !== null;
  const currentName = isSignedIn && (Object.hasOwn(PAGES, route.page) ? route.page : "data");
  getElement("navigation").hidden = !isSignedIn;
  getElement("sign-in-page").hidden = isSignedIn;
  if (!isSignedIn) getElement("token").focus();
  for (const [name, { showPage, hidePage }] of Object.entries(PAGES)) {
    const isCurrent = name === currentName;
    getElement(`${name}-page`).hidden = !isCurrent;
    getElement(`${name}-link`).href = createLink({ page: name });
    getElement(`${name}-link`).ariaCurrent = isCurrent ? "page" : null;
    if (isCurrent) showPage(route);
    else hidePage();
  }
}

function changeToken(token, error) {
  setToken(token);
  showError("sign-in-error", error);
  renderRoute();
}

getElement("sign-in-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  event.target.reset();
  if (/^[ -~]+$/.test(token)) changeToken(token, null);
  else changeToken(null, new Error("The token is empty or is not printable ASCII."));
});

getElement("sign-out").addEventListener("click", () => {
  setToken(null);
  // Loading the page again discards the data that the token could read.
  location.replace("/");
});

addEventListener("unauthenticated", (event) => {
  if (getToken() === null) return;
  setToken(null);
  // The next token must not see what this one could read.
  sessionStorage.setItem(ERROR_ITEM, event.detail.message);
  location.reload();
});

const signInError = sessionStorage.getItem(ERROR_ITEM);
sessionStorage.removeItem(ERROR_ITEM);
showError("sign-in-error", signInError && new Error(signInError));
addEventListener("hashchange", renderRoute);
renderRoute();
monitorNode();
monitorToken();
