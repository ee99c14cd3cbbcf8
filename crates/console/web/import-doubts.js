// An import's questions about rows that may not be members, uncertain statuses and rounded numbers.

/** @import {Report} from "./import-report.js" */
import { isolated, make, number, radioGroup } from "./dom.js";

const [PEOPLE, NOT_MEMBERS] = ["Keep as people", "Skip: not members"];
const FEW_QUESTIONS = 4;

/** @typedef {{element: HTMLElement, answer: () => string[][]}} Question */

/** By the name of their buttons. @type {Map<string, Question>} */
const asked = new Map();
const element = make("div", { className: "stack" });

/** Each choice is an option's name, which takes `value`. Only a choice of hers is sent.
 * @param {string} key @param {string} words @param {Record<string, string>} choices @param {string} value
 * @param {string} [settled] the choice that holds until she makes another @returns {[string, () => Question]} */
const question = (key, words, choices, value, settled) => [
  `doubt ${key}`,
  () => {
    const element = radioGroup(`doubt ${key}`, choices, words);
    let choice = "";
    for (const radio of element.querySelectorAll("input")) {
      radio.checked = radio.value === settled;
      radio.addEventListener("input", () => (choice = radio.value));
    }
    return { element, answer: () => (choice ? [[choice, value]] : []) };
  },
];

/** @param {Report} report */
function aboutRows({ blocks }) {
  const each = blocks.first.map(({ first_row, text }) =>
    question(
      `rows ${first_row}`,
      `Are these members? In ${text}.`,
      { keep_rows: PEOPLE, skip_rows: NOT_MEMBERS },
      String(first_row),
    ),
  );
  const words = `All of the ${number(blocks.count)} blocks of rows that you do not decide below`;
  const all = question(
    "rows",
    words,
    { keep_doubtful_rows: PEOPLE, skip_doubtful_rows: NOT_MEMBERS },
    "true",
  );
  return blocks.count > 1 ? [all, ...each] : each;
}

/** @param {Report} report */
const aboutStatuses = ({ statuses }) =>
  statuses.map(({ column, value, rows, first_row, opts_out }) => {
    const where = rows > 1 ? `in ${number(rows)} rows, from row ${first_row}` : `in row ${first_row}`;
    const what = value ? `“${isolated(value)}”` : "a blank";
    return question(
      JSON.stringify([column, value]),
      `What does ${what} mean under “${isolated(column)}”, ${where}?`,
      { send_if: "Gets alerts", opt_out_if: "Has opted out" },
      `${column}=${value}`,
      opts_out === null ? undefined : opts_out ? "opt_out_if" : "send_if",
    );
  });

/** @param {string} key @param {string} words @param {string[]} option @returns {[string, () => Question]} */
const checkbox = (key, words, option) => [
  `doubt ${key}`,
  () => {
    const box = make("input", { type: "checkbox" });
    const element = make("label", { className: "check" }, box, ` ${words}`);
    return { element, answer: () => (box.checked ? [option] : []) };
  },
];

/** A way out of a column's questions. @param {Report} report */
const aboutColumns = ({ statuses, columns }) =>
  columns
    .filter((it) => it.role !== "groups")
    .map((it) => it.heading)
    .filter((column) => statuses.some((it) => it.column === column && it.opts_out === null))
    .map((column) =>
      checkbox(`column ${column}`, `“${isolated(column)}” is only a detail, and says nothing about alerts`, [
        "field",
        column,
      ]),
    );

/** @param {Report} report */
const aboutNumbers = ({ problem }) =>
  problem?.includes("skip rounded numbers")
    ? [checkbox("numbers", "Skip rounded numbers", ["skip_rounded_numbers", "true"])]
    : [];

/** @param {Report} report */
function aboutOptOut({ problem }) {
  const row = problem?.match(/^row (\d+) may opt someone out/)?.[1];
  return row ? [checkbox(`opt-out ${row}`, `Skip row ${row}, and lose its opt-out`, ["skip_rows", row])] : [];
}

/** @param {string} key */
function drop(key) {
  asked.get(key)?.element.remove();
  asked.delete(key);
}

export const doubts = {
  element,
  /** Whether a control of this name is one of theirs. @param {string} name */
  has: (name) => asked.has(name),
  answers: () => [...asked.values()].flatMap((it) => it.answer()),
  /** All her answers, or only that a column is a detail. @param {string} [column] */
  forget(column) {
    for (const key of column ? [`doubt column ${column}`] : [...asked.keys()]) drop(key);
  },
  /** Questions stay where they are while she answers them. Returns whether there are any. @param {Report} report */
  show(report) {
    const wanted = new Map(
      [aboutRows, aboutStatuses, aboutColumns, aboutOptOut, aboutNumbers].flatMap((it) => it(report)),
    );
    for (const [key, it] of asked) if (!wanted.has(key) && it.answer().length === 0) drop(key);
    for (const [key, create] of wanted) {
      if (asked.has(key)) continue;
      const made = create();
      asked.set(key, made);
      element.append(made.element);
    }
    // A long list would push the rest of the preview out of sight.
    element.className = asked.size > FEW_QUESTIONS ? "stack scrolling tall" : "stack";
    return asked.size > 0;
  },
};
