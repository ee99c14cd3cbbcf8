// A tab: it shows what the keeper says.

import { connect } from "./connection.js";
import { $, act } from "./dom.js";
import { showInbox, showPressing } from "./inbox.js";
import { considerLink, isJoining, showOffer } from "./joining.js";
import { NAME } from "./name.js";
import * as notices from "./notices.js";
import { forgetHidden, showOrganizers } from "./organizers.js";
import { showPace } from "./pace.js";
import { showScreens } from "./screens.js";
import { showSettings } from "./settings.js";
import { showStatus } from "./status.js";
import { forgetWaits } from "./waits.js";
import * as wakeUps from "./wake-ups.js";
import { switchLanguage, translatePage, words } from "./words.js";

/** Outlasts the loss of the keeper's rows alone. A browser that erases everything takes this too. */
const HAD_PHONE = `${NAME} joined`;

/** @type {View | undefined} */
let view;
/** Why this tab's keeper stopped, unless one has been heard since. @type {unknown} */
let failure;
let [hadPhone, hasInbox] = [localStorage.getItem(HAD_PHONE) !== null, false];

function show() {
  const phone = view?.phone;
  showStatus(hasInbox ? view : undefined, failure, hadPhone);
  notices.showPermission(Boolean(phone));
  $("div", "standing").hidden = isJoining() && !phone && !hadPhone && !failure;
  for (const id of ["inbox", "organizers"]) $("section", id).hidden = !phone || !hasInbox;
  showScreens(Boolean(phone));
  $("form", "settings").hidden = !phone;
  $("section", "advanced").hidden = !phone;
  $("form", "paste").hidden = !view || (isJoining() && !phone);
  $("section", "device").hidden = !phone && !view?.unusable;
  if (!phone) $("section", "replies").hidden = true;
  wakeUps.show(Boolean(phone));
  showPace(phone?.status.pace);
  if (view && phone) {
    for (const id of ["settings-shared", "device-shared"]) $("p", id).hidden = !phone.status.shared;
    showOrganizers(phone);
    showSettings(phone.preferences, view.usage);
  }
  showPressing();
}

/** @param {FromKeeper | ToOwnTab} message */
function hear(message) {
  if (message.is === "view") {
    const isFirst = !view;
    if (message.view.phone?.status.too_old && !view?.phone?.status.too_old)
      navigator.serviceWorker?.ready.then((it) => it.update()).catch(reportError);
    if (view?.phone && !message.view.phone && hadPhone) notices.tellOfEviction();
    if (view?.phone?.status.pace.question && !message.view.phone?.status.pace.question)
      notices.withdrawQuestion();
    if (isFirst || failure) notices.withdrawStop();
    [view, failure] = [message.view, undefined];
    if (isFirst) considerLink();
    if (view.phone && !hadPhone) {
      hadPhone = true;
      localStorage.setItem(HAD_PHONE, "");
    }
  } else if (message.is === "inbox") {
    // If it cannot be drawn, the status must not say "up to date".
    hasInbox = false;
    showInbox(message);
    hasInbox = true;
    notices.announceNew(message.inbox);
  } else if (message.is === "standing") {
    notices.withdrawAllBut(message.alerts);
  } else if (message.is === "ended") {
    failure = message.error;
    if (failure && hadPhone) notices.tellOfStop();
  } else if (message.is === "erased") {
    localStorage.removeItem(HAD_PHONE);
    forgetHidden();
    forgetWaits();
    [hadPhone, view] = [false, undefined];
    Promise.allSettled([wakeUps.turnOff(), notices.withdrawAll()]).then(() =>
      location.replace(location.pathname),
    );
  }
  show();
}

translatePage();
act($("button", "language"), () => {
  switchLanguage();
  wakeUps.noteLanguage();
  showInbox();
  showOffer();
  show();
});
addEventListener("hashchange", () => view && considerLink());
// A view goes stale without a word.
setInterval(show, 1000);
document.addEventListener("visibilitychange", show);
addEventListener("screen", show);
if (navigator.locks && "WebAssembly" in window) {
  connect(hear, notices.raise);
  if (navigator.serviceWorker) notices.keepWorker(wakeUps.register);
} else {
  failure = words.unfitBrowser;
}
show();
