// What she has written and not yet sent. It lasts as long as this tab, reloads and logins included.
// Each new alert, correction and change to a scheduled alert has a draft of its own.
// Browsers write a tab's storage to disk, so drafts are sealed with a key that only her login gets.

/** @import {Alert, Draft} from "./api.js" */
import { findAlert, get } from "./api.js";
import { excerpt, make } from "./dom.js";
import { differing } from "./merge.js";
import { chosen, content, keepsAudience } from "./send-values.js";
import { labelled } from "./texts.js";

/**
 * @typedef {object} Written
 * @property {string} [key] so that trying again after a lost answer cannot send it twice. It is made at the
 *   first try, since a copy of the tab may go on to another alert
 * @property {"new" | "correct" | "edit"} purpose
 * @property {Alert} [original]
 * @property {Alert} [seen] the newest version of it that she has been shown
 * @property {string} [mix] the original's audience, as the form's box for several would hold it
 * @property {Record<string, string>} [begun] the values that she began from
 * @property {boolean} [ownAudience] it is a correction for people of her own choosing
 * @property {string} [caution] why it is no longer the kind of draft that she began
 * @property {number} [wasFor] how many it was for when she began, unless she has chosen others since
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

/** Whether an earlier try has had one. @param {Written} written */
export const hasKey = (written) => (written.key ?? bareKeys[nameOf(written)]) !== undefined;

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
  [key, place] = await fetchKey();
  const sealed = Uint8Array.from(JSON.parse(sessionStorage.getItem(place) ?? "[]"));
  const cipher = { name: "AES-GCM", iv: sealed.slice(0, NONCE_BYTES) };
  const opened = await crypto.subtle.decrypt(cipher, key, sealed.slice(NONCE_BYTES)).catch(() => null);
  if (opened) state = { ...state, ...JSON.parse(new TextDecoder().decode(opened)) };
}

/** @returns {Promise<[CryptoKey, string]>} */
async function fetchKey() {
  const secret = Uint8Array.from(await get("draft-key"));
  return [
    await crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt", "decrypt"]),
    `lantern-drafts-${new Uint32Array(await crypto.subtle.digest("SHA-256", secret))[0]}`,
  ];
}

let isFollowing = false;

/** The key changes with the store's, as when a deputy comes or goes, and a reload would find only the new one. */
export async function followKey() {
  if (!key || isFollowing) return;
  isFollowing = true;
  const [old, fetched] = [place, await fetchKey().finally(() => (isFollowing = false))];
  if (fetched[1] === old) return;
  [key, place] = fetched;
  await save();
  sessionStorage.removeItem(old);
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

/** Makes it the draft in the form. Others stay, if they have anything of hers. @param {Written} written */
export function turnTo(written) {
  for (const [name, it] of Object.entries(state.all))
    if (it !== written && !isWritten(it)) delete state.all[name];
  state.active = nameOf(written) || freeName(written);
  state.all[state.active] = written;
  save();
}

/** The same after a reload, so that a try's bare key is found again. @param {Written} written */
function freeName({ purpose, original }) {
  let name = original ? `${purpose} ${original.alert}` : NEW;
  while (name in state.all) name += "+";
  return name;
}

/** Makes a change to an alert that is no longer scheduled into a correction of it, or else into a new alert.
 * @param {Written} written @param {Alert | undefined} original */
export function repurpose(written, original) {
  // What she saw stays, so that she is asked about whatever has changed since.
  const seen = original && (written.seen ?? written.original);
  forgetTry(written);
  delete state.all[nameOf(written)];
  turnTo(Object.assign(written, { purpose: original ? "correct" : "new", original, seen }));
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

/** Whether it has anything of her own, or a try whose answer was lost. @param {Written} written */
function isWritten(written) {
  const { values, original, begun, tried } = written;
  if (tried) return true;
  if (original && begun)
    return differing(content(begun), content(values)).length > 0 || !keepsAudience(written);
  return Boolean(values.text?.trim() || values.texts || (values.to === "mix" && chosen(values).length > 0));
}

/** @param {Written} written */
export function title({ purpose, values: { text } }) {
  const what = { new: "A new alert", correct: "A correction", edit: "A change to a scheduled alert" }[
    purpose
  ];
  return text?.trim() ? `${what}: ${excerpt(text)}` : `${what}, with no message yet`;
}

/** Its title, and any texts that are not whole in that. @param {Written} written */
export function whole(written) {
  const { text = "", texts } = written.values;
  const rest = labelled({ text, texts: JSON.parse(texts || "null") }).filter(
    (it) => !title(written).includes(it.text),
  );
  return [
    title(written),
    ...rest.map((it) => make("p", { className: "bubble message", dir: "auto" }, it.text)),
  ];
}

export const unsent = () => Object.values(state.all).filter(isWritten);

/** False once it has been discarded. @param {Written} written */
export const has = (written) => Object.values(state.all).includes(written);

export const canBeKept = () => key !== undefined;

/** Discards the drafts about alerts that have been erased, by anyone, since they hold those texts.
 * Returns whether there were any. */
export async function discardErased() {
  let hasDiscarded = false;
  for (const written of Object.values(state.all)) {
    const quoted = new Set([written.original, written.seen].flatMap((it) => it?.alert ?? []));
    if ((await Promise.all([...quoted].map(findAlert))).every(Boolean)) continue;
    hasDiscarded = true;
    discard(written);
  }
  return hasDiscarded;
}
