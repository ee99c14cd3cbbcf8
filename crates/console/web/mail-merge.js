// Invitations for a mail merge: a workbook with each person's link beside the columns that she picks.

/** @import {PeoplePage} from "./api.js" */
import { download, get, Problem } from "./api.js";
import { confirmed } from "./decide.js";
import { $, act, complain, make, own, people } from "./dom.js";
import { stillToJoin } from "./enrol.js";

const BUILT_IN = ["name", "id", "groups"];
const [dialog, form] = [$("dialog", "mail-merge"), $("form", "mail-merge-form")];
const [columns, renew] = [$("div", "mail-merge-columns"), $("input", "mail-merge-renew")];
const progress = $("p", "mail-merge-progress");
/** Whom the open dialog is for. */
let whom = {};

/** @param {Record<string, string | boolean>} filter the list's */
export async function openMailMerge(filter) {
  // An export is still under way.
  if (form.ariaBusy) return dialog.showModal();
  /** @type {PeoplePage} */
  const { found } = await get("people", { ...stillToJoin(filter), limit: 1, count: true });
  if (!found) throw new Error("There is nobody left here to invite.");
  /** @type {string[]} */
  const fields = await get("fields");
  const choice = (/** @type {string} */ value) =>
    make("label", {}, make("input", { type: "checkbox", value, checked: value === "name" }), own(value));
  columns.replaceChildren(...[...new Set([...BUILT_IN, ...fields])].map(choice));
  $("p", "mail-merge-whom").textContent =
    `A spreadsheet with a link for the ${people(found)} shown who can be invited. ` +
    "Those who have enrolled or opted out are left out.";
  whom = {
    search: filter.search || null,
    group: filter.group || null,
    not_invited: filter.invited === false,
  };
  [renew.checked, progress.textContent] = [false, ""];
  complain(form, "");
  dialog.showModal();
}

act(form, async () => {
  const picked = [...columns.querySelectorAll("input")].filter((it) => it.checked).map((it) => it.value);
  if (picked.length === 0)
    throw new Error("Pick the columns that your mail merge needs, such as an address.");
  const body = JSON.stringify({ ...whom, columns: picked, renew: renew.checked });
  const effect = "Every link and slip that these people were given before stops working.";
  if (renew.checked && !(await confirmed("Withdraw their invitations?", [effect], "Withdraw"))) return;
  progress.textContent = "Making the links. A long list takes a minute or more.";
  try {
    await download("exports/invitations", "invitations.xlsx", { method: "POST", body });
  } catch (problem) {
    progress.textContent = "";
    if (problem instanceof Problem && problem.status > 0) throw problem;
    throw new Error(
      "The file did not arrive. Some may count as invited, so show Not enrolled yet and export again.",
    );
  }
  renew.checked = false;
  progress.textContent = "Saved among your downloads. The links are in the last column.";
});
