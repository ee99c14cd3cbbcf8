// Raising notifications and taking them back, for a tab or the service worker.
// None has an icon, since fetching one would show the network that an alert had come.

import { change, credit, lastWoken, original, recipient, titleOf } from "./phrases.js";
import { own, personOf, time, words } from "./words.js";

const [CUT_OFF, TOO_OLD, STOPPED, QUESTION, WAKE] = ["cut off", "too old", "stopped", "question", "wake"];
const DEAF = "deaf";
/** A tab that was frozen in its turn holds up another's notification for no longer. */
const TURN_MS = 2000;
export const permission = () => ("Notification" in self ? Notification.permission : "denied");
/** @param {Alert} alert */
export const tagOf = ({ organizer, enrolment, id }) => `alert ${organizer} ${enrolment} ${id}`;
/** Showing and closing happen in the order in which they are asked for. @type {Promise<unknown>} */
let turns = Promise.resolve();

/** @param {string} lock */
const holder = async (lock) => (await navigator.locks.query()).held?.find((it) => it.name === lock)?.clientId;

/** Takes the lock from a tab that was frozen with it. Two tabs must not both do that, so it needs a
 * second lock, which is taken in the same way.
 * @param {string} lock @param {() => unknown} work @returns {Promise<void>} */
async function holding(lock, work) {
  let hasBegun = false;
  const begin = async () => {
    hasBegun = true;
    await Promise.resolve().then(work).catch(reportError);
  };
  /** It is refused at the signal, or robbed later. @param {LockOptions} options */
  const request = (options) => navigator.locks.request(lock, options, begin).catch(() => {});
  while (!hasBegun) {
    const ahead = await holder(lock);
    await request({ signal: AbortSignal.timeout(TURN_MS) });
    if (!hasBegun)
      await holding(`${lock}+`, async () => (await holder(lock)) === ahead && request({ steal: true }));
  }
}

async function ownRegistration() {
  if ("registration" in self) return /** @type {ServiceWorkerRegistration} */ (self.registration);
  const first = await navigator.serviceWorker.ready;
  return (await navigator.serviceWorker.getRegistration()) ?? first;
}

/** Tabs take turns too. If one lists notifications while another raises one, Chrome shows it but forgets
 * it, and it can never be taken back. @param {(registration: ServiceWorkerRegistration) => unknown} work */
async function alone(work) {
  const registration = await ownRegistration();
  await holding("lantern notifications", () => work(registration));
}

/** @param {(registration: ServiceWorkerRegistration) => unknown} work */
function inTurn(work) {
  if (permission() === "granted") turns = turns.then(() => alone(work)).catch(reportError);
  return turns;
}

/** @param {string} title @param {NotificationOptions} options */
const notify = (title, options) => inTurn((it) => it.showNotification(title, { dir: "auto", ...options }));

/** @param {(tag: string, data: unknown) => boolean} isStale */
export const withdraw = (isStale) =>
  inTurn(async (registration) => {
    for (const it of await registration.getNotifications()) if (isStale(it.tag, it.data)) it.close();
  });

/** @param {News} news */
function raiseOne(news) {
  if (news.is === "alert" && !news.alert.corrected_by) {
    const { alert } = news;
    const body = [recipient(alert), credit(alert), original(alert), alert.text].filter(Boolean).join("\n");
    const requireInteraction = alert.urgent && !alert.expired;
    notify(titleOf(alert), { body, tag: tagOf(alert), requireInteraction, data: alert.expired });
  } else if (news.is === "enrolment" && ["removed", "replaced"].includes(news.enrolment.state)) {
    const body = words.ended(own(news.organizer), personOf(news.enrolment));
    notify("Lantern", { body, tag: `enrolment ${news.enrolment.number}`, silent: true });
  } else if (news.is === "enrolment" && ["unconfirmed", "unknown"].includes(news.enrolment.state)) {
    const body = words.inDoubt(own(news.organizer));
    notify(words.notAll, { body, tag: `enrolment ${news.enrolment.number}`, silent: true });
  } else if (news.is === "unreachable") {
    notify(words.notAll, { body: own(news.organizer), tag: `organizer ${news.organizer}`, silent: true });
  } else if (news.is === "computer") {
    const tag = `computer ${news.id}`;
    if (news.offSinceMs === null) return void withdraw((it) => it === tag);
    const body = words.watchedOff(own(news.organizer), time(news.offSinceMs));
    notify(words.computerOff, { body, tag, requireInteraction: true });
  } else if (news.is === "paceQuestion") {
    notify(words.paceQuestion, { body: change(news.pace), tag: QUESTION, requireInteraction: true });
  } else if (news.is === "cutOff") {
    notify(words.cutOff, { body: words.cutOffText, tag: CUT_OFF, silent: true });
  } else if (news.is === "tooOld") {
    notify(words.tooOld, { body: words.tooOldText, tag: TOO_OLD });
  } else if (news.is === "current") {
    withdraw((tag) => tag === CUT_OFF || tag === TOO_OLD);
  }
}

/** Only whoever has the keeper hears news, so nothing is raised twice. Resolves once the browser has it.
 * @param {News[]} news */
export function raise(news) {
  news.forEach(raiseOne);
  return turns;
}

export const tellOfStop = () =>
  notify(words.stopped, { body: words.stoppedText, tag: STOPPED, silent: true });
export const withdrawStop = () => withdraw((tag) => tag === STOPPED);

export const withdrawQuestion = () => withdraw((tag) => tag === QUESTION);

export const tellOfEviction = () => notify(words.evicted, { body: words.evictedText, tag: "evicted" });

/** Takes back the notifications of deleted, corrected and read alerts, and of those that have expired since they
 * rang. Only the tab that raises them does, since another's inbox may be older than they are.
 * @param {Alert[]} standing */
export function withdrawAllBut(standing) {
  const isExpired = new Map(standing.map((it) => [tagOf(it), it.expired]));
  return withdraw((tag, saysExpired) => tag.startsWith("alert ") && isExpired.get(tag) !== !!saysExpired);
}

/** Browsers end the pushes of a worker that shows nothing. @param {number | undefined} checkedMs */
export const tellOfWaking = (checkedMs) =>
  notify(words.waking, { body: lastWoken(checkedMs), tag: WAKE, silent: true });
export const tellOfDeafness = () =>
  notify(words.notAll, {
    body: `${words.wakeEnded} ${words.wakeAgain}`,
    tag: DEAF,
    requireInteraction: true,
  });
export const withdrawDeaf = () => withdraw((tag) => tag === DEAF);

/** The browser drops it at once while notifications are paused. */
export async function isWakingShown() {
  let isShown = false;
  await inTurn(async (it) => {
    isShown = (await it.getNotifications({ tag: WAKE })).length > 0;
  });
  return isShown;
}

export const withdrawWaking = () => withdraw((tag) => tag === WAKE);
