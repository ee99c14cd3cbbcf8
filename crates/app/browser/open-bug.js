// Tests that are expected to fail. Each bug has a file of its name in journal/bugs.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

/** Passes only while the bug's harm shows: an error fails it, and so does a fix.
 * @param {string} name @param {string} promise @param {() => Promise<boolean>} isKept */
export function openBug(name, promise, isKept) {
  test(`open bug: ${name} (expected to fail: ${promise})`, async () =>
    assert.equal(await isKept(), false, `${name} is gone: make this an ordinary test`));
}

/** @param {number} ms @param {() => Promise<unknown>} look */
export async function within(ms, look) {
  for (const deadline = Date.now() + ms; Date.now() < deadline; await sleep(100))
    if (await look()) return Date.now() < deadline;
  return false;
}
