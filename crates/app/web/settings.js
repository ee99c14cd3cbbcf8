// Her preferences, and what the app takes of her device.

import { ask } from "./connection.js";
import { $, act, confirmed } from "./dom.js";
import { megabytes, time, words } from "./words.js";

const form = $("form", "settings");
const [from, until, keep] = [$("input", "quiet-from"), $("input", "quiet-until"), $("select", "keep")];
const kinds = [...form.querySelectorAll("input")].filter((it) => it.name === "muted");
const saved = $("span", "saved");
/** What the form was last filled from. A view that repeats it must not undo her typing. */
let filled = "";
/** What is saved, whatever the form shows. @type {Preferences} */
let stored;

/** @param {Preferences} preferences @param {Usage} usage */
export function showSettings(preferences, { sinceMs, bytes, day, dayBytes }) {
  const today = day === new Date().toDateString() ? dayBytes : 0;
  $("p", "usage").textContent = words.usage(megabytes(today), megabytes(bytes), time(sinceMs));
  stored = preferences;
  if (filled === JSON.stringify(preferences)) return;
  filled = JSON.stringify(preferences);
  [from.value, until.value] = preferences.quiet_hours?.split("-") ?? ["", ""];
  for (const kind of kinds) kind.checked = preferences.muted.includes(kind.value);
  keep.value = String(preferences.keep_ms ?? "");
}

/** Unless it agrees, a browser that is short of room may erase her keys. */
export async function askToPersist() {
  $("p", "evictable").hidden = await navigator.storage.persist().catch(() => false);
}

navigator.storage?.persisted().then((isKept) => {
  $("p", "evictable").hidden = isKept;
});

async function save() {
  await ask({
    do: "prefer",
    muted: kinds.filter((it) => it.checked).map((it) => it.value),
    quiet_hours: from.value || until.value ? `${from.value}-${until.value}` : null,
    keep_ms: Number(keep.value) || null,
  });
  saved.textContent = words.saved;
}

form.addEventListener("input", () => saved.replaceChildren());
act(form, save);
act($("button", "quiet-off"), async () => {
  [from.value, until.value] = ["", ""];
  await ask({ do: "prefer", muted: stored.muted, quiet_hours: null, keep_ms: stored.keep_ms });
  // The form must not show unsaved choices beside "Saved".
  filled = "";
  saved.textContent = words.saved;
});
act($("button", "erase"), async () => {
  const title = $("p", "device-shared").hidden ? words.eraseTitle : words.eraseSharedTitle;
  if (!(await confirmed(title, words.eraseText, words.erase))) return;
  await ask({ do: "erase" }).catch(async (error) => {
    if (error.message !== "leaveUnsent") throw error;
    if (await confirmed(words.leaveUnsent, words.leaveUnsentText, words.erase))
      await ask({ do: "erase", anyway: true });
  });
});
