// Turning wake-ups on and off. Until she asks for them, nothing here uses the network.

import { script } from "./connection.js";
import { $, act, choice } from "./dom.js";
import { NAME } from "./name.js";
import { lastWoken } from "./phrases.js";
import { withdrawDeaf, withdrawWaking } from "./ringing.js";
import { hostsOffer, renew, subscribe, USUAL_PERIOD_S } from "./subscribing.js";
import { beginNotes, eraseNotes, note, noted } from "./wake-notes.js";
import { amount, language, words } from "./words.js";

/** Holds the period in seconds, while they are on. */
const PERIOD = `${NAME} wake-ups`;
/** Holds when she turned them on. */
const SINCE = `${PERIOD} since`;
const MISSED_PERIODS = 3;
const TAKE_OVER_MS = 60_000;
/** There every push is a new notification. An iPad calls itself a Mac. */
const isIPhone = /iPhone|iPad|Macintosh/.test(navigator.userAgent) && navigator.maxTouchPoints > 1;
const isPossible = !isIPhone && "PushManager" in window && "Notification" in window;

const periodS = () => Number(localStorage.getItem(PERIOD));
const every = (/** @type {number} */ seconds) => words.wakeEvery(amount(Math.ceil(seconds / 60)));
const subscription = async () =>
  (await navigator.serviceWorker.getRegistration())?.pushManager.getSubscription();

/** Older browsers cannot run a module as a service worker, so only those with wake-ups are given one. */
export const register = (wakes = periodS() > 0) =>
  wakes
    ? navigator.serviceWorker.register(script("wake-worker.js"), { type: "module", updateViaCache: "none" })
    : navigator.serviceWorker.register(script("service-worker.js"));

/** @type {AskHost} */
function askHost(path, body) {
  const worker = new Worker(script("host.js"), { type: "module" });
  worker.postMessage({ path, body });
  return new Promise((resolve) => {
    worker.onmessage = ({ data }) => resolve(data);
    worker.onerror = () => resolve({ status: 0 });
  }).finally(() => worker.terminate());
}

/** A new worker waits until every tab is closed. One of the same release need not. */
async function installWorker() {
  const registration = await register(true).catch(() => Promise.reject(new Error("wakeUnfit")));
  for (const endMs = performance.now() + TAKE_OVER_MS; performance.now() < endMs; ) {
    const { active, waiting, installing, scope } = registration;
    if (active?.scriptURL.endsWith("/wake-worker.js")) return registration;
    if (waiting && !installing) {
      if ((await caches.keys()).filter((it) => it.startsWith(`${scope} `)).length > 1) break;
      waiting.postMessage("take over");
    }
    await new Promise((wake) => setTimeout(wake, 100));
  }
  throw new Error("wakeReopen");
}

async function turnOn() {
  if ((await Notification.requestPermission()) !== "granted") throw new Error("wakeNeedsNotifications");
  const { key, periods } = await hostsOffer(askHost);
  periods.sort((a, b) => Number(b === USUAL_PERIOD_S) - Number(a === USUAL_PERIOD_S));
  const chosen = await choice(words.wakeHowOften, words.wakeCost, periods.map(every));
  if (chosen === undefined) return;
  const { pushManager } = await installWorker();
  await subscribe(pushManager, askHost, key, periods[chosen]);
  localStorage.setItem(PERIOD, String(periods[chosen]));
  localStorage.setItem(SINCE, String(Date.now()));
  [hasEnded, checkedMs] = [false, undefined];
  await beginNotes();
  await Promise.all([noteLanguage(), noteVisit()]);
  withdrawDeaf();
  // A tab that opened meanwhile has asked for the plain worker.
  await register();
}

/** A host that is not reached learns it from the push service. */
export async function turnOff() {
  if (!periodS()) return;
  const made = await subscription();
  const told = made && askHost("wake/unsubscribe", { endpoint: made.endpoint });
  await Promise.allSettled([made?.unsubscribe(), told, eraseNotes()]);
  for (const it of [PERIOD, SINCE]) localStorage.removeItem(it);
  withdrawWaking();
  withdrawDeaf();
}

export const noteLanguage = () => periodS() && note("language", language);

/** @type {number | undefined} */
let checkedMs;
/** The browser may end a subscription by itself. */
let hasEnded = false;

async function look() {
  if (periodS()) [checkedMs, hasEnded] = [await noted("checkedMs"), !(await subscription())];
}

/** Whatever the cause: the host may have a new key, or no longer offer her period. */
const isOverdue = () =>
  Date.now() >
  Math.max(checkedMs ?? 0, Number(localStorage.getItem(SINCE))) + MISSED_PERIODS * periodS() * 1000;

const noteVisit = () => Promise.all([note("periodS", periodS()), note("openedMs", Date.now())]);

/** The host or the push service may have lost it. To say so at every opening would show the host who had just been rung. */
async function keepAlive() {
  if (!periodS()) return;
  await noteVisit();
  const made = await subscription();
  if (made && isOverdue()) await askHost("wake/subscribe", { endpoint: made.endpoint, period_s: periodS() });
  if (made) return;
  const { pushManager } = await navigator.serviceWorker.ready;
  const renewedS = await renew(pushManager, askHost, periodS());
  // She may have turned them off meanwhile.
  if (!periodS()) return void (await subscription())?.unsubscribe();
  localStorage.setItem(PERIOD, String(renewedS));
  withdrawDeaf();
}

/** @param {boolean} hasPhone */
export function show(hasPhone) {
  const isOn = periodS() > 0 && !hasEnded && !isOverdue();
  const stopped = hasEnded ? words.wakeEnded : `${words.wakeOverdue} ${lastWoken(checkedMs)}`;
  const off = periodS() ? stopped : isPossible ? words.wakeIsOff : words.wakeUnfit;
  $("section", "wake").hidden = !hasPhone;
  $("p", "wake-state").textContent = isOn ? `${every(periodS())}. ${lastWoken(checkedMs)}` : off;
  $("button", "wake-on").hidden = isOn || !isPossible;
  $("button", "wake-off").hidden = !periodS();
  $("span", "keep-open").hidden = isOn;
  $("span", "may-close").hidden = !periodS();
  $("span", "may-close").textContent = isOn ? words.mayClose : periodS() ? words.wakeStopped : "";
}

/** @param {() => Promise<void>} change */
const showing = (change) => async () => {
  await change();
  show(true);
  $("h2", "wake-title").focus();
};
act($("button", "wake-on"), showing(turnOn));
act($("button", "wake-off"), showing(turnOff));
look()
  .then(keepAlive)
  .catch(() => {});
setInterval(() => look().catch(() => {}), 2000);
