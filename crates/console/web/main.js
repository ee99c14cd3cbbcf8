// Logging in and out, and moving between the screens.

import { get, logIn, logOut, session } from "./api.js";
import { asked, resumeDialogs, suspendDialogs } from "./decide.js";
import { $, act, complain } from "./dom.js";
import * as drafts from "./drafts.js";
import { showFollowing } from "./following.js";
import { showPeople } from "./people.js";
import { showReview } from "./review.js";
import { discardDrafts, dropErased, loadDrafts, showSend } from "./send.js";
import { showSent } from "./sent.js";
import { showBackups, showSettings } from "./settings.js";
import { showStatus } from "./status.js";

const POLL_MS = 2000;
/** How long a new screen ignores the pointer, which may still be tapping where a button was. */
const SETTLE_MS = 500;
/** @type {Record<string, () => Promise<void>>} */
const SCREENS = {
  people: showPeople,
  send: showSend,
  sent: showSent,
  following: showFollowing,
  settings: showSettings,
  review: showReview,
};
const [login, screens, passphrase] = [$("main", "login"), $("div", "console"), $("input", "passphrase")];

function current() {
  const name = location.hash.slice(1);
  return Object.hasOwn(SCREENS, name) ? name : "people";
}

function navigate() {
  if (screens.hidden) return;
  for (const name of Object.keys(SCREENS)) $("section", `screen-${name}`).hidden = name !== current();
  for (const link of screens.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#${current()}` ? "page" : null;
  }
  const screen = $("section", `screen-${current()}`);
  screen.querySelector("h1")?.focus();
  complain(screen, "");
  screen.classList.toggle("settling", current() === "sent");
  setTimeout(() => screen.classList.remove("settling"), SETTLE_MS);
  SCREENS[current()]();
}

let hasEntered = false;

async function enter() {
  const { name } = await get("session");
  // The page holds what the last login wrote and searched for.
  if (hasEntered && name !== session.name) return location.reload();
  [session.name, hasEntered] = [name, true];
  $("bdi", "who").textContent = session.name;
  document.body.classList.toggle("named", session.name !== null);
  $("form", "own-passphrase").hidden = session.name === null;
  $("p", "locked").hidden = true;
  await loadDrafts();
  [login.hidden, screens.hidden] = [true, false];
  showStatus();
  navigate();
  resumeDialogs();
}

/** Forms and questions stay as they are, to be there if the same person logs in again. */
function askPassphrase() {
  if (!login.hidden) return;
  suspendDialogs();
  [login.hidden, screens.hidden] = [false, true];
  passphrase.focus();
}

act($("form", "login-form"), async () => {
  passphrase.select();
  await logIn($("input", "login-name").value.trim(), passphrase.value);
  passphrase.value = "";
  await enter();
});
act($("button", "logout"), async () => {
  const unsent = drafts.unsent();
  if (unsent.length > 0) {
    const answers = drafts.canBeKept() ? ["Discard", "Keep"] : ["Discard"];
    const keeping = drafts.canBeKept() ? "If you keep it, it waits in this tab for your own login only." : "";
    const answer = await asked(
      "Log out with an unsent draft?",
      [...unsent.flatMap(drafts.whole), keeping],
      answers,
    );
    if (!answer) return;
    if (answer === "Discard") discardDrafts();
  }
  await drafts.save();
  await logOut().finally(() => location.reload());
});
for (const button of document.querySelectorAll("[data-close]")) {
  button.addEventListener("click", () => button.closest("dialog")?.close());
}
addEventListener("hashchange", navigate);
addEventListener("loggedout", askPassphrase);
addEventListener("loggedin", () => screens.hidden && enter().catch(askPassphrase));
addEventListener("locked", () => {
  $("p", "locked").hidden = false;
  askPassphrase();
});
// The second half of a double click is no answer to whatever the first half brought up.
/** @type {EventTarget | null} */
let clicked = null;
addEventListener(
  "click",
  (event) => {
    const isStray = event.detail > 1 && event.target !== clicked;
    if (isStray && event.target instanceof HTMLButtonElement) {
      event.preventDefault();
      event.stopPropagation();
    } else clicked = event.target;
  },
  { capture: true },
);

function poll() {
  if (screens.hidden || document.hidden) return;
  showStatus();
  // The status says so if the agent does not answer.
  dropErased().catch(() => {});
  drafts.followKey().catch(() => {});
  if (current() === "sent") showSent();
  if (current() === "following") showFollowing();
  if (current() === "settings") showBackups();
}
setInterval(poll, POLL_MS);
document.addEventListener("visibilitychange", poll);

enter().catch(askPassphrase);
