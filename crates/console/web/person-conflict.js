// What a colleague changed of a person while her form was open, and the choice wherever both changed a detail.

/** @import {Person} from "./api.js" */
/** @import {Parts} from "./merge.js" */
import { comparison } from "./decide.js";
import { make, own } from "./dom.js";
import { differing, parts } from "./merge.js";

const [GROUP, FIELD] = ["group ", "field "];

/** @param {Person | undefined} person */
export const detailsOf = (person) =>
  parts([
    ["Name", person?.name.trim()],
    ["Id", person?.id],
    ...(person?.groups ?? []).map((it) => [GROUP + it, "In it"]),
    ...Object.entries(person?.fields ?? {}).map(([name, it]) => [
      FIELD + name,
      it.trim().replaceAll(/\r\n?/g, "\n"),
    ]),
  ]);

/** @param {Parts} details @returns {Person} */
export function personOf(details) {
  const under = (/** @type {string} */ kind) =>
    [...details].flatMap(([key, it]) => (key.startsWith(kind) ? [[key.slice(kind.length), it]] : []));
  return {
    id: details.get("Id") ?? "",
    name: details.get("Name") ?? "",
    groups: under(GROUP).map(([name]) => name),
    fields: Object.fromEntries(under(FIELD)),
  };
}

/** Her details, with any that a colleague has in another case spelled as theirs.
 * @param {Parts} hers @param {Parts} theirs @returns {Parts} */
export function spelledAs(hers, theirs) {
  const spelling = (/** @type {string} */ key) =>
    [...theirs.keys()].find((it) => !hers.has(it) && it.toLowerCase() === key.toLowerCase());
  return new Map([...hers].map(([key, it]) => [theirs.has(key) ? key : (spelling(key) ?? key), it]));
}

const wordsOf = (text = "") => text.toLowerCase().match(/[\p{L}\p{M}\p{N}]+/gu) ?? [];

/** @param {string | undefined} part @param {string} name */
const isIn = (part, name) =>
  wordsOf(part).length > 0 && wordsOf(part).every((it) => new Set(wordsOf(name)).has(it));

/** The fields that she changed as parts of a name, and that are not in the name as a colleague has changed it.
 * @param {Person} opened when she began @param {Person} theirs @param {Person} hers */
export function strayParts(opened, theirs, hers) {
  if (opened.name === theirs.name) return [];
  return Object.entries(hers.fields).filter(([field, value]) => {
    const wasPart = isIn(opened.fields[field], opened.name) || isIn(value, opened.name);
    // Where the name still has the old part, the agent puts the new one in its place.
    const agrees = isIn(value, hers.name) || isIn(theirs.fields[field], hers.name);
    return value !== theirs.fields[field] && wasPart && !agrees;
  });
}

/** Each detail that they changed. Where she changed it too there is a choice, with no answer chosen.
 * @param {Parts[]} versions as it was, theirs, hers and as the form now has it @param {string[]} clashes
 * @param {(key: string, value: string) => void} choose */
export function colleaguesChanges([was, theirs, hers, now], clashes, choose) {
  const row = (/** @type {string} */ key) => {
    const what = key.startsWith(GROUP) ? `Group ${key.slice(GROUP.length)}` : key.replace(FIELD, "");
    const words = (/** @type {Parts} */ it) =>
      it.get(key) ?? (key.startsWith(GROUP) ? "Not in it" : "(blank)");
    const option = (/** @type {Parts} */ version, /** @type {string} */ whose) => {
      const onchange = () => choose(key, version.get(key) ?? "");
      const radio = make("input", {
        type: "radio",
        name: key,
        ariaLabel: `${whose}: ${words(version)}`,
        onchange,
      });
      return make("label", { className: "check" }, radio, own(words(version)));
    };
    if (clashes.includes(key))
      return [what, words(was), option(theirs, "Keep theirs"), option(hers, "Keep yours")];
    return [what, words(was), words(theirs), now.get(key) === theirs.get(key) ? "Now as theirs" : words(now)];
  };
  return comparison(["Was", "Theirs", "Yours"], differing(was, theirs).map(row));
}
