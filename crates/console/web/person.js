// One person: her details, her phone, and whether she has opted out.

/** @import {Listed, Person} from "./api.js" */
import { asSeen, findPerson, get, Problem, post } from "./api.js";
import { asked, confirmed } from "./decide.js";
import { $, act, complain, isolated, make, names, own } from "./dom.js";

const [editor, fields, newField] = [
  $("dialog", "person"),
  $("div", "person-fields"),
  $("input", "person-new-field"),
];
const [id, name, groups] = [$("input", "person-id"), $("input", "person-name"), $("input", "person-groups")];
const [cutOff, withdraw, opt] = ["cut-off", "withdraw", "opt"].map((it) => $("button", `person-${it}`));
const [SAME, NEW] = ["The same person", "Someone new"];
/** Nobody, while one is being added. @type {Listed | undefined} */
let shown;
/** She has said that the form is someone new's, who takes the id of the one that is shown. */
let isNewcomer = false;

/** @param {string} field @param {string} value */
const fieldBox = (field, value) =>
  make("label", {}, own(field), make("textarea", { title: field, value, dir: "auto", rows: 1 }));

/** @param {Listed} [listed] nobody, to add one */
export async function edit(listed) {
  // The list may have been on the screen for hours.
  const now = listed && (await findPerson(listed.uid));
  if (now === null) throw gone(listed);
  isNewcomer = false;
  await fill(now, now?.person);
  complain(editor, "");
  editor.showModal();
}

/** @param {Listed | undefined} listed */
const gone = (listed) => new Error(`${names(listed ? [listed.person] : [])} is no longer on the list.`);

/** @param {Listed | undefined} listed @param {Person | undefined} person her details, as the form is to have them */
async function fill(listed, person) {
  /** @type {string[]} */
  const all = await get("fields");
  shown = listed;
  $("h2", "person-title").textContent = isNewcomer
    ? "Someone new"
    : listed
      ? "Edit a person"
      : "Add a person";
  [id.value, name.value, newField.value] = [person?.id ?? "", person?.name ?? "", ""];
  groups.value = person?.groups.map(quoted).join(", ") ?? "";
  $("button", "person-remove").hidden = $("div", "person-actions").hidden = !listed || isNewcomer;
  [cutOff.hidden, withdraw.hidden] = [listed?.standing !== "enrolled", !listed?.has_invitation];
  opt.textContent = listed?.opted_out ? "Opt back in" : "Mark as opted out";
  const hers = Object.entries(person?.fields ?? {});
  const lacking = all.filter((field) => !hers.some(([it]) => it.toLowerCase() === field.toLowerCase()));
  fields.replaceChildren(
    ...hers.map(([field, value]) => fieldBox(field, value)),
    ...lacking.map((it) => fieldBox(it, "")),
  );
}

/** A name in quotes may hold a comma, and doubles its own quotes. @param {string} group */
const quoted = (group) => (/[,،"]/.test(group) ? `"${group.replaceAll('"', '""')}"` : group);

/** @returns {Person} */
function typed() {
  const filled = [...fields.querySelectorAll("textarea")].filter((it) => it.value.trim());
  const found = [...groups.value.matchAll(/\s*"((?:[^"]|"")+)"\s*(?=[,،]|$)|[^,،]+/g)];
  const listed = found.map((it) => (it[1]?.replaceAll('""', '"') ?? it[0]).trim());
  return {
    id: id.value === shown?.person.id ? id.value : id.value.trim(),
    name: name.value.trim(),
    groups: listed.filter(Boolean),
    fields: Object.fromEntries(filled.map((it) => [it.title, it.value.trim()])),
  };
}

/** What she changed from `before` to `after`, done to `onto`.
 * @param {Person} before @param {Person} after @param {Person} onto @returns {Person} */
function reapplied(before, after, onto) {
  const pick = (/** @type {(it: Person) => string | undefined} */ value) =>
    (value(before)?.trim() === value(after)?.trim() ? value(onto) : value(after)) ?? "";
  const isIn = (/** @type {string} */ group) => pick((it) => (it.groups.includes(group) ? "in" : ""));
  const values = Object.keys({ ...onto.fields, ...after.fields }).map((field) => [
    field,
    pick((it) => new Map(Object.entries(it.fields)).get(field)),
  ]);
  return {
    id: pick((it) => it.id),
    name: pick((it) => it.name),
    groups: [...new Set([...onto.groups, ...after.groups])].filter(isIn),
    fields: Object.fromEntries(values.filter(([, value]) => value)),
  };
}

/** Asks whose name this is.
 * @param {Person} person @param {string} newName @returns {Promise<string | null>} */
async function decide(person, newName) {
  const [before, called] = [shown?.person, isolated(newName || "nameless")];
  const [title, text] = before
    ? [
        `${names([before])} is now ${called}. Who is that?`,
        `The same person keeps the phone, the alerts and the details. For someone new, ${names([before])} ` +
          "is removed and gets no more alerts, and none of the details pass on.",
      ]
    : [
        `Someone opted out under the id ${isolated(person.id)}. Is that ${called}?`,
        "The same person stays opted out. Someone new can be invited.",
      ];
  const answer = await asked(title, text, [SAME, NEW]);
  if (answer !== NEW) return answer ? "same" : null;
  if (!before) return "new";
  // What she has left in the form may be the last holder's, or true of both. Only she knows.
  const hers = { ...reapplied(before, person, { ...person, groups: [], fields: {} }), name: newName };
  const isInName = (/** @type {string} */ field) => ` ${newName} `.includes(` ${person.fields[field]} `);
  for (const field of Object.keys(person.fields).filter(isInName)) hers.fields[field] = person.fields[field];
  const leftOut = [
    ...person.groups.filter((it) => !hers.groups.includes(it)),
    ...Object.keys(person.fields).filter((it) => !(it in hers.fields)),
  ];
  isNewcomer = true;
  await fill(shown, hers);
  if (leftOut.length === 0) return "new";
  throw new Error(
    `Not saved yet. These were ${names([before])}'s, and have been cleared: ${leftOut.map(isolated).join(", ")}. ` +
      `Type in any that are true of ${called} too, and save.`,
  );
}

/** @param {Person} person @param {string} [renamed] @param {string} [called] */
async function save(person, renamed, called = person.name) {
  try {
    await post("people", [{ ...person, uid: shown?.uid, version: shown?.version ?? "none", renamed }]);
  } catch (problem) {
    if (!(problem instanceof Problem) || problem.status !== 409) throw problem;
    if (!problem.people) throw await catchUp(problem, "Not saved", "Check it, and save again.");
    const newName = problem.people.first[0].name;
    const answer = await decide(person, newName);
    if (answer) await save(typed(), answer, newName);
    return;
  }
  done(`Saved ${names([{ ...person, name: called }])}.`);
}

/** Brings a form that was left open up to date, and says why nothing was changed.
 * @param {Problem} problem @param {string} outcome @param {string} advice */
async function catchUp(problem, outcome, advice) {
  if (!shown) return problem;
  const now = await findPerson(shown.uid);
  if (!now) return gone(shown);
  if (now.version === shown.version) return problem;
  const [before, phone] = [shown, phoneInWords(now)];
  const person = isNewcomer ? typed() : reapplied(before.person, typed(), now.person);
  isNewcomer = false;
  await fill(now, person);
  const hasSameDetails = JSON.stringify(before.person) === JSON.stringify(now.person);
  const what = hasSameDetails
    ? `someone changed the phone or the invitation of ${names([now.person])} while the form was open. ${phone}`
    : `someone changed this person while the form was open. It now has their changes, with yours on top. ${phone}`;
  return new Error(`${outcome}: ${what} ${advice}`);
}

/** @param {Listed} listed */
function phoneInWords({ standing, has_invitation, opted_out, shares_phone_with }) {
  const shared = shares_phone_with.length > 0 ? `, shared with ${names(shares_phone_with)}` : "";
  const phone = standing === "enrolled" ? `A phone is enrolled${shared}` : "No phone is enrolled";
  return opted_out
    ? "They have opted out."
    : `${phone}, and ${has_invitation ? "an" : "no"} invitation is open.`;
}

/** @param {string} notice */
function done(notice) {
  editor.close();
  $("p", "people-notice").textContent = notice;
}

/** A button that acts on the person only while she is as the form shows her.
 * @param {HTMLButtonElement} button @param {(listed: Listed, called: string) => Promise<unknown>} work */
const actOnPerson = (button, work) =>
  act(button, () =>
    (shown ? work(shown, names([shown.person])) : Promise.resolve()).catch(async (problem) => {
      const isStale = problem instanceof Problem && problem.status === 409;
      throw isStale ? await catchUp(problem, "Not done", "Press it again if it is still right.") : problem;
    }),
  );

act($("form", "person-form"), () => save(typed(), isNewcomer ? "new" : undefined));
act($("button", "person-add-field"), () => {
  const field = newField.value.trim();
  if (!field) throw new Error("Give the detail a name first.");
  const isIt = (/** @type {HTMLTextAreaElement} */ it) => it.title.toLowerCase() === field.toLowerCase();
  const find = () => [...fields.querySelectorAll("textarea")].find(isIt);
  if (!find()) fields.append(fieldBox(field, ""));
  newField.value = "";
  find()?.focus();
});
actOnPerson(cutOff, async (listed, called) => {
  const { has_invitation, shares_phone_with } = listed;
  const [all, one] = ["Cut it off for all", `Only for ${called}`];
  const isShared = shares_phone_with.length > 0;
  const text =
    "It gets no more alerts. The person stays on your list, and can be invited again." +
    (has_invitation
      ? " Their open invitation is withdrawn too, since that phone may have answered it."
      : "") +
    (isShared ? ` It also gets alerts for ${names(shares_phone_with)}.` : "");
  const answer = await asked(`Cut off the phone of ${called}?`, text, isShared ? [one, all] : ["Cut it off"]);
  if (!answer) return;
  const others = isShared ? (answer === all ? "cut_off" : "keep") : null;
  const { cut_off } = await post("cut-offs", { ids: [asSeen(listed)], others });
  done(`Cut off the phone of ${names(cut_off)}.`);
});
actOnPerson(withdraw, async (listed, called) => {
  await post("invitations", [asSeen(listed)], "DELETE");
  done(`The invitation of ${called} no longer works.`);
});
actOnPerson(opt, async (listed, called) => {
  const { opted_out } = listed;
  const [title, text, yes] = opted_out
    ? [
        `Opt ${called} back in?`,
        "Do this only if they have asked. You can then invite them again.",
        "Opt back in",
      ]
    : [
        `Mark ${called} as opted out?`,
        "They get no more alerts or invitations, whatever a later import says.",
        "Opt out",
      ];
  if (!(await confirmed(title, text, yes))) return;
  await post("opt-outs", { ids: [asSeen(listed)], opted_out: !opted_out });
  done(opted_out ? `${called} can be invited again.` : `${called} has opted out.`);
});
actOnPerson($("button", "person-remove"), async (listed, called) => {
  const text = listed.opted_out
    ? "Their details are erased. If they are added again, they are still marked as opted out."
    : "They get no more alerts, and would have to enrol again to come back.";
  if (!(await confirmed(`Remove ${called}?`, text, "Remove"))) return;
  await post("people", [asSeen(listed)], "DELETE");
  done(`Removed ${called}.`);
});
// Enter here adds the detail, and does not save without it.
newField.addEventListener("keydown", (event) => {
  if (event.key !== "Enter") return;
  event.preventDefault();
  $("button", "person-add-field").click();
});
