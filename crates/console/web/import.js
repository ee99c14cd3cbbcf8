// The import dialog. The agent reads the file; each change of mind asks it for a new preview.

/** @import {Column, Report} from "./import-report.js" */
import { Problem, request } from "./api.js";
import { confirmed } from "./decide.js";
import { $, act, coalesced, complain, make, names, number, offer, own, people } from "./dom.js";
import { describe, describeRenamed, describeStops } from "./import-report.js";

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
const OPTION_WORDS = /encoding|separator|header row|repeats|bad rows|id digits/;
const CHANGED =
  "The list was changed while this was open, and nothing was imported. Check the preview again.";
const NAMED_LOSERS = 10;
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
/** The parts of a name as they were joined before she chose anything. @type {string[]} */
let usualNames = [];
/** What the questions on the page are about. */
let questioned = "";
/** Why the preview was made again, until her next change. */
let caution = "";

function query() {
  const options = [...new FormData(form)].map(([name, value]) =>
    // A decision about one id is a group of radio buttons, named after it.
    name.startsWith("renamed ") ? [String(value), name.slice("renamed ".length)] : [name, String(value)],
  );
  return new URLSearchParams([...options.filter(([, value]) => value), ...chosen]);
}

/** @param {string} route @returns {Promise<Report>} */
async function upload(route, options = query()) {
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

const preview = coalesced(form, async () => {
  const asked = changes;
  result.textContent = "Reading the file…";
  const report = await upload("imports/preview").finally(() => result.replaceChildren());
  if (asked !== changes) return;
  $("label", "import-sheets").hidden = report.sheets.length < 2;
  offer($("select", "import-sheet"), [["", "Automatic"], ...report.sheets.map((it) => [it, it])]);
  showColumns(report.columns);
  shown = report;
  if (chosen.length === 0) usualNames = report.names;
  const { renamed, missing, problem } = report;
  const isUndecided = renamed.first.some((it) => !it.decision);
  // The questions stay as they are while she answers them, unless the roster changes under her.
  const all = renamed.count > renamed.first.length ? [] : renamed.first;
  const about = JSON.stringify([renamed.count, ...all.map((it) => [it.id, it.old_id, it.old].join()).sort()]);
  if (decisions.firstChild && about !== questioned) return startOver(CHANGED);
  questioned = about;
  if (!decisions.firstChild) decisions.append(...describeRenamed(renamed));
  $("label", "import-remove").hidden = missing.count === 0;
  $("span", "import-remove-text").textContent = `Remove the ${people(missing.count)} no longer in the file`;
  complain(form, (!isUndecided && problem) || caution);
  $("details", "import-options").open ||= OPTION_WORDS.test(problem ?? "");
  if (!problem || isUndecided) result.append(...describe(report, query().has("keep_groups")));
  else result.append(...describeStops(report));
  go.disabled = Boolean(problem);
});

/** Her answers were to another preview, so she is asked afresh. @param {string} why */
function startOver(why) {
  forgetDecisions();
  [caution, go.disabled] = [why, true];
  preview();
}

function forgetDecisions() {
  decisions.replaceChildren();
  [remove.checked, $("label", "import-remove").hidden] = [false, true];
}

export function openImport() {
  form.reset();
  [chosen, go.disabled, caution] = [[], true, ""];
  changes += 1;
  showColumns([]);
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
  if (target === file) offer($("select", "import-sheet"), []);
  if (target === file || RESHAPING.includes(target.name)) chosen = [];
  if (target !== remove && !decisions.contains(target)) forgetDecisions();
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
  [go.disabled, caution] = [true, ""];
  changes += 1;
  if (file.value) preview();
});

/** Whether she agrees to what the import takes from anyone. @param {Report} report */
async function agrees({ removed, cut_off }) {
  if (removed === 0 && cut_off.length === 0) return true;
  const rest = cut_off.length - NAMED_LOSERS;
  const who = names([
    ...cut_off.slice(0, NAMED_LOSERS),
    ...(rest > 0 ? [{ id: `${number(rest)} more`, name: "" }] : []),
  ]);
  const text = [
    removed > 0 && "Those who are removed get no more alerts, and would have to enrol again to come back.",
    cut_off.length > 0 && `This cuts off ${who}.`,
  ];
  const [title, yes] = removed
    ? [`Remove ${people(removed)}?`, "Import and remove"]
    : [`Cut off ${people(cut_off.length)}?`, "Import and cut off"];
  return confirmed(title, text.filter(Boolean).join(" "), yes);
}

act(form, async () => {
  const [previewed, options] = [shown, query()];
  if (!previewed || !(await agrees(previewed))) return;
  options.set("confirm", previewed.plan);
  result.textContent = "Importing. A very long list takes a minute or so…";
  const report = await upload("imports", options)
    .finally(() => result.replaceChildren())
    .catch((problem) => {
      // The preview had no problem, so only a change to the roster can have made one.
      if (!(problem instanceof Problem && [409, 422].includes(problem.status))) throw problem;
    });
  if (!report) return startOver(CHANGED);
  const { changes, removed } = report;
  const counts = `${number(changes.added)} new, ${number(changes.updated)} updated, ${number(changes.unchanged)} unchanged`;
  $("p", "people-notice").textContent =
    `Imported: ${counts}${removed ? `, ${number(removed)} removed` : ""}.`;
  dialog.close();
});
