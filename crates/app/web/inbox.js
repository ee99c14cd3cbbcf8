// The alerts: unread urgent ones first, then other unread ones, then the rest, each newest first.
//
// Only her tap makes one read, since the app is left open with nobody looking.

import { card, idsOf, isNew, keyOf } from "./alert.js";
import { ask } from "./connection.js";
import { $, act, choice, confirmed, fill, make } from "./dom.js";
import { recipient, titleOf, whose } from "./phrases.js";
import { goTo } from "./screens.js";
import { amount, words } from "./words.js";

/** So many more are drawn at each press. */
const BATCH = 50;
/** A text's first line is in view if it begins so far from the foot of the screen, where the dock may be. */
const CLEAR_REM = 13;
const [PRESSING, UNREAD, REST] = [0, 1, 2];

/** @type {Folders} */
let shown = { inbox: [], blocked: [] };
/** The unread alerts that are urgent, or that correct an unread one that was. @type {Alert[]} */
let pressing = [];
/** The places of those that she has just read. They stay, or a second tap would land on the next one.
 * @type {Map<string, number>} */
const held = new Map();
const limits = { alerts: BATCH, "blocked-alerts": BATCH };
const bar = $("button", "pressing");

/** @param {Alert[]} inbox */
function pressingOf(inbox) {
  const urgent = inbox.filter((it) => it.unread && it.urgent);
  const heirs = new Set(urgent.map((it) => `${it.organizer} ${it.owner} ${it.corrected_by}`));
  return inbox.filter((it) => isNew(it) && (it.urgent || heirs.has(`${it.organizer} ${it.owner} ${it.id}`)));
}

/** @param {Alert} alert */
function isInView(alert) {
  const box = document
    .getElementById(`alert-${keyOf(alert)}`)
    ?.querySelector(".message")
    ?.getClientRects()[0];
  const rem = parseFloat(getComputedStyle(document.documentElement).fontSize);
  // She may be in the middle of a long one.
  return box && (box.top >= 0 || box.bottom > innerHeight / 2) && box.top < innerHeight - CLEAR_REM * rem;
}

/** The first pressing alert that she cannot see. */
const unseen = () => pressing.find((it) => !isInView(it));

export function showPressing() {
  const alert = !$("section", "inbox").hidden && unseen();
  bar.hidden = !alert;
  if (!alert) return;
  fill(bar, [
    make("span", {}, titleOf(alert)),
    make("span", { dir: "auto", lang: "" }, `${recipient(alert)} ${alert.text}`.trim()),
    make("span", {}, pressing.length > 1 ? words.seeUrgentOf(amount(pressing.length)) : words.seeUrgent),
  ]);
}

/** @param {keyof typeof limits} id @param {Alert[]} alerts @param {(alert: Alert) => HTMLElement} draw */
function showList(id, alerts, draw) {
  fill($("ul", id), alerts.slice(0, limits[id]).map(draw));
  const more = $("button", `${id}-more`);
  more.hidden = alerts.length <= limits[id];
  more.textContent = words.showMore(amount(alerts.length - limits[id]));
}

/** @param {number} count */
function showCount(count) {
  const badge = $("span", "unread");
  badge.hidden = count === 0;
  badge.textContent = amount(count);
  badge.className = pressing.length > 0 ? "urgent" : "";
  $("span", "unread-said").textContent = count > 0 ? words.unreadCount(amount(count)) : "";
  $("button", "read-all").hidden = count < 2;
  // Not in the title, which browsers keep in the history.
  navigator.setAppBadge?.(count).catch(() => {});
}

export function showInbox(folders = shown) {
  shown = folders;
  const { inbox, blocked } = folders;
  pressing = pressingOf(inbox);
  const first = new Set(pressing);
  /** @param {Alert} it */
  const place = (it) => (first.has(it) ? PRESSING : isNew(it) ? UNREAD : (held.get(keyOf(it)) ?? REST));
  /** @param {Alert} alert */
  async function read(alert) {
    held.set(keyOf(alert), pressing.some((it) => keyOf(it) === keyOf(alert)) ? PRESSING : UNREAD);
    document.getElementById(`alert-${keyOf(alert)}`)?.focus({ preventScroll: true });
    await ask({ do: "read", ids: idsOf([alert]) });
  }
  const ordered = [PRESSING, UNREAD, REST].flatMap((nth) => inbox.filter((it) => place(it) === nth));
  $("p", "no-alerts").hidden = inbox.length > 0;
  $("button", "delete-all").hidden = inbox.length + blocked.length === 0;
  showList("alerts", ordered, (it) => card(it, { isPressing: first.has(it), read }));
  $("details", "blocked").hidden = blocked.length === 0;
  $("summary", "blocked-title").textContent = words.blockedAlerts(amount(blocked.length));
  showList("blocked-alerts", blocked, (it) => card(it, { isBlocked: true }));
  showCount(inbox.filter(isNew).length);
}

/** On a shared phone, she says whose she means. One that comes while she is asked is not among them.
 * @param {Alert[]} all @param {string} title @param {string} text
 * @param {(person: string, count: string) => string} label @param {() => Promise<boolean> | boolean} isSure if not */
async function onePersons(all, title, text, label, isSure) {
  const owners = [...new Set(all.map((it) => it.owner))].sort((one, other) => one - other);
  if (owners.length === 1 && !all.some((it) => it.shared)) return (await isSure()) ? all : undefined;
  const each = owners.map((owner) => all.filter((it) => it.owner === owner));
  const answers = each.map((hers) => label(whose(hers[0]), amount(hers.length)));
  return each[(await choice(title, text, answers)) ?? -1];
}

act($("button", "delete-all"), async () => {
  const all = [...shown.inbox, ...shown.blocked];
  const isSure = () => confirmed(words.deleteAllTitle, words.deleteAllText, words.delete);
  const hers = await onePersons(
    all,
    words.deleteWhoseTitle,
    words.deleteWhoseText,
    words.deleteAllOf,
    isSure,
  );
  if (hers) await ask({ do: hers === all ? "delete" : "deleteForOne", ids: idsOf(hers) });
});

act($("button", "read-all"), async () => {
  const warning = pressing.length > 0 ? words.urgentAmong(amount(pressing.length)) : "";
  const isSure = () => !warning || confirmed(words.readAllTitle, warning, words.markAllRead);
  const hers = await onePersons(
    shown.inbox.filter(isNew),
    words.readWhoseTitle,
    warning,
    words.readAllOf,
    isSure,
  );
  if (!hers) return;
  $("h2", "inbox-title").focus();
  await ask({ do: "read", ids: idsOf(hers) });
});

for (const id of /** @type {const} */ (["alerts", "blocked-alerts"]))
  act($("button", `${id}-more`), () => {
    limits[id] += BATCH;
    showInbox();
    /** @type {HTMLElement | undefined} */ ($("ul", id).children[limits[id] - BATCH])?.focus();
  });

act(bar, () => {
  const alert = unseen();
  if (!alert) return;
  goTo("inbox");
  limits.alerts += pressing.indexOf(alert);
  showInbox();
  const its = document.getElementById(`alert-${keyOf(alert)}`);
  its?.focus({ preventScroll: true });
  its?.scrollIntoView();
});

addEventListener("screen", () => {
  held.clear();
  limits.alerts = BATCH;
  showInbox();
});
for (const event of ["scroll", "resize"]) addEventListener(event, showPressing);
