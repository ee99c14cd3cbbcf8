// The Settings screen: backups, logins, exports and erasing. Of these, a named login can only export.

/** @import {Alert, Status} from "./api.js" */
import { download, get, post, session } from "./api.js";
import { confirmed, pagedList } from "./decide.js";
import { removeDeputy, showDeputies } from "./deputies.js";
import { $, act, coalesced, isolated, make, number, own, smallButton } from "./dom.js";
import { forgetRefusals } from "./drafts.js";
import { showStatus } from "./status.js";
import { DAY_MS, time } from "./time.js";
import { showTokens } from "./tokens.js";

const ERASED_IN_A_PAGE = 1000;
const [backups, folder] = [$("form", "backups"), $("input", "backup-folder")];
const [logins, name, passphrase] = [
  $("form", "logins"),
  $("input", "new-login"),
  $("input", "new-passphrase"),
];
const [days, before] = [$("input", "erase-days"), $("input", "erase-before")];

/** @param {object} change */
async function change(change) {
  await post("settings", { ...(await get("settings")), ...change }, "PUT");
  showStatus();
}

export const showBackups = coalesced(backups, async () => {
  /** @type {Status} */
  const { backup } = await get("status");
  const last = backup.last_ms
    ? `The last backup was made on ${time(backup.last_ms)}.`
    : "There is no backup yet.";
  const state = backup.error ? `failing: ${backup.error}` : backup.folder ? "on" : "off";
  $("p", "backup-state").textContent = `Automatic backups are ${state}. ${last}`;
});

/** @type {string[]} */
let deputies = [];

/** @param {string} login */
async function remove(login) {
  if (deputies.includes(login)) return removeDeputy(login);
  const text =
    "They are logged out at once. What they left unsent waits in Sent, for you to renew or cancel.";
  if (!(await confirmed(`Remove the login ${isolated(login)}?`, text, "Remove"))) return;
  await post("logins", [login], "DELETE");
  await showLogins();
}

async function showLogins() {
  /** @type {string[]} */
  const all = await get("logins");
  deputies = await showDeputies(all);
  const line = (/** @type {string} */ it) =>
    make(
      "li",
      { className: "row" },
      make("span", { className: "grow" }, own(it)),
      smallButton("Remove", it, () => remove(it)),
    );
  $("ul", "login-list").replaceChildren(...all.map(line));
}

/** Leaves alone what she has typed and not yet set. @param {HTMLInputElement} box @param {string | number | null} stored */
function offerSetting(box, stored) {
  if (box.value === box.defaultValue) box.value = String(stored ?? "");
  box.defaultValue = String(stored ?? "");
}

export const showSettings = coalesced(backups, async () => {
  if (session.name !== null) return;
  const settings = await get("settings");
  offerSetting(folder, settings.backup_folder);
  offerSetting(days, settings.erase_after_days);
  $("p", "erasing-notice").textContent =
    days.value === days.defaultValue ? "" : "That number is not set yet.";
  await Promise.all([showBackups(), showLogins(), showTokens()]);
});

addEventListener("deputieschange", () => Promise.all([showStatus(), showSettings()]));
act(backups, async () => {
  await change({ backup_folder: folder.value.trim() || null });
  folder.defaultValue = folder.value;
  await showBackups();
});
// A page cannot see whether the browser has saved a download, so she says.
const saved = $("button", "backup-saved");
act($("button", "backup"), async () => {
  saved.hidden = true;
  saved.value = String(Date.now());
  await download(`backup?ticket=${saved.value}`, "backup");
  saved.hidden = false;
});
act(saved, async () => {
  await post(`backup/${saved.value}/saved`);
  saved.hidden = true;
  showStatus();
  await showBackups();
});
act(logins, async () => {
  const login = { name: name.value, passphrase: passphrase.value };
  /** @type {string[]} */
  const all = await get("logins");
  const known = all.find((it) => it.toLowerCase() === login.name.trim().toLowerCase());
  const text = [
    "The old one stops working.",
    known && deputies.includes(known) && "She is a deputy no longer, until you name her again.",
  ];
  if (known && !(await confirmed(`Give ${isolated(known)} a new passphrase?`, text, "Change it"))) return;
  await post("logins", login);
  if (name.value === login.name) logins.reset();
  await showLogins();
});
for (const what of ["people", "alerts"])
  act($("button", `export-${what}`), () => download(`exports/${what}`, `${what}.xlsx`));

const FOR_GOOD = "Nothing brings them back. Phones and earlier backups keep their copies.";

/** The alerts that erasing would take now, newest first. @param {number} before_ms */
async function endedBefore(before_ms) {
  /** @type {number | null | undefined} */
  let before;
  const nextPage = async () => {
    const lines = [];
    while (before !== null && lines.length < ERASED_IN_A_PAGE) {
      /** @type {{alerts: Alert[], next: number | null}} */
      const { alerts, next } = await get("alerts", { before: before ?? null, limit: ERASED_IN_A_PAGE });
      const old = alerts.filter((it) => it.ended_ms !== null && it.ended_ms < before_ms);
      lines.push(...old.map((it) => `${time(it.send_ms)}: ${isolated(it.text)}`));
      before = next;
    }
    return lines;
  };
  const first = await nextPage();
  if (first.length === 0) return "No alert is that old yet.";
  return pagedList("These go now", before === null ? first.length : Infinity, first, nextPage);
}

act($("form", "erasing"), async () => {
  const erase_after_days = days.value ? days.valueAsNumber : null;
  const after = `${days.value} ${erase_after_days === 1 ? "day" : "days"}`;
  if (
    days.value &&
    !(await confirmed(
      `Erase alerts after ${after}?`,
      [await endedBefore(Date.now() - days.valueAsNumber * DAY_MS), FOR_GOOD],
      "Erase",
    ))
  )
    return;
  await change({ erase_after_days });
  days.defaultValue = days.value;
  $("p", "erasing-notice").textContent = days.value
    ? `Alerts are erased after ${after}.`
    : "Alerts are kept.";
});
act($("button", "erase-now"), async () => {
  const before_ms = new Date(`${before.value}T00:00`).getTime();
  if (Number.isNaN(before_ms)) throw new Error("Choose a day first.");
  if (
    !(await confirmed(
      `Erase the alerts from before ${time(before_ms)}?`,
      [await endedBefore(before_ms), FOR_GOOD],
      "Erase",
    ))
  )
    return;
  const { erased } = await post("erasures", { before_ms });
  forgetRefusals((it) => it.ms < before_ms);
  $("p", "erasing-notice").textContent = `Alerts erased: ${number(erased)}.`;
});
