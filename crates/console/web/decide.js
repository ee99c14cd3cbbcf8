// Asking her to decide, and showing her what she is deciding.
//
// A question shows all that its answer bears on: no list or text in one is cut short. Escape and an
// expired login never answer a question, and never drop what she has typed.

import { $, act, make, number, own } from "./dom.js";

/** A string is a paragraph, and anything false is left out.
 * @typedef {Node | string | false | null | undefined} Part */

const dialog = $("dialog", "confirm");
/** Those that were open when her login expired. @type {HTMLDialogElement[]} */
const suspended = [];
/** Questions take turns, since a slow agent can bring one while another is open. @type {Promise<unknown>} */
let lastQuestion = Promise.resolve();

/** @param {Part | Part[]} body @returns {Node[]} */
export const paragraphs = (body) =>
  [body].flat().flatMap((it) => (!it ? [] : typeof it === "string" ? make("p", {}, it) : it));

/** The answer that she chose, or "" if she went back.
 * @param {string} title @param {Part | Part[]} body @param {string[]} answers
 * @param {string | null} back none, for a question that must be answered @returns {Promise<string>} */
export function asked(title, body, answers, back = "Go back") {
  const answer = lastQuestion.then(() => show(title, body, answers, back));
  lastQuestion = Promise.allSettled([answer]);
  return answer;
}

/** @type {typeof asked} */
function show(title, body, answers, back) {
  $("h2", "confirm-title").textContent = title;
  $("div", "confirm-text").replaceChildren(...paragraphs(body));
  const button = (/** @type {string} */ label, /** @type {string} */ answer) =>
    make(
      "button",
      { type: "button", className: answer && "primary", onclick: () => dialog.close(answer) },
      label,
    );
  const buttons = [...(back ? [button(back, "")] : []), ...answers.map((it) => button(it, it))];
  $("div", "confirm-answers").replaceChildren(...buttons);
  dialog.returnValue = "";
  // Left to the browser, Escape may also close the form below the question.
  dialog.onkeydown = (event) => {
    if (event.key !== "Escape") return;
    event.preventDefault();
    if (back) dialog.close();
  };
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      if (dialog.open || suspended.includes(dialog)) return;
      if (!back && !dialog.returnValue) return dialog.showModal();
      // A question may quote what is about to be erased.
      for (const it of dialog.querySelectorAll("h2, #confirm-text")) it.replaceChildren();
      resolve(dialog.returnValue);
    };
  });
}

/** @param {string} title @param {Part | Part[]} body @param {string} yes */
export const confirmed = async (title, body, yes) => (await asked(title, body, [yes])) === yes;

/** For something that has happened already, so that there is no going back.
 * @param {string} title @param {Part | Part[]} body @param {string[]} answers */
export async function insisted(title, body, answers) {
  const release = guardUnload(() => true);
  return asked(title, body, answers, null).finally(release);
}

/** Has the browser ask before it closes or reloads the page. Returns a way to stop that.
 * @param {() => boolean} wouldLose */
export function guardUnload(wouldLose) {
  const ask = (/** @type {Event} */ event) => wouldLose() && event.preventDefault();
  addEventListener("beforeunload", ask);
  return () => removeEventListener("beforeunload", ask);
}

/** Makes Escape ask before it closes a form that has something of hers in it.
 * @param {HTMLDialogElement} form @param {() => boolean} isChanged */
export function guardTyped(form, isChanged) {
  const ask = async (/** @type {Event} */ event) => {
    if (!isChanged()) return;
    event.preventDefault();
    if (await confirmed("Close without saving?", "What you have entered is lost.", "Discard")) form.close();
  };
  // A browser lets a page refuse only the first of two requests to close, but every key.
  form.addEventListener("keydown", (event) => event.key === "Escape" && ask(event));
  form.addEventListener("cancel", (event) => event.target === form && ask(event));
  guardUnload(() => form.open && isChanged());
}

/** Puts every dialog away as it is, until she has logged in again. */
export function suspendDialogs() {
  for (const it of document.querySelectorAll("dialog")) {
    if (it.open) suspended.push(it);
    it.close();
  }
}

export function resumeDialogs() {
  for (const it of suspended.splice(0)) it.showModal();
}

/** @param {string} title @param {Node[]} children */
const scrolling = (title, ...children) =>
  make("div", { className: "scrolling tall", tabIndex: 0, role: "group", ariaLabel: title }, ...children);

/** One text, since there may be many thousands. @param {string[]} lines */
const inLines = (lines) => make("p", { className: "message" }, lines.join("\n"));

/** Every line, in a box that scrolls, or nothing if there are none.
 * @param {string} title @param {string[]} lines @param {string} tone such as "warning" */
export const wholeList = (title, lines, tone = "bubble") =>
  lines.length > 0 &&
  make("div", { className: tone }, make("strong", {}, title), scrolling(title, inLines(lines)));

/** The same for a list that is fetched as she reads on. Its `count` is infinite if that is not known.
 * @param {string} title @param {number} count @param {string[]} first @param {() => Promise<string[]>} nextPage */
export function pagedList(title, count, first, nextPage) {
  const [box, rest] = [
    scrolling(title, inLines(first)),
    make("button", { type: "button", className: "small" }),
  ];
  let left = count;
  const note = (/** @type {string[]} */ page) => {
    left = page.length > 0 ? left - page.length : 0;
    [rest.textContent, rest.hidden] = [
      left < Infinity ? `Show more of the other ${number(left)}` : "Show more",
      left <= 0,
    ];
  };
  note(first);
  act(rest, async () => {
    const page = await nextPage();
    box.append(inLines(page));
    box.lastElementChild?.scrollIntoView({ block: "nearest" });
    note(page);
  });
  const failure = make("p", { className: "error", role: "alert" });
  return make("div", { className: "bubble answering paged" }, make("strong", {}, title), box, rest, failure);
}

/** @param {string[]} headings @param {(Node | string)[][]} rows */
function grid(headings, rows) {
  const cell = (/** @type {Node | string} */ it, /** @type {number} */ column) => {
    const element = make("td", {}, typeof it === "string" ? own(it) : it);
    element.dataset.heading = headings[column];
    return element;
  };
  const head = make("tr", {}, ...headings.map((it) => make("th", {}, own(it))));
  const body = rows.map((row) => make("tr", {}, ...row.map(cell)));
  return make("table", {}, make("thead", {}, head), make("tbody", {}, ...body));
}

/** A title and a table that scrolls, or neither if there are no rows.
 * @param {string} title @param {string[]} headings @param {(Node | string)[][]} rows */
export const table = (title, headings, rows) =>
  rows.length === 0 ? [] : [make("h3", {}, title), scrolling(title, grid(headings, rows))];

/** Versions of something side by side, with long texts whole. Each row begins with what it is about.
 * @param {string[]} versions @param {(Node | string)[][]} rows */
export const comparison = (versions, rows) =>
  rows.length > 0 && Object.assign(grid(["What", ...versions], rows), { className: "comparison" });
