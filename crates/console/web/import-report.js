// What an import would do, in words and tables.

/** @import {Named, Person} from "./api.js" */
import { table } from "./decide.js";
import { isolated, make, number, own, people, radioGroup } from "./dom.js";

/** @template T @typedef {{count: number, first: T[]}} Counted */
/**
 * @typedef {{heading: string, role: string, example: string}} Column
 * @typedef {Named & {differences: {what: string, old: string, new: string}[]}} Update
 * @typedef {{id: string, old_id: string | null, old: string, new: string, decision: string | null}} Rename
 * @typedef {Named & {enrolled: boolean, cause: keyof typeof CAUSES}} CutOff
 * @typedef {{problem: string | null, sheets: string[], columns: Column[], names: string[], people: number,
 *   repeats: number, skipped: number, skipped_because: string[], groups: Record<string, number>,
 *   sample: Person[], changes: {added: number, updated: number, unchanged: number},
 *   unread: Counted<string>, updates: Counted<Update>, renamed: Counted<Rename>, opted_out: number,
 *   missing: Counted<Named & {enrolled: boolean}>, removed: number, cut_off: CutOff[], plan: string}} Report
 */

const SHOWN_GROUPS = 12;
const FEW_QUESTIONS = 4;
const [SAME, NEW] = ["The same person", "Someone new"];
const CAUSES = {
  opted_out: "opted out in the file",
  new_person: "the id is someone else's now",
  removed: "no longer in the file",
};

/** @param {string} title @param {Counted<unknown>} counted */
const counting = (title, { count, first }) =>
  `${title}: ${number(count)}${count > first.length ? `, of which the first ${first.length}` : ""}`;

/** @param {string} title @param {Counted<string>} reasons */
function warning(title, reasons) {
  const list = make("ul", {}, ...reasons.first.map((it) => make("li", {}, it)));
  const properties = { className: "warning scrolling tall", tabIndex: 0, role: "group", ariaLabel: title };
  return reasons.count ? [make("div", properties, counting(title, reasons), list)] : [];
}

/** One text, since there may be many thousands. @param {CutOff[]} everyone */
function cutOffs(everyone) {
  const line = (/** @type {CutOff} */ { id, name, enrolled, cause }) =>
    `${isolated(name)} ${isolated(id)}: ${enrolled ? "phone" : "invitation"}, ${CAUSES[cause]}`;
  const title = `Will be cut off: ${people(everyone.length)}`;
  const list = make("p", { className: "message" }, everyone.map(line).join("\n"));
  const properties = { className: "warning scrolling tall", tabIndex: 0, role: "group", ariaLabel: title };
  return everyone.length ? [make("div", properties, make("strong", {}, title), list)] : [];
}

/** The rows that an answer to the problem would leave out. @param {Report} report */
export const describeStops = ({ skipped, skipped_because }) =>
  warning("Rows that are not read as people", { count: skipped, first: skipped_because });

/** @param {Report} report @param {boolean} keepsGroups */
export function describe({ changes, sample, updates, missing, ...report }, keepsGroups) {
  const fields = report.columns.filter((it) => it.role === "field").map((it) => it.heading);
  const groups = Object.entries(report.groups).map(([name, count]) => `${isolated(name)} (${number(count)})`);
  const rest = groups.splice(SHOWN_GROUPS).length;
  const replaces = report.columns.some((it) => it.role === "groups") && !keepsGroups;
  const notes = [
    groups.length > 0 && `Groups: ${groups.join(", ")}${rest ? ` and ${number(rest)} more` : ""}.`,
    replaces && changes.updated > 0 && "People in this file leave any group that it does not give them.",
    report.repeats > 0 && `Repeated rows, joined into one person: ${number(report.repeats)}.`,
    report.opted_out > 0 && `Opted out, and neither invited nor sent to: ${people(report.opted_out)}.`,
  ];
  const counts = `${number(changes.added)} new, ${number(changes.updated)} to update, ${number(changes.unchanged)} unchanged`;
  const differences = updates.first.flatMap(({ id, name, differences }) =>
    differences.map((it) => [id, name, it.what, make("del", {}, own(it.old)), make("ins", {}, own(it.new))]),
  );
  return [
    make("p", { className: "notice" }, `${people(report.people)}: ${counts}.`),
    ...cutOffs(report.cut_off),
    ...warning("Rows skipped", { count: report.skipped, first: report.skipped_because }),
    ...warning("Cells that cannot be read, and change nothing", report.unread),
    ...table(counting("People who change", updates), ["Id", "Name", "What", "Old", "New"], differences),
    ...table(
      "The first few people",
      ["Id", "Name", "Groups", ...fields],
      sample.map((it) => [
        it.id,
        it.name,
        it.groups.join(", "),
        ...fields.map((field) => it.fields[field] ?? ""),
      ]),
    ),
    make("p", { className: "hint" }, notes.filter(Boolean).join(" ")),
    ...table(
      counting("No longer in the file", missing),
      ["Id", "Name", "Phone"],
      missing.first.map((it) => [it.id, it.name, it.enrolled ? "Enrolled" : "Not enrolled"]),
    ),
  ];
}

/** @param {Rename} it */
function question({ id, old_id, old, new: name }) {
  const now = isolated(name || "nameless");
  if (old_id === null) return `Someone opted out under the id ${isolated(id)}, which is now ${now}`;
  if (old_id === id) return `${isolated(id)} was ${isolated(old || "nameless")}, and is now ${now}`;
  return `${isolated(old_id)} was ${isolated(old || "nameless")}, and the file has ${isolated(id)} for ${now}`;
}

/** A question for each id that has another name, and one for all of them. @param {Counted<Rename>} renamed */
export function describeRenamed({ count, first }) {
  if (count === 0) return [];
  const why =
    `Decide before importing: the name or id of ${people(count)} changes. The same person keeps the phone, ` +
    "the details and any opt-out. Someone new gets none of those, and the earlier phone gets no more of this id's alerts.";
  const questions = first.map((it) =>
    radioGroup(`renamed ${it.id}`, { same_person: SAME, new_person: NEW }, question(it)),
  );
  const unlisted =
    count > first.length ? `, and the ${number(count - first.length)} that are not listed` : "";
  const forAll = radioGroup(
    "renamed",
    { same: SAME, new: NEW },
    `All that you do not decide below${unlisted}`,
  );
  // A long list would push the rest of the preview out of sight.
  const each = make(
    "div",
    { className: count > FEW_QUESTIONS ? "stack scrolling tall" : "stack" },
    ...questions,
  );
  return [make("p", { className: "warning" }, why), ...(count > 1 ? [forAll] : []), each];
}
