// A tab's part in notifications: her permission, and the worker that raises them.

import { $, act, announce } from "./dom.js";
import { titleOf } from "./phrases.js";
import { permission, tagOf, withdraw } from "./ringing.js";
import { askToPersist } from "./settings.js";
import { words } from "./words.js";

export * from "./ringing.js";

/** How often the browser is asked whether it still has the worker, and how often a missing one is fetched. */
const [LOOK_MS, REGISTER_MS] = [2000, 60_000];
/** A browser that has not checked the worker for a day does so when she touches a notification, which
 * would show the network that she had one. So a timer checks it first. */
const UPDATE_MS = 12 * 3_600_000;

/** A phone raises notifications only through the service worker. */
let hasWorker = false;
navigator.serviceWorker?.ready.then(() => {
  hasWorker = true;
});

/** A cleaner can remove the worker of an open app. Only a timer brings it back, since fetching it when a
 * notification fails would show the network that an alert had come. @param {() => Promise<unknown>} register */
export function keepWorker(register) {
  const look = async () => {
    hasWorker = Boolean((await navigator.serviceWorker.getRegistration())?.active);
  };
  let updatedMs = 0;
  const update = async () => {
    if (Math.abs(Date.now() - updatedMs) < UPDATE_MS) return;
    await (await navigator.serviceWorker.getRegistration())?.update();
    updatedMs = Date.now();
  };
  register().then(() => update().catch(() => {}), reportError);
  setInterval(() => look().catch(() => {}), LOOK_MS);
  setInterval(() => (hasWorker ? update().catch(() => {}) : register().catch(reportError)), REGISTER_MS);
}

/** Resolves once they are gone. */
export function withdrawAll() {
  const gone = withdraw(() => true);
  return hasWorker ? gone : undefined;
}

/** @type {Set<string> | undefined} */
let known;

/** Tells a screen reader of new alerts. @param {Alert[]} inbox */
export function announceNew(inbox) {
  const fresh = inbox.filter((it) => known?.has(tagOf(it)) === false);
  if (fresh.length > 0) announce(words.newAlerts(fresh.map(titleOf).join("; ")));
  known = new Set(inbox.map(tagOf));
}

/** @param {boolean} hasPhone */
export function showPermission(hasPhone) {
  const advice = { default: words.permitText, denied: words.denied, granted: words.noWorker };
  $("section", "permission").hidden = !hasPhone || (permission() === "granted" && hasWorker);
  $("p", "permission-text").textContent = advice[permission()];
  $("button", "permit").hidden = permission() !== "default";
}

act($("button", "permit"), async () => {
  await Notification.requestPermission();
  showPermission(true);
  $("h2", "inbox-title").focus();
  // Some browsers keep the storage of a site that may notify.
  askToPersist();
});
