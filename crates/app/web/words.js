// The member's language, and times and amounts in it.

import { NAME } from "./name.js";
import { en } from "./words-en.js";
import { es } from "./words-es.js";

const CHOICE = `${NAME} language`;
const LANGUAGES = { en, es };

const known = [self.localStorage?.getItem(CHOICE) ?? "", ...navigator.languages].filter((it) =>
  /^e[ns]\b/.test(it),
);
/** @type {"en" | "es"} */
export let language = known[0]?.startsWith("es") ? "es" : "en";
export let words = LANGUAGES[language];

/** With the browser's region, if it has one for the language. */
function locale() {
  const regional = navigator.languages.find((it) => it.startsWith(`${language}-`));
  try {
    return new Intl.Locale(regional ?? language);
  } catch {
    // Browsers pass on malformed tags, such as en-US@posix.
    return language;
  }
}

export function translatePage() {
  document.documentElement.lang = language;
  for (const element of document.querySelectorAll("[data-words]"))
    element.textContent = wordsFor(element.getAttribute("data-words") ?? "") ?? "";
  document.querySelector("#language")?.setAttribute("lang", language === "en" ? "es" : "en");
}

/** @param {typeof language} chosen */
export function setLanguage(chosen) {
  language = chosen;
  words = LANGUAGES[language];
}

export function switchLanguage() {
  setLanguage(language === "en" ? "es" : "en");
  translatePage();
  localStorage.setItem(CHOICE, language);
}

/** @param {string} name */
export function wordsFor(name) {
  const found = Object.getOwnPropertyDescriptor(words, name)?.value;
  return typeof found === "string" ? found : undefined;
}

/** Someone's own name, kept from reordering our words when it runs right to left. @param {string} name */
export const own = (name) => `\u2068${name.replace(/[\u202a-\u202e\u2066-\u2069]/g, "")}\u2069`;

/** Until the organizer has sent her name, only a number tells her from others who share the phone.
 * @param {{person: string | null, number: number}} enrolment */
export const personOf = ({ person, number }) => (person ? own(person) : words.unnamed(String(number)));

/** @param {number} ms */
export const time = (ms) =>
  new Date(ms).toLocaleString(locale(), { dateStyle: "medium", timeStyle: "short" });

/** With no date, if it is today's. @param {number} ms */
export function recentTime(ms) {
  const isToday = new Date(ms).toDateString() === new Date().toDateString();
  return isToday ? new Date(ms).toLocaleTimeString(locale(), { timeStyle: "short" }) : time(ms);
}

/** @param {number} count */
export const amount = (count) => count.toLocaleString(locale());

/** @param {number} bytes */
export const megabytes = (bytes) =>
  (bytes / 1e6).toLocaleString(locale(), { style: "unit", unit: "megabyte", maximumFractionDigits: 1 });
