// The part of Send that combines groups and people, leaves some out, and narrows by a field.
// Its choices are JSON in an unseen box of the form, so that they are kept with the rest of a draft.

/** @import {Group, PeoplePage} from "./api.js" */
/** @import {Choice} from "./audience.js" */
import { get } from "./api.js";
import { EVERYONE, ofGroup, ofPerson, only, ROLES, subject } from "./audience.js";
import { $, act, coalesced, make, offer, smallButton } from "./dom.js";
import { offerFields, offerValues } from "./values.js";

/** Ends a menu that does not have everyone who matches. */
export const MORE_MATCHES = ["", "…and more: type more of the name"];
const [form, box, list] = [$("form", "send-form"), $("input", "mix"), $("ul", "mix-chosen")];
const [find, match] = [$("input", "mix-find"), $("select", "mix-match")];
const [field, value] = [$("select", "mix-field"), $("select", "mix-value")];
/** @type {Group[]} */
let groups = [];

/** @returns {Choice[]} */
const chosen = () => JSON.parse(box.value || "[]");

export function showMix() {
  const chip = (/** @type {Choice} */ it) =>
    make(
      "li",
      { className: `row choice ${it.role}` },
      make("span", { className: "grow" }, make("strong", {}, `${ROLES[it.role]} `), it.label),
      smallButton("Remove", it.label, () => {
        choose(it, []);
        find.focus();
      }),
    );
  list.replaceChildren(
    ...Object.keys(ROLES).flatMap((role) =>
      chosen()
        .filter((it) => it.role === role)
        .map(chip),
    ),
  );
}

/** A group or a person has one role at a time. @param {Choice} old @param {Choice[]} instead */
function choose(old, instead) {
  box.value = JSON.stringify([...chosen().filter((it) => subject(it) !== subject(old)), ...instead]);
  showMix();
  box.dispatchEvent(new Event("input", { bubbles: true }));
}

const showMatches = coalesced(form, async () => {
  const search = find.value.trim();
  /** @type {Pick<PeoplePage, "people" | "next">} */
  const { people, next } = search ? await get("people", { search, limit: 50 }) : { people: [], next: null };
  if (search !== find.value.trim()) return;
  const isNamed = (/** @type {{label: string}} */ it) =>
    it.label.toLowerCase().includes(search.toLowerCase());
  const found = [
    ...[...groups.map((it) => ofGroup(it.name)), EVERYONE].filter(isNamed),
    ...people.map(ofPerson),
  ];
  const choices = found.map((it) => [JSON.stringify(it), it.label]);
  if (next !== null) choices.push(MORE_MATCHES);
  offer(
    match,
    found.length === 1 ? choices : [["", found.length ? "Choose…" : "Nothing matches"], ...choices],
  );
});

/** @param {Group[]} all @param {string[]} fields */
export function offerMix(all, fields) {
  groups = all;
  offerFields(field, fields, field.value);
  $("div", "mix-narrow").hidden = fields.length === 0;
  return showMatches();
}

for (const role of /** @type {const} */ (["in", "out"]))
  act($("button", `mix-${role}`), () => {
    if (!match.value) throw new Error("Choose a group or a person first.");
    const choice = { ...JSON.parse(match.value), role };
    if (choice.everyone && role === "out") throw new Error("Leaving out everyone would leave nobody.");
    choose(choice, [choice]);
  });
act($("button", "mix-only"), () => {
  if (!field.value || value.selectedIndex < 0) throw new Error("Choose a field and its value first.");
  const choice = only(field.value, value.value);
  choose(choice, [choice]);
});
// The last match must not stay chosen while a long roster is searched.
find.addEventListener("input", () => {
  offer(match, [["", "Searching…"]]);
  showMatches();
});
const showValues = coalesced(form, () => offerValues(field, value, []));
field.addEventListener("input", () => {
  offer(value, []);
  showValues();
});
