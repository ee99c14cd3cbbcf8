// Building the page, and wording numbers and names. Strings only ever become text nodes.

/** The element with this id, which must be a `tag`.
 * @template {keyof HTMLElementTagNameMap} T @param {T} tag @param {string} id */
export function $(tag, id) {
  const element = document.querySelector(`${tag}#${id}`);
  if (!element) throw new Error(`the page has no ${tag}#${id}`);
  return /** @type {HTMLElementTagNameMap[T]} */ (element);
}

/** @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag @param {NoInfer<Partial<HTMLElementTagNameMap[T]>>} properties
 * @param {(Node | string)[]} children @returns {HTMLElementTagNameMap[T]} */
export function make(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Someone's own words, kept from reordering ours when they run right to left. @param {string} text */
export const own = (text) => make("bdi", {}, text);

/** The same, where only a string will do. @param {string} text */
export const isolated = (text) => `\u2068${text}\u2069`;

/** @param {string} label @param {string} subject for screen readers @param {() => unknown} work */
export function smallButton(label, subject, work) {
  const ariaLabel = `${label}: ${subject}`;
  const button = make("button", { type: "button", className: "small", ariaLabel }, label);
  return act(button, work);
}

/** What says that her last press failed, until she does something else. @type {Element | null | undefined} */
let answer;
// A form announces its own refilling, which is nothing that she has done.
for (const kind of ["click", "input", "submit", "hashchange"])
  addEventListener(kind, ({ target }) => (answer = target instanceof HTMLFormElement ? answer : undefined), {
    capture: true,
  });

/** @param {Element} place */
function alertAround(place) {
  const around = place.closest(":is(form, dialog, section, .answering):has([role=alert])");
  return around?.querySelector(around.matches(".paged") ? "[role=alert]" : "[role=alert]:not(.paged *)");
}

/** Shows a failure in the form, dialog or screen around `place`. An empty message clears it.
 * @param {Element} place @param {unknown} problem @returns the element that shows it */
export function complain(place, problem) {
  const text = problem instanceof Error ? problem.message : String(problem);
  const alert = alertAround(place);
  alert?.replaceChildren(text.charAt(0).toUpperCase() + text.slice(1));
  return alert;
}

/** The same for previews and polling, which may end at any time and so never hide the answer to a press.
 * @param {Element} place @param {unknown} problem */
export function remark(place, problem) {
  return alertAround(place) === answer ? null : complain(place, problem);
}

/** Runs `work` when a button is clicked or a form submitted, but never twice at once.
 * @template {HTMLElement} T @param {T} element @param {() => unknown} work */
export function act(element, work) {
  element.addEventListener(element instanceof HTMLFormElement ? "submit" : "click", async (event) => {
    event.preventDefault();
    if (element.ariaBusy) return;
    element.ariaBusy = "true";
    // Polling may take the element off the page before the work fails.
    const place = element.closest("form, dialog, section, .paged") ?? element;
    complain(place, "");
    try {
      await work();
    } catch (problem) {
      // Only an answer to a press moves the page: typing and polling never do.
      answer = complain(place, problem);
      answer?.scrollIntoView({ block: "nearest" });
    }
    element.ariaBusy = null;
  });
  return element;
}

/** For work that typing repeats: one run at a time, and one more if it was asked for meanwhile.
 * @param {Element} place @param {() => Promise<void>} work */
export function coalesced(place, work) {
  let [running, wanted] = [false, false];
  /** Its last failure's words, which its next success takes back. @type {ChildNode | null | undefined} */
  let failure;
  return async () => {
    wanted = true;
    if (running) return;
    running = true;
    while (wanted) {
      wanted = false;
      await work().then(
        () => failure?.remove(),
        (problem) => (failure = remark(place, problem)?.firstChild),
      );
      if (wanted) await new Promise((resume) => setTimeout(resume, 150));
    }
    running = false;
  };
}

/** A browser matches typing against the start of a label, so nothing invisible may come first.
 * @param {string} label */
const typeable = (label) => label.replace(/^\u2068(\P{Bidi_Control}*)\u2069/u, "$1\u200e");

/** Replaces a menu's choices, keeping the chosen one if it is still there.
 * @param {HTMLSelectElement} menu @param {string[][]} choices values and labels */
export function offer(menu, choices) {
  const chosen = menu.value;
  const at = choices.findIndex(([value]) => value === chosen);
  const option = (/** @type {string[]} */ [value, label], /** @type {number} */ index) =>
    new Option(typeable(label), value, false, index === at);
  menu.replaceChildren(...choices.map(option));
}

/** @param {number} count */
export const number = (count) => count.toLocaleString();

/** @param {number} count */
export const people = (count) => `${number(count)} ${count === 1 ? "person" : "people"}`;

/** @param {{id: string, name: string}[]} some */
export const names = (some) => new Intl.ListFormat("en").format(some.map((it) => isolated(it.name || it.id)));

/** Tells namesakes apart. @param {{id: string, name: string}} person */
export const nameAndId = ({ id, name }) => (name ? `${isolated(name)} (${isolated(id)})` : isolated(id));

/** The start of a text, in quotes. @param {string} text */
export function excerpt(text) {
  const characters = [...text];
  return `“${isolated(characters.slice(0, 120).join("") + (characters.length > 120 ? "…" : ""))}”`;
}

/** A question with no answer chosen.
 * @param {string} name @param {Record<string, string>} choices labels by value @param {(Node | string)[]} question */
export function radioGroup(name, choices, ...question) {
  const radios = Object.entries(choices).map(([value, label]) =>
    make("label", {}, make("input", { type: "radio", name, value }), label),
  );
  const legend = make("legend", {}, ...question);
  return make(
    "fieldset",
    { className: "question" },
    legend,
    make("div", { className: "choices" }, ...radios),
  );
}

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
