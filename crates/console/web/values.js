// Choosing a value of one of the list's fields, and wording values.

/** @import {Tally} from "./api.js" */
import { get } from "./api.js";
import { isolated, number, offer } from "./dom.js";

/** @param {string} value */
export const worded = (value) => (value.trim() ? isolated(value) : "blank");

/** @param {string[]} values */
export const anyOf = (values) => values.map(worded).join(" or ");

/** @param {Tally} tally */
export const counted = ({ value, people }) => `${worded(value)} (${number(people)})`;

/** Offers the list's fields, and `chosen` even if nobody has it now.
 * @param {HTMLSelectElement} menu @param {string[]} fields @param {string} chosen */
export function offerFields(menu, fields, chosen) {
  const names = [...new Set([chosen, ...fields])].filter(Boolean).sort();
  offer(menu, [["", "Choose…"], ...names.map((it) => [it, it])]);
  menu.value = chosen;
}

/** Offers the values that enrolled people have under the chosen field, each spelling's once.
 * @param {HTMLSelectElement} field @param {HTMLSelectElement} menu @param {string[]} taken */
export async function offerValues(field, menu, taken) {
  const name = field.value;
  /** @type {Tally[]} */
  const all = name ? await get(`fields/${encodeURIComponent(name)}`) : [];
  if (name !== field.value) return;
  const free = all.filter((it) => !taken.includes(it.value));
  // A label that began with an isolating mark could not be reached by typing its first letters.
  offer(
    menu,
    free.map(({ value, people }) => [value, `${value || "blank"}\u200e (${number(people)})`]),
  );
}
