// Building the page. Strings only ever become text nodes.

import { words, wordsFor } from "./words.js";

const TOAST_MS = 4000;

/** @template {keyof HTMLElementTagNameMap} T @param {T} tag @param {string} id */
export const $ = (tag, id) =>
  /** @type {HTMLElementTagNameMap[T]} */ (document.querySelector(`${tag}#${id}`));

/** Children that are false or empty are left out.
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag @param {NoInfer<Partial<HTMLElementTagNameMap[T]>>} properties
 * @param {(Node | string | false | null | undefined)[]} children @returns {HTMLElementTagNameMap[T]} */
export function make(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flatMap((it) => it || []));
  return element;
}

/** Leaves the children that have not changed in place, with her focus, selection and place in a screen reader.
 * @param {Element} parent @param {Element[]} children */
export function fill(parent, children) {
  const old = new Map(Array.from(parent.children, (it) => [it.outerHTML, it]));
  const focused = parent.contains(document.activeElement) ? document.activeElement : null;
  const wanted = children.map((fresh) => {
    const same = old.get(fresh.outerHTML);
    old.delete(fresh.outerHTML);
    return same ?? fresh;
  });
  const kept = new Set(wanted);
  for (const child of [...parent.children]) if (!kept.has(child)) child.remove();
  let next = parent.firstElementChild;
  for (const child of wanted)
    if (child === next) next = child.nextElementSibling;
    else parent.insertBefore(child, next);
  if (focused && !focused.isConnected)
    (document.getElementById(focused.id) ?? parent.closest("section")?.querySelector("h2"))?.focus({
      preventScroll: true,
    });
}

/** @param {Element} place @param {unknown} [problem] */
export function complain(place, problem) {
  const text = problem instanceof Error ? (wordsFor(problem.message) ?? words.failed(problem.message)) : "";
  const alert = place.closest("form, section")?.querySelector("[role=alert]");
  alert?.replaceChildren(text);
  if (text) alert?.scrollIntoView({ block: "nearest" });
}

/** Runs `work` when a button is pressed or a form submitted, but never twice at once.
 * @template {HTMLElement} T @param {T} element @param {() => unknown} work */
export function act(element, work) {
  element.addEventListener(element instanceof HTMLFormElement ? "submit" : "click", async (event) => {
    event.preventDefault();
    if (element.ariaBusy) return;
    const place = element.closest("form, section") ?? element;
    element.ariaBusy = "true";
    complain(place);
    try {
      await work();
    } catch (problem) {
      complain(place, problem);
    }
    element.ariaBusy = null;
  });
  return element;
}

/** `id` must name all that `work` acts on, since `fill` keeps a button that looks the same.
 * @param {string} id @param {string} label @param {string} subject for screen readers @param {() => unknown} work */
export const button = (id, label, subject, work, className = "") =>
  act(make("button", { id, className, type: "button", ariaLabel: `${label}: ${subject}` }, label), work);

/** @param {string} text */
export const announce = (text) => $("p", "announcer").replaceChildren(text);

/** @type {ReturnType<typeof setTimeout> | undefined} */
let toastEnd;

/** Says for a moment that something was done. @param {string} text */
export function toast(text) {
  $("p", "toast").replaceChildren(text);
  clearTimeout(toastEnd);
  toastEnd = setTimeout(() => $("p", "toast").replaceChildren(), TOAST_MS);
}

/** What few need. It stays open if she has opened it. @param {string} id @param {Element[]} children */
export const advanced = (id, ...children) =>
  make(
    "details",
    { id, open: document.getElementById(id)?.hasAttribute("open") ?? false },
    make("summary", {}, words.advanced),
    make("div", { className: "stack" }, ...children),
  );

/** Resolves to the index of her answer, or to nothing if she goes back.
 * @param {string} title @param {string} text @param {string[]} answers @returns {Promise<number | undefined>} */
export function choice(title, text, answers) {
  const dialog = $("dialog", "confirm");
  $("h2", "confirm-title").textContent = title;
  $("p", "confirm-text").textContent = text;
  const className = answers.length === 1 ? "primary" : "";
  $("div", "confirm-answers").replaceChildren(
    make("button", { value: "" }, words.goBack),
    ...answers.map((label, index) => make("button", { value: String(index), className }, label)),
  );
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => resolve(dialog.returnValue ? Number(dialog.returnValue) : undefined);
  });
}

/** @param {string} title @param {string} text @param {string} yes */
export const confirmed = async (title, text, yes) => (await choice(title, text, [yes])) === 0;

// News may move a button between her press and its release. That still counts, unless she has moved away.
document.addEventListener("pointerdown", ({ target, pointerId }) => {
  const pressed = target instanceof Element && target.closest("button");
  if (!pressed) return;
  const { left, right, top, bottom } = pressed.getBoundingClientRect();
  pressed.setPointerCapture(pointerId);
  pressed.onpointermove = ({ x, y }) => {
    if (x < left || x > right || y < top || y > bottom) pressed.releasePointerCapture(pointerId);
  };
  pressed.onlostpointercapture = () => Object.assign(pressed, { onpointermove: null });
});
