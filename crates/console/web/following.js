// The Following screen: the desks whose alerts she passes on, and the alerts that wait for her.

import { get, post } from "./api.js";
import { confirmed } from "./decide.js";
import { $, act, coalesced, excerpt, isolated, make, number, offer, own, smallButton } from "./dom.js";
import { labelled } from "./texts.js";
import { time } from "./time.js";

/**
 * @typedef {{kinds: string[], group: string | null, approve: boolean, per_hour: number,
 *   language_field: string | null}} Rule
 * @typedef {{desk: number, name: string, rule: Rule, standing: keyof typeof STANDINGS, trouble: string | null,
 *   languages_by: string | null, reply: string | null}} Desk
 * @typedef {{desk: number, desk_name: string, alert: string, fate: keyof typeof FATES, hold: unknown, why: string,
 *   kind: string, urgent: boolean, text: string, variants: {values: string[], text: string}[],
 *   is_correction: boolean, earlier_text: string | null, published_ms: number, expires_ms: number | null,
 *   passed_on_as: string | null}} Incoming
 * @typedef {{is_current: boolean, pruned_pages: number, desks: Desk[], waiting: Incoming[], recent: Incoming[]}} Following
 */

const STANDINGS = {
  waiting: ["Not yet accepted", "waiting"],
  active: ["Following", "good"],
  unconfirmed: ["Unconfirmed", "waiting"],
  ended: ["Ended", "bad"],
  revoked: ["Revoked", "bad"],
};
const FATES = {
  open: ["Waiting", "waiting"],
  passed_on: ["Passed on", "good"],
  dropped: ["Dropped", ""],
  expired: ["Expired", "bad"],
  revoked: ["Stopped", "bad"],
  other_kind: ["Left out", ""],
};
const KINDS = { safety: "Safety", eviction: "Evictions", vote: "Votes" };
/** @type {Rule} */
const USUAL = {
  kinds: Object.keys(KINDS),
  group: null,
  approve: false,
  per_hour: 10,
  language_field: null,
};
const [dialog, form, notice] = [$("dialog", "rule"), $("form", "rule-form"), $("p", "following-notice")];
const [group, field] = [$("select", "rule-group"), $("select", "rule-field")];
const [invitation, approve, rate] = ["invitation", "approve", "rate"].map((it) => $("input", `rule-${it}`));
const kinds = $("div", "rule-kinds");
/** The desk whose rule the form changes. @type {Desk | null} */
let changing = null;
/** As the screen shows them. @type {Desk[]} */
let followed = [];

/** @param {string[]} state its label and tone @param {string} title @param {(Node | string)[]} rest */
function card([label, tone], title, ...rest) {
  const tag = make("span", { className: `tag ${tone}` }, label);
  const head = make("div", { className: "row" }, tag, make("h3", { className: "grow" }, own(title)));
  return make("li", { className: "card stack" }, head, ...rest);
}

/** @param {string} text */
const hint = (text) => make("p", { className: "hint" }, text);

/** @param {Incoming} it */
function texts({ text, variants }) {
  const all = labelled({ text, texts: { field: "Language", variants } });
  return all.flatMap(({ whom, text }) => [
    ...(all.length > 1 ? [hint(whom)] : []),
    make("p", { className: "message", dir: "auto" }, text),
  ]);
}

/** @param {Rule} rule */
const audience = ({ group }) => (group === null ? "everyone" : `the group ${isolated(group)}`);

/** @param {Incoming} it @param {"approve" | "drop"} decision */
async function decide(it, decision) {
  const to = audience(followed.find((known) => known.desk === it.desk)?.rule ?? USUAL);
  const whom = it.passed_on_as ? `whoever has an earlier version, or to ${to} if nobody has` : to;
  const [title, warning, yes] = {
    approve: [
      "Pass it on?",
      `It goes to ${whom}, in your name, and cannot be taken back.`,
      "Yes, pass it on",
    ],
    drop: ["Drop it?", "None of your members gets this from you.", "Yes, drop it"],
  }[decision];
  const body = [make("div", { className: "bubble stack" }, ...texts(it)), warning];
  if (!(await confirmed(title, body, yes))) return;
  notice.textContent = "";
  /** @type {Incoming} */
  const after = await post(`following/${it.desk}/alerts/${it.alert}/${decision}`).finally(showFollowing);
  if (after.hold || !["open", "passed_on", "dropped"].includes(after.fate)) throw new Error(after.why);
  notice.textContent = after.why;
}

/** @param {Incoming} it */
function incoming(it) {
  const isOpen = it.fate === "open";
  const what = `${it.urgent ? "Urgent " : ""}${it.kind} ${it.is_correction ? "correction" : "alert"}`;
  const expiry = isOpen && it.expires_ms ? ` It expires on ${time(it.expires_ms)}.` : "";
  const buttons = [
    ...(it.hold ? [smallButton("Pass it on", excerpt(it.text), () => decide(it, "approve"))] : []),
    smallButton("Drop", excerpt(it.text), () => decide(it, "drop")),
  ];
  return card(
    FATES[it.fate],
    it.desk_name,
    hint(`${what[0].toUpperCase()}${what.slice(1)} of ${time(it.published_ms)}. ${it.why}${expiry}`),
    ...texts(it),
    ...(isOpen && it.earlier_text ? [hint(`It takes the place of ${excerpt(it.earlier_text)}`)] : []),
    ...(isOpen ? [make("div", { className: "row" }, ...buttons)] : []),
  );
}

/** @param {Desk} it */
async function end(it) {
  const text = "Alerts from it that still wait are dropped. To follow it again, you need a new invitation.";
  if (!(await confirmed(`Stop following ${isolated(it.name)}?`, text, "Stop following"))) return;
  await post(`following/${it.desk}`, {}, "DELETE").finally(showFollowing);
  notice.textContent = `You no longer follow ${isolated(it.name)}.`;
}

/** @param {Desk} it */
function desk(it) {
  const { kinds, approve, per_hour } = it.rule;
  const to = audience(it.rule);
  const when = approve ? "once you approve each" : `by themselves, up to ${number(per_hour)} an hour`;
  const languages = it.languages_by
    ? `Each person gets the language under ${isolated(it.languages_by)}.`
    : "All get the desk's main text, since no detail holds languages.";
  return card(
    STANDINGS[it.standing],
    it.name,
    make("p", {}, `Its alerts (${kinds.join(", ")}) go to ${to} ${when}. ${languages}`),
    ...(it.reply ? [make("p", { className: "hint" }, "Reply code: ", make("code", {}, it.reply))] : []),
    make(
      "div",
      { className: "row owner" },
      smallButton("Change the rule", it.name, () => openRule(it)),
      smallButton("Stop following", it.name, () => end(it)),
    ),
  );
}

/** A list is left alone while it is the same, so that polling does not take the keyboard's focus.
 * @template T @param {string} id @param {T[]} items @param {(item: T) => HTMLLIElement} show */
function list(id, items, show) {
  const place = $("ul", id);
  if (place.dataset.shown === JSON.stringify(items)) return;
  place.dataset.shown = JSON.stringify(items);
  place.replaceChildren(...items.map(show));
  $("div", `${id}-part`).hidden = items.length === 0;
}

export const showFollowing = coalesced($("section", "screen-following"), async () => {
  /** @type {Following} */
  const { desks, waiting, recent, pruned_pages } = await get("following");
  followed = desks;
  list("to-pass-on", waiting, incoming);
  list("desks", desks, desk);
  list("from-desks", recent, incoming);
  $("p", "no-desks").hidden = desks.length > 0;
  $("p", "desks-pruned").hidden = pruned_pages === 0;
});

/** @param {Desk | null} it */
async function openRule(it) {
  /** @type {[{name: string}[], string[], Following]} */
  const [groups, fields, { desks }] = await Promise.all([get("groups"), get("fields"), get("following")]);
  // The card may be older than the rule, and saving would then undo the last change.
  const rule = (desks.find((known) => known.desk === it?.desk) ?? it)?.rule ?? USUAL;
  // A name that nobody has any more stays chosen, or saving would quietly widen the rule.
  const choices = (/** @type {string[]} */ names, /** @type {string | null} */ chosen) =>
    [...new Set([...names, ...(chosen === null ? [] : [chosen])])].map((name) => [name, name]);
  const names = groups.map((it) => it.name);
  offer(group, [["", "Everyone"], ...choices(names, rule.group)]);
  offer(field, [
    ["", "The detail that is called Language, or the like"],
    ...choices(fields, rule.language_field),
  ]);
  [group.value, field.value] = [rule.group ?? "", rule.language_field ?? ""];
  [invitation.value, approve.checked, rate.value] = ["", rule.approve, String(rule.per_hour)];
  const box = (/** @type {string[]} */ [value, label]) =>
    make("label", {}, make("input", { type: "checkbox", value, checked: rule.kinds.includes(value) }), label);
  kinds.replaceChildren(...Object.entries(KINDS).map(box));
  changing = it;
  invitation.disabled = $("label", "rule-invited").hidden = it !== null;
  $("h2", "rule-title").textContent = it ? `The rule for ${isolated(it.name)}` : "Follow a desk";
  $("p", "rule-error").textContent = "";
  dialog.showModal();
}

/** @param {Desk} it @param {Rule} rule */
async function save(it, rule) {
  await post(`following/${it.desk}`, rule, "PUT");
  return `The rule for ${isolated(it.name)} is saved.`;
}

/** The form began from the usual rule. So for a desk that she follows, only what she changed in it counts.
 * @param {Rule} rule */
async function follow(rule) {
  /** @type {Following} */
  const { desks } = await get("following");
  /** @type {Desk} */
  const it = await post("following", { invitation: invitation.value, rule, keeps_rule: true });
  if (desks.every((known) => known.desk !== it.desk)) return `The rule for ${isolated(it.name)} is saved.`;
  const usual = new Map(Object.entries(USUAL));
  const changes = Object.entries(rule).filter(([name, now]) => String(now) !== String(usual.get(name)));
  if (changes.length > 0) await save(it, { ...it.rule, ...Object.fromEntries(changes) });
  const but = changes.length > 0 ? ", but for what you changed just now" : "";
  return `You already follow ${isolated(it.name)}, so the invitation renews that. Its rule stays as it was${but}.`;
}

act($("button", "follow-desk"), () => openRule(null));
act(form, async () => {
  /** @type {Rule} */
  const rule = {
    kinds: [...kinds.querySelectorAll("input")].filter((it) => it.checked).map((it) => it.value),
    group: group.value || null,
    approve: approve.checked,
    per_hour: rate.valueAsNumber,
    language_field: field.value || null,
  };
  notice.textContent = changing ? await save(changing, rule) : await follow(rule);
  dialog.close();
  await showFollowing();
});
