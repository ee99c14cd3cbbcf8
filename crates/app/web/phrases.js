// What both a page and a notification say.

import { own, personOf, time, words } from "./words.js";

/** What must be read before its text. @param {Alert} alert */
export function marks(alert) {
  return [
    alert.urgent && words.urgent,
    alert.passed_on && words.passedOn,
    alert.corrects && words.correction,
    alert.corrected_by && words.correctedLater,
    alert.expired && words.expired,
  ].flatMap((it) => it || []);
}

/** @param {Alert} alert */
export const titleOf = (alert) => [...marks(alert), words[alert.kind], own(alert.organizer_name)].join(" · ");

/** Which alert it corrects, or "ignore my last message" would be taken for another. @param {Alert} alert */
export function original({ lacks_original, original_may_follow, original_sent_ms }) {
  if (lacks_original) return original_may_follow ? words.originalMayFollow : words.originalMissing;
  return original_sent_ms === null ? "" : words.correctsAlertOf(time(original_sent_ms));
}

/** Only the organizer's proof is checked, so it is her word for who wrote it. @param {Alert} alert */
export function credit({ organizer_name, passed_on }) {
  if (!passed_on) return "";
  const writer = passed_on.writer_name === null ? words.unlistedWriter : own(passed_on.writer_name);
  return words.saysItIsFrom(own(organizer_name), writer);
}

/** @param {Alert} alert */
export const whose = ({ person, enrolment: number }) => personOf({ person, number });

/** @param {Alert} alert */
export const recipient = (alert) => (alert.shared ? words.for(whose(alert)) : "");

/** @param {Pace} pace */
export function change(pace) {
  if (pace.has_ended) return words.paceEnded;
  return (pace.has_begun ? words.paceChanged : words.paceChanges)(time(pace.from_ms));
}

/** @param {number | undefined} checkedMs */
export const lastWoken = (checkedMs) => (checkedMs ? words.asOf(time(checkedMs)) : words.notWokenYet);
