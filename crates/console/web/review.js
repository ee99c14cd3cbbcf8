// The review of a store that may lack recent changes.
// Nothing is sent until each open alert and invitation is decided.

/** @import {Alert, Identified, PeoplePage} from "./api.js" */
import { get, post } from "./api.js";
import { addressee } from "./audience.js";
import { confirmed } from "./decide.js";
import { $, act, coalesced, make, number, own, radioGroup } from "./dom.js";
import { allTexts, wholeAudience } from "./sent.js";
import { showStatus } from "./status.js";
import { time } from "./time.js";

/**
 * @typedef {{backup_ms: number | null, redo: string[], afterwards: string[], alerts: Alert[],
 *   alerts_total: number, undated: string[], invitations: Identified[], invitations_total: number}} Review
 */

const ALERT_CHOICES = { send: "Send it", cancel: "Cancel it" };
const INVITATION_CHOICES = { keep: "Keep it", withdraw: "Withdraw it" };
const form = $("form", "review-form");
const PAGE = 2000;
/** What is left to do after a review, a step to a line. The words are the same for every organizer. */
const AFTERWARDS = "lantern-after-review";
const UNDATED =
  "This was written offline, and another copy of Lantern may have changed the alert before or since. Send it only if it is the last word.";
let shown = "";

/** @param {string[]} steps */
const items = (steps) => steps.map((it) => make("li", {}, it));

function showAfterwards() {
  const steps = localStorage.getItem(AFTERWARDS);
  $("div", "afterwards").hidden = !steps;
  $("ul", "afterwards-list").replaceChildren(...items(steps?.split("\n") ?? []));
}
showAfterwards();
act($("button", "afterwards-done"), () => {
  localStorage.removeItem(AFTERWARDS);
  showAfterwards();
});

/** @param {Alert} alert */
async function alertChoice(alert) {
  const about = `To ${await addressee(alert)}, due ${time(alert.send_ms)}`;
  const choice = radioGroup(
    `alert ${alert.alert}`,
    ALERT_CHOICES,
    make("span", { className: "hint" }, about),
    ...allTexts(alert),
  );
  choice.firstChild?.after(...wholeAudience(alert));
  if (JSON.parse(shown).undated.includes(alert.alert))
    choice.firstChild?.after(make("p", { className: "warning" }, UNDATED));
  return choice;
}

/** @param {Identified} person */
const invitationChoice = ({ uid, id, name }) =>
  radioGroup(`invitation ${uid}`, INVITATION_CHOICES, own(name ? `${name} (${id})` : id));

/** Each gives a page of choices, and where the next begins.
 * @type {Record<string, (from: number | null) => Promise<[HTMLFieldSetElement[], number | null]>>} */
const PAGES = {
  async alerts(before) {
    const { alerts, next } = await get("alerts", { open: true, before, limit: PAGE });
    return [await Promise.all(alerts.map(alertChoice)), next];
  },
  async invitations(from) {
    /** @type {PeoplePage} */
    const { people, next } = await get("people", { invited: true, from, limit: PAGE });
    return [people.map(({ uid, person }) => invitationChoice({ uid, ...person })), next];
  },
};

/** @param {string} id @param {HTMLElement[]} listed @param {number} total @param {Record<string, string>} choices */
function fill(id, listed, total, choices) {
  const [list, rest] = [$("div", `review-${id}`), make("span")];
  const others = radioGroup(`other_${id}`, choices, rest);
  const nameOf = (/** @type {HTMLElement} */ it) => it.querySelector("input")?.name;
  const known = new Set(listed.map(nameOf));
  /** @type {number | null} */
  let next = null;
  const count = () => {
    rest.textContent = `Each of the other ${number(total - known.size)}`;
    if (known.size >= total) others.remove();
  };
  const showMore = async () => {
    const [page, after] = await PAGES[id](next);
    const added = page.filter((it) => !known.has(nameOf(it)));
    for (const it of added) known.add(nameOf(it));
    others.before(...added);
    next = after;
    count();
  };
  others.append(act(make("button", { type: "button", className: "small" }, "Show more of them"), showMore));
  list.replaceChildren(...listed, others);
  count();
  list.parentElement?.toggleAttribute("hidden", total === 0);
}

export const showReview = coalesced(form, async () => {
  /** @type {Review | null} */
  const review = await get("review");
  if (!review) return void location.replace("#people");
  // Her answers stay while she goes to People to redo something.
  if (shown === JSON.stringify(review)) return;
  shown = JSON.stringify(review);
  const answers = [...new FormData(form)];
  $("p", "review-date").textContent = review.backup_ms
    ? `This backup or copy was made on ${time(review.backup_ms)}. Whatever you did after that is undone.`
    : "Recent changes may be undone: the disk lost a write, another device had this one's place, or nothing tells this store from an old copy, as after an upgrade from before 0.5.0.";
  $("ul", "review-redo").replaceChildren(...items(review.redo));
  fill("alerts", await Promise.all(review.alerts.map(alertChoice)), review.alerts_total, ALERT_CHOICES);
  fill("invitations", review.invitations.map(invitationChoice), review.invitations_total, INVITATION_CHOICES);
  for (const radio of form.querySelectorAll("input"))
    radio.checked = answers.some(([name, value]) => name === radio.name && value === radio.value);
});

act(form, async () => {
  const answers = new FormData(form);
  const [open] = [...form.querySelectorAll("fieldset")].filter((it) => !it.querySelector(":checked"));
  open?.querySelector("input")?.focus();
  if (open) throw new Error("Decide each alert and each invitation first.");
  /** @type {Record<string, string[]>} */
  const lists = { send: [], cancel: [], keep: [], withdraw: [] };
  for (const [name, choice] of answers)
    if (name.includes(" ")) lists[String(choice)].push(name.slice(name.indexOf(" ") + 1));
  const others = ["other_alerts", "other_invitations"].map((name) => [name, answers.get(name)]);
  /** @type {Review} */
  const { redo, afterwards } = JSON.parse(shown);
  const question = [
    "Overdue alerts go at once, to every phone that is on the list now.",
    make("ul", { className: "bullets" }, ...items(redo)),
  ];
  if (!(await confirmed("Have you done all this?", question, "Yes, start sending"))) return;
  await post("review", { ...lists, ...Object.fromEntries(others) });
  localStorage.setItem(AFTERWARDS, afterwards.join("\n"));
  showAfterwards();
  await showStatus();
  location.hash = "sent";
});
for (const button of form.querySelectorAll("button[value]")) {
  button.addEventListener("click", () => {
    const value = button.getAttribute("value");
    for (const radio of form.querySelectorAll("input")) radio.checked ||= radio.value === value;
  });
}
