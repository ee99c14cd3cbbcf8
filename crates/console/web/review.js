// The review after a restore. Nothing is sent until each open alert and invitation is decided.

/** @import {Alert, Identified} from "./api.js" */
import { get, post } from "./api.js";
import { $, act, coalesced, make, number, own, radioGroup } from "./dom.js";
import { allTexts } from "./sent.js";
import { showStatus } from "./status.js";
import { time } from "./time.js";
import { addressee } from "./versions.js";

/**
 * @typedef {{backup_ms: number | null, redo: string[], alerts: Alert[], alerts_total: number,
 *   invitations: Identified[], invitations_total: number}} Review
 */

const ALERT_CHOICES = { send: "Send it", cancel: "Cancel it" };
const INVITATION_CHOICES = { keep: "Keep it", withdraw: "Withdraw it" };
const form = $("form", "review-form");
let shown = "";

/** @param {Alert} alert */
async function alertChoice(alert) {
  const about = `To ${await addressee(alert)}, due ${time(alert.send_ms)}`;
  return radioGroup(
    `alert ${alert.alert}`,
    ALERT_CHOICES,
    make("span", { className: "hint" }, about),
    ...allTexts(alert),
  );
}

/** @param {string} id @param {HTMLElement[]} listed @param {number} total @param {Record<string, string>} choices */
function fill(id, listed, total, choices) {
  const rest = total - listed.length;
  const others = rest > 0 ? [radioGroup(`other_${id}`, choices, `Each of the other ${number(rest)}`)] : [];
  const list = $("div", `review-${id}`);
  list.replaceChildren(...listed, ...others);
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
    : "Recent changes may be undone: the disk lost a write, or this is a backup or copy with no date.";
  $("ul", "review-redo").replaceChildren(...review.redo.map((it) => make("li", {}, it)));
  fill("alerts", await Promise.all(review.alerts.map(alertChoice)), review.alerts_total, ALERT_CHOICES);
  const invitations = review.invitations.map(({ uid, id, name }) =>
    radioGroup(`invitation ${uid}`, INVITATION_CHOICES, own(name ? `${name} (${id})` : id)),
  );
  fill("invitations", invitations, review.invitations_total, INVITATION_CHOICES);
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
  await post("review", { ...lists, ...Object.fromEntries(others) });
  await showStatus();
  location.hash = "sent";
});
for (const button of form.querySelectorAll("button[value]")) {
  button.addEventListener("click", () => {
    const value = button.getAttribute("value");
    for (const radio of form.querySelectorAll("input")) radio.checked ||= radio.value === value;
  });
}
