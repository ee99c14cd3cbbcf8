// A service worker has no localStorage, and only the keeper may write to the database.

import { NAME } from "./name.js";

const cacheName = `${NAME} wake-ups`;

/** @template {keyof WakeNotes} K @param {K} key @returns {Promise<WakeNotes[K] | undefined>} */
export const noted = (key) =>
  caches
    .match(key, { cacheName })
    .then((it) => it?.json())
    .catch(() => {});

export const beginNotes = () => caches.open(cacheName);
export const eraseNotes = () => caches.delete(cacheName);

/** Nothing is noted once they are erased, or on a full disk.
 * @template {keyof WakeNotes} K @param {K} key @param {WakeNotes[K]} value */
export async function note(key, value) {
  try {
    if (await caches.has(cacheName)) await (await beginNotes()).put(key, Response.json(value));
  } catch {}
}
