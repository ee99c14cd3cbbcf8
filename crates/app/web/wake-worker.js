// The service worker while wake-ups are on. At each push it reads, hangs up, and only then decrypts and rings.

import "./service-worker.js";
import { steadyMs } from "./clocks.js";
import { initSync } from "./core.js";
import { requestOfHost } from "./host-request.js";
import { BEAT_MS, NAME, PATIENCE_S } from "./name.js";
import { Reading } from "./reading.js";
import * as ringing from "./ringing.js";
import { Run } from "./run.js";
import { Storage } from "./storage.js";
import { renew } from "./subscribing.js";
import { note, noted } from "./wake-notes.js";
import { language, setLanguage } from "./words.js";

/** From the push, when it hangs up at the latest, and when it ends. Firefox allows about 60 s. */
const [READ_MS, LIMIT_MS] = [20_000, 45_000];
/** It dials a whole number of these after the push, which hides how long her inbox took to load. */
const DIAL_STEP_MS = 1000;
/** A turn ends a whole number of these after it hung up. Else a second push could time how long it rang. */
const END_STEP_MS = 5000;
/** From asking for a notification until it looks whether that shows, and the most that a renewal may take. */
const [SHOWN_MS, RENEW_MS] = [500, 10_000];
const DAY_MS = 86_400_000;

const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
/** @param {number} ms */
const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
/** @param {AbortSignal} signal */
const aborted = (signal) =>
  new Promise((resolve) => (signal.aborted ? resolve(0) : signal.addEventListener("abort", resolve)));

/** When this turn hung up, if it has. @type {number | undefined} */
let hungUpMs;
/** @type {WebAssembly.Module | undefined} */
let compiled;

/** The core of this worker's own release, and never from the network. */
async function loadCore() {
  if (compiled) return compiled;
  const file = await worker.keptFile("core_bg.wasm");
  if (!file) throw new Error("the browser has erased the app's files");
  const module = await WebAssembly.compile(await file.arrayBuffer());
  initSync({ module });
  compiled = module;
  return module;
}

/** Every run tells of these anew, but she need not hear them at every wake-up. @param {News} news */
function warningOf(news) {
  if (news.is === "paceQuestion") return `${news.is} ${news.pace.from_ms} ${news.pace.has_begun}`;
  if (["cutOff", "tooOld", "computer", "unreachable"].includes(news.is)) return JSON.stringify(news);
}

/** It has no reader to tell and no courier, so nothing that it finds can reach the network. */
class WokenRun extends Run {
  /** @type {(message: ToOwnTab) => void} */
  tellOwn = (message) => this.said.push(message);
  /** @type {ToOwnTab[]} */
  said = [];

  /** Returns whether it got all that there was. @param {Uint8Array} start @param {AbortSignal} signal */
  async read(start, signal) {
    /** @type {Parcel[]} */
    const parcels = [];
    const level = new AbortController();
    const reading = new Reading((it) => parcels.push(it) && reading.isLevel && level.abort());
    try {
      if (!signal.aborted) reading.beginRun(start);
      await Promise.race([aborted(level.signal), aborted(signal)]);
    } finally {
      reading.hangUp();
      hungUpMs = steadyMs();
    }
    for (const { reports, madeMs, bytes } of parcels) {
      this.count(bytes);
      this.keeper.give(reports, madeMs);
    }
    return level.signal.aborted;
  }

  /** @param {boolean} isLevel @param {AbortSignal} signal */
  async ring(isLevel, signal) {
    const [before, now] = [(await noted("warned")) ?? [], /** @type {string[]} */ ([])];
    /** @param {News} news */
    const isFresh = (news) => {
      // Reports that have waited look like a stall.
      if (news.is === "cutOff" && isLevel) return false;
      const warning = warningOf(news);
      return !warning || (now.push(warning) && !before.includes(warning));
    };
    do {
      await this.step(!this.keeper.isBehind);
      for (const it of this.said.splice(0)) {
        if (signal.aborted) return;
        if (it.is === "standing") await ringing.withdrawAllBut(it.alerts);
        if (it.is === "news") await ringing.raise(it.news.filter(isFresh)).then(() => this.noteRaised());
      }
      // A step need not wait for anything, and the limit is a timer.
      await sleep(0);
      if (signal.aborted) return;
    } while (this.keeper.isBehind);
    const phone = JSON.parse(this.keeper.phone() ?? "null");
    this.keeper.endRun();
    await this.store();
    await note("warned", isLevel ? now : [...new Set([...before, ...now])]);
    await noteChecked(phone);
  }
}

/** @param {Phone | null} phone */
const noteChecked = (phone) => phone?.status.as_of_ms && note("checkedMs", phone.status.as_of_ms);

/** With the lock. `wanted` is for a tab that waits for it, and `over` for when nothing more may be done.
 * @param {number} pushedMs @param {AbortSignal} wanted @param {AbortSignal} over */
async function check(pushedMs, wanted, over) {
  const module = await loadCore();
  const storage = new Storage(NAME, () => storage.close());
  const run = new WokenRun(storage, module);
  try {
    await run.load();
    if (run.unusable) throw new Error(run.unusable);
    const start = run.keeper.newRun();
    if (!start) {
      // Her own erasing takes the notes too.
      if (await noted("language")) await ringing.tellOfEviction();
      await (await worker.registration.pushManager.getSubscription())?.unsubscribe();
      return await ringing.withdrawWaking();
    }
    await sleep(DIAL_STEP_MS - ((steadyMs() - pushedMs) % DIAL_STEP_MS));
    const leftMs = Math.floor(pushedMs + READ_MS - steadyMs());
    if (leftMs <= 0) return;
    const isLevel = await run.read(start, AbortSignal.any([wanted, over, AbortSignal.timeout(leftMs)]));
    // The tab reads the same again, and so need not wait for as long as decrypting takes.
    if (wanted.aborted || over.aborted) return;
    await run.ring(isLevel, over);
    await ringing.withdrawStop();
  } finally {
    storage.close();
    run.keeper.free();
  }
}

/** Leaves the reading to a tab that has the keeper, unless that is frozen.
 * @param {number} pushedMs @param {AbortSignal} limit */
async function checkUnlessOpen(pushedMs, limit) {
  const [tabs, from] = [new BroadcastChannel(NAME), crypto.randomUUID()];
  const [waiting, wanted, robbed] = [new AbortController(), new AbortController(), new AbortController()];
  const over = AbortSignal.any([limit, robbed.signal]);
  let [isHeard, hasLock] = [false, false];
  /** @type {Phone | null} */
  let shown = null;
  tabs.onmessage = ({ data }) => {
    // A tab asks to be shown all when it opens, and when it hears a new keeper.
    if (hasLock) return data.command && wanted.abort();
    isHeard ||= Boolean(data.from);
    if (data.is !== "view") return;
    shown = data.view.phone;
    waiting.abort();
  };
  const beat = setInterval(() => hasLock && tabs.postMessage({ is: "alive", from }), BEAT_MS);
  const patience = setTimeout(() => waiting.abort(), PATIENCE_S * 1000);
  async function work() {
    hasLock = true;
    const checked = check(pushedMs, wanted.signal, over).catch((error) => {
      reportError(error);
      return over.aborted || ringing.tellOfStop();
    });
    await Promise.race([checked, aborted(over)]);
  }
  /** @param {LockOptions} options */
  const request = (options) =>
    navigator.locks.request(NAME, options, work).catch(() => hasLock && robbed.abort());
  try {
    await request({ signal: waiting.signal });
    if (!hasLock && !isHeard) await request({ steal: true });
    await noteChecked(shown);
  } finally {
    clearInterval(beat);
    clearTimeout(patience);
    tabs.close();
  }
}

/** It ends before any decrypting begins, so the time of its requests shows no alert. */
async function subscribeAgain() {
  // Her own turning off takes the notes.
  if (!(await noted("language"))) return;
  const [{ pushManager }, limit] = [worker.registration, AbortSignal.timeout(RENEW_MS)];
  const renewed = renew(
    pushManager,
    (path, body) => requestOfHost(path, body, limit),
    await noted("periodS"),
  );
  const hasFailed = await Promise.race([renewed.then(() => false), aborted(limit).then(() => true)]).catch(
    () => true,
  );
  if (!hasFailed) return ringing.withdrawDeaf();
  // One that is still there may have pushes left, and each tries again. She is told all the same.
  await ringing.tellOfDeafness();
}

/** Firefox ends a subscription after 16 pushes that show nothing. A new one gets fewer with each day since her last visit. */
async function renewIfUnseen() {
  await sleep(SHOWN_MS);
  if (await ringing.isWakingShown()) return;
  const unseen = ((await noted("unseen")) ?? 0) + 1;
  const days = Math.abs(Date.now() - ((await noted("openedMs")) ?? 0)) / DAY_MS;
  await note("unseen", unseen);
  if (unseen >= Math.floor(8 / (1 + 2 * days))) await subscribeAgain();
}

/** Pushes take turns. @type {Promise<unknown>} */
let turns = Promise.resolve();

/** Browsers tell the push service of a handler that fails or overruns, so this does neither. */
function onPush() {
  const [pushedMs, limit] = [steadyMs(), AbortSignal.timeout(LIMIT_MS)];
  const before = turns;
  async function wake() {
    setLanguage((await noted("language")) ?? language);
    await ringing.tellOfWaking(await noted("checkedMs"));
    await before;
    hungUpMs = undefined;
    await renewIfUnseen().catch(reportError);
    if (steadyMs() < pushedMs + READ_MS) await checkUnlessOpen(pushedMs, limit).catch(reportError);
    if (hungUpMs !== undefined) await sleep(END_STEP_MS - ((steadyMs() - hungUpMs) % END_STEP_MS));
  }
  turns = Promise.race([wake().catch(reportError), aborted(limit)]);
  return turns;
}

/** The browser or its push service has ended the subscription. */
function onChange() {
  turns = turns
    .then(async () => {
      setLanguage((await noted("language")) ?? language);
      await subscribeAgain();
    })
    .catch(reportError);
  return turns;
}

worker.addEventListener("pushsubscriptionchange", (event) => event.waitUntil(onChange()));
worker.addEventListener("push", (event) => event.waitUntil(onPush()));
worker.addEventListener("message", ({ data }) => data === "take over" && worker.skipWaiting());
