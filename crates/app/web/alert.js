// One alert: how it stands, and its card.

import { ask } from "./connection.js";
import { act, button, confirmed, make } from "./dom.js";
import { partsOf } from "./links.js";
import { credit, marks, original, recipient, whose } from "./phrases.js";
import { own, time, words } from "./words.js";

/** An alert that reached the relays this long after it was sent says when it went out. */
const LATE_MS = 60_000;

/** @param {Alert} alert */
export const keyOf = ({ organizer, enrolment, id }) => `${organizer}-${enrolment}-${id}`;

/** @param {Alert[]} alerts */
export const idsOf = (alerts) => alerts.map(({ id, enrolment }) => ({ id, enrolment }));

/** @param {Alert} alert */
const isSpent = (alert) => alert.expired || alert.corrected_by !== null;

/** One that is spent asks nothing more of her, read or not. @param {Alert} alert */
export const isNew = (alert) => Boolean(alert.unread) && !isSpent(alert);

/** @param {Alert} alert */
const alsoFrom = ({ also_from }) =>
  also_from.length > 0 && words.alsoFrom(also_from.map((it) => own(it.organizer_name)).join(", "));

/** @param {Alert} alert */
function times({ sent_ms, published_ms, expires_ms, expired, passed_on, organizer_name }) {
  return [
    passed_on ? words.verifiedPassing(own(organizer_name), time(sent_ms)) : words.verified(time(sent_ms)),
    published_ms !== null && published_ms >= sent_ms + LATE_MS && words.wentOut(time(published_ms)),
    expires_ms !== null && (expired ? words.expiredAt : words.expiresAt)(time(expires_ms)),
  ].flatMap((it) => it || []);
}

/** A web address gets no `href`. A browser may connect to one that is only on the page or under her finger,
 * which would show that the alert had come. @param {import("./links.js").Part} part */
function tappable({ text, href }) {
  if (!href) return text;
  if (href.startsWith("tel:")) return make("a", { href, dir: "ltr" }, text);
  const link = act(make("a", { role: "link", tabIndex: 0, dir: "ltr" }, text), async () => {
    if (await confirmed(words.openTitle(new URL(href).host), `${href}\n\n${words.openText}`, words.open))
      open(href, "_blank", "noopener,noreferrer");
  });
  link.addEventListener("keydown", (event) => {
    if (event.key !== "Enter") return;
    // Or the same press would go on to answer the question.
    event.preventDefault();
    link.click();
  });
  return link;
}

/** @param {string} text @param {Alert} alert */
function mark(text, alert) {
  const isReason = text === words.expired || text === words.correctedLater;
  const look = isSpent(alert) ? isReason && "spent" : text === words.urgent ? "urgent" : "changed";
  return make("span", { className: `mark ${look || ""}` }, text);
}

/** @param {Alert} alert
 * @param {{isBlocked?: boolean, isPressing?: boolean, read?: (alert: Alert) => unknown}} place */
export function card(alert, { isBlocked, isPressing, read }) {
  const subject = `${own(alert.organizer_name)}, ${time(alert.sent_ms)}`;
  const title = alert.shared ? words.deleteTitleFor(whose(alert)) : words.deleteTitle;
  const remove = async () =>
    (await confirmed(title, words.deleteText, words.delete)) && ask({ do: "delete", ids: idsOf([alert]) });
  const isUnread = !isBlocked && isNew(alert);
  const looks = [isUnread && "unread", isPressing && "pressing", isSpent(alert) && "past"].filter(Boolean);
  // What was corrected may be the very number.
  const text = isBlocked || alert.corrected_by ? [alert.text] : partsOf(alert.text).map(tappable);
  return make(
    "li",
    { id: `alert-${keyOf(alert)}`, className: ["card stack alert", ...looks].join(" "), tabIndex: -1 },
    make(
      "div",
      { className: "row" },
      isUnread && make("span", { className: "mark new" }, words.new),
      make("span", { className: "mark" }, words[alert.kind]),
      ...marks(alert).map((it) => mark(it, alert)),
    ),
    make("h3", {}, own(alert.organizer_name)),
    alert.passed_on !== null && make("p", { className: "credit" }, credit(alert)),
    make("p", {}, `${recipient(alert)} ${original(alert)}`.trim()),
    make("p", { className: "message", dir: "auto", lang: "" }, ...text),
    make("p", { className: "hint" }, [...times(alert), alsoFrom(alert)].filter(Boolean).join(" · ")),
    make(
      "div",
      { className: "row apart" },
      isUnread && button(`read-${keyOf(alert)}`, words.markRead, subject, () => read?.(alert)),
      button(`delete-${keyOf(alert)}`, words.delete, subject, remove, "plain"),
    ),
  );
}
