// Limits how many tabs hold a watch. Over HTTP/1.1, all tabs share six connections to a node, and a
// watch occupies one. The visible tabs that were used last get the slots.

const SLOT_COUNT = 4;

const channel = new BroadcastChannel("logkv-watch-slots");
const tabId = Math.random();
/** When each other tab was last used, in milliseconds, or 0 if it is hidden or closed. */
const useTimesByTab = new Map();
let useTime = 0;
let hasSlot = false;

/** The event `watchslotchange` follows each change of the result. */
export function hasWatchSlot() {
  return hasSlot;
}

function setUseTime(time) {
  useTime = time;
  channel.postMessage({ tabId, useTime });
  updateSlot();
}

function recordUse() {
  setUseTime(document.hidden ? 0 : Date.now());
}

function updateSlot() {
  const newerTabCount = [...useTimesByTab.values()].filter((time) => time >= useTime).length;
  const hadSlot = hasSlot;
  hasSlot = useTime > 0 && newerTabCount < SLOT_COUNT;
  if (hasSlot !== hadSlot) dispatchEvent(new Event("watchslotchange"));
}

channel.addEventListener("message", ({ data }) => {
  useTimesByTab.set(data.tabId, data.useTime);
  updateSlot();
});
for (const type of ["focus", "pageshow", "pointerdown"]) addEventListener(type, recordUse);
document.addEventListener("visibilitychange", recordUse);
addEventListener("pagehide", () => setUseTime(0));
recordUse();
