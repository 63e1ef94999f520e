// The token of this tab.

import { decodeBase64 } from "./format.js";

const TOKEN_ITEM = "logkv-token";

export function getToken() {
  return sessionStorage.getItem(TOKEN_ITEM);
}

export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_ITEM);
  else sessionStorage.setItem(TOKEN_ITEM, token);
}

/** Returns the `tenant` and `prefix` that the token claims, or null if it is not a tenant's JWT. */
export function getTokenScope() {
  try {
    const base64 = getToken().split(".")[1].replaceAll("-", "+").replaceAll("_", "/");
    const { sub: tenant, prefix } = JSON.parse(new TextDecoder().decode(decodeBase64(base64)));
    return tenant.match(/^[a-z0-9-]+$/) && { tenant, prefix };
  } catch {
    return null;
  }
}
