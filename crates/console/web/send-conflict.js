// A draft about an alert that has been changed, corrected, cancelled or sent since she began.

/** @import {Alert} from "./api.js" */
/** @import {Part} from "./decide.js" */
/** @import {Written} from "./drafts.js" */
/** @import {Foreseen} from "./send-preview.js" */
import { findAlert, Problem } from "./api.js";
import { audienceOf, hasSameAudience, mixOf } from "./audience.js";
import { asked, paragraphs } from "./decide.js";
import { people } from "./dom.js";
import * as drafts from "./drafts.js";
import { audience, message, Unfinished } from "./send-form.js";
import { overlaps, preview, recipientList, surprises } from "./send-preview.js";
import { chosen, combined, keepsAudience, mixFor, pinned, valuesOf } from "./send-values.js";
import { differences, lastWord, newest, newestSeen, toCorrect, whoChanged } from "./versions.js";

/**
 * @typedef {object} Standing
 * @property {Written} current her draft as it would be sent now: her words, to her audience
 * @property {Alert[][]} unseen pairs of a version that she saw and a newer one that she has not
 * @property {string} [note] whom her correction is for, if that is not plain from the newest version
 * @property {boolean} [isBarred] the alert has given way to one for others, so hers cannot correct it
 */

const [MINE, BOTH, THEIRS] = ["Yes, use mine", "Add my changes to theirs", "Start again from theirs"];

/** A draft that changes nothing yet. A correction starts from the last word that the same people have,
 * so that it undoes no earlier correction. @param {"correct" | "edit"} purpose @param {Alert} alert
 * @returns {Promise<Written>} */
export async function begin(purpose, alert) {
  if (purpose === "correct") {
    const seen = (await toCorrect((await findAlert(alert.alert)) ?? alert)) ?? alert;
    const values = valuesOf(purpose, seen);
    return { purpose, original: alert, seen, values, begun: { ...values } };
  }
  const [mix, begun] = [await mixFor(alert), valuesOf(purpose, alert)];
  return {
    purpose,
    original: alert,
    seen: await newestSeen(alert),
    mix,
    values: { ...begun, mix: mix ?? "" },
    begun,
  };
}

/** Her unsent draft about an alert, under whichever id that had then.
 * @param {"correct" | "edit"} purpose @param {Alert} alert */
export async function begunBefore(purpose, alert) {
  /** @param {Alert} it */
  const today = async (it) => {
    const now = await findAlert(it.alert);
    return ((now && purpose === "correct" && (await toCorrect(now))) || now)?.alert;
  };
  for (const written of drafts.unsent())
    if (
      written.purpose === purpose &&
      written.original &&
      (await today(written.original)) === (await today(alert))
    )
      return written;
}

/** @param {Written} written @param {Alert} original @param {Alert} seen @returns {Written} */
function movedOn(written, original, seen) {
  const isFollowing = written.purpose === "correct" && !written.ownAudience;
  if (isFollowing || hasSameAudience(written.original ?? original, original))
    return { ...written, original, seen };
  return { ...written, original, seen, values: pinned(written), mix: undefined };
}

/** @param {Written} written @returns {Promise<Standing>} */
export async function catchUp(written) {
  const { purpose, original, seen = original } = written;
  const now = original && (await findAlert(original.alert));
  if (!original || !now || !seen) return { current: written, unseen: [] };
  const last = await newest(now);
  // A version that was given up unsent is not the newest, though she may have begun from it.
  const unseen = last.alert === seen.alert ? [] : [[seen, last]];
  // The newest in the series may be for others, and then says nothing of an edit to this one.
  const isUntold = unseen.length === 0 || (now.state === "scheduled" && now.alert !== last.alert);
  if (now.alert !== original.alert && isUntold) unseen.unshift([original, now]);
  if (unseen.length === 0 || purpose !== "correct") return { current: movedOn(written, now, last), unseen };
  const about =
    now.alert === original.alert || hasSameAudience(original, now) ? await toCorrect(now) : undefined;
  const current = movedOn(written, about ?? now, last);
  return { current, unseen, note: whomFor(original, about, last), isBarred: !about };
}

/** @param {Alert} chosen @param {Alert | undefined} about what it is to name @param {Alert} last */
function whomFor(chosen, about, last) {
  if (!about) return "Yours cannot take its place, because you wrote it for other people.";
  if (about.recipients > chosen.recipients)
    return `Yours would go to ${people(about.recipients)}, and the alert that you chose was for ${people(chosen.recipients)}.`;
  if (about.alert === last.alert) return "";
  return "Yours goes to those who got the alert that you chose. Anyone else who has theirs keeps it.";
}

/** For the preview. @param {Standing} standing */
export function inBrief({ unseen: [first], note, isBarred }) {
  const next = isBarred ? "Press Send to see theirs." : "You will see both versions before yours goes.";
  return first && [whoChanged(first[0], first[1]), note, next].filter(Boolean).join(" ");
}

/** Shows both versions, and has her draft follow her answer. Returns the preview that she has agreed to,
 * or else whether the draft has changed. @param {Written} written @param {Standing} standing
 * @param {import("./send-form.js").Typed} typed @returns {Promise<Foreseen | boolean>} */
export async function settle(written, { current, unseen, note, isBarred }, typed) {
  const { purpose, original, seen: last } = current;
  if (purpose === "new" || !original || !last || !written.original) return false;
  const words = message(current, typed);
  let foreseen;
  let obstacle = "";
  try {
    const wanted = { to: audience(current), ...words };
    if (!isBarred) foreseen = { written: current, wanted, it: await preview(current, wanted) };
  } catch (problem) {
    const isRefused = problem instanceof Problem && [404, 409, 422].includes(problem.status);
    if (!(isRefused || problem instanceof Unfinished)) throw problem;
    obstacle = `Yours cannot go as it is: ${problem.message}`;
  }
  const asBefore =
    purpose === "correct" ? "those who got the alert that you chose" : audienceOf(written.original);
  const hers = { ...words, whom: (!keepsAudience(written) && foreseen?.wanted.to) || asBefore };
  /** @type {Part[]} */
  const body = [written.caution];
  for (const [was, now] of unseen) body.push(whoChanged(was, now), await differences(was, now, hers));
  if (foreseen)
    body.push(
      note,
      ...surprises(foreseen),
      recipientList(`Yours goes to ${people(foreseen.it.recipients)}`, foreseen),
    );
  else body.push(note, obstacle);
  const theirMix = purpose === "edit" ? await mixFor(original) : written.mix;
  const both =
    !isBarred && unseen.some((it) => it[1].alert === original.alert) && combined(written, original, theirMix);
  const answer = await (isBarred
    ? asked("Yours has not been sent", body, [THEIRS])
    : asked("Put yours in its place?", body, [THEIRS, ...(both ? [BOTH] : []), MINE]));
  if (answer === THEIRS) {
    drafts.discard(written);
    drafts.turnTo(await begin(purpose, purpose === "correct" ? await lastWord(original) : original));
  }
  if (answer === MINE) Object.assign(written, current, { mix: theirMix, begun: valuesOf(purpose, last) });
  if (answer === BOTH)
    Object.assign(written, current, { values: both, mix: theirMix, begun: valuesOf(purpose, original) });
  return (answer === MINE && foreseen) || Boolean(answer);
}

/** The version that her change to an alert should now correct: one that any whom she wrote for may have.
 * @param {Written} written @param {Alert} began @param {Alert} now */
async function toMend(written, began, now) {
  const isLive = [now, await lastWord(now)].some(
    (it) => ["scheduled", "queued"].includes(it.state) || it.saved > 0 || it.unsure,
  );
  if (!isLive) {
    // It was itself a correction, and what it was to put right is still on phones.
    const earlier = now.corrects && (await findAlert(now.corrects));
    return earlier && (earlier.saved > 0 || earlier.unsure) ? toCorrect(earlier) : undefined;
  }
  const version = await toCorrect(now);
  if (!version || hasSameAudience(began, now)) return version;
  const mix = mixOf(chosen(pinned(written)));
  // The agent refuses an audience that has nobody in it.
  const isEmpty = (/** @type {unknown} */ problem) => {
    if (!(problem instanceof Problem && [404, 422].includes(problem.status))) throw problem;
  };
  return mix && (await overlaps({ mix }, { recipients_of: now.alert }).catch(isEmpty)) ? version : undefined;
}

/** If she is changing an alert that is no longer scheduled, keeps her words as a draft of another kind,
 * and returns what to tell her. @param {Written} written @param {Standing} standing
 * @returns {Promise<Node[] | undefined>} */
export async function missedItsTime(written, { current: { original: now }, unseen }) {
  const began = written.original;
  if (written.purpose !== "edit" || !began || !now || now.state === "scheduled") return undefined;
  const corrects = await toMend(written, began, now);
  /** @type {Part[]} */
  const changes = [];
  for (const [was, is] of corrects ? [] : unseen)
    changes.push(whoChanged(was, is), await differences(was, is));
  // A preview and a press of Send may both have got here.
  if (written.purpose !== "edit") return [];
  const isKept = keepsAudience(written);
  // The version to correct may be an earlier one, and for more people than hers was.
  const isForItsPeople = "recipients_of" in Object(began.to) || corrects?.alert !== now.corrects;
  if (corrects && isKept && isForItsPeople && hasSameAudience(began, now)) written.values.to = "same";
  else Object.assign(written, { values: pinned(written), ownAudience: true });
  if (corrects) for (const values of [written.values, written.begun ?? {}]) values.when = "now";
  if (!isForItsPeople || !hasSameAudience(began, now)) written.mix = undefined;
  written.wasFor = isKept && !corrects ? began.recipients : undefined;
  drafts.repurpose(written, corrects);
  const what =
    { cancelled: "was cancelled", replaced: "was corrected" }[String(now.state)] ?? "is past its time";
  const kind = corrects ? "a correction" : "a new alert";
  written.caution = `That alert ${what}, and has not been changed. Your draft is now ${kind}.`;
  return paragraphs([written.caution, ...changes]);
}
