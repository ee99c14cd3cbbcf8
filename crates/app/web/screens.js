// The inbox, her organizers and the settings, one at a time.
//
// They have no addresses and no place in the history. A browser may fetch an icon for those, or send
// them to its maker, and when she moves about can show when she had an alert.

import { $, act } from "./dom.js";

const SCREENS = /** @type {const} */ (["inbox", "organizers", "settings"]);

/** @type {(typeof SCREENS)[number]} */
let current = "inbox";
/** Takes Android's Back button, which would otherwise close the app. @type {CloseWatcher | undefined} */
let back;

/** Without a phone there is so little that one page has it all. @param {boolean} hasPhone */
export function showScreens(hasPhone) {
  $("nav", "screens").hidden = !hasPhone;
  for (const name of SCREENS) {
    $("div", `screen-${name}`).hidden = hasPhone && name !== current;
    $("button", `to-${name}`).ariaCurrent = name === current ? "page" : null;
  }
}

/** @param {typeof current} screen */
export function goTo(screen) {
  current = screen;
  back?.destroy();
  back = screen !== "inbox" && window.CloseWatcher ? new window.CloseWatcher() : undefined;
  back?.addEventListener("close", () => goTo("inbox"));
  showScreens(!$("nav", "screens").hidden);
  scrollTo(0, 0);
  $("h2", `${screen}-title`).focus({ preventScroll: true });
  dispatchEvent(new Event("screen"));
}

for (const name of SCREENS) act($("button", `to-${name}`), () => goTo(name));
// She has touched a notification.
navigator.serviceWorker?.addEventListener("message", () => goTo("inbox"));
