// What she has written and not yet sent. It lasts as long as this tab, reloads and logins included.
// A new alert, each correction and each change to a scheduled alert have a draft of their own.
// Browsers write a tab's storage to disk, so drafts are sealed with a key that only her login gets.

/** @import {Alert, Draft} from "./api.js" */
import { findAlert, get } from "./api.js";

/**
 * @typedef {object} Written
 * @property {string} key so that trying again after a lost answer cannot send it twice
 * @property {"new" | "correct" | "edit"} purpose
 * @property {Alert} [original]
 * @property {Record<string, string>} values of the form's controls, by name
 * @property {string} [person] how the chosen person is listed
 * @property {Draft} [tried] what was posted, until the answer comes
 * @property {string} [triedValues] the values that it was made from
 */

const NEW = "new";
const NONCE_BYTES = 12;

/** @type {{active: string, all: Record<string, Written>}} */
let state = { active: NEW, all: {} };
/** @type {CryptoKey | undefined} */
let key;
/** Where this login's drafts are stored. */
let place = "";
let saved = Promise.resolve();
/** Drafts that the agent would not take. It keeps no record of them, so they last no longer than this page.
 * @type {{written: Written, text: string, reason: string, ms: number}[]} */
export let refusals = [];

export const newKey = () => `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;

/** Once, after the first login. A browser offers no encryption to an address other than this computer's. */
export async function load() {
  if (key || !isSecureContext) return;
  const secret = Uint8Array.from(await get("draft-key"));
  key = await crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt", "decrypt"]);
  place = `lantern-drafts-${new Uint32Array(await crypto.subtle.digest("SHA-256", secret))[0]}`;
  const sealed = Uint8Array.from(JSON.parse(sessionStorage.getItem(place) ?? "[]"));
  const cipher = { name: "AES-GCM", iv: sealed.slice(0, NONCE_BYTES) };
  const opened = await crypto.subtle.decrypt(cipher, key, sealed.slice(NONCE_BYTES)).catch(() => null);
  if (opened) state = JSON.parse(new TextDecoder().decode(opened));
}

export function save() {
  const seal = async () => {
    if (!key) return;
    const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
    const text = new TextEncoder().encode(JSON.stringify(state));
    const sealed = new Uint8Array(await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, text));
    sessionStorage.setItem(place, JSON.stringify([...iv, ...sealed]));
  };
  saved = saved.then(seal, seal);
  return saved;
}

export function active() {
  state.all[state.active] ??= { key: newKey(), purpose: "new", values: {} };
  return state.all[state.active];
}

/** Turns to the draft about `original`, which begins with `values` unless it was begun before.
 * @param {"correct" | "edit"} purpose @param {Alert} original @param {Record<string, string>} values */
export function turnTo(purpose, original, values) {
  state.active = `${purpose} ${original.alert}`;
  const begun = state.all[state.active];
  if (!begun || !isWritten(begun)) state.all[state.active] = { key: newKey(), purpose, original, values };
  save();
}

export function turnToNew() {
  state.active = NEW;
  save();
}

/** @param {Written} written */
export function discard(written) {
  for (const [name, it] of Object.entries(state.all)) if (it === written) delete state.all[name];
  if (!state.all[state.active]) state.active = NEW;
  forgetRefusals((it) => it.written === written);
  return save();
}

/** @param {(refusal: typeof refusals[number]) => boolean} test */
export function forgetRefusals(test) {
  refusals = refusals.filter((it) => !test(it));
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
