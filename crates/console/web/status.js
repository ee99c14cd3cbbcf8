// The header, and the warnings above every screen. The agent words its own troubles.

/** @import {Status, Trouble} from "./api.js" */
import { post, request } from "./api.js";
import { confirmed } from "./decide.js";
import { $, act, coalesced, make } from "./dom.js";
import { duration, time } from "./time.js";

/** The agent gives up on its own worker after 8 s, so longer than that is a hung process. */
const TIMEOUT_MS = 10_000;
/** The end of the last outage that she has acknowledged. */
const SEEN = "lantern-outage-seen";
const SENDING = { all: "Connected", some: "Held up", none: "Not sending" };
/** Where to go about a trouble of each kind. @type {Record<string, string[]>} */
const REMEDIES = {
  needs_review: ["#review", "Open the review"],
  held: ["#sent", "See Sent"],
  no_recipients: ["#sent", "See Sent"],
  expired: ["#sent", "See Sent"],
  backup_stale: ["#settings", "See backups"],
  backup_failed: ["#settings", "See backups"],
  replies: ["#people", "See People"],
  following: ["#following", "See Following"],
  to_pass_on: ["#following", "See Following"],
  deputies: ["#settings", "See deputies"],
  tokens: ["#settings", "See tokens"],
};
/** Where any login can act. */
const FOR_ALL = ["#sent", "#following"];
const outage = $("div", "outage");
/** @type {number | undefined} */
let rosterEdits;

/** Leaves unchanged words alone, so that a screen reader says them once.
 * @param {Element} element @param {string} text */
function say(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** @param {string} damage what the agent says of it */
async function eraseDamaged(damage) {
  const text = "A backup may still have them. Without one, import those people again and invite them.";
  if (await confirmed("Erase the damaged entries?", [damage, text], "Erase")) await post("damage/dismiss");
}

/** @param {HTMLElement} place @param {string} className @param {Trouble[]} troubles */
function list(place, className, troubles) {
  if (place.dataset.shown === JSON.stringify(troubles)) return;
  place.dataset.shown = JSON.stringify(troubles);
  const line = (/** @type {Trouble} */ { kind, text, at_ms }) => {
    const words = make("p", { className: "grow" }, at_ms ? `${text} ${time(at_ms)}.` : text);
    const element = make("div", { className: `${className} row` }, words);
    const [href, label] = REMEDIES[kind] ?? [];
    if (href) element.append(make("a", { href, className: FOR_ALL.includes(href) ? "" : "owner" }, label));
    if (kind === "damage")
      element.append(
        act(make("button", { type: "button", className: "owner" }, "Erase them"), () => eraseDamaged(text)),
      );
    return element;
  };
  place.replaceChildren(...troubles.map(line));
}

/** @param {Trouble[]} problems @param {Status["sending"]} sending */
function showProblems(problems, sending) {
  const place = $("div", "problems");
  if (place.dataset.shown !== JSON.stringify(problems)) dispatchEvent(new Event("connectionchange"));
  list(place, "error", problems);
  say($("p", "connection"), SENDING[sending]);
  $("p", "connection").className = problems.length ? "" : "on";
}

/** @param {Status["outages"]} outages */
function showOutages(outages) {
  const unseen = outages.filter((it) => it.to_ms > Number(localStorage.getItem(SEEN)));
  const last = unseen.at(-1);
  outage.hidden = !last;
  if (!last) return;
  const often = unseen.length > 1 ? ` ${unseen.length} times, most recently` : "";
  say(
    $("p", "outage-text"),
    `Lantern was off or out of touch with the relays${often} for ${duration(last.to_ms - last.from_ms)}, ` +
      `until ${time(last.to_ms)}. Relays know that you sent nothing then. ` +
      "If Lantern is on only when you send, they can tell when you do.",
  );
  $("button", "outage-seen").onclick = () => {
    localStorage.setItem(SEEN, String(last.to_ms));
    outage.hidden = true;
  };
}

export const showStatus = coalesced(outage, async () => {
  /** @type {Status | undefined} */
  const status = await request("status", { signal: AbortSignal.timeout(TIMEOUT_MS) })
    .then((response) => response.json())
    .catch((problem) => showProblems([{ kind: "silent", text: problem.message }], "none"));
  if (!status) return;
  say($("bdi", "organizer"), status.organizer?.name ?? "Lantern");
  const needs =
    status.organizer && `Day and night, whether or not you send, Lantern uses ${status.organizer.needs}.`;
  say($("p", "needs"), needs ?? "The federation does not list this computer.");
  say($("bdi", "federation"), status.federation);
  showProblems(status.problems, status.sending);
  list($("div", "warnings"), "warning", status.warnings);
  showOutages(status.outages);
  if (rosterEdits !== status.roster_edits) dispatchEvent(new Event("rosterchange"));
  rosterEdits = status.roster_edits;
});
