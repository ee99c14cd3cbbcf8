// Asking whether people have left something that a scheduled alert names, or it has been renamed.

/** @import {Affected} from "./api.js" */
import { Problem } from "./api.js";
import { confirmed } from "./decide.js";
import { excerpt, isolated, make, names, number, people, radioGroup } from "./dom.js";
import { time } from "./time.js";

/**
 * @typedef {{group?: string, field?: string, value?: string}} About
 * @typedef {{about: About, renamed_to: string | null, people: Affected, others: number, candidates: string[],
 *   existing: string[], alert: {text: string, send_ms: number}}} Departure
 * @typedef {About & {renamed_to?: string, left?: boolean}} Answer
 * @typedef {{key: string, element: HTMLElement, answer: () => Answer | null}} Question
 */

/** @param {string} name */
const quoted = (name) => `“${isolated(name)}”`;

/** @param {About} about */
function inWords({ group, field = "", value }) {
  if (group !== undefined) return `the group ${quoted(group)}`;
  return value === undefined ? `the detail ${quoted(field)}` : `${quoted(value)} under ${quoted(field)}`;
}

/** No answer is chosen for her. @param {Departure} departure @returns {Question} */
export function question({ about, renamed_to, people: who, others, candidates, existing, alert }) {
  const key = JSON.stringify([about, renamed_to]);
  const called = who.count > who.first.length ? people(who.count) : names(who.first);
  const rest = others > 0 ? `, for the other ${number(others)} too` : "";
  const choices = radioGroup(
    key,
    { left: "They have left it", ...(renamed_to === null ? { renamed: `It is renamed${rest}` } : {}) },
    `This takes ${inWords(about)} from ${called}`,
    renamed_to === null ? "." : `, without the new name ${quoted(renamed_to)}.`,
    ` It decides who gets ${excerpt(alert.text)}, which is scheduled for ${time(alert.send_ms)}.`,
  );
  const name = make("input", { dir: "auto", value: candidates[0] ?? "" });
  const naming = make("label", { hidden: true }, `New name of ${inWords(about)}`, name);
  const merging = make("p");
  const warn = () => {
    merging.textContent = existing.includes(name.value.trim())
      ? `Others have ${quoted(name.value)} already, so the two become one, in scheduled alerts too.`
      : "";
    merging.hidden = naming.hidden || !merging.textContent;
  };
  warn();
  name.addEventListener("input", warn);
  const chosen = () => [...choices.querySelectorAll("input")].find((it) => it.checked)?.value;
  choices.addEventListener("input", () => {
    naming.hidden = chosen() !== "renamed";
    warn();
  });
  const answer = () => {
    if (chosen() === "left") return { ...about, left: true };
    return chosen() && name.value.trim() ? { ...about, renamed_to: name.value } : null;
  };
  const parts = renamed_to === null ? [choices, naming, merging] : [choices];
  return { key, element: make("div", { className: "stack" }, ...parts), answer };
}

/** Makes a change to the roster, and asks her what the agent needs to know. Undefined if she goes back.
 * @template T @param {(query: string) => Promise<T>} send @returns {Promise<T | undefined>} */
export async function withAnswers(send) {
  /** @type {(Answer | null)[]} */
  const answers = [];
  for (;;) {
    try {
      return await send(`?${new URLSearchParams({ answers: JSON.stringify(answers) })}`);
    } catch (problem) {
      if (!(problem instanceof Problem && problem.body.departures)) throw problem;
      const questions = /** @type {Departure[]} */ (problem.body.departures).map(question);
      const elements = questions.map((it) => it.element);
      let reminder = "";
      while (!questions.every((it) => it.answer())) {
        if (!(await confirmed("Left, or renamed?", [...elements, reminder], "Continue"))) return;
        reminder = "Choose an answer to each question.";
      }
      answers.push(...questions.map((it) => it.answer()));
    }
  }
}
