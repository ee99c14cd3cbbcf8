// The import dialog. The agent reads the file; each change of mind asks it for a new preview.

/** @import {Column, Pages, Report} from "./import-report.js" */
/** @import {Question} from "./departures.js" */
import { Problem, request } from "./api.js";
import { confirmed } from "./decide.js";
import { differingNote, question } from "./departures.js";
import { $, act, coalesced, complain, make, number, offer, own, people, remark } from "./dom.js";
import { doubts } from "./import-doubts.js";
import { describe, describeLosses, describeRenamed, describeStops } from "./import-report.js";

const MAX_FILE_MIB = 128;
const ROLES = {
  id: "Id",
  name: "Name",
  groups: "Groups",
  opt_out: "Opted out",
  field: "A detail to keep",
  skip: "Leave out",
};
const NAMED_TOGETHER = ["name", "groups"];
/** Options that change what the columns are. */
const RESHAPING = ["sheet", "encoding", "separator", "header_row"];
/** How a problem points to one of the folded options. */
const OPTION_WORDS = /encoding|separator|header row|repeats|bad rows|id digits|replace groups/;
/** A problem that the questions about rows and statuses put in their own words. */
const DOUBT_WORDS = /keep such rows|each such value/;
const CHANGED =
  "The list was changed while this was open, and nothing was imported. Check the preview again.";
/** How many more entries of a list she gets at a time. */
const PAGE = 5000;
const [dialog, form, file] = [$("dialog", "import"), $("form", "import-form"), $("input", "import-file")];
const [mapping, result, go] = [
  $("div", "import-columns"),
  $("div", "import-result"),
  $("button", "import-go"),
];
const [decisions, remove] = [$("div", "import-renamed"), $("input", "import-remove-box")];
/** Empty until she overrides a guess. @type {string[][]} roles and headings */
let chosen = [];
/** Counts her changes, so that the answer to an earlier one is dropped. */
let changes = 0;
/** The preview that is shown. @type {Report | null} */
let shown = null;
/** The options that gave it, unless it is of another file or known to be out of date. @type {URLSearchParams | null} */
let shownWith = null;
/** The parts of a name as they were joined before she chose anything. @type {string[]} */
let usualNames = [];
/** What the questions on the page are about. */
let questioned = "";
/** Why the preview was made again, until her next change. */
let caution = "";
/** The plan of the preview that she had read, when the roster changed under it. */
let outdated = "";
/** About what scheduled alerts name. Each stays while she answers it. @type {Question[]} */
let departures = [];
const departuresBox = make("div", { className: "stack" });
decisions.after(departuresBox);
decisions.before(doubts.element);

function query() {
  const options = [...new FormData(form)].map(([name, value]) =>
    // A decision about one id is a group of radio buttons, named after it.
    name.startsWith("renamed ") ? [String(value), name.slice("renamed ".length)] : [name, String(value)],
  );
  const answers = departures.flatMap((it) => it.answer() ?? []);
  const more = [
    ["answers", JSON.stringify(answers)],
    ["since", outdated],
  ];
  const isOption = (/** @type {string[]} */ [name, value]) =>
    value && !departures.some((it) => it.key === name) && !doubts.has(name);
  return new URLSearchParams([...[...options, ...more].filter(isOption), ...doubts.answers(), ...chosen]);
}

/** @param {Report} report @param {URLSearchParams} options those that gave it @returns {Pages} */
const pagesOf = (report, options) => async (from) => {
  const place = [
    ["from", String(from)],
    ["listed", String(PAGE)],
  ];
  const page = await upload("imports/preview", new URLSearchParams([...options, ...place]));
  if (page.plan === report.plan) return page;
  startOver(CHANGED);
  throw new Error(CHANGED);
};

/** One that follows from an answer goes with that answer. @param {Report} report */
function showDepartures(report) {
  const open = report.departures.map(question);
  const isKept = (/** @type {Question} */ it) => it.answer() || open.some(({ key }) => key === it.key);
  // A refusal of her answer says nothing of the other questions.
  if (!report.problem || open.length > 0) {
    for (const it of departures) if (!isKept(it)) it.element.remove();
    departures = departures.filter(isKept);
  }
  const added = open.filter(({ key }) => !departures.some((it) => it.key === key));
  departures.push(...added);
  departuresBox.append(...added.map((it) => it.element));
}

/** @param {string} route @param {URLSearchParams} options @returns {Promise<Report>} */
async function upload(route, options) {
  const body = file.files?.[0];
  if (!body) throw new Error("Choose a file.");
  if (body.size > MAX_FILE_MIB << 20)
    throw new Error(`The file is over ${MAX_FILE_MIB} MiB. Import it in parts.`);
  await body
    .slice(0, 1)
    .arrayBuffer()
    .catch(() => {
      file.value = "";
      throw new Error("The file has changed since you chose it. Choose it again.");
    });
  return (await request(`${route}?${options}`, { method: "POST", body })).json();
}

/** @param {HTMLSelectElement} menu @param {string} role */
function showRole(menu, role) {
  offer(menu, [...(role === "undecided" ? [[role, "Choose…"]] : []), ...Object.entries(ROLES)]);
  menu.value = role;
}

/** Menus that are already there stay, and keep the keyboard's focus. @param {Column[]} columns */
function showColumns(columns) {
  $("fieldset", "import-mapping").hidden = columns.length === 0 && chosen.length === 0;
  if (chosen.length > 0) {
    // One answer can raise a question about another column, or settle it.
    for (const menu of mapping.querySelectorAll("select")) {
      const role = columns.find((it) => it.heading === menu.title)?.role;
      if (role && role !== menu.value && !("chosen" in menu.dataset)) showRole(menu, role);
    }
    return;
  }
  const tiles = columns.map(({ heading, role, example }) => {
    const menu = make("select", { title: heading });
    showRole(menu, role);
    return make(
      "label",
      {},
      own(heading),
      make("span", { className: "hint" }, own(example || "(empty)")),
      menu,
    );
  });
  mapping.replaceChildren(...tiles);
}

/** Null if the one that she has read no longer holds. Her own change of mind would hide that.
 * @param {URLSearchParams} options */
async function nextPreview(options) {
  const report = await upload("imports/preview", options);
  if (!shown?.plan || !shownWith) return report;
  const { plan, missing } = await upload("imports/preview", shownWith);
  return plan === shown.plan && (!remove.checked || missing.count === shown.missing.count) ? report : null;
}

const preview = coalesced(form, async () => {
  const [asked, options] = [changes, query()];
  result.textContent = "Reading the file…";
  const report = await nextPreview(options).finally(() => result.replaceChildren());
  if (asked !== changes) return;
  if (!report) return startOver(CHANGED);
  $("label", "import-sheets").hidden = report.sheets.length < 2;
  offer($("select", "import-sheet"), [["", "Automatic"], ...report.sheets.map((it) => [it, it])]);
  showColumns(report.columns);
  const before = shown;
  [shown, shownWith] = [report, options];
  if (chosen.length === 0) usualNames = report.names;
  const { renamed, missing, problem } = report;
  const pages = pagesOf(report, options);
  const isInDoubt = doubts.show(report);
  const isUndecided = renamed.first.some((it) => !it.decision) || report.departures.length > 0;
  // The questions stay as they are while she answers them, unless the roster changes under her.
  const all = renamed.count > renamed.first.length ? [] : renamed.first;
  const about = JSON.stringify([renamed.count, ...all.map((it) => [it.id, it.old_id, it.old].join()).sort()]);
  if (decisions.firstChild && about !== questioned) return startOver(CHANGED, before);
  questioned = about;
  if (!decisions.firstChild) decisions.append(...describeRenamed(report, pages));
  showDepartures(report);
  $("label", "import-remove").hidden = missing.count === 0;
  $("span", "import-remove-text").textContent = `Remove the ${people(missing.count)} no longer in the file`;
  remark(form, (!isUndecided && !(isInDoubt && DOUBT_WORDS.test(problem ?? "")) && problem) || caution);
  $("details", "import-options").open ||= OPTION_WORDS.test(problem ?? "");
  if (!problem || isUndecided) result.append(...describe(report, pages, options.has("keep_groups")));
  else result.append(...describeStops(report, pages));
  go.disabled = Boolean(problem);
});

/** Her answers were to another preview, so she is asked afresh. @param {string} why */
function startOver(why, read = shown) {
  forgetDecisions();
  [caution, outdated, go.disabled, shownWith] = [why, read?.plan ?? "", true, null];
  preview();
}

function forgetDecisions() {
  decisions.replaceChildren();
  departuresBox.replaceChildren();
  departures = [];
  [remove.checked, $("label", "import-remove").hidden] = [false, true];
}

export function openImport() {
  form.reset();
  [chosen, go.disabled, caution, outdated, shownWith] = [[], true, "", "", null];
  changes += 1;
  showColumns([]);
  doubts.forget();
  forgetDecisions();
  result.replaceChildren();
  complain(form, "");
  $("label", "import-sheets").hidden = true;
  dialog.showModal();
}

/** The file's order, unless that puts the last name first. @param {string[]} headings of a name's parts */
function inOrderOfJoining(headings) {
  const joined = usualNames.filter((it) => headings.includes(it));
  if (joined.join() === headings.filter((it) => joined.includes(it)).join()) return headings;
  return [...joined.slice(0, -1), ...headings.filter((it) => !joined.includes(it)), ...joined.slice(-1)];
}

form.addEventListener("input", ({ target }) => {
  if (!(target instanceof HTMLSelectElement || target instanceof HTMLInputElement)) return;
  if (target === file) {
    offer($("select", "import-sheet"), []);
    shownWith = null;
  }
  if (target === file || RESHAPING.includes(target.name)) chosen = [];
  if (target === file || RESHAPING.includes(target.name)) doubts.forget();
  else if (mapping.contains(target)) doubts.forget(target.value === "id" ? undefined : target.title);
  if (![remove, decisions, departuresBox].some((it) => it.contains(target))) forgetDecisions();
  if (mapping.contains(target)) {
    const menus = [...mapping.querySelectorAll("select")];
    for (const menu of menus) {
      if (menu !== target && menu.value === "id" && target.value === "id") menu.value = "field";
    }
    target.dataset.chosen = "";
    // What she chooses is remembered, so a guess goes with it only where the options name a whole set.
    const touched = menus.filter((it) => "chosen" in it.dataset);
    const sets = NAMED_TOGETHER.filter((role) => touched.some((it) => it.value === role));
    const hers = menus.filter((it) => touched.includes(it) || sets.includes(it.value));
    const others = hers.filter((it) => !["undecided", "name"].includes(it.value));
    const parts = inOrderOfJoining(hers.filter((it) => it.value === "name").map((it) => it.title));
    chosen = [...others.map((menu) => [menu.value, menu.title]), ...parts.map((it) => ["name", it])];
  }
  [go.disabled, caution, outdated] = [true, "", ""];
  changes += 1;
  if (file.value) preview();
});

/** Whether she agrees to what the import takes from anyone. @param {Report} report @param {Pages} pages */
async function agrees(report, pages) {
  const { removed, cut_off } = report;
  if (removed === 0 && cut_off.length === 0) return true;
  const text = [
    removed > 0 && "Those who are removed get no more alerts, and would have to enrol again to come back.",
    ...describeLosses(report, pages),
  ];
  const [title, yes] = removed
    ? [`Remove ${people(removed)}?`, "Import and remove"]
    : [`Cut off ${people(cut_off.length)}?`, "Import and cut off"];
  return confirmed(title, text, yes);
}

act(form, async () => {
  const [previewed, options] = [shown, query()];
  if (!previewed || !(await agrees(previewed, pagesOf(previewed, query())))) return;
  options.set("confirm", previewed.plan);
  result.textContent = "Importing. A very long list takes a minute or so…";
  const report = await upload("imports", options)
    .finally(() => result.replaceChildren())
    .catch((problem) => {
      // The preview had no problem, so only a change to the roster can have made one.
      if (!(problem instanceof Problem && [409, 422].includes(problem.status))) throw problem;
    });
  if (!report) return startOver(CHANGED, previewed);
  const { changes, removed } = report;
  const counts = `${number(changes.added)} new, ${number(changes.updated)} updated, ${number(changes.unchanged)} unchanged`;
  $("p", "people-notice").textContent =
    `Imported: ${counts}${removed ? `, ${number(removed)} removed` : ""}.${differingNote(changes)}`;
  dialog.close();
});
