// What she has written and not yet sent. It lasts as long as this tab, reloads and logins included.
// A new alert, each correction and each change to a scheduled alert have a draft of their own.
// Browsers write a tab's storage to disk, so drafts are sealed with a key that only her login gets.

/** @import {Alert, Draft} from "./api.js" */
import { findAlert, get } from "./api.js";

/**
 * @typedef {object} Written
 * @property {string} [key] so that trying again after a lost answer cannot send it twice. It is made at the
 *   first try, since a copy of the tab may go on to another alert
 * @property {"new" | "correct" | "edit"} purpose
 * @property {Alert} [original]
 * @property {Alert} [seen] the original's last correction when she began, if it had any
 * @property {string} [mix] the original's mix as the form had it when she began
 * @property {number} [wasFor] how many that mix was for, once it has been put back in the form
 * @property {Record<string, string>} values of the form's controls, by name
 * @property {string} [person] how the chosen person is listed
 * @property {Draft} [tried] what was posted, until the answer comes
 * @property {string} [triedValues] the values that it was made from
 */

const NEW = "new";
const NONCE_BYTES = 12;

/** Where the keys of tries are stored if their drafts cannot be. They say nothing of the alerts. */
const BARE_KEYS = "lantern-tries";

/** A draft that the agent would not take, and keeps no record of.
 * @typedef {{draft: string, text: string, reason: string, ms: number}} Refusal */
/** @type {{active: string, all: Record<string, Written>, refusals: Refusal[]}} */
let state = { active: NEW, all: {}, refusals: [] };
/** Those of tries from before a reload, by draft. @type {Record<string, string>} */
let bareKeys = {};
/** @type {CryptoKey | undefined} */
let key;
/** Where this login's drafts are stored. */
let place = "";
let saved = Promise.resolve();

export const refusals = () => state.refusals;

/** @param {Written} written */
const nameOf = (written) => Object.keys(state.all).find((name) => state.all[name] === written) ?? "";

/** The idempotency key for a try. @param {Written} written */
export function keyOf(written) {
  written.key ??=
    bareKeys[nameOf(written)] ?? `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;
  if (!key) bareKeys[nameOf(written)] = written.key;
  return written.key;
}

/** Its next try is of another alert. @param {Written} written */
export function forgetTry(written) {
  delete bareKeys[nameOf(written)];
  [written.key, written.tried] = [undefined, undefined];
  return save();
}

/** @param {Written} written @param {string} text @param {string} reason */
export function noteRefusal(written, text, reason) {
  state.refusals.unshift({ draft: nameOf(written), text, reason, ms: Date.now() });
  return save();
}

/** Once, after the first login. A browser offers no encryption to an address other than this computer's. */
export async function load() {
  bareKeys = JSON.parse(sessionStorage.getItem(BARE_KEYS) ?? "{}");
  if (key || !isSecureContext) return;
  const secret = Uint8Array.from(await get("draft-key"));
  key = await crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt", "decrypt"]);
  place = `lantern-drafts-${new Uint32Array(await crypto.subtle.digest("SHA-256", secret))[0]}`;
  const sealed = Uint8Array.from(JSON.parse(sessionStorage.getItem(place) ?? "[]"));
  const cipher = { name: "AES-GCM", iv: sealed.slice(0, NONCE_BYTES) };
  const opened = await crypto.subtle.decrypt(cipher, key, sealed.slice(NONCE_BYTES)).catch(() => null);
  if (opened) state = { ...state, ...JSON.parse(new TextDecoder().decode(opened)) };
}

export function save() {
  const seal = async () => {
    if (!key) return sessionStorage.setItem(BARE_KEYS, JSON.stringify(bareKeys));
    const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
    const text = new TextEncoder().encode(JSON.stringify(state));
    const sealed = new Uint8Array(await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, text));
    sessionStorage.setItem(place, JSON.stringify([...iv, ...sealed]));
  };
  saved = saved.then(seal, seal);
  return saved;
}

export function active() {
  state.all[state.active] ??= { purpose: "new", values: {} };
  return state.all[state.active];
}

/** Turns to the draft about `original`, which begins with `values` unless it was begun before.
 * @param {"correct" | "edit"} purpose @param {{original: Alert, seen?: Alert, mix?: string}} about
 * @param {Record<string, string>} values */
export function turnTo(purpose, about, values) {
  state.active = `${purpose} ${about.original.alert}`;
  const begun = state.all[state.active];
  if (!begun || !isWritten(begun)) state.all[state.active] = { purpose, ...about, values };
  save();
}

/** Makes a change to an alert that is no longer scheduled into a correction of it, or else into a new alert.
 * @param {Written} written @param {Alert | undefined} original */
export function repurpose(written, original) {
  const name = original ? `correct ${original.alert}` : NEW;
  // What she saw stays, so that she is asked about whatever has changed since.
  const seen = original && (written.seen ?? written.original);
  Object.assign(written, { purpose: original ? "correct" : "new", original, seen });
  if (!(name in state.all && isWritten(state.all[name]))) {
    delete state.all[nameOf(written)];
    [state.all[name], state.active] = [written, name];
  }
  return forgetTry(written);
}

export function turnToNew() {
  state.active = NEW;
  save();
}

/** @param {Written} written */
export function discard(written) {
  const name = nameOf(written);
  delete state.all[name];
  delete bareKeys[name];
  if (!state.all[state.active]) state.active = NEW;
  forgetRefusals((it) => it.draft === name);
  return save();
}

/** @param {(refusal: Refusal) => boolean} test */
export function forgetRefusals(test) {
  if (!state.refusals.some(test)) return;
  state.refusals = state.refusals.filter((it) => !test(it));
  save();
}

/** Whether it has words of her own, or a try whose answer was lost. @param {Written} written */
const isWritten = ({ values, original, tried }) =>
  Boolean(
    tried ||
      (values.text?.trim() && values.text !== original?.text) ||
      (values.texts && values.texts !== JSON.stringify(original?.texts)),
  );

export const unsent = () => Object.values(state.all).filter(isWritten);

export const canBeKept = () => key !== undefined;

/** Discards the drafts about alerts that have been erased, by anyone, since they hold those texts.
 * Returns whether the active draft was one. */
export async function discardErased() {
  let wasActive = false;
  for (const written of Object.values(state.all)) {
    if (!written.original || (await findAlert(written.original.alert))) continue;
    wasActive ||= written === active();
    discard(written);
  }
  return wasActive;
}
