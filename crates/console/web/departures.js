// Asking what a change to the roster means for alerts that are still to go, and for rules and tokens.

/** @import {Affected} from "./api.js" */
import { Problem } from "./api.js";
import { confirmed } from "./decide.js";
import { excerpt, isolated, make, names, number, people, radioGroup } from "./dom.js";
import { time } from "./time.js";

/**
 * @typedef {{group?: string, field?: string, value?: string}} About
 * @typedef {{kind: "lost" | "unlisted", about: About, renamed_to: string | null, people: Affected,
 *   others: number, candidates: string[], existing: string[], named_by: "alert" | "rule" | "token",
 *   alert: {text: string, send_ms: number} | null}} Departure
 * @typedef {About & {renamed_to?: string, left?: boolean, keep?: boolean}} Answer
 * @typedef {{key: string, element: HTMLElement, answer: () => Answer | null}} Question
 */

/** @param {string} name */
const quoted = (name) => `“${isolated(name)}”`;

/** @param {About} about */
function inWords({ group, field = "", value }) {
  if (group !== undefined) return `the group ${quoted(group)}`;
  return value === undefined ? `the detail ${quoted(field)}` : `${quoted(value)} under ${quoted(field)}`;
}

/** What happens, and each answer but a renaming. @param {Departure} departure
 * @returns {[string, Record<string, string>]} */
function wording({ kind, about, renamed_to, people: who, named_by, alert }) {
  const called = who.count > who.first.length ? people(who.count) : names(who.first);
  const lasting = named_by === "rule" ? "the alerts of a desk that you follow" : "a script’s alerts";
  const alerts = alert ? `${excerpt(alert.text)}, which is scheduled for ${time(alert.send_ms)}` : lasting;
  if (kind === "unlisted") {
    return [
      `This file has no column for ${inWords(about)}, but a new one like it. That is used by ${alerts}.`,
      { keep: "The new column is something else" },
    ];
  }
  const without = renamed_to === null ? "" : `, without the new name ${quoted(renamed_to)}`;
  return [
    `This takes ${inWords(about)} from ${called}${without}. It decides who gets ${alerts}.`,
    { left: "They have left it" },
  ];
}

/** No answer is chosen for her. @param {Departure} departure @returns {Question} */
export function question(departure) {
  const { kind, about, renamed_to, others, candidates, existing } = departure;
  const key = JSON.stringify([kind, about, renamed_to]);
  const rest = others > 0 ? `, for the other ${number(others)} too` : "";
  const [words, answers] = wording(departure);
  if (renamed_to === null) answers.renamed = `It is renamed${rest}`;
  const choices = radioGroup(key, answers, words);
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
    const choice = chosen();
    if (choice !== "renamed") return choice ? { ...about, [choice]: true } : null;
    return name.value.trim() ? { ...about, renamed_to: name.value } : null;
  };
  const parts = renamed_to === null ? [choices, naming, merging] : [choices];
  return { key, element: make("div", { className: "stack" }, ...parts), answer };
}

/** What to say after a change that unsent alerts have not taken, with a space before it.
 * @param {{differing?: {alerts: number, people: number}}} counts */
export function differingNote({ differing }) {
  if (!differing) return "";
  const which =
    differing.alerts === 1
      ? "An alert that is still to go keeps"
      : `${number(differing.alerts)} alerts that are still to go keep`;
  return ` ${which} the details that you confirmed. For ${people(differing.people)} those differ from this, or are missing. You can change that under Sent.`;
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
      const departures = /** @type {Departure[]} */ (problem.body.departures);
      const questions = departures.map(question);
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
