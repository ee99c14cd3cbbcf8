// Subscribing to the host's pushes, for a tab or the service worker. Failures are named as in the words.

import { note } from "./wake-notes.js";

export const USUAL_PERIOD_S = 300;

/** @param {AskHost} askHost */
export async function hostsOffer(askHost) {
  const { status, value } = await askHost("wake");
  if (status === 0 || status >= 500) throw new Error("wakeUnanswered");
  if (!value?.key || !value.periods_s?.length) throw new Error("wakeNotOffered");
  return { key: value.key, periods: value.periods_s };
}

/** In the place of any earlier subscription, which may be for another key.
 * @param {PushManager} pushManager @param {AskHost} askHost @param {string} key @param {number} periodS */
export async function subscribe(pushManager, askHost, key, periodS) {
  const earlier = await pushManager.getSubscription();
  // It would count against her network's limit.
  if (earlier)
    await Promise.all([earlier.unsubscribe(), askHost("wake/unsubscribe", { endpoint: earlier.endpoint })]);
  const made = await pushManager
    .subscribe({ userVisibleOnly: true, applicationServerKey: key })
    .catch(() => Promise.reject(new Error("wakeUnfit")));
  const { status } = await askHost("wake/subscribe", { endpoint: made.endpoint, period_s: periodS });
  if (status !== 204) {
    await made.unsubscribe();
    throw new Error(status === 403 ? "wakeUnlisted" : "wakeUnanswered");
  }
  await note("unseen", 0);
}

/** With the host's present key, and the nearest period that it still offers. Returns that period.
 * @param {PushManager} pushManager @param {AskHost} askHost */
export async function renew(pushManager, askHost, periodS = USUAL_PERIOD_S) {
  const { key, periods } = await hostsOffer(askHost);
  const [nearest] = periods.toSorted((a, b) => Math.abs(a - periodS) - Math.abs(b - periodS));
  await subscribe(pushManager, askHost, key, nearest);
  return nearest;
}
