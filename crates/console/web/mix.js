// The part of Send that combines groups and people, leaves some out, and narrows by a field.
// Its choices are JSON in an unseen box of the form, so that they are kept with the rest of a draft.

/** @import {Group, Listed, Mix, PeoplePage} from "./api.js" */
import { calledNow, findPerson, get } from "./api.js";
import { $, act, coalesced, isolated, make, offer, smallButton } from "./dom.js";
import { anyOf, offerFields, offerValues, worded } from "./values.js";

/**
 * @typedef {object} Choice
 * @property {"in" | "out" | "only"} role
 * @property {string} label
 * @property {boolean} [everyone]
 * @property {string} [group]
 * @property {string} [uid] so that a draft never goes to her id's next holder
 * @property {string} [field]
 * @property {string} [value]
 */

const ROLES = { in: "To", only: "Only", out: "Not" };
const [form, box, list] = [$("form", "send-form"), $("input", "mix"), $("ul", "mix-chosen")];
const [find, match] = [$("input", "mix-find"), $("select", "mix-match")];
const [field, value] = [$("select", "mix-field"), $("select", "mix-value")];
/** @type {Group[]} */
let groups = [];

/** @returns {Choice[]} */
const chosen = () => JSON.parse(box.value || "[]");
const EVERYONE = { everyone: true, label: "everyone" };
/** @param {string} group */
const ofGroup = (group) => ({ group, label: `the group ${isolated(group)}` });
/** @param {Listed} listed */
const ofPerson = ({ uid, person: { id, name } }) => ({
  uid,
  label: name ? `${isolated(name)} (${isolated(id)})` : id,
});
/** @param {string} field @param {string} value @returns {Choice} */
const only = (field, value) => ({
  role: "only",
  field,
  value,
  label: `${isolated(field)}: ${worded(value)}`,
});

/** `null` while it takes in nobody. @returns {Mix | null} */
export function mix() {
  const [taken, out, narrowing] = ["in", "out", "only"].map((role) =>
    chosen().filter((it) => it.role === role),
  );
  const byField = (/** @type {string} */ name) => ({
    field: name,
    values: narrowing.filter((it) => it.field === name).flatMap((it) => it.value ?? []),
  });
  if (taken.length === 0) return null;
  return {
    everyone: taken.some((it) => it.everyone),
    groups: taken.flatMap((it) => it.group ?? []),
    people: taken.flatMap((it) => it.uid ?? []),
    only: [...new Set(narrowing.flatMap((it) => it.field ?? []))].map(byField),
    except_groups: out.flatMap((it) => it.group ?? []),
    except_people: out.flatMap((it) => it.uid ?? []),
  };
}

/** What the box holds for an alert's mix, less those who have left. @param {Mix} mix */
export async function choicesOf(mix) {
  /** @param {string} role @param {string[]} groups @param {string[]} uids */
  const named = async (role, groups, uids) => {
    const people = [];
    for (const uid of uids) people.push(await findPerson(uid));
    return [...groups.map(ofGroup), ...people.flatMap((it) => (it ? ofPerson(it) : []))].map((it) => ({
      ...it,
      role,
    }));
  };
  return JSON.stringify([
    ...(mix.everyone ? [{ ...EVERYONE, role: "in" }] : []),
    ...(await named("in", mix.groups, mix.people)),
    ...mix.only.flatMap((it) => it.values.map((value) => only(it.field, value))),
    ...(await named("out", mix.except_groups, mix.except_people)),
  ]);
}

/** @param {Mix} mix */
export async function inWords(mix) {
  /** @param {string[]} groups @param {string[]} uids */
  const named = async (groups, uids) => {
    const first = uids.slice(0, 3).map(calledNow);
    const names = [...groups, ...(await Promise.all(first))].map(isolated);
    return new Intl.ListFormat("en").format(uids.length > 3 ? [...names, `${uids.length - 3} more`] : names);
  };
  const others = await named(mix.except_groups, mix.except_people);
  return [
    mix.everyone ? "everyone" : await named(mix.groups, mix.people),
    ...mix.only.map((it) => `only if ${isolated(it.field)} is ${anyOf(it.values)}`),
    ...(others ? [`except ${others}`] : []),
  ].join(", ");
}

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
  const subject = (/** @type {Choice} */ it) =>
    JSON.stringify([it.everyone, it.group, it.uid, it.field, it.value]);
  box.value = JSON.stringify([...chosen().filter((it) => subject(it) !== subject(old)), ...instead]);
  showMix();
  box.dispatchEvent(new Event("input", { bubbles: true }));
}

const showMatches = coalesced(form, async () => {
  const search = find.value.trim();
  /** @type {Listed[]} */
  const people = search ? /** @type {PeoplePage} */ (await get("people", { search, limit: 50 })).people : [];
  if (search !== find.value.trim()) return;
  const isNamed = (/** @type {{label: string}} */ it) =>
    it.label.toLowerCase().includes(search.toLowerCase());
  const found = [
    ...[...groups.map((it) => ofGroup(it.name)), EVERYONE].filter(isNamed),
    ...people.map(ofPerson),
  ];
  const choices = found.map((it) => [JSON.stringify(it), it.label]);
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
