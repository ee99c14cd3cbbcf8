// Whether silence means calm, in plain words.

import { $, fill, make } from "./dom.js";
import { overdue } from "./waits.js";
import { own, personOf, recentTime, time, words, wordsFor } from "./words.js";

/** A view that is older says nothing of now: the device has slept, or the keeper has stopped. */
const FRESH_MS = 4000;
/** The standings of an organizer from whom no alert can come. */
const ENDED = ["removed", "unreadable", "unenrolled", "blocked", "left"];
/** The same of an enrolment. */
const UNREACHED = ["waiting", "removed", "replaced"];

/** Only "good" says that alerts can reach her, and "wait" is for what passes by itself.
 * @typedef {{tone: "good" | "wait" | "warn" | "bad", lines: string[]}} Standing */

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
    ...new Set(ended.map((it) => words.oneUnenrolled(own(name), personOf(it)))),
  ];
}

/** @param {Organizer} organizer */
export const computer = ({ name, off_since_ms, watched }) =>
  off_since_ms === null ? [] : [(watched ? words.watchedOff : words.off)(own(name), time(off_since_ms))];

/** @param {Organizer} organizer @param {boolean} isShared */
const blocks = ({ name, people }, isShared) =>
  people
    .filter((it) => it.blocked)
    .map((it) => (isShared ? words.hasBlocked(own(name), personOf(it)) : words.youBlocked(own(name))));

/** The names of those who want alerts and may get none. @param {Organizer[]} organizers */
function unreached(organizers) {
  const people = organizers.flatMap((it) => it.people).filter((it) => !it.blocked && it.state !== "enrolled");
  return [...new Set(people.map(personOf))].join(", ");
}

/** @param {Phone} phone @param {View} view @returns {Standing} */
function ofPhone(phone, { atMs, cannotStore }) {
  const [{ status, has_verdict, postings }, late] = [phone, overdue(phone)];
  const { organizers, shared } = status;
  const isFresh = Math.abs(Date.now() - atMs) < FRESH_MS;
  const faults = [
    cannotStore && words.cannotStore,
    status.forked_pages.length > 0 && words.fork,
    status.overflowed && words.overflowed,
    organizers.every((it) => ["blocked", "left"].includes(it.standing)) && words.nobody,
  ].flatMap((it) => it || []);
  const [off, blocked] = [organizers.flatMap(computer), organizers.flatMap((it) => blocks(it, shared))];
  const details = [
    ...faults,
    ...late.map((it) => words.notAdded(own(it.name))),
    ...organizers.flatMap(warnings),
    ...off,
    ...blocked,
    status.pruned_pages > 0 && words.missed,
    status.damaged && words.damaged,
    status.clock_ahead_ms !== null && words.wrongClock,
  ].flatMap((it) => it || []);
  const troubled = organizers.filter((it) => !["active", "blocked", "left"].includes(it.standing));
  const isEveryones =
    faults.length > 0 || troubled.some((it) => ["removed", "unreadable"].includes(it.standing));
  const names = unreached(organizers);
  if (status.too_old) return { tone: "bad", lines: [words.tooOld, words.tooOldText] };
  if (status.pace.question?.has_begun) return { tone: "bad", lines: [words.undecided, words.undecidedText] };
  const isRefused = postings.some((it) => it.state === "refused");
  const isOnlyWaiting =
    !isEveryones &&
    !isRefused &&
    off.length + late.length === 0 &&
    troubled.every((it) => it.standing === "waiting");
  if (!isFresh || !has_verdict)
    return { tone: isOnlyWaiting ? "wait" : "warn", lines: [words.checking, words.checkingText, ...details] };
  if (status.cut_off) return { tone: "bad", lines: [words.cutOff, words.cutOffText, ...details] };
  if (isOnlyWaiting && troubled.length > 0) return { tone: "wait", lines: [words.joining, ...details] };
  /** @param {Organizer} it */
  const reachesNobody = (it) =>
    ENDED.includes(it.standing) ||
    (late.includes(it) && it.enrolments.every((it) => UNREACHED.includes(it.state)));
  if (troubled.length > 0 && organizers.every(reachesNobody))
    return { tone: "bad", lines: [words.none, ...details] };
  if (isEveryones || troubled.length > 0)
    return {
      tone: "warn",
      lines: [shared && names && !isEveryones ? words.notFor(names) : words.notAll, ...details],
    };
  if (off.length > 0) return { tone: "warn", lines: [words.computerOff, ...details] };
  if (blocked.length > 0) return { tone: "warn", lines: [words.currentButBlocked, ...details] };
  return { tone: "good", lines: [names ? words.currentButFor(names) : words.current, ...details] };
}

/** @param {View | undefined} view @param {unknown} failure @param {boolean} hadPhone @returns {Standing} */
function standing(view, failure, hadPhone) {
  if (failure) return { tone: "bad", lines: [words.stopped, words.stoppedText, String(failure)] };
  if (!view) return { tone: "wait", lines: [words.starting] };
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
  $("time", "as-of-time").textContent = asOfMs ? words.asOf(recentTime(asOfMs)) : "";
  $("time", "as-of-time").dateTime = asOfMs ? new Date(asOfMs).toISOString() : "";
  $("p", "as-of").hidden = !view?.phone;
  document.title = tone === "good" ? "Lantern" : `${lines[0]} · Lantern`;
}
