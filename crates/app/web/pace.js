// What each way of reading trusts and costs, and her word for one.

import { ask } from "./connection.js";
import { $, button, confirmed, fill, make, toast } from "./dom.js";
import { change } from "./phrases.js";
import { megabytes, time, words } from "./words.js";

/** @param {Pace} pace @returns {Choice[]} */
export function choicesAt({ light, encrypted }) {
  if (!light) return ["whole_pace"];
  return encrypted ? ["encrypted_reads", "light_reads", "whole_reads"] : ["light_reads", "whole_reads"];
}

/** @param {Pace} pace @param {Choice} choice */
export function terms({ light, encrypted, whole_bytes_a_day }, choice) {
  if (encrypted && choice === "encrypted_reads")
    return words.encryptedTerms(megabytes(encrypted.bytes_a_day));
  if (!light || choice !== "light_reads") return words.wholeTerms(megabytes(whole_bytes_a_day));
  return words.lightTerms(megabytes(light.bytes_a_day), light.colluders, light.replicas, light.relays);
}

/** For where she picks one. @param {Pace} pace @param {Choice} choice */
export const namedTerms = (pace, choice) => `${words.choices[choice]}: ${terms(pace, choice)}`;

/** What goes before the terms of a pace that is not in force. @param {Pace} pace */
export function when(pace) {
  if (pace.has_ended) return `${words.forEarlier} `;
  return pace.has_begun ? "" : `${words.fromThen(time(pace.from_ms))} `;
}

/** @param {Choice} choice */
async function agree(choice) {
  await ask({ do: "agree", choice });
  toast(words.saved);
}

/** @param {string[]} lines */
const paragraphs = (lines) => lines.map((it) => make("p", {}, it));

/** No answer stands out, since each has its price. @param {Pace | null | undefined} pace */
function showQuestion(pace) {
  $("section", "question").hidden = !pace;
  if (!pace) return;
  const choices = choicesAt(pace);
  fill($("div", "question-text"), paragraphs([change(pace), ...choices.map((it) => namedTerms(pace, it))]));
  /** @param {Choice} choice */
  const answer = (choice) =>
    button(`answer-${choice}`, words.choices[choice], words.paceQuestion, async () => {
      await agree(choice);
      $("h2", "inbox-title").focus();
    });
  fill($("div", "question-answers"), choices.map(answer));
}

/** The phone has chosen for her, and no alert waits. @param {Pace | null | undefined} pace */
function showNotice(pace) {
  const choice = pace?.choice;
  $("section", "notice").hidden = !choice;
  if (!pace || !choice) return;
  const text = when(pace) + terms(pace, choice);
  const accept = button(encodeURIComponent(`accept-${text}`), words.ok, words.paceNotice, async () => {
    await agree(choice);
    $("h2", "inbox-title").focus();
  });
  fill($("div", "notice-text"), [...paragraphs([text, words.paceNoticeText]), accept]);
}

/** @param {Pace | null | undefined} pace
 * @param {Pace | null | undefined} answered The light pace whose terms an answer would agree to. */
function agreed(pace, answered) {
  if (!pace?.choice) return [];
  /** @param {Choice} choice */
  const other = (choice) => {
    const [label, text] = [words.choices[choice], terms(answered ?? pace, choice)];
    const work = async () => (await confirmed(words.readingTitle, text, label)) && agree(choice);
    return button(encodeURIComponent(`change-${pace.from_ms}-${text}`), label, words.readingTitle, work);
  };
  const others = choicesAt((pace.light && answered) || pace).filter((it) => it !== pace.choice);
  return [
    make("p", {}, when(pace) + namedTerms(pace, pace.choice)),
    make("div", { className: "row" }, ...others.map(other)),
  ];
}

/** @param {PaceStatus | undefined} status */
export function showPace(status) {
  showQuestion(status?.question);
  showNotice(status?.question ? null : status?.notice);
  const paces = [status?.now, status?.next, status?.earlier];
  const answered = [status?.question, status?.notice, ...paces].find((it) => it?.light);
  const parts = paces.flatMap((it) => agreed(it, answered));
  fill($("div", "reading"), parts);
}
