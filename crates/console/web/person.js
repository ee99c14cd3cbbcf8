// One person: her details, her phone, and whether she has opted out.

/** @import {Listed, Person} from "./api.js" */
import { asSeen, findPerson, get, Problem, post, sharers } from "./api.js";
import { asked, confirmed, guardTyped, paragraphs, wholeList } from "./decide.js";
import { differingNote, withAnswers } from "./departures.js";
import { $, act, complain, isolated, make, nameAndId, names, own, people } from "./dom.js";
import { differing, merged } from "./merge.js";
import { colleaguesChanges, detailsOf, personOf, spelledAs, strayParts } from "./person-conflict.js";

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
/** Her details when the form was opened. @type {Person | undefined} */
let opened;
/** She has said that the form is someone new's, who takes the id of the one that is shown. */
let isNewcomer = false;
/** The details that her changes were made to: as shown, but for any that she and a colleague both changed
 * and that she has yet to choose between. */
let base = detailsOf(undefined);
/** The presses that have not been dealt with. Until then the form is no other person's. @type {Promise<unknown>} */
let pressed = Promise.resolve();
const [news, notice] = [$("div", "person-news"), $("p", "person-notice")];

/** @param {string} field @param {string} value */
const fieldBox = (field, value) =>
  make("label", {}, own(field), make("textarea", { title: field, value, dir: "auto", rows: 1 }));

/** @param {Listed} [listed] nobody, to add one */
export async function edit(listed) {
  await pressed;
  // The list may have been on the screen for hours.
  const now = listed && (await findPerson(listed.uid));
  if (now === null) throw gone(listed);
  if (editor.open) return;
  [isNewcomer, opened] = [false, now?.person];
  await fill(now, now?.person);
  base = detailsOf(now?.person);
  newField.value = "";
  for (const it of [news, notice]) it.replaceChildren();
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
  [id.value, name.value] = [person?.id ?? "", person?.name ?? ""];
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

const hasChanges = () =>
  differing(detailsOf(shown?.person), detailsOf(typed())).length > 0 || newField.value.trim() !== "";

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
  const bare = detailsOf({ ...person, groups: [], fields: {} });
  const hers = { ...personOf(merged(detailsOf(before), bare, detailsOf(person)).all), name: newName };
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
  let counts;
  try {
    const cleared = Object.keys(shown?.person.fields ?? {}).filter((it) => !Object.hasOwn(person.fields, it));
    const change = [{ ...person, uid: shown?.uid, version: shown?.version ?? "none", renamed, cleared }];
    counts = await withAnswers((query) => post(`people${query}`, change));
    if (!counts) return;
  } catch (problem) {
    if (!(problem instanceof Problem) || problem.status !== 409) throw problem;
    if (!problem.people) throw await catchUp(problem, "Not saved", "Check it, and save again.");
    const newName = problem.people.first[0].name;
    const answer = await decide(person, newName);
    if (answer) await save(typed(), answer, newName);
    return;
  }
  done(`Saved ${names([{ ...person, name: called }])}.${differingNote(counts)}`);
}

/** Brings a form that was left open up to date, and says why nothing was changed.
 * @param {Problem} problem @param {string} outcome @param {string} advice */
async function catchUp(problem, outcome, advice) {
  if (!shown) return problem;
  const now = await findPerson(shown.uid);
  if (!now) return gone(shown);
  if (now.version === shown.version) return problem;
  const hasSameDetails = differing(detailsOf(shown.person), detailsOf(now.person)).length === 0;
  const what = hasSameDetails ? `the phone or the invitation of ${names([now.person])}` : "this person";
  await refresh(now);
  return new Error(
    `${outcome}: someone changed ${what} while the form was open. ${phoneInWords(now)} ${advice}`,
  );
}

/** Puts the person as she now is into the form, keeps what has been typed, and shows what others changed.
 * @param {Listed} now */
async function refresh(now) {
  const theirs = detailsOf(now.person);
  const [was, hers] = [spelledAs(base, theirs), spelledAs(detailsOf(typed()), theirs)];
  const { all, clashes } = isNewcomer ? { all: hers, clashes: [] } : merged(was, theirs, hers);
  /** @param {string} key @param {string} value */
  const choose = (key, value) => {
    if (theirs.has(key)) base.set(key, theirs.get(key) ?? "");
    else base.delete(key);
    const box = { Name: name, Id: id }[key] ?? boxOf(key.slice(key.indexOf(" ") + 1));
    box.value = value;
  };
  base = new Map([...theirs].filter(([key]) => !clashes.includes(key)));
  for (const key of clashes) if (was.has(key)) base.set(key, was.get(key) ?? "");
  isNewcomer = false;
  await fill(now, personOf(all));
  const advice =
    clashes.length > 0 &&
    "You both changed some details. Choose which to keep, or choose one and then change it.";
  news.replaceChildren(...paragraphs([advice, colleaguesChanges([was, theirs, hers, all], clashes, choose)]));
}

/** The box for a detail, which is added if the form lacks it. @param {string} field */
function boxOf(field) {
  const find = () =>
    [...fields.querySelectorAll("textarea")].find((it) => it.title.toLowerCase() === field.toLowerCase());
  if (!find()) fields.append(fieldBox(field, ""));
  return /** @type {HTMLTextAreaElement} */ (find());
}

/** @param {Listed} listed */
function phoneInWords({ standing, has_invitation, opted_out, shares_phone_with }) {
  const shared = shares_phone_with.length > 0 ? `, shared with ${names(shares_phone_with)}` : "";
  const phone = standing === "enrolled" ? `A phone is enrolled${shared}` : "No phone is enrolled";
  return opted_out
    ? "They have opted out."
    : `${phone}, and ${has_invitation ? "an" : "no"} invitation is open.`;
}

/** @param {string} what */
function done(what) {
  editor.close();
  $("p", "people-notice").textContent = what;
}

/** After a button that saves nothing, the form stays open if something has been typed in it. @param {string} what */
async function doneBesides(what) {
  const now = shown && hasChanges() && (await findPerson(shown.uid));
  if (!now) return done(what);
  await refresh(now);
  notice.textContent = `${what} What you have typed is not saved yet.`;
}

/** If she has closed the form by the time that the work fails, it opens again to say so.
 * @template {HTMLElement} T @param {T} element @param {() => Promise<unknown>} work */
const actInForm = (element, work) =>
  act(element, () => {
    const outcome = work().catch((problem) => {
      if (!editor.open) editor.showModal();
      throw problem;
    });
    pressed = Promise.allSettled([pressed, outcome]);
    return outcome;
  });

/** A button that acts on the person only while she is as the form shows her.
 * @param {HTMLButtonElement} button @param {(listed: Listed, called: string) => Promise<unknown>} work */
const actOnPerson = (button, work) =>
  actInForm(button, () =>
    (shown ? work(shown, names([shown.person])) : Promise.resolve()).catch(async (problem) => {
      const isStale = problem instanceof Problem && problem.status === 409;
      throw isStale ? await catchUp(problem, "Not done", "Press it again if it is still right.") : problem;
    }),
  );

/** Whether she means a first or last name that a colleague's change has left out of the name.
 * @param {Person} person */
async function meansStrayParts(person) {
  const strays = opened && shown && !isNewcomer ? strayParts(opened, shown.person, person) : [];
  const body = strays.map(
    ([field, value]) =>
      `The name is now ${isolated(person.name)}, and you have ${isolated(value)} under ${isolated(field)}.`,
  );
  return strays.length === 0 || confirmed("Save them though they disagree?", body, "Save both");
}

actInForm($("form", "person-form"), async () => {
  notice.replaceChildren();
  const undecided = news.querySelector("tr:has(input):not(:has(:checked))");
  undecided?.querySelector("input")?.focus();
  if (undecided)
    throw new Error(
      `Not saved: choose theirs or yours for ${isolated(undecided.firstChild?.textContent ?? "")}.`,
    );
  if (newField.value.trim())
    throw new Error(
      `Not saved: press Add to give ${isolated(newField.value.trim())} a value, or clear that box.`,
    );
  if (await meansStrayParts(typed())) await save(typed(), isNewcomer ? "new" : undefined);
});
act($("button", "person-add-field"), () => {
  const field = newField.value.trim();
  if (!field) throw new Error("Give the detail a name first.");
  newField.value = "";
  boxOf(field).focus();
});
guardTyped(editor, hasChanges);
actOnPerson(cutOff, async (listed, called) => {
  const [{ has_invitation }, sharing] = [listed, await sharers(listed)];
  const [all, one] = ["Cut it off for all", `Only for ${called}`];
  const isShared = sharing.length > 0;
  const text =
    "It gets no more alerts. The person stays on your list, and can be invited again." +
    (has_invitation ? " Their open invitation is withdrawn too, since that phone may have answered it." : "");
  const body = [
    text,
    wholeList(`It also gets alerts for ${people(sharing.length)}`, sharing.map(nameAndId), "warning"),
  ];
  const answer = await asked(`Cut off the phone of ${called}?`, body, isShared ? [one, all] : ["Cut it off"]);
  if (!answer) return;
  const others = isShared ? (answer === all ? "cut_off" : "keep") : null;
  const { cut_off } = await post("cut-offs", { ids: [asSeen(listed)], others });
  await doneBesides(`Cut off the phone of ${names(cut_off)}.`);
});
actOnPerson(withdraw, async (listed, called) => {
  await post("invitations", [asSeen(listed)], "DELETE");
  await doneBesides(`The invitation of ${called} no longer works.`);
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
  await doneBesides(opted_out ? `${called} can be invited again.` : `${called} has opted out.`);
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
