// What has become of an alert since she last saw it.

/** @import {Alert} from "./api.js" */
import { calledNow, findAlert } from "./api.js";
import { isolated, number, people } from "./dom.js";
import { inWords } from "./mix.js";
import { labelled } from "./texts.js";
import { time } from "./time.js";

/** A draft from before release 0.5 has only the ids. @param {Alert} alert */
export async function addressee({ to: byIds, to_uids: to = byIds, recipients }) {
  if (to === "everyone") return "everyone";
  if ("mix" in to) return inWords(to.mix);
  if ("group" in to) return `the group ${isolated(to.group)}`;
  if ("recipients_of" in to || to.people.length === 0) return people(recipients);
  const first = isolated(await calledNow(to.people[0]));
  return recipients > 1 ? `${first} and ${number(recipients - 1)} more` : first;
}

/** @param {Alert} one @param {Alert} other */
export const hasSameAudience = (one, other) => one.to_hash === other.to_hash;

/** The last in the line of corrections that begins at `alert`, or else that itself.
 * @param {Alert} alert @returns {Promise<Alert>} */
export async function lastWord(alert) {
  const next = alert.corrected_by && (await findAlert(alert.corrected_by));
  return next ? lastWord(next) : alert;
}

/** What a correction of `alert` is to name. It moves on only to a version for the same people, so there
 * is none if one for others took its place. @param {Alert} alert @returns {Promise<Alert | undefined>} */
export async function toCorrect(alert) {
  const next = alert.corrected_by && (await findAlert(alert.corrected_by));
  if (!next || ["cancelled", "expired"].includes(next.state)) return alert;
  const follows = Object(next.to).recipients_of === alert.alert;
  if (alert.state !== "replaced") return (follows && (await toCorrect(next))) || alert;
  return follows || hasSameAudience(alert, next) ? toCorrect(next) : undefined;
}

/** Whom her correction is for, if that is not plain from `last`, the newest version.
 * @param {Alert} chosen @param {Alert | undefined} about what it is to name @param {Alert} last */
export function whomFor(chosen, about, last) {
  if (!about) return "Yours cannot take its place, because you wrote it for other people.";
  if (about.recipients > chosen.recipients)
    return `Yours would go to ${people(about.recipients)}, and the alert that you chose was for ${people(chosen.recipients)}.`;
  if (about.alert === last.alert) return "";
  return "Yours goes to those who got the alert that you chose. Anyone else who has theirs keeps it.";
}

/** The newest version in its series, whomever that is for. @param {Alert} alert */
export const newest = async (alert) => (alert.latest && (await findAlert(alert.latest))) || alert;

/** The same, unless that has been edited since `alert` was read, so that she cannot have seen it.
 * @param {Alert} alert */
export async function newestSeen(alert) {
  const last = await newest(alert);
  return last.alert === alert.latest ? last : alert;
}

/** Who changed it, and everything in which `now` differs from what she saw, a line each.
 * @param {Alert} seen @param {Alert} now */
export async function news(seen, now) {
  const [before, after] = [labelled(seen), labelled(now)];
  const whose = (/** @type {string} */ whom) => (before.length + after.length > 2 ? ` for ${whom}` : "");
  const changed = after.filter((it) => before.find(({ whom }) => whom === it.whom)?.text !== it.text);
  const removed = before.filter((it) => !after.some(({ whom }) => whom === it.whom));
  const isCorrected = now.corrects !== null && now.corrects !== seen.corrects;
  const isForOthers = !hasSameAudience(seen, now) && !(isCorrected && "recipients_of" in Object(now.to));
  const by = now.sent_by ? ` by ${isolated(now.sent_by)}` : "";
  const lines = [
    `Since you began, it was ${isCorrected ? "corrected" : "changed"}${by}.`,
    isForOthers && `It is now for ${await addressee(now)}, and was for ${await addressee(seen)}.`,
    ...changed.map((it) => `The text${whose(it.whom)} is now “${isolated(it.text)}”.`),
    ...removed.map((it) => `The text for ${it.whom} is gone.`),
    now.send_ms !== seen.send_ms && `Its time is now ${time(now.send_ms)}.`,
    now.expires_ms !== seen.expires_ms &&
      (now.expires_ms === null ? "It no longer expires." : `It stops mattering on ${time(now.expires_ms)}.`),
    now.kind !== seen.kind && `Its kind is now ${now.kind}.`,
    now.urgent !== seen.urgent && `It is ${now.urgent ? "now" : "no longer"} urgent.`,
    now.merge !== seen.merge && `Personal details are ${now.merge ? "now" : "no longer"} filled in.`,
  ];
  return lines.filter(Boolean).join("\n");
}
