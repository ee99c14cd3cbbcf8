// The versions of an alert: which is the newest, and how they differ.

/** @import {Alert, Audience, Draft} from "./api.js" */
import { findAlert } from "./api.js";
import { audienceOf, choicesOf, hasSameAudience, inWords, subject } from "./audience.js";
import { comparison } from "./decide.js";
import { isolated, make, number, own } from "./dom.js";
import { differing, parts } from "./merge.js";
import { labelled } from "./texts.js";
import { time } from "./time.js";

/** Lines of an audience that every version has are folded if they are more than this. */
const UNFOLDED_LINES = 6;

/** @param {Alert} alert @param {string | null} id of a version of it */
const version = async (alert, id) => (id && id !== alert.alert && (await findAlert(id))) || alert;

/** The last of its corrections that was not given up unsent, or else itself. @param {Alert} alert */
export const lastWord = (alert) => version(alert, alert.last_word);

/** The last word for the same people. There is none if a version for others took its place. @param {Alert} alert */
export const toCorrect = async (alert) => (alert.to_correct ? version(alert, alert.to_correct) : undefined);

/** The newest version in its series, whomever that is for. @param {Alert} alert */
export const newest = (alert) => version(alert, alert.latest);

/** The same, unless that has been edited since `alert` was read, so that she cannot have seen it.
 * @param {Alert} alert */
export async function newestSeen(alert) {
  const last = await newest(alert);
  return last.alert === alert.latest ? last : alert;
}

/** @param {Alert} seen @param {Alert} now */
const isCorrected = (seen, now) => now.corrects !== null && now.corrects !== seen.corrects;

/** @param {Alert} seen @param {Alert} now */
export function whoChanged(seen, now) {
  if (seen.corrects === now.alert)
    return "The correction that you began from was given up. Phones have the earlier text.";
  const by = now.sent_by ? ` by ${isolated(now.sent_by)}` : "";
  return `It has been ${isCorrected(seen, now) ? "corrected" : "changed"}${by}.`;
}

/** All that she can set but the audience, in words. @param {Draft} draft @param {boolean} hasTexts */
function described(draft, hasTexts) {
  const { send_ms, corrects, expires_ms, kind, urgent, merge, pass_on } = draft;
  return parts([
    ...labelled(draft).map((it) => [hasTexts ? `Text · ${it.whom}` : "Text", it.text]),
    ["Time", send_ms === null ? (corrects ? "In its place" : "Now") : time(send_ms)],
    ["Stops mattering", expires_ms === null ? "Never" : time(expires_ms)],
    ["About", kind],
    ["Urgent", urgent ? "Yes" : "No"],
    ["To pass on", pass_on ? "Yes" : "No"],
    ["Personal details", merge ? "Filled in" : "Not filled in"],
  ]);
}

/** A cell for each audience, with what tells it from the others first. None if they are alike.
 * @param {(Audience | string)[]} audiences a string is shown as it is, but for "everyone" */
async function audienceCells(audiences) {
  /** @param {Audience | string} to */
  const lines = async (to) => {
    if (typeof to === "string" && to !== "everyone") return parts([[to, to]]);
    const choices = await choicesOf(to);
    if (!choices) return parts([["earlier", "those who got the earlier version"]]);
    return parts(choices.map((it) => [it.role + subject(it), inWords(it)]));
  };
  const all = await Promise.all(audiences.map(lines));
  const apart = new Set(differing(...all));
  if (apart.size === 0) return [];
  return all.map((audience) => {
    const [telling, alike] = [true, false].map((isApart) =>
      [...audience].flatMap(([key, line]) => (apart.has(key) === isApart ? line : [])),
    );
    const summary = make("summary", {}, `${number(alike.length)} more, the same in each`);
    const rest = alike.join("\n");
    return make(
      "div",
      {},
      make("div", {}, make("mark", {}, telling.join("\n"))),
      alike.length > UNFOLDED_LINES ? make("details", {}, summary, rest) : rest,
    );
  });
}

/** All in which a newer version differs from the one that she saw, and from her draft if she has one.
 * @param {Alert} seen @param {Alert} now @param {Draft & {whom: Audience | string}} [hers] */
export async function differences(seen, now, hers) {
  const versions = [seen, now, ...(hers ? [hers] : [])];
  const all = versions.map((it) =>
    described(
      it,
      versions.some(({ texts }) => texts),
    ),
  );
  const isFollowing = isCorrected(seen, now) && "recipients_of" in Object(now.to);
  const audiences = [audienceOf(seen), audienceOf(now), ...(hers ? [hers.whom] : [])];
  const hasOwn = hers && typeof hers.whom === "object" && !("recipients_of" in hers.whom);
  const isAlike = (isFollowing || hasSameAudience(seen, now)) && !hasOwn && hers?.whom !== "everyone";
  const to = isAlike ? [] : await audienceCells(audiences);
  // Every correction has a time of its own, which matters only while it is still to come.
  const matters = (/** @type {string} */ key) => key !== "Time" || now.state === "scheduled";
  const row = (/** @type {string} */ key) => [
    key,
    ...all.map((it, at) => {
      const words = own(it.get(key) ?? "(none)");
      return at > 0 && it.get(key) !== all[0].get(key) ? make("mark", {}, words) : words;
    }),
  ];
  const rows = [
    ...(to.length > 0 ? [["To", ...to]] : []),
    ...differing(...all)
      .filter(matters)
      .map(row),
  ];
  return comparison(hers ? ["Was", "Theirs", "Yours"] : ["Was", "Now"], rows);
}
