// The Send form: putting a draft into its controls, and reading an alert out of them.

/** @import {Audience, Draft, Group, PeoplePage} from "./api.js" */
/** @import {Written} from "./drafts.js" */
import { get } from "./api.js";
import { mixOf, ofPerson } from "./audience.js";
import { $, act, coalesced, excerpt, isolated, make, number, offer, smallButton } from "./dom.js";
import * as drafts from "./drafts.js";
import { differing } from "./merge.js";
import { MORE_MATCHES, offerMix, showMix } from "./mix.js";
import { chosen, keepsAudience, roles } from "./send-values.js";
import { labelled, offerTexts, showTexts, texts } from "./texts.js";
import { moments, time, zone } from "./time.js";

const HEADINGS = { new: "Send an alert", correct: "Correct an alert", edit: "Change a scheduled alert" };
export const [form, text] = [$("form", "send-form"), $("textarea", "text")];
const [find, person, group] = [
  $("input", "find-person"),
  $("select", "send-person"),
  $("select", "send-group"),
];
const [sendAt, expiresAt, urgent] = [$("input", "send-at"), $("input", "expires-at"), $("input", "urgent")];
const [newValues, passOn] = [$("input", "new-values"), $("input", "pass-on")];

/** The text that she was last in. */
let typedIn = text;

/** What a draft still lacks. */
export class Unfinished extends Error {}

/** @param {string} name */
const radios = (name) => /** @type {RadioNodeList} */ (form.elements.namedItem(name));

const announceChange = () => form.dispatchEvent(new Event("input"));

/** @param {Written} written @returns {Audience | undefined} nothing, to keep a scheduled alert's */
export function audience(written) {
  const { purpose, original, values, ownAudience } = written;
  const asBefore = purpose === "correct" && original ? { recipients_of: original.alert } : undefined;
  if (values.to === "same" || (asBefore && !ownAudience)) return asBefore;
  const mix = mixOf(chosen(values));
  if (!mix) throw new Unfinished("Choose who it is for.");
  if (original && keepsAudience(written)) return asBefore;
  if (values.to === "everyone") return "everyone";
  if (values.to === "group") return { group: values.group };
  return values.to === "person" ? { people: mix.people } : { mix };
}

/** @param {HTMLInputElement} box */
const timeIn = (box) => ({
  value: box.value,
  isHalf: box.validity.badInput,
  which: $("select", `${box.id}-which`).value,
});

/** What is in the form now. By the time that the agent answers, she may have put another draft there. */
export const readForm = () => ({
  text: text.value,
  texts: texts(),
  kind: radios("kind").value,
  urgent: urgent.checked,
  newValues: newValues.checked,
  passOn: passOn.checked,
  isLater: radios("when").value === "later",
  sendAt: timeIn(sendAt),
  expiresAt: timeIn(expiresAt),
});

/** @typedef {ReturnType<typeof readForm>} Typed */

/** The moment in a box, or null if it is empty.
 * @param {ReturnType<typeof timeIn>} box @param {string} label @param {number | null | undefined} before */
function moment({ value, isHalf, which }, label, before) {
  if (isHalf) throw new Unfinished(`“${label}” is half filled in. Finish it, or clear it.`);
  if (!value) return null;
  const all = moments(value);
  if (all.length === 0) throw new Unfinished(`“${label}” is a time that the clocks skip in ${zone()}.`);
  if (all.length > 1 && !which)
    throw new Unfinished(`“${label}” comes twice that night in ${zone()}. Choose which.`);
  const ms = all.length > 1 ? Number(which) : all[0];
  // The box has no seconds, and an alert's time may have.
  return before && before >= ms && before < ms + 60_000 ? before : ms;
}

/** All but its audience. @param {Written} written @param {Typed} typed @returns {Draft} */
export function message({ purpose, original, seen = original }, typed) {
  const { text, texts, kind, urgent, isLater, sendAt, expiresAt } = typed;
  if (!text.trim()) throw new Unfinished("Write your message.");
  const all = labelled({ text, texts });
  const unwritten = all.find((it) => !it.text.trim());
  if (unwritten) throw new Unfinished(`Write the text for ${unwritten.whom}, or remove it.`);
  const later = purpose !== "correct" && isLater;
  const send_ms = later ? moment(sendAt, "Send at", original?.send_ms) : null;
  if (later && !(Number(send_ms) > Date.now())) throw new Unfinished("Choose a time that is still to come.");
  if (expiresAt.isHalf || expiresAt.value) $("details", "send-more").open = true;
  const expires_ms = moment(expiresAt, "Stops mattering at", seen?.expires_ms);
  // Braces that the version she began from had as plain text stay so.
  const hasBraces = (/** @type {{text: string}} */ it) => it.text.includes("{{");
  const isPlain = [original, seen].some((it) => it && labelled(it).some(hasBraces) && !it.merge);
  const corrects = purpose === "correct" ? original?.alert : null;
  return {
    kind,
    text,
    texts,
    merge: all.some(hasBraces) && !isPlain,
    ...(original && typed.newValues && { new_values: true }),
    urgent,
    pass_on: typed.passOn,
    send_ms,
    expires_ms,
    corrects: corrects ?? null,
    ...(corrects && { seen: seen?.alert }),
    ...((corrects || purpose === "edit") && { never_expires: expires_ms === null }),
    // A change that gives no time keeps the old one.
    ...(purpose === "edit" && !later && { send_in_ms: 0 }),
  };
}

/** @param {Written} written @param {Typed} typed @returns {Draft} */
export const draft = (written, typed) => ({ to: audience(written), ...message(written, typed) });

/** @param {Written} written */
function aboutOriginal({ purpose, original, seen }) {
  if (!original) return "";
  const what = `${purpose === "edit" ? "This replaces" : "This corrects"} your alert for ${time(original.send_ms)}: ${excerpt(original.text)}`;
  if (purpose !== "correct" || !seen?.corrects || seen.alert === original.alert) return what;
  return `${what}. Yours comes after the correction${seen.sent_by ? ` by ${isolated(seen.sent_by)}` : ""}: ${excerpt(seen.text)}`;
}

/** Shows the parts of the form that apply, and keeps what is in it. */
export function keep() {
  const written = drafts.active();
  const { purpose, original, ownAudience } = written;
  const to = radios("to").value;
  $("h1", "send-title").textContent = HEADINGS[purpose];
  $("div", "original").hidden = !original;
  $("button", "draft-to-new").hidden = !(purpose === "correct" && ownAudience && to !== "same");
  $("p", "original-text").textContent = aboutOriginal(written);
  $("fieldset", "audience").hidden =
    purpose === "correct" ? !ownAudience : Boolean(original?.corrects && to === "same");
  $("fieldset", "when").hidden = purpose === "correct";
  $("label", "new-values-choice").hidden = !(original && (original.merge || text.value.includes("{{")));
  $("label", "to-same").hidden = !original;
  $("div", "to-person").hidden = to !== "person";
  $("label", "to-group").hidden = to !== "group";
  $("div", "to-mix").hidden = to !== "mix";
  const later = purpose !== "correct" && radios("when").value === "later";
  $("div", "when-later").hidden = !later;
  $("button", "send").textContent = later ? (purpose === "edit" ? "Save changes" : "Schedule") : "Send";
  urgent.disabled = Boolean(original?.urgent && (purpose === "correct" || original.corrects));
  urgent.checked ||= urgent.disabled;
  passOn.disabled = Boolean(original?.corrections_pass_on);
  passOn.checked ||= passOn.disabled;
  if (passOn.checked) offerPassingOn();
  offerMoments();
  const before = roles(chosen(written.values));
  written.values = Object.fromEntries([...new FormData(form)].map(([name, it]) => [name, String(it)]));
  written.values.urgent = urgent.checked ? "on" : "";
  if (passOn.checked) written.values.pass_on = "on";
  written.person = person.selectedOptions[0]?.text;
  if (differing(before, roles(chosen(written.values))).length > 0) written.wasFor = undefined;
  if (purpose === "new" && !text.value) Object.assign(written, { caution: undefined, wasFor: undefined });
  drafts.save();
}

/** Most organizers have no followers, and never see the choice. */
export function offerPassingOn() {
  $("label", "pass-on-choice").hidden = false;
}

function offerMoments() {
  for (const box of [sendAt, expiresAt]) {
    const [all, which] = [moments(box.value), $("select", `${box.id}-which`)];
    which.hidden = all.length < 2;
    offer(which, [["", "Which of the two?"], ...all.map((ms) => [String(ms), time(ms)])]);
  }
}

/** Puts the active draft in the form. */
export function fill() {
  const { values, person: listed } = drafts.active();
  const { selectionStart, selectionEnd } = text;
  form.reset();
  $("p", "original-text").replaceChildren();
  offer(person, values.person ? [[values.person, listed ?? values.person]] : []);
  offer(group, [[values.group ?? "", values.group ?? ""]]);
  for (const box of [sendAt, expiresAt]) box.value = values[box.name] ?? "";
  offerMoments();
  for (const [name, value] of Object.entries(values)) {
    if (name === "urgent") urgent.checked = Boolean(value);
    else if (name === "pass_on") passOn.checked = Boolean(value);
    else if (name === "new_values") newValues.checked = Boolean(value);
    else radios(name).value = value;
  }
  $("details", "send-more").open = Boolean(values.urgent || values.expires_at);
  // She may be typing.
  if (document.activeElement === text) text.setSelectionRange(selectionStart, selectionEnd);
  showMix();
  showTexts();
}

const showMatches = coalesced(form, async () => {
  const search = find.value.trim();
  /** @type {PeoplePage} */
  const page = await get("people", { search, enrolled: true, limit: 50 });
  if (search !== find.value.trim() || person.value) return;
  const matches = page.people.map(ofPerson).map((it) => [it.uid, it.label]);
  const first = ["", matches.length ? "Choose…" : "Nobody enrolled matches"];
  const rest = page.next === null ? [] : [MORE_MATCHES];
  offer(person, matches.length === 1 && search ? matches : [first, ...matches, ...rest]);
  announceChange();
});

/** Offers the list's groups, fields and people as they are now. */
export async function offerChoices() {
  /** @type {[Group[], string[]]} */
  const [groups, fields] = await Promise.all([get("groups"), get("fields")]);
  const choices = groups.map((it) => [it.name, `${isolated(it.name)} (${number(it.enrolled)} enrolled)`]);
  // Hers stays though it has gone from the list, so that the preview says what became of it.
  const isGone = group.value && !groups.some((it) => it.name === group.value);
  offer(group, [["", "Choose…"], ...(isGone ? [[group.value, isolated(group.value)]] : []), ...choices]);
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
  if (!person.value) await showMatches();
}

act($("button", "clear-expiry"), () => {
  expiresAt.value = "";
  expiresAt.dispatchEvent(new Event("input", { bubbles: true }));
});
// A long roster takes seconds to search, and meanwhile the last match must not stay chosen.
find.addEventListener("input", () => {
  offer(person, [["", "Searching…"]]);
  showMatches();
});
form.addEventListener("focusin", ({ target }) => {
  if (target instanceof HTMLTextAreaElement) typedIn = target;
});
// Enter in a one-line box would otherwise send the alert.
form.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && event.target instanceof HTMLInputElement) event.preventDefault();
});
for (const label of form.querySelectorAll(".zone")) label.textContent = `Time in ${zone()}`;
