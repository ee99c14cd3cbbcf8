// In Settings: scripts' tokens. A secret is shown once, and stays only until she leaves the screen.

import { get, post } from "./api.js";
import { confirmed } from "./decide.js";
import { $, act, isolated, make, number, own, smallButton } from "./dom.js";
import { showStatus } from "./status.js";

/**
 * @typedef {{groups: string[], everyone: boolean, kinds: string[], per_hour: number,
 *   texts_by: string | null, pass_on: boolean}} SendGrant
 * @typedef {{name: string, may: "roster" | {send: SendGrant}, issued_ms: number | null}} Token
 */

const [form, purpose] = [$("form", "tokens"), $("select", "token-purpose")];
const [groups, textsBy] = [$("select", "token-groups"), $("input", "token-texts")];
const listed = (/** @type {string[]} */ words) => new Intl.ListFormat("en").format(words);

/** @param {Token["may"]} may */
function describe(may) {
  if (may === "roster") return "keeps the list of people, and can opt people out and back in";
  const { groups, everyone, kinds, per_hour, texts_by, pass_on } = may.send;
  const to = listed([...(everyone ? ["everyone"] : []), ...groups.map(isolated)]);
  const parts = [
    `sends ${listed(kinds)} alerts to ${to}`,
    `at most ${number(per_hour)} an hour`,
    texts_by && `with texts by ${isolated(texts_by)}`,
    pass_on && "and may mark them to be passed on",
  ];
  return parts.filter(Boolean).join(", ");
}

/** @param {{name: string, token: string}} [issued] */
function showSecret(issued) {
  $("div", "token-issued").hidden = !issued;
  $("bdi", "token-owner").textContent = issued?.name ?? "";
  $("input", "token-secret").value = issued?.token ?? "";
  if (issued) $("input", "token-secret").select();
}

const changed = () => Promise.all([showTokens(), showStatus()]);

/** @param {string} name */
async function renew(name) {
  const text = "The old secret stops working at once, and the script needs the new one.";
  if (!(await confirmed(`Give ${isolated(name)} a new secret?`, text, "Renew"))) return;
  showSecret(await post("tokens/renew", { name }));
  await changed();
}

/** @param {string} name */
async function revoke(name) {
  const text = "It stops working at once. What it left unsent waits in Sent, for you to renew or cancel.";
  if (!(await confirmed(`Revoke the token ${isolated(name)}?`, text, "Revoke"))) return;
  await post("tokens", [name], "DELETE");
  if ($("bdi", "token-owner").textContent === name) showSecret();
  await changed();
}

export async function showTokens() {
  /** @type {[Token[], {name: string}[]]} */
  const [all, known] = await Promise.all([get("tokens"), get("groups")]);
  const line = (/** @type {Token} */ { name, may, issued_ms }) => {
    const state = issued_ms === null ? " It is refused until you renew it." : "";
    return make(
      "li",
      { className: "row" },
      make("span", { className: "grow" }, own(name), ` ${describe(may)}.${state}`),
      smallButton("Renew token", name, () => renew(name)),
      smallButton("Revoke token", name, () => revoke(name)),
    );
  };
  // A button that is replaced as she presses it loses the click.
  const list = $("ul", "token-list");
  const shown = JSON.stringify(all.map((it) => [it.name, it.may, it.issued_ms === null]));
  if (list.dataset.shown !== shown) list.replaceChildren(...all.map(line));
  list.dataset.shown = shown;
  const chosen = new Set(chosenGroups());
  groups.replaceChildren(...known.map(({ name }) => new Option(name, name, false, chosen.has(name))));
}

const chosenGroups = () => Array.from(groups.selectedOptions, (it) => it.value);

function showPurpose() {
  const sending = $("fieldset", "token-sending");
  sending.hidden = sending.disabled = purpose.value !== "send";
}

purpose.addEventListener("change", showPurpose);
addEventListener("hashchange", () => showSecret());
addEventListener("loggedout", () => showSecret());
act(form, async () => {
  const given = new FormData(form);
  const send = {
    groups: chosenGroups(),
    everyone: given.has("token-everyone"),
    kinds: given.getAll("token-kind"),
    per_hour: Number(given.get("token-rate")),
    texts_by: textsBy.value.trim() || null,
    pass_on: given.has("token-pass-on"),
  };
  const may = purpose.value === "send" ? { send } : "roster";
  const issued = await post("tokens", { name: given.get("token-name"), may });
  form.reset();
  showPurpose();
  showSecret(issued);
  await changed();
});
