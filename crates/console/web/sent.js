// The Sent screen. It says "saved" and no more: a phone never answers.

/** @import {Alert} from "./api.js" */
import { findAlert, get, post, session } from "./api.js";
import { addressee, audienceLines, hasLongList } from "./audience.js";
import { confirmed, paragraphs, wholeList } from "./decide.js";
import { $, act, coalesced, excerpt, isolated, make, number, own, people, smallButton } from "./dom.js";
import { forgetRefusals, refusals } from "./drafts.js";
import { dropErased, rewrite } from "./send.js";
import { labelled } from "./texts.js";
import { time } from "./time.js";
import { differences, lastWord, whoChanged } from "./versions.js";

const PAGE = 20;
const PAGE_OF_OPEN = 200;
/** An alert that went this long after its time is called late. */
const LATE_MS = 30_000;
const LEFT_OVER =
  "It fell due before this computer took over, so the old one may have sent, edited or cancelled it. Ask, and then renew or cancel it.";
const ORPHANED = "The login that wrote it has been removed, so no more of it goes until the owner renews it.";
const STATES = {
  scheduled: ["Scheduled", ""],
  queued: ["Queued", "waiting"],
  saved: ["Saved", "good"],
  expired: ["Expired", "bad"],
  cancelled: ["Cancelled", ""],
  replaced: ["Replaced", ""],
  no_recipients: ["Not sent", "bad"],
};
const WAITING = ["Waits for you", "bad"];
const [coming, past, more] = [$("ul", "coming"), $("ul", "alerts"), $("button", "alerts-more")];
const notice = $("p", "sent-notice");
const limits = { open: PAGE_OF_OPEN, past: PAGE };
/** A card is kept until more than its count changes, so that polling does not take the keyboard's focus.
 * @type {Map<string, HTMLLIElement>} */
let cards = new Map();

/** @param {Alert} alert */
const isOpen = (alert) => alert.state === "scheduled" || alert.state === "queued";

/** One that was replaced is put right through what replaced it, unless that was stopped too.
 * @param {Alert} alert @param {Alert | null} later */
function isCorrectable({ state, saved, unsure }, later) {
  if (state === "replaced" && later && !["cancelled", "expired"].includes(later.state)) return false;
  return state === "queued" || saved > 0 || unsure;
}

/** For a question about it. @param {Alert} alert */
const inFull = async (alert) => [
  make("p", { className: "hint" }, `To ${await addressee(alert)} · ${when(alert)}`),
  hasLongList(alert) && wholeList("Whom it is for", await audienceLines(alert)),
  make("div", { className: "bubble stack" }, ...allTexts(alert)),
];

/** Whom its title leaves unnamed, looked up when she asks. @param {Alert} alert */
export function wholeAudience(alert) {
  if (!hasLongList(alert)) return [];
  const list = make("div");
  const details = make("details", {}, make("summary", {}, "Whom it is for"), list);
  const look = coalesced(details, async () => {
    const lines = details.open ? await audienceLines(alert) : [];
    list.replaceChildren(...paragraphs(wholeList("All that it names", lines)));
  });
  details.addEventListener("toggle", look);
  return [details];
}

/** @param {Alert} seen */
async function cancel(seen) {
  const text = "What is already saved stays on people's phones. To take that back, send a correction.";
  if (!(await confirmed("Cancel what is unsent?", [...(await inFull(seen)), text], "Yes, cancel it"))) return;
  const now = (await findAlert(seen.alert)) ?? seen;
  const alert = now.state === "replaced" ? await lastWord(now) : now;
  const isAsSeen = alert.alert === seen.alert;
  /** @type {import("./decide.js").Part[]} */
  const news = isAsSeen ? [] : [whoChanged(seen, alert), await differences(seen, alert)];
  if (!isAsSeen && !(await confirmed("Cancel that too?", news, "Yes, cancel it"))) return;
  /** @type {Alert} */
  const after = await post(`alerts/${alert.alert}/cancel`);
  await showSent();
  const unsure = after.unsure ? `, and up to ${number(after.may_have)} more may have it` : "";
  const reach = `${number(after.saved)} of ${number(after.recipients)}${unsure}`;
  if (after.state !== "cancelled")
    throw new Error(`Too late to cancel: it is ${after.state}, and went to ${reach}. You can correct it.`);
  const some = after.saved === 0 ? `up to ${people(after.may_have)} may have it` : `it had gone to ${reach}`;
  notice.textContent =
    after.saved > 0 || after.unsure
      ? `Cancelled, but ${some}. You can correct it.`
      : "Cancelled. Nobody got it.";
}

/** @param {Alert} alert */
async function renew(alert) {
  const how = alert.login_removed
    ? "It goes in your name."
    : "It goes even if it was cancelled on the old computer.";
  const [title, warning] = [
    alert.login_removed ? "Let it go?" : "Send it now?",
    `${how} What has gone cannot be taken back.`,
  ];
  if (!(await confirmed(title, [...(await inFull(alert)), warning], "Yes, send"))) return;
  await post(`alerts/${alert.alert}/renew`);
  await showSent();
  notice.textContent = "Renewed. It goes as a new alert would.";
}

/** @param {Alert} seen */
async function release(seen) {
  const { held, release_plan } = (await findAlert(seen.alert)) ?? seen;
  const how = "They get it with their details as they are today. Check that those are meant for this alert.";
  const body = [...(await inFull(seen)), held && heldPeople(held), how];
  if (held && !(await confirmed(`Release it to ${people(held.count)}?`, body, "Yes, release"))) return;
  /** @type {Alert | null} */
  const after = held && (await post(`alerts/${seen.alert}/release?confirm=${release_plan}`, []));
  await showSent();
  notice.textContent = after?.held ? `It is still held for ${people(after.held.count)}.` : "Released.";
}

/** @param {Alert} alert */
async function erase(alert) {
  const text = "Lantern erases it from its files, and it cannot be corrected afterwards. Phones keep it.";
  if (!(await confirmed("Erase this alert?", [...(await inFull(alert)), text], "Erase"))) return;
  await post("erasures", { alerts: [alert.alert] });
  forgetRefusals((it) => it.text === alert.text);
  await dropErased();
  await showSent();
}

/** @param {string[]} state its label and tone @param {string} title @param {string} when @param {string} text */
function frame([label, tone], title, when, text) {
  const head = make(
    "div",
    { className: "row" },
    make("span", { className: `tag ${tone}` }, label),
    make("h3", { className: "grow" }, title),
    make("span", { className: "hint" }, when),
  );
  return make(
    "li",
    { className: "card stack" },
    head,
    make("p", { className: "message", dir: "auto" }, text),
  );
}

/** @param {string} words @param {Alert | null} other */
function reference(words, other) {
  const what = other
    ? `of ${time(other.first_saved_ms ?? other.send_ms)}: ${excerpt(other.text)}`
    : "since erased";
  return make("p", { className: "hint quoted" }, `${words} ${what}`);
}

/** It is called corrected only once a correction is saved for someone.
 * @param {Alert} alert @param {Alert | null} next @param {Alert | null} saved */
function corrections({ correction, corrected_by, uncorrected }, next, saved) {
  const isComing = next !== null && isOpen(next);
  const [who, why] = [people(uncorrected), isComing ? "of it yet" : "of it"];
  return paragraphs([
    corrected_by !== null && reference("Corrected by the alert", saved),
    correction !== null &&
      correction !== corrected_by &&
      reference(
        isComing ? "Still to go: the correction" : "Stopped before it was saved for anyone: the correction",
        next,
      ),
    uncorrected > 0 && make("p", { className: "warning" }, `${who} may have this, and no correction ${why}.`),
  ]);
}

/** @param {Alert} alert */
export const allTexts = (alert) =>
  labelled(alert).flatMap(({ whom, text }, index) => [
    ...(alert.texts
      ? [make("span", { className: "hint" }, `${whom} · ${people(alert.readers[index])}`)]
      : []),
    make("span", { className: "message", dir: "auto" }, text),
  ]);

/** @param {Alert} alert */
function missing({ missing, state }) {
  const gone = missing.map(isolated).join(" or ");
  const words =
    state === "scheduled"
      ? `Nobody has ${gone}, or some who had that no longer do. If it was misspelt or renamed, edit the alert.`
      : `When it went, nobody had ${gone}, or some who once had that no longer did.`;
  return make("p", { className: "warning" }, words);
}

/** @param {NonNullable<Alert["held"]>} held */
function heldPeople({ count, first }) {
  const who = first.map((it) => make("li", {}, own(it.name || it.id), ": ", own(it.reason)));
  const rest = count - first.length;
  if (rest > 0)
    who.push(make("li", {}, `…and ${number(rest)} more, who are named here as these are put right.`));
  return make("ul", {}, ...who);
}

/** @param {NonNullable<Alert["held"]>} held */
function heldTexts(held) {
  const why = `Held for ${people(held.count)}. Fill in anything that is missing under People, and then press Release.`;
  return make("div", { className: "warning" }, why, heldPeople(held));
}

/** @param {Alert} alert */
function when({ urgent, pass_on, passes_on, sent_by, send_ms, first_saved_ms }) {
  const isLate = first_saved_ms !== null && first_saved_ms - send_ms > LATE_MS;
  const at = isLate ? `Went late, on ${time(first_saved_ms)}; due ${time(send_ms)}` : time(send_ms);
  const passing = passes_on ? "Passed on" : pass_on && "To pass on";
  return [urgent && "Urgent", passing, sent_by && `By ${isolated(sent_by)}`, at].filter(Boolean).join(" · ");
}

/** @param {Alert} alert @param {(Alert | null)[]} quoted what it corrects, its next correction, and the next that is saved */
async function card(alert, quoted) {
  const what = alert.corrects ? "Correction" : `${alert.kind[0].toUpperCase()}${alert.kind.slice(1)} alert`;
  const title = `${what} to ${await addressee(alert)}`;
  const element = frame(alert.slowed ? WAITING : STATES[alert.state], title, when(alert), alert.text);
  if (alert.texts) element.lastElementChild?.replaceWith(...allTexts(alert));
  element.append(...wholeAudience(alert));
  if (alert.missing.length > 0) element.append(missing(alert));
  if (alert.corrects) element.append(reference("Corrects the alert", quoted[0]));
  element.append(...corrections(alert, quoted[1], quoted[2]));
  if (alert.state === "scheduled" && alert.recipients === 0 && !alert.corrects)
    element.append(make("p", { className: "warning" }, "Nobody that it is for is enrolled now. Edit it."));
  if (alert.held) element.append(heldTexts(alert.held));
  if (alert.slowed)
    element.append(make("p", { className: "warning" }, alert.login_removed ? ORPHANED : LEFT_OVER));
  if (alert.state === "queued") element.append(make("progress", { ariaLabel: "Saved so far" }));
  /** @type {[boolean, string, () => unknown][]} */
  const actions = [
    [alert.state === "scheduled", "Edit", () => rewrite("edit", alert)],
    [alert.merge && alert.held !== null, "Release", () => release(alert)],
    [alert.slowed, "Renew", () => renew(alert)],
    [isCorrectable(alert, quoted[1]), "Correct", () => rewrite("correct", alert)],
    [isOpen(alert), "Cancel", () => cancel(alert)],
    [!isOpen(alert) && session.name === null, "Erase", () => erase(alert)],
  ];
  const buttons = actions.flatMap(([shown, label, work]) => (shown ? [smallButton(label, title, work)] : []));
  const output = make("output", { className: "hint grow", ariaLive: "off" });
  element.append(make("div", { className: "row" }, output, ...buttons));
  return element;
}

/** @param {Alert} alert */
function progress({ state, saved, recipients, may_have, dropped, expires_ms }) {
  const parts = [
    state === "no_recipients" && "Nobody was left to send it to",
    state === "scheduled" && `For ${people(recipients)} so far`,
    recipients > 0 && state !== "scheduled" && `Saved for ${number(saved)} of ${number(recipients)}`,
    may_have > 0 && `Up to ${number(may_have)} more may have it`,
    dropped > 0 && `${people(dropped)} had left or had no phone when it went`,
    expires_ms !== null && `Stops mattering on ${time(expires_ms)}`,
  ];
  return parts.filter(Boolean).join(" · ");
}

/** @param {HTMLUListElement} list @param {Alert[]} alerts @param {typeof cards} kept @param {Alert[]} listed */
async function fill(list, alerts, kept, listed) {
  // A quoted alert may have been erased since, from anywhere.
  const quote = (/** @type {string | null} */ id) =>
    id === null ? null : (listed.find((it) => it.alert === id) ?? findAlert(id));
  const upToDate = async (/** @type {Alert} */ alert) => {
    const quoted = await Promise.all([alert.corrects, alert.correction, alert.corrected_by].map(quote));
    const texts = quoted.map((it) => [it?.text, it?.state]);
    const version = JSON.stringify({ ...alert, saved: alert.saved > 0, expected_ms: null, texts });
    const element = cards.get(version) ?? (await card(alert, quoted));
    kept.set(version, element);
    element.querySelector("output")?.replaceChildren(progress(alert));
    element.querySelector("progress")?.setAttribute("value", String(alert.saved / (alert.recipients || 1)));
    return element;
  };
  const wanted = await Promise.all(alerts.map(upToDate));
  for (const old of [...list.children]) if (!wanted.some((it) => it === old)) old.remove();
  wanted.forEach((element, index) => {
    if (list.children[index] !== element) list.insertBefore(element, list.children[index] ?? null);
  });
  list.parentElement?.toggleAttribute("hidden", wanted.length === 0);
}

/** A screen that is hidden is not polled, so it would keep the texts of alerts that are erased meanwhile. */
function clear() {
  for (const list of [notice, coming, past, $("ul", "refusals")]) list.replaceChildren();
  cards = new Map();
}

export const showSent = coalesced($("div", "sent-lists"), async () => {
  /** @type {{alerts: Alert[], next: number | null}} */
  const open = await get("alerts", { open: true, limit: limits.open });
  /** @type {typeof open} */
  const page = await get("alerts", { limit: limits.past + open.alerts.length });
  /** @type {typeof open} */
  const lately = await get("alerts", { lately: true });
  // Pages are in the order of making, so one that was made long ago would vanish as it ends.
  const older = lately.alerts.filter((it) => !page.alerts.some(({ alert }) => alert === it.alert));
  const all = [...page.alerts];
  for (const it of older) {
    const place = all.findIndex((other) => other.send_ms < it.send_ms);
    all.splice(place < 0 ? all.length : place, 0, it);
  }
  const ended = all.filter((it) => !isOpen(it));
  const toGo = open.alerts.filter((it) => !ended.some(({ alert }) => alert === it.alert));
  const [kept, listed] = [new Map(), [...toGo, ...ended]];
  const bySendTime = toGo.toSorted((one, other) => one.send_ms - other.send_ms);
  await fill(coming, bySendTime, kept, listed);
  await fill(past, ended, kept, listed);
  cards = kept;
  // Once a text has been sent in some other way, its one copy is the one that can be erased.
  forgetRefusals(({ text, ms }) => listed.some((it) => it.text === text && it.send_ms > ms));
  const refused = refusals().map(({ text, reason, ms }) => {
    const element = frame(["Refused", "bad"], "Nothing was sent", time(ms), text);
    element.append(make("p", { className: "error" }, reason.replace(/^refused: /, "Why: ")));
    return element;
  });
  $("ul", "refusals").replaceChildren(...refused);
  $("div", "refused").hidden = refused.length === 0;
  $("p", "no-alerts").hidden = kept.size + refused.length > 0;
  [more.hidden, $("button", "coming-more").hidden] = [page.next === null, open.next === null];
  $("p", "sent-stale").replaceChildren();
  if ($("section", "screen-sent").hidden) clear();
});

act(more, () => {
  limits.past += PAGE;
  return showSent();
});
act($("button", "coming-more"), () => {
  limits.open += PAGE_OF_OPEN;
  return showSent();
});
addEventListener("hashchange", () => location.hash === "#sent" || clear());
