// The alerts, newest first.

import { ask } from "./connection.js";
import { $, act, button, confirmed, fill, make } from "./dom.js";
import { own, personOf, time, words } from "./words.js";

/** An alert that reached the relays this long after it was sent says when it went out. */
const LATE_MS = 60_000;

/** @type {Alert[]} */
let shown = [];

/** What must be read before its text. @param {Alert} alert */
export function marks(alert) {
  return [
    alert.urgent && words.urgent,
    alert.corrects && words.correction,
    alert.corrected_by && words.correctedLater,
    alert.expired && words.expired,
  ].flatMap((it) => it || []);
}

/** Which alert it corrects, or "ignore my last message" would be taken for another. @param {Alert} alert */
export function original({ lacks_original, original_may_follow, original_sent_ms }) {
  if (lacks_original) return original_may_follow ? words.originalMayFollow : words.originalMissing;
  return original_sent_ms === null ? "" : words.correctsAlertOf(time(original_sent_ms));
}

/** @param {Alert} alert */
export const recipient = ({ shared, person, enrolment: number }) =>
  shared ? words.for(personOf({ person, number })) : "";

/** @param {Alert} alert */
function times({ sent_ms, published_ms, expires_ms, expired }) {
  return [
    words.verified(time(sent_ms)),
    published_ms !== null && published_ms >= sent_ms + LATE_MS && words.wentOut(time(published_ms)),
    expires_ms !== null && (expired ? words.expiredAt : words.expiresAt)(time(expires_ms)),
  ].flatMap((it) => it || []);
}

/** @param {Alert} alert */
function card(alert) {
  const { id, organizer, enrolment, organizer_name } = alert;
  const mark = (/** @type {string} */ text) =>
    make("span", { className: `mark ${text === words.urgent ? "urgent" : "changed"}` }, text);
  const subject = `${own(organizer_name)}, ${time(alert.sent_ms)}`;
  const remove = async () =>
    (await confirmed(words.deleteTitle, words.deleteText, words.delete)) &&
    ask({ do: "delete", ids: [{ id, enrolment }] });
  return make(
    "li",
    { className: `card stack${alert.expired || alert.corrected_by ? " past" : ""}` },
    make("h3", {}, own(organizer_name)),
    make(
      "div",
      { className: "row" },
      make("span", { className: "mark" }, words[alert.kind]),
      ...marks(alert).map(mark),
    ),
    make("p", {}, `${recipient(alert)} ${original(alert)}`.trim()),
    make("p", { className: "message", dir: "auto", lang: "" }, alert.text),
    make(
      "div",
      { className: "row apart" },
      make("p", { className: "hint" }, times(alert).join(" · ")),
      button(`delete-${organizer}-${enrolment}-${id}`, words.delete, subject, remove),
    ),
  );
}

export function showInbox(inbox = shown) {
  shown = inbox;
  $("p", "no-alerts").hidden = inbox.length > 0;
  $("button", "delete-all").hidden = inbox.length === 0;
  fill($("ul", "alerts"), inbox.map(card));
}

act($("button", "delete-all"), async () => {
  // One that comes while she is asked stays.
  const ids = shown.map(({ id, enrolment }) => ({ id, enrolment }));
  if (await confirmed(words.deleteAllTitle, words.deleteAllText, words.delete))
    await ask({ do: "delete", ids });
});
