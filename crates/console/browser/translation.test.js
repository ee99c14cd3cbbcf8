// A browser translates a page by sending its text to the browser's maker.

import assert from "node:assert/strict";
import { page, scene } from "./session.js";

scene("the roster and alerts are kept from online translation", async () => {
  assert.equal(await page.evaluate(() => document.body.translate), false);
  assert.equal(await page.locator("head meta[name=google][content=notranslate]").count(), 1);
});
