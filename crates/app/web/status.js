// Whether silence means calm, in plain words.

import { $, fill, make } from "./dom.js";
import { own, personOf, time, words, wordsFor } from "./words.js";

/** A view that is older says nothing of now: the device has slept, or the keeper has stopped. */
const FRESH_MS = 4000;

/** @typedef {{tone: "good" | "warn" | "bad", lines: string[]}} Standing */

/** Why an organizer's alerts do not reach everyone on this phone, unless the member chose that.
 * @param {Organizer} organizer */
export function warnings({ name, standing, enrolments, superseded }) {
  if (standing === "removed") return [words.revoked(own(name))];
  if (standing === "unreadable") return [words.unreadable(own(name))];
  if (standing === "unenrolled") return [words.unenrolled(own(name))];
  if (standing === "blocked" || standing === "left") return [];
  const ended = enrolments.filter(
    (it) => ["removed", "replaced"].includes(it.state) && !superseded.includes(it.number),
  );
  return [
    ...(standing === "active" ? [] : [(standing === "waiting" ? words.waiting : words.inDoubt)(own(name))]),
    ...ended.map((it) => words.oneUnenrolled(own(name), personOf(it))),
  ];
}

/** @param {Organizer} organizer */
export const computer = ({ name, off_since_ms, watched }) =>
  off_since_ms === null ? [] : [(watched ? words.watchedOff : words.off)(own(name), time(off_since_ms))];

/** @param {Phone} phone @param {View} view @returns {Standing} */
function ofPhone({ status, has_verdict }, { atMs, cannotStore }) {
  const isFresh = Math.abs(Date.now() - atMs) < FRESH_MS;
  const unreached = status.organizers.flatMap(warnings);
  const hasNobody = status.organizers.every((it) => ["blocked", "left"].includes(it.standing));
  const faults = [
    cannotStore && words.cannotStore,
    status.forked_pages.length > 0 && words.fork,
    status.overflowed && words.overflowed,
    ...unreached,
    ...status.organizers.filter((it) => it.watched).flatMap(computer),
    hasNobody && words.nobody,
  ].flatMap((it) => it || []);
  const notes = [
    ...status.organizers.filter((it) => !it.watched).flatMap(computer),
    status.pruned_pages > 0 && words.missed,
    status.damaged && words.damaged,
    status.clock_ahead_ms !== null && words.wrongClock,
  ].flatMap((it) => it || []);
  if (status.too_old) return { tone: "bad", lines: [words.tooOld, words.tooOldText] };
  if (status.pace.question?.has_begun) return { tone: "bad", lines: [words.undecided, words.undecidedText] };
  if (!isFresh || !has_verdict)
    return { tone: "warn", lines: [words.checking, words.checkingText, ...faults, ...notes] };
  if (status.cut_off) return { tone: "bad", lines: [words.cutOff, words.cutOffText, ...faults, ...notes] };
  if (faults.length > 0) return { tone: "warn", lines: [words.notAll, ...faults, ...notes] };
  return { tone: "good", lines: [words.current, ...notes] };
}

/** @param {View | undefined} view @param {unknown} failure @param {boolean} hadPhone @returns {Standing} */
function standing(view, failure, hadPhone) {
  if (failure) return { tone: "bad", lines: [words.stopped, words.stoppedText, String(failure)] };
  if (!view) return { tone: "warn", lines: [words.starting] };
  if (view.phone) return ofPhone(view.phone, view);
  if (view.unusable) return { tone: "bad", lines: [words.stopped, wordsFor(view.unusable) ?? view.unusable] };
  if (hadPhone) return { tone: "bad", lines: [words.evicted, words.evictedText] };
  return { tone: "warn", lines: [words.notJoined, words.notJoinedText] };
}

/** @param {View | undefined} view @param {unknown} failure @param {boolean} hadPhone */
export function showStatus(view, failure, hadPhone) {
  const { tone, lines } = standing(view, failure, hadPhone);
  $("div", "standing").className = `card ${tone}`;
  fill(
    $("div", "status"),
    lines.map((it) => make("p", {}, it)),
  );
  const asOfMs = view?.phone?.status.as_of_ms;
  // This changes with every page, so it is outside what a screen reader announces.
  $("time", "as-of-time").textContent = asOfMs ? words.asOf(time(asOfMs, "medium")) : "";
  $("time", "as-of-time").dateTime = asOfMs ? new Date(asOfMs).toISOString() : "";
  $("p", "as-of").hidden = !view?.phone;
  document.title = tone === "good" ? "Lantern" : `${lines[0]} · Lantern`;
}
