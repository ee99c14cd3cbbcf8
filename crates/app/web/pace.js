// What each way of reading trusts and costs, and her word for one.

import { ask } from "./connection.js";
import { $, announce, button, confirmed, fill, make } from "./dom.js";
import { megabytes, time, words } from "./words.js";

/** @param {Pace} pace @returns {Choice[]} */
export const choicesAt = (pace) => (pace.light ? ["light_reads", "whole_reads"] : ["whole_pace"]);

/** @param {Pace} pace @param {Choice} choice */
export function terms({ light, whole_bytes_a_day }, choice) {
  if (!light || choice !== "light_reads") return words.wholeTerms(megabytes(whole_bytes_a_day));
  return words.lightTerms(megabytes(light.bytes_a_day), light.colluders, light.replicas, light.relays);
}

/** @param {Pace} pace */
export const change = (pace) => (pace.has_begun ? words.paceChanged : words.paceChanges)(time(pace.from_ms));

/** @param {Choice} choice */
async function agree(choice) {
  await ask({ do: "agree", choice });
  announce(words.saved);
}

/** @param {string[]} lines */
const paragraphs = (lines) => lines.map((it) => make("p", {}, it));

/** No answer stands out, since each has its price. @param {Pace | null | undefined} pace */
function showQuestion(pace) {
  $("section", "question").hidden = !pace;
  if (!pace) return;
  const choices = choicesAt(pace);
  fill($("div", "question-text"), paragraphs([change(pace), ...choices.map((it) => terms(pace, it))]));
  /** @param {Choice} choice */
  const answer = (choice) =>
    button(`answer-${choice}`, words.choices[choice], words.paceQuestion, async () => {
      await agree(choice);
      $("h2", "inbox-title").focus();
    });
  fill($("div", "question-answers"), choices.map(answer));
}

/** @param {Pace | null | undefined} pace */
function agreed(pace) {
  if (!pace?.choice) return [];
  /** @param {Choice} choice */
  const other = (choice) => {
    const [label, text] = [words.choices[choice], terms(pace, choice)];
    const work = async () => (await confirmed(words.readingTitle, text, label)) && agree(choice);
    return button(encodeURIComponent(`change-${text}`), label, words.readingTitle, work);
  };
  const others = choicesAt(pace).filter((it) => it !== pace.choice);
  const from = pace.has_begun ? "" : `${words.fromThen(time(pace.from_ms))} `;
  return [
    make("p", {}, from + terms(pace, pace.choice)),
    make("div", { className: "row" }, ...others.map(other)),
  ];
}

/** @param {PaceStatus | undefined} status */
export function showPace(status) {
  showQuestion(status?.question);
  fill($("div", "reading"), [status?.now, status?.next].flatMap(agreed));
}
