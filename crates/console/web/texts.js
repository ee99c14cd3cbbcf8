// The part of Send that gives an alert other texts, by the value of a field such as a language.
// They are JSON in an unseen box of the form, so that they are kept with the rest of a draft.

/** @import {Draft, Texts, Variant} from "./api.js" */
import { $, act, coalesced, isolated, make, offer, smallButton } from "./dom.js";
import { anyOf, offerFields, offerValues } from "./values.js";

const [form, box, list] = [$("form", "send-form"), $("input", "texts"), $("div", "variants")];
const [field, value, target] = ["field", "value", "target"].map((it) => $("select", `texts-${it}`));
const section = $("details", "send-texts");
/** @type {string[]} */
let fields = [];

/** @returns {Texts | null} */
export const texts = () => JSON.parse(box.value || "null");
const variants = () => texts()?.variants ?? [];

/** Each text of an alert, with whom it is for. The last is everyone else's.
 * @param {Pick<Draft, "text" | "texts">} alert */
export function labelled({ text, texts }) {
  const label = (/** @type {Variant} */ it) => `${isolated(texts?.field ?? "")}: ${anyOf(it.values)}`;
  const others = (texts?.variants ?? []).map((it) => ({ whom: label(it), text: it.text }));
  return [...others, { whom: "Everyone else", text }];
}

/** @param {Variant[]} variants */
function keep(variants) {
  box.value = variants.length ? JSON.stringify({ field: field.value, variants }) : "";
}

/** @param {Variant[]} variants */
function change(variants) {
  keep(variants);
  showVariants();
  box.dispatchEvent(new Event("input", { bubbles: true }));
}

const showValues = coalesced(form, async () => {
  const taken = variants().flatMap((it) => it.values);
  if (section.open) await offerValues(field, value, taken);
});

/** @param {Variant} variant @param {number} index */
function editor({ values, text }, index) {
  const area = make("textarea", { rows: 4, dir: "auto", value: text });
  area.addEventListener("input", () => keep(variants().with(index, { values, text: area.value })));
  const title = `Text for ${anyOf(values)}`;
  const remove = smallButton("Remove", title, () => {
    change(variants().toSpliced(index, 1));
    value.focus();
  });
  return make("div", {}, make("label", {}, title, area), make("div", { className: "row end" }, remove));
}

function showVariants() {
  const all = variants();
  list.replaceChildren(...all.map(editor));
  offerFields(field, fields, texts()?.field || field.value || fields.find((it) => /lang/i.test(it)) || "");
  field.disabled = all.length > 0;
  offer(target, [
    ["", "A text of their own"],
    ...all.map((it, at) => [String(at), `The text for ${anyOf(it.values)}`]),
  ]);
  target.value = "";
  $("label", "texts-whose").hidden = all.length === 0;
  section.hidden = all.length + fields.length === 0;
  showValues();
}

/** After the form has been given another draft. */
export function showTexts() {
  section.open = variants().length > 0;
  showVariants();
}

/** @param {string[]} all the list's fields */
export function offerTexts(all) {
  // Drawing the boxes again would take the keyboard from one that she is typing in.
  if (JSON.stringify(all) === JSON.stringify(fields)) return;
  fields = all;
  showVariants();
}

act($("button", "texts-add"), () => {
  if (!field.value || value.selectedIndex < 0) throw new Error("Choose a field and its value first.");
  const [all, at] = [variants(), Number(target.value || variants().length)];
  all[at] ??= { values: [], text: "" };
  all[at].values.push(value.value);
  value.selectedOptions[0].remove();
  change(all);
  list.querySelectorAll("textarea")[at].focus();
});
section.addEventListener("toggle", showValues);
field.addEventListener("input", () => {
  offer(value, []);
  showValues();
});
