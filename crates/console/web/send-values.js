// What the Send form's controls hold, apart from the page: made from an alert, compared, and merged.

/** @import {Alert, Texts} from "./api.js" */
/** @import {Choice} from "./audience.js" */
/** @import {Written} from "./drafts.js" */
import { audienceOf, choicesOf, EVERYONE, ofGroup, subject } from "./audience.js";
import { differing, merged, parts } from "./merge.js";
import { moments, typed } from "./time.js";

/** @typedef {Record<string, string>} Values by the names of the controls */

/** A longer list of people would not fit in the tab's storage, so it can only be kept as it is. */
const EDITABLE_PEOPLE = 1000;
const VARIANT = "variant ";

/** An alert's audience as the form's box for several would hold it, if it can. @param {Alert} alert */
export async function mixFor(alert) {
  const to = audienceOf(alert);
  if (typeof to === "object" && "people" in to && to.people.length > EDITABLE_PEOPLE) return undefined;
  const choices = await choicesOf(to);
  return choices && JSON.stringify(choices);
}

/** Those of a draft that changes nothing yet. @param {Written["purpose"]} purpose @param {Alert} alert
 * @returns {Values} */
export function valuesOf(purpose, alert) {
  /** @param {string} name @param {number} ms */
  const at = (name, ms) => ({ [name]: typed(ms), [`${name}_which`]: String(ms - (ms % 60_000)) });
  return {
    to: "same",
    text: alert.text,
    ...(alert.texts && { texts: JSON.stringify(alert.texts) }),
    kind: alert.kind,
    ...(alert.urgent && { urgent: "on" }),
    ...(alert.pass_on && { pass_on: "on" }),
    ...(Number(alert.expires_ms) > Date.now() && at("expires_at", Number(alert.expires_ms))),
    ...(purpose === "edit" && { when: "later", ...at("send_at", alert.send_ms) }),
  };
}

/** None, if the audience is as before or is still to be chosen. @param {Values} values @returns {Choice[]} */
export function chosen({ to, group, person, mix }) {
  if (to === "everyone") return [{ ...EVERYONE, role: "in" }];
  if (to === "group" && group) return [{ ...ofGroup(group), role: "in" }];
  if (to === "person" && person) return [{ uid: person, label: "", role: "in" }];
  return to === "mix" ? JSON.parse(mix || "[]") : [];
}

/** @param {Choice[]} choices */
export const roles = (choices) => parts(choices.map((it) => [subject(it), it.role]));

/** Whether she has chosen no other audience than the original's, by whichever controls. @param {Written} written */
export function keepsAudience({ values, mix }) {
  const hers = roles(chosen(values));
  return hers.size === 0 || differing(hers, roles(JSON.parse(mix ?? "[]"))).length === 0;
}

/** Her values with the audience that she began from spelled out, for when "as before" has come to mean
 * another. She chooses again if the form cannot hold it. @param {Written} written @returns {Values} */
export function pinned({ values, original, mix }) {
  const to = original?.to;
  if (chosen(values).length > 0 || !to) return values;
  if (to === "everyone") return { ...values, to };
  if ("group" in to) return { ...values, to: "group", group: to.group };
  return mix ? { ...values, to: "mix", mix } : { ...values, to: "person", find: "", person: "" };
}

/** All but the audience. @param {Values} values */
export function content(values) {
  /** @type {Texts | null} */
  const texts = JSON.parse(values.texts || "null");
  const at = (/** @type {string} */ name) =>
    values[name] && `${values[name]} ${moments(values[name]).length > 1 ? values[`${name}_which`] : ""}`;
  return parts([
    ...["text", "kind", "urgent", "pass_on"].map((name) => [name, values[name]]),
    ["send_at", values.when === "later" ? at("send_at") : ""],
    ["expires_at", at("expires_at")],
    ...(texts?.variants ?? []).map((it) => [VARIANT + JSON.stringify([texts?.field, it.values]), it.text]),
  ]);
}

/** Her changes done to a colleague's version, or nothing if that would be just her own draft.
 * @param {Written} written @param {Alert} theirs @param {string | undefined} theirMix
 * @returns {Values | undefined} */
export function combined(written, theirs, theirMix) {
  const { purpose, values, begun, mix } = written;
  const { all } = merged(content(begun ?? values), content(valuesOf(purpose, theirs)), content(values));
  const variants = [...all].flatMap(([key, text]) => {
    const [field, values] = key.startsWith(VARIANT) ? JSON.parse(key.slice(VARIANT.length)) : [];
    return field ? { field, variant: { values, text } } : [];
  });
  // An alert's texts go by one field.
  if (new Set(variants.map((it) => it.field)).size > 1) return undefined;
  const texts = variants[0] && { field: variants[0].field, variants: variants.map((it) => it.variant) };
  /** @param {string} name */
  const at = (name) => {
    const [time = "", which = ""] = all.get(name)?.split(" ") ?? [];
    return { [name]: time, [`${name}_which`]: which };
  };
  /** @type {Choice[][]} */
  const [was, now, hers] = [JSON.parse(mix ?? "[]"), JSON.parse(theirMix ?? "[]"), chosen(values)];
  const isKept = keepsAudience(written);
  const whom = isKept ? roles(now) : merged(roles(was), roles(now), roles(hers)).all;
  const known = new Map([...hers, ...was, ...now].map((it) => [subject(it), it]));
  const choices = [...whom].map(([key, role]) => ({
    ...known.get(key),
    label: known.get(key)?.label || written.person,
    role,
  }));
  const gains = differing(all, content(values)).length + differing(whom, roles(isKept ? was : hers)).length;
  if (gains === 0) return undefined;
  return {
    ...values,
    ...Object.fromEntries(["text", "kind", "urgent", "pass_on"].map((name) => [name, all.get(name) ?? ""])),
    texts: texts ? JSON.stringify(texts) : "",
    when: all.has("send_at") ? "later" : "now",
    ...at("send_at"),
    ...at("expires_at"),
    to: isKept ? "same" : "mix",
    mix: JSON.stringify(choices),
  };
}
