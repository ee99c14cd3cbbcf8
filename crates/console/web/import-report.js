// What an import would do, in words and tables. Every list can be read to its end.

/** @import {Named, Person} from "./api.js" */
/** @import {Departure} from "./departures.js" */
import { pagedList, table, wholeList } from "./decide.js";
import { act, isolated, make, nameAndId, number, own, people, radioGroup } from "./dom.js";

/** @template T @typedef {{count: number, first: T[]}} Counted */
/**
 * @typedef {{heading: string, role: string, example: string}} Column
 * @typedef {Named & {differences: {what: string, old: string, new: string}[]}} Update
 * @typedef {{id: string, old_id: string | null, old: string, new: string, opted_out: boolean,
 *   decision: string | null}} Rename
 * @typedef {{first_row: number, text: string, keep: boolean | null}} Block
 * @typedef {{column: string, value: string, rows: number, first_row: number, opts_out: boolean | null}} Status
 * @typedef {Named & {enrolled: boolean, cause: keyof typeof CAUSES}} CutOff
 * @typedef {{problem: string | null, sheets: string[], columns: Column[], names: string[], people: number,
 *   repeats: number, skipped: number, skipped_because: string[], groups: Record<string, number>,
 *   sample: Person[], changes: {added: number, updated: number, unchanged: number,
 *   differing?: {alerts: number, people: number}},
 *   unread: Counted<string>, updates: Counted<Update>, renamed: Counted<Rename>, opted_out: number,
 *   added: Counted<Update>, others: Counted<Update>, unforeseen: Counted<Update & {what: string}>,
 *   missing: Counted<Named & {enrolled: boolean}>, removed: number, cut_off: CutOff[],
 *   blocks: Counted<Block>, statuses: Status[], departures: Departure[], plan: string}} Report
 * @typedef {(from: number) => Promise<Report>} Pages the same preview, with its lists from there on
 */

const FEW_GROUPS = 12;
const FEW_QUESTIONS = 4;
const [SAME, NEW] = ["The same person", "Someone new"];
const CAUSES = {
  opted_out: "opted out in the file",
  new_person: "the id is someone else's now",
  removed: "no longer in the file",
};

/** Gives the next page of one of a report's lists at each call.
 * @template T @param {Report} report @param {Pages} pages @param {(report: Report) => Counted<T>} list */
function reader(report, pages, list) {
  let from = list(report).first.length;
  return async () => {
    const { first } = list(await pages(from));
    from += first.length;
    return first;
  };
}

/** @template T @param {string} title @param {Report} report @param {Pages} pages
 * @param {(report: Report) => Counted<T>} list @param {(entry: T) => string} line */
function lines(title, report, pages, list, line) {
  const [{ count, first }, next] = [list(report), reader(report, pages, list)];
  const more = async () => (await next()).map(line);
  return count ? [pagedList(`${title}: ${number(count)}`, count, first.map(line), more)] : [];
}

/** The same, for entries that are more than lines.
 * @template T @param {Report} report @param {Pages} pages @param {(report: Report) => Counted<T>} list
 * @param {(entries: T[]) => void} append */
function moreButton(report, pages, list, append) {
  const [button, next] = [
    make("button", { type: "button", className: "small" }),
    reader(report, pages, list),
  ];
  let left = list(report).count;
  const note = (/** @type {T[]} */ entries) => {
    left -= entries.length;
    [button.textContent, button.hidden] = [`Show more of the other ${number(left)}`, left <= 0];
  };
  note(list(report).first);
  return act(button, async () => {
    const entries = await next();
    append(entries);
    note(entries);
  });
}

/** @template T @param {string} title @param {string[]} headings @param {Report} report @param {Pages} pages
 * @param {(report: Report) => Counted<T>} list @param {(entry: T) => (Node | string)[][]} rows */
function pagedTable(title, headings, report, pages, list, rows) {
  const { count, first } = list(report);
  const made = (/** @type {T[]} */ entries) =>
    table(`${title}: ${number(count)}`, headings, entries.flatMap(rows));
  const [heading, box] = made(first);
  if (!box) return [];
  const append = (/** @type {T[]} */ entries) =>
    box.querySelector("table")?.append(...made(entries)[1].querySelectorAll("tbody"));
  return [heading, box, moreButton(report, pages, list, append)];
}

/** @param {Update} it */
const details = (it) => it.differences.map((it) => `${isolated(it.what)}: ${isolated(it.new)}`).join("; ");

/** @param {Update & {what: string}} it */
const unforeseen = (it) => [`${nameAndId(it)} will be ${it.what}`, details(it)].filter(Boolean).join(". ");

/** @param {Update} it */
const differences = ({ id, name, differences }) =>
  (differences.length > 0 ? differences : [{ what: "someone new", old: "", new: "" }]).map((it) => [
    id,
    name,
    it.what,
    make("del", {}, own(it.old)),
    make("ins", {}, own(it.new)),
  ]);

/** @param {Report} report */
const skipped = (report) => ({ count: report.skipped, first: report.skipped_because });

/** @param {CutOff[]} everyone */
function cutOffs(everyone) {
  const line = (/** @type {CutOff} */ { id, name, enrolled, cause }) =>
    `${isolated(name)} ${isolated(id)}: ${enrolled ? "phone" : "invitation"}, ${CAUSES[cause]}`;
  return wholeList(`Will be cut off: ${people(everyone.length)}`, everyone.map(line), "warning") || [];
}

/** All whom it removes or cuts off. @param {Report} report @param {Pages} pages */
export const describeLosses = (report, pages) =>
  [
    report.removed > 0 ? lines("Will be removed", report, pages, (it) => it.missing, nameAndId) : [],
    cutOffs(report.cut_off),
  ].flat();

/** The rows that an answer to the problem would leave out. @param {Report} report @param {Pages} pages */
export const describeStops = (report, pages) =>
  lines("Rows that are not read as people", report, pages, skipped, String);

/** @param {Report} report @param {Pages} pages @param {boolean} keepsGroups */
export function describe(report, pages, keepsGroups) {
  const { changes } = report;
  const fields = report.columns.filter((it) => it.role === "field").map((it) => it.heading);
  const groups = Object.entries(report.groups).map(([name, count]) => `${isolated(name)} (${number(count)})`);
  const replaces = report.columns.some((it) => it.role === "groups") && !keepsGroups;
  const notes = [
    groups.length > 0 && groups.length <= FEW_GROUPS && `Groups: ${groups.join(", ")}.`,
    replaces && changes.updated > 0 && "People in this file may leave groups, as listed above.",
    report.repeats > 0 && `Repeated rows, joined into one person: ${number(report.repeats)}.`,
    report.opted_out > 0 && `Opted out, and neither invited nor sent to: ${people(report.opted_out)}.`,
  ];
  const counts = `${number(changes.added)} new, ${number(changes.updated)} to update, ${number(changes.unchanged)} unchanged`;
  const changed = ["Id", "Name", "What", "Old", "New"];
  const sample = report.sample.map((it) => [
    it.id,
    it.name,
    it.groups.join(", "),
    ...fields.map((field) => it.fields[field] ?? ""),
  ]);
  return [
    lines("Not in the last preview", report, pages, (it) => it.unforeseen, unforeseen),
    make("p", { className: "notice" }, `${people(report.people)}: ${counts}.`),
    cutOffs(report.cut_off),
    lines("Rows skipped", report, pages, skipped, String),
    lines("Cells that cannot be read, and change nothing", report, pages, (it) => it.unread, String),
    pagedTable("People who change", changed, report, pages, (it) => it.updates, differences),
    pagedTable("Not in the file, and changed too", changed, report, pages, (it) => it.others, differences),
    lines(
      "New people",
      report,
      pages,
      (it) => it.added,
      (it) => `${nameAndId(it)} ${details(it)}`,
    ),
    table("The first few people", ["Id", "Name", "Groups", ...fields], sample),
    (groups.length > FEW_GROUPS && wholeList(`Groups: ${number(groups.length)}`, groups)) || [],
    make("p", { className: "hint" }, notes.filter(Boolean).join(" ")),
    pagedTable(
      "No longer in the file",
      ["Id", "Name", "Phone"],
      report,
      pages,
      (it) => it.missing,
      (it) => [[it.id, it.name, it.enrolled ? "Enrolled" : "Not enrolled"]],
    ),
  ].flat();
}

/** @param {Rename} it */
function question({ id, old_id, old, new: name, opted_out }) {
  const now = isolated(name || "nameless");
  if (opted_out && old_id !== id && (old_id || old))
    return `${isolated(old || "Someone")} opted out under ${old_id ? isolated(old_id) : "another id"}, and the file has ${isolated(id)} for ${now}`;
  if (old_id === null) return `Someone opted out under the id ${isolated(id)}, which is now ${now}`;
  if (old_id === id) return `${isolated(id)} was ${isolated(old || "nameless")}, and is now ${now}`;
  return `${isolated(old_id)} was ${isolated(old || "nameless")}, and the file has ${isolated(id)} for ${now}`;
}

/** A question for each id that has another name, and one for all of them.
 * @param {Report} report @param {Pages} pages */
export function describeRenamed(report, pages) {
  const { count, first } = report.renamed;
  if (count === 0) return [];
  const why =
    `Decide before importing: the name or id of ${people(count)} changes. The same person keeps the phone, ` +
    "the details and any opt-out. Someone new gets none of those, and the earlier phone gets no more of this id's alerts.";
  const questions = (/** @type {Rename[]} */ some) =>
    some.map((it) => radioGroup(`renamed ${it.id}`, { same_person: SAME, new_person: NEW }, question(it)));
  const rest = count - first.length;
  const later = rest > 0 ? `, and the ${number(rest)} after the first ${number(first.length)}` : "";
  const forAll = radioGroup("renamed", { same: SAME, new: NEW }, `All that you do not decide below${later}`);
  // A long list would push the rest of the preview out of sight.
  const each = make(
    "div",
    { className: count > FEW_QUESTIONS ? "stack scrolling tall" : "stack" },
    ...questions(first),
  );
  const more = moreButton(
    report,
    pages,
    (it) => it.renamed,
    (some) => each.append(...questions(some)),
  );
  return [make("p", { className: "warning" }, why), ...(count > 1 ? [forAll] : []), each, more];
}
