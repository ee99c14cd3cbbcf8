// The Send screen: a new alert, a correction, or a change to a scheduled alert.

/** @import {Alert, Audience, Draft, Group, Listed, PeoplePage, Tally} from "./api.js" */
/** @import {Written} from "./drafts.js" */
import { findAlert, get, Problem, post } from "./api.js";
import { asked, confirmed } from "./decide.js";
import {
  $,
  act,
  coalesced,
  complain,
  excerpt,
  isolated,
  make,
  number,
  offer,
  people,
  smallButton,
} from "./dom.js";
import * as drafts from "./drafts.js";
import { choicesOf, mix, offerMix, showMix } from "./mix.js";
import { labelled, offerTexts, showTexts, texts } from "./texts.js";
import { duration, moments, time, typed, zone } from "./time.js";
import { allCounted } from "./values.js";
import { hasSameAudience, lastWord, newest, newestSeen, news, toCorrect, whomFor } from "./versions.js";

/**
 * @typedef {{recipients: number, not_enrolled: number, sample: string, text_bytes: number, queued: number,
 *   estimated_ms: number | null, delayed: number, send_ms: number, in_place: number, repeat: boolean,
 *   left_out: number, unmatched: {field: string, values: Tally[]}[],
 *   texts: {recipients: number, values: Tally[], sample: string}[]}} Preview
 */

const MAX_TEXT_BYTES = 4096;
/** An alert to this many people, or to everyone, is confirmed first. */
const LARGE_AUDIENCE = 100;
/** An alert that goes within this time goes "now". */
const SOON_MS = 30_000;
const HEADINGS = { new: "Send an alert", correct: "Correct an alert", edit: "Change a scheduled alert" };
const [form, text, facts, sample] = [
  $("form", "send-form"),
  $("textarea", "text"),
  $("div", "facts"),
  $("p", "sample"),
];
const [find, person, group] = [
  $("input", "find-person"),
  $("select", "send-person"),
  $("select", "send-group"),
];
const [sendAt, expiresAt] = [$("input", "send-at"), $("input", "expires-at")];

/** The text that she was last in. */
let typedIn = text;

/** What a draft still lacks. */
class Unfinished extends Error {}

/** @param {string} name */
function radios(name) {
  return /** @type {RadioNodeList} */ (form.elements.namedItem(name));
}

/** @param {Written} written @returns {Audience | undefined} nothing, to keep a scheduled alert's */
function audience({ purpose, original }) {
  if (purpose === "correct" && original) return { recipients_of: original.alert };
  const to = radios("to").value;
  if (to === "same") return undefined;
  if (to === "everyone") return "everyone";
  if (to === "group" && group.value) return { group: group.value };
  if (to === "person" && person.value) return { people: [person.value] };
  const mixed = to === "mix" && mix();
  if (mixed) return { mix: mixed };
  throw new Unfinished("Choose who it is for.");
}

/** @param {Audience | undefined} to */
const mixOf = (to) => (typeof to === "object" && "mix" in to ? to.mix : null);

/** The moment in a box, or null if it is empty.
 * @param {HTMLInputElement} box @param {string} label @param {number | null | undefined} before */
function moment(box, label, before) {
  if (box.validity.badInput) throw new Unfinished(`“${label}” is half filled in. Finish it, or clear it.`);
  if (!box.value) return null;
  const [all, which] = [moments(box.value), $("select", `${box.id}-which`)];
  if (all.length === 0) throw new Unfinished(`“${label}” is a time that the clocks skip in ${zone()}.`);
  if (all.length > 1 && !which.value)
    throw new Unfinished(`“${label}” comes twice that night in ${zone()}. Choose which.`);
  const ms = all.length > 1 ? Number(which.value) : all[0];
  // The box has no seconds, and an alert's time may have.
  return before && before >= ms && before < ms + 60_000 ? before : ms;
}

/** @param {Written} written @returns {Draft} */
function draft(written) {
  const { purpose, original, seen = original } = written;
  const to = audience(written);
  if (!text.value.trim()) throw new Unfinished("Write your message.");
  const all = labelled({ text: text.value, texts: texts() });
  const unwritten = all.find((it) => !it.text.trim());
  if (unwritten) throw new Unfinished(`Write the text for ${unwritten.whom}, or remove it.`);
  const later = purpose !== "correct" && radios("when").value === "later";
  const send_ms = later ? moment(sendAt, "Send at", original?.send_ms) : null;
  if (later && !(Number(send_ms) > Date.now())) throw new Unfinished("Choose a time that is still to come.");
  if (expiresAt.validity.badInput || expiresAt.value) $("details", "send-more").open = true;
  const expires_ms = moment(expiresAt, "Stops mattering at", original?.expires_ms);
  // Braces that the original had as plain text stay so.
  const hasBraces = (/** @type {{text: string}} */ it) => it.text.includes("{{");
  const merge = all.some(hasBraces) && !(original && labelled(original).some(hasBraces) && !original.merge);
  const corrects = purpose === "correct" ? original?.alert : null;
  const [kind, urgent] = [radios("kind").value, $("input", "urgent").checked];
  // A change that gives no time keeps the old one.
  const now = purpose === "edit" && !later && { send_in_ms: 0 };
  return {
    to,
    kind,
    text: text.value,
    texts: texts(),
    merge,
    urgent,
    send_ms,
    expires_ms,
    corrects: corrects ?? null,
    ...(corrects && { seen: seen?.alert, never_expires: expires_ms === null }),
    ...now,
  };
}

/** @param {Written} written @param {Draft} wanted @returns {Promise<Preview>} */
function preview({ purpose, original }, wanted) {
  return post(purpose === "edit" ? `alerts/${original?.alert}/previews` : "previews", wanted);
}

/** The alert that a draft is now about, and in words any change or correction of it that she has not seen.
 * A correction is `barred` if that alert has given way to one for another audience.
 * @param {Written} written
 * @returns {Promise<{original?: Alert, last?: Alert, unseen?: string, barred?: boolean}>} */
async function catchUp({ purpose, original, seen = original }) {
  const now = original && (await findAlert(original.alert));
  if (!original || !now || !seen) return { original };
  const last = await newest(now);
  const changes = last.alert === seen.alert ? [] : [await news(seen, last)];
  // The newest in the series may be for others, and then says nothing of an edit to this one.
  const isUntold = changes.length === 0 || (now.state === "scheduled" && now.alert !== last.alert);
  if (now.alert !== original.alert && isUntold) changes.unshift(await news(original, now));
  if (changes.length === 0) return { original: now, last };
  if (purpose !== "correct") return { original: now, last, unseen: changes.join("\n") };
  const isHers = now.alert === original.alert || hasSameAudience(original, now);
  const about = isHers ? await toCorrect(now) : undefined;
  const lines = [...changes, whomFor(original, about, last)];
  return { original: about ?? now, last, unseen: lines.filter(Boolean).join("\n"), barred: !about };
}

/** Puts the audience that she saw into the form, since "as before" would now mean another.
 * She chooses again for a plain list of people, since the form holds only one. @param {Written} written */
function pinAudience(written) {
  const { original, values, mix } = written;
  const to = original?.to;
  if (values.to !== "same" || !to) return;
  // The form still has whatever she tried before she went back to "as before".
  if (to === "everyone") values.to = to;
  else if ("group" in to) Object.assign(values, { to: "group", group: to.group });
  else if ("mix" in to) Object.assign(values, { to: "mix", mix: mix ?? "[]" });
  else Object.assign(values, { to: "person", find: "", person: "" });
  written.wasFor = mixOf(to) ? original.recipients : undefined;
}

/** A warning if a mix that was put back has grown. Only its own alert knew what had been renamed.
 * @param {Written} written @param {Preview} it */
const hasGrown = ({ values, wasFor = Infinity }, it) =>
  values.to === "mix" &&
  it.recipients > wasFor &&
  `The alert that you began from was for ${people(wasFor)}. If something that you leave out has been renamed, leave out its new name too.`;

/** If she is changing an alert that is no longer scheduled, keeps her words as a draft of another kind.
 * A correction goes to those who got the alert, so it is one only if that is whom she wrote for.
 * Returns whether it did. @param {Written} written @param {Alert | undefined} now @param {string} [unseen] */
async function hasMissedItsTime(written, now, unseen) {
  if (written.purpose !== "edit" || !now || now.state === "scheduled") return false;
  const isLive = [now, await lastWord(now)].some(
    (it) => ["scheduled", "queued"].includes(it.state) || it.saved > 0 || it.unsure,
  );
  const isHers = written.values.to === "same" && hasSameAudience(written.original ?? now, now);
  const corrects = isLive && isHers ? await toCorrect(now) : undefined;
  pinAudience(written);
  drafts.repurpose(written, corrects);
  restore();
  showSend();
  const what =
    { cancelled: "was cancelled", replaced: "was corrected" }[String(now.state)] ?? "is past its time";
  $("p", "send-notice").textContent =
    `That alert ${what}, and has not been changed. Your draft is now ${corrects ? "a correction" : "a new alert"}.` +
    (unseen && !corrects ? ` ${unseen}` : "");
  return true;
}

/** @param {number} bytes */
function showBytes(bytes) {
  $("p", "bytes").textContent = `${number(bytes)} of ${number(MAX_TEXT_BYTES)} bytes`;
  $("p", "bytes").classList.toggle("over", bytes > MAX_TEXT_BYTES);
}

/** @param {Preview} it */
function timing({ send_ms, estimated_ms, delayed, recipients }) {
  const start = send_ms > Date.now() + SOON_MS ? `Goes on ${time(send_ms)}` : "";
  if (estimated_ms !== null)
    return `${start ? `${start}, and takes` : "Takes"} about ${duration(estimated_ms)}.`;
  if (start) return `${start}, if Lantern is sending by then.`;
  if (delayed === 0) return "It may be held up.";
  if (delayed < recipients)
    return `It goes to ${people(recipients - delayed)} now. For ${people(delayed)} it will wait.`;
  return `Nothing is going out just now to ${recipients === 1 ? "that person" : "these people"}, so it will wait.`;
}

const showPreview = coalesced(form, async () => {
  try {
    const begun = drafts.active();
    const { original, last, unseen, barred } = await catchUp(begun);
    if (barred) throw new Unfinished(unseen);
    const isAtRest = begun === drafts.active() && !begun.tried && !form.ariaBusy;
    if (isAtRest && (await hasMissedItsTime(begun, original, unseen))) return;
    const written = { ...begun, original, seen: last };
    const wanted = draft(written);
    const it = await preview(written, wanted);
    if (begun !== drafts.active()) return;
    showBytes(it.text_bytes);
    showFacts(it.texts.length > 0 ? "" : it.sample, [
      forgotten(written, wanted) && make("strong", {}, forgotten(written, wanted)),
      unseen ? make("strong", {}, unseen) : false,
      make("strong", {}, `Goes to ${people(it.recipients)}.`),
      it.in_place > 0 && `For ${people(it.in_place)} still due the original, it goes in its place.`,
      it.left_out > 0 && `Leaves out ${people(it.left_out)}, as you chose.`,
      ...it.unmatched.map(
        ({ field, values }) => values.length > 0 && `Left out by ${isolated(field)}: ${allCounted(values)}.`,
      ),
      it.not_enrolled > 0 && `Leaves out ${people(it.not_enrolled)} not yet enrolled.`,
      timing(it),
      Boolean(wanted.send_ms && !wanted.corrects && radios("to").value !== "person") &&
        "Who gets it is decided when it goes.",
      wanted.expires_ms !== null && `Stops mattering on ${time(wanted.expires_ms)}.`,
      it.queued > 0 && "Other alerts of yours are waiting, and may go first.",
      wanted.merge && it.recipients >= LARGE_AUDIENCE && "Without personal details it would go sooner.",
    ]);
    showSamples(it, wanted);
  } catch (problem) {
    showFacts("", [problem instanceof Unfinished && problem.message]);
    if (!(problem instanceof Unfinished)) throw problem;
  }
});

/** @param {Preview} it @param {Draft} wanted */
function showSamples(it, wanted) {
  const labels = labelled(wanted);
  const shown = it.texts.flatMap(({ recipients, values, sample }, index) => {
    const theirs = index === it.texts.length - 1 && recipients > 0 ? `: ${allCounted(values)}` : "";
    return [
      make("p", { className: "hint" }, `${labels[index].whom} · ${people(recipients)}${theirs}`),
      make("p", { className: "bubble message", dir: "auto" }, sample),
    ];
  });
  $("div", "samples").replaceChildren(...shown);
}

/** A warning if she has changed some of an alert's texts and not others. @param {Written} written @param {Draft} wanted */
function forgotten({ original }, wanted) {
  const [before, now] = [original ? labelled(original) : [], labelled(wanted)];
  const same = now.filter((it) => before.some(({ text }) => text === it.text));
  const isSome = before.length > 1 && same.length > 0 && same.length < now.length;
  return isSome ? `You have not changed the text for ${same.map((it) => it.whom).join("; ")}.` : "";
}

/** A warning if she has changed none of them. @param {Written} written @param {Draft} wanted */
const isRepeat = ({ original }, wanted) =>
  JSON.stringify(original && labelled(original)) === JSON.stringify(labelled(wanted)) &&
  "You have not changed the text.";

/** Leaves a complaint in view, which a new preview would clear. */
const showEstimate = () => form.querySelector("[role=alert]:empty") && showPreview();

/** @param {string} message @param {(Node | string | false)[]} lines */
function showFacts(message, lines) {
  [sample.textContent, sample.hidden] = [message, !message];
  $("div", "samples").replaceChildren();
  facts.replaceChildren(...lines.flatMap((line) => (line ? [make("p", {}, line)] : [])));
  complain(form, "");
}

/** Shows the parts of the form that apply, and keeps what is in it. */
function update() {
  const written = drafts.active();
  const { purpose, original } = written;
  $("h1", "send-title").textContent = HEADINGS[purpose];
  $("div", "original").hidden = !original;
  $("p", "original-text").textContent = original
    ? `${purpose === "edit" ? "This replaces" : "This corrects"} your alert for ${time(original.send_ms)}: ${excerpt(original.text)}`
    : "";
  $("fieldset", "audience").hidden =
    purpose === "correct" || Boolean(original?.corrects && radios("to").value === "same");
  $("fieldset", "when").hidden = purpose === "correct";
  $("label", "to-same").hidden = purpose !== "edit";
  $("div", "to-person").hidden = radios("to").value !== "person";
  $("label", "to-group").hidden = radios("to").value !== "group";
  $("div", "to-mix").hidden = radios("to").value !== "mix";
  const later = purpose !== "correct" && radios("when").value === "later";
  $("div", "when-later").hidden = !later;
  $("button", "send").textContent = later ? (purpose === "edit" ? "Save changes" : "Schedule") : "Send";
  const staysUrgent = Boolean(original?.urgent && (purpose === "correct" || original.corrects));
  $("input", "urgent").checked ||= staysUrgent;
  $("input", "urgent").disabled = staysUrgent;
  offerMoments();
  written.values = Object.fromEntries([...new FormData(form)].map(([name, it]) => [name, String(it)]));
  written.person = person.selectedOptions[0]?.text;
  drafts.save();
  showBytes(new TextEncoder().encode(text.value).length);
  showPreview();
}

function offerMoments() {
  for (const box of [sendAt, expiresAt]) {
    const [all, which] = [moments(box.value), $("select", `${box.id}-which`)];
    which.hidden = all.length < 2;
    offer(which, [["", "Which of the two?"], ...all.map((ms) => [String(ms), time(ms)])]);
  }
}

/** Puts the active draft in the form. */
function restore() {
  const { values, person: listed } = drafts.active();
  form.reset();
  showFacts("", []);
  for (const id of ["original-text", "send-notice"]) $("p", id).replaceChildren();
  offer(person, values.person ? [[values.person, listed ?? values.person]] : []);
  offer(group, [[values.group ?? "", values.group ?? ""]]);
  for (const box of [sendAt, expiresAt]) box.value = values[box.name] ?? "";
  offerMoments();
  for (const [name, value] of Object.entries(values)) {
    if (name === "urgent") $("input", "urgent").checked = true;
    else radios(name).value = value;
  }
  $("details", "send-more").open = Boolean(values.urgent || values.expires_at);
  showMix();
  showTexts();
}

export async function loadDrafts() {
  await drafts.load();
  await drafts.discardErased();
  restore();
}

export async function dropErased() {
  if (!(await drafts.discardErased())) return;
  restore();
  await showSend();
  $("p", "send-notice").textContent =
    "The alert that you were writing about was erased, and your draft with it.";
}

/** By uid, so that a draft never goes to her id's next holder. @param {Listed} listed */
const choice = ({ uid, person: { id, name } }) => [uid, name ? `${isolated(name)} (${isolated(id)})` : id];

const showMatches = coalesced(form, async () => {
  const search = find.value.trim();
  /** @type {PeoplePage} */
  const page = await get("people", { search, enrolled: true, limit: 50 });
  if (search !== find.value.trim() || person.value) return;
  const matches = page.people.map(choice);
  const first = matches.length ? "Choose…" : "Nobody enrolled matches";
  offer(person, matches.length === 1 && search ? matches : [["", first], ...matches]);
  update();
});

export const showSend = coalesced(form, async () => {
  if (!form.ariaBusy && (await isTaken(drafts.active()))) return;
  update();
  /** @type {[Group[], string[]]} */
  const [groups, fields] = await Promise.all([get("groups"), get("fields")]);
  const choices = groups.map((it) => [it.name, `${isolated(it.name)} (${number(it.enrolled)} enrolled)`]);
  offer(group, [["", "Choose…"], ...choices]);
  const buttons = [...new Set(["name", ...fields])].map((field) =>
    smallButton(field, "insert for each person", () => {
      const box = typedIn.isConnected ? typedIn : text;
      box.setRangeText(`{{${field}}}`, box.selectionStart, box.selectionEnd, "end");
      box.focus();
      box.dispatchEvent(new Event("input", { bubbles: true }));
    }),
  );
  $("fieldset", "merge-fields").replaceChildren(
    make("span", { className: "hint" }, "Insert their"),
    ...buttons,
  );
  offerTexts(fields);
  offerMix(groups, fields);
  if (person.value) update();
  else await showMatches();
});

function open() {
  restore();
  location.hash = "send";
}

/** @param {Listed} recipient */
export function addressTo(recipient) {
  drafts.turnToNew();
  const written = drafts.active();
  Object.assign(written.values, { to: "person", find: "", person: recipient.uid });
  written.person = choice(recipient)[1];
  open();
}

/** @param {"correct" | "edit"} purpose @param {Alert} alert */
export async function rewrite(purpose, alert) {
  /** @param {string} name @param {number} ms */
  const at = (name, ms) => ({ [name]: typed(ms), [`${name}_which`]: String(ms - (ms % 60_000)) });
  const mixed = mixOf(alert.to_uids);
  const choices = purpose === "edit" && mixed ? await choicesOf(mixed) : undefined;
  drafts.turnTo(
    purpose,
    { original: alert, seen: await newestSeen(alert), mix: choices },
    {
      text: alert.text,
      ...(alert.texts && { texts: JSON.stringify(alert.texts) }),
      ...(choices && { mix: choices }),
      kind: alert.kind,
      ...(alert.urgent && { urgent: "on" }),
      ...(Number(alert.expires_ms) > Date.now() && at("expires_at", Number(alert.expires_ms))),
      ...(purpose === "edit" && { to: "same", when: "later", ...at("send_at", alert.send_ms) }),
    },
  );
  open();
}

/** @param {Written} written @param {string} notice */
function finish(written, notice) {
  drafts.discard(written);
  restore();
  $("p", "sent-notice").textContent = notice;
  location.hash = "sent";
}

/** After a reload or a lost answer, asks whether the agent took the alert, and if so clears it.
 * @param {Written} written */
async function isTaken(written) {
  if (!written.tried) return false;
  // Otherwise a change to the audience or the time would be dropped in silence.
  const isUnchanged = written.triedValues === JSON.stringify(written.values);
  if (!isUnchanged || !(await preview(written, written.tried).catch(() => null))?.repeat) return false;
  finish(written, "Lantern had already taken that alert. It goes once.");
  return true;
}

/** @param {Written} written */
async function send(written) {
  if (await isTaken(written)) return;
  const { original, last, unseen, barred } = await catchUp(written);
  if (await hasMissedItsTime(written, original, unseen)) return;
  if (unseen && original && written.original) {
    const [mine, theirs] = ["Yes, use mine", "Start again from theirs"];
    const answer = await (barred
      ? asked("Yours has not been sent", unseen, [theirs])
      : asked("Put yours in its place?", unseen, [theirs, mine]));
    if (answer === theirs && written.purpose !== "new") {
      drafts.discard(written);
      await rewrite(written.purpose, written.purpose === "correct" ? await lastWord(original) : original);
      await showSend();
    }
    if (answer !== mine) return;
    if (!hasSameAudience(written.original, original)) pinAudience(written);
    Object.assign(written, { original, seen: last });
    restore();
    showSend();
  }
  const wanted = draft(written);
  const it = await preview(written, wanted);
  const unchanged =
    written.purpose === "correct" && (isRepeat(written, wanted) || forgotten(written, wanted));
  if (unchanged && !(await confirmed("Send it as it is?", unchanged, "Yes, as it is"))) return;
  const grown = hasGrown(written, it);
  if (grown || it.recipients >= LARGE_AUDIENCE || wanted.to === "everyone" || mixOf(wanted.to)?.everyone) {
    const warning = `${grown || timing(it)} What has gone cannot be taken back.`;
    if (!(await confirmed(`Send to ${people(it.recipients)}?`, warning, "Yes, send"))) return;
  }
  [written.tried, written.triedValues] = [
    { ...wanted, key: drafts.keyOf(written) },
    JSON.stringify(written.values),
  ];
  await drafts.save();
  const { repeat } = await (written.purpose === "edit"
    ? post(`alerts/${original?.alert}`, written.tried, "PUT")
    : post("alerts", written.tried));
  finish(written, repeat ? "Lantern had already taken that alert. It goes once." : "");
}

act(form, async () => {
  const written = drafts.active();
  await send(written).catch((problem) => {
    if (!(problem instanceof Problem)) throw problem;
    if (problem.refused) drafts.noteRefusal(written, text.value, problem.message);
    if (problem.status !== 409 || !problem.message.includes("idempotency key")) throw problem;
    drafts.forgetTry(written);
    throw new Error("Your earlier try did go out; see Sent. Press Send again to send this one as well.");
  });
});
act($("button", "drop-draft"), () => {
  drafts.discard(drafts.active());
  restore();
  showSend();
});
act($("button", "clear-expiry"), () => {
  expiresAt.value = "";
  update();
});
// A long roster takes seconds to search, and meanwhile the last match must not stay chosen.
find.addEventListener("input", () => {
  offer(person, [["", "Searching…"]]);
  showMatches();
});
form.addEventListener("input", update);
form.addEventListener("focusin", ({ target }) => {
  if (target instanceof HTMLTextAreaElement) typedIn = target;
});
// How long an alert takes depends on whether anything is going out.
addEventListener(
  "connectionchange",
  () => $("section", "screen-send").hidden || form.ariaBusy || showEstimate(),
);
// Enter in a one-line box would otherwise send the alert.
form.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && event.target instanceof HTMLInputElement) event.preventDefault();
});
for (const label of form.querySelectorAll(".zone")) label.textContent = `Time in ${zone()}`;
