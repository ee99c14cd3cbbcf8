// Whom an alert is for, as a list of choices that can be shown, compared and changed.

/** @import {Alert, Audience, Listed, Mix} from "./api.js" */
import { lookUp } from "./api.js";
import { isolated, nameAndId, number, people } from "./dom.js";
import { anyOf, worded } from "./values.js";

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

export const ROLES = { in: "To", only: "Only", out: "Not" };
export const EVERYONE = { everyone: true, label: "everyone" };
const GONE = "someone who has left";
/** A card's title names this many people, and has the whole list below it. */
const IN_A_TITLE = 3;

/** @param {string} group */
export const ofGroup = (group) => ({ group, label: `the group ${isolated(group)}` });
/** @param {Listed} listed */
export const ofPerson = ({ uid, person }) => ({ uid, label: nameAndId(person) });
/** @param {string} field @param {string} value @returns {Choice} */
export const only = (field, value) => ({
  role: "only",
  field,
  value,
  label: `${isolated(field)}: ${worded(value)}`,
});

/** What a choice is about, whatever its role and its label. @param {Omit<Choice, "role">} it */
export const subject = (it) => JSON.stringify([it.everyone, it.group, it.uid, it.field, it.value]);

/** @param {Choice} it */
export const inWords = ({ role, label }) => (role === "in" ? label : `${ROLES[role].toLowerCase()} ${label}`);

/** `null` while it takes in nobody. @param {Choice[]} choices @returns {Mix | null} */
export function mixOf(choices) {
  const [taken, out, narrowing] = ["in", "out", "only"].map((role) =>
    choices.filter((it) => it.role === role),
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

/** `null` for those who got another alert. @param {Audience} to @returns {Mix | null} */
function asMix(to) {
  const none = { everyone: false, groups: [], people: [], only: [], except_groups: [], except_people: [] };
  if (to === "everyone") return { ...none, everyone: true };
  if ("group" in to) return { ...none, groups: [to.group] };
  if ("people" in to) return { ...none, people: to.people };
  return "mix" in to ? to.mix : null;
}

/** Less those who have left. @param {Audience} to @returns {Promise<Choice[] | undefined>} */
export async function choicesOf(to) {
  const mix = asMix(to);
  if (!mix) return undefined;
  /** @param {"in" | "out"} role @param {string[]} groups @param {string[]} uids */
  const named = async (role, groups, uids) => {
    const present = (await lookUp(uids)).flatMap((it) => (it ? ofPerson(it) : []));
    return [...groups.map(ofGroup), ...present].map((it) => ({ ...it, role }));
  };
  return [
    ...(mix.everyone ? [{ ...EVERYONE, role: /** @type {const} */ ("in") }] : []),
    ...(await named("in", mix.groups, mix.people)),
    ...mix.only.flatMap((it) => it.values.map((value) => only(it.field, value))),
    ...(await named("out", mix.except_groups, mix.except_people)),
  ];
}

/** By uids, but for the end of a very long list. A draft from before release 0.5 has only ids.
 * @param {Alert} alert @returns {Audience} */
export function audienceOf({ to, to_uids = to }) {
  if (typeof to === "string" || typeof to_uids === "string" || !("people" in to && "people" in to_uids))
    return to_uids;
  return { people: [...to_uids.people, ...to.people.slice(to_uids.people.length)] };
}

/** @param {Alert} one @param {Alert} other */
export const hasSameAudience = (one, other) => one.to_hash === other.to_hash;

/** Whether its title leaves someone unnamed. @param {Alert} alert */
export function hasLongList({ to }) {
  const mix = asMix(to);
  return Math.max(mix?.people.length ?? 0, mix?.except_people.length ?? 0) > IN_A_TITLE;
}

/** For a title. @param {Alert} alert */
export async function addressee(alert) {
  const to = audienceOf(alert);
  const mix = asMix(to);
  if (!mix || (!mix.everyone && mix.groups.length + mix.people.length === 0)) return people(alert.recipients);
  if (typeof to === "object" && "group" in to) return ofGroup(to.group).label;
  /** @param {string[]} groups @param {string[]} uids */
  const named = async (groups, uids) => {
    const first = uids.slice(0, IN_A_TITLE);
    // An alert from before release 0.4 may have words in a uid's place.
    const called = (await lookUp(first)).map((it, at) =>
      first[at].startsWith("uid:") ? (it ? it.person.name || it.person.id : GONE) : first[at],
    );
    const rest = uids.length > IN_A_TITLE ? [`${number(uids.length - IN_A_TITLE)} more`] : [];
    return new Intl.ListFormat("en").format([...[...groups, ...called].map(isolated), ...rest]);
  };
  const others = await named(mix.except_groups, mix.except_people);
  return [
    mix.everyone ? "everyone" : await named(mix.groups, mix.people),
    ...mix.only.map((it) => `only if ${isolated(it.field)} is ${anyOf(it.values)}`),
    ...(others ? [`except ${others}`] : []),
  ].join(", ");
}

/** Every group, person and value that it names. @param {Alert} alert */
export const audienceLines = async (alert) => (await choicesOf(audienceOf(alert)))?.map(inWords) ?? [];
