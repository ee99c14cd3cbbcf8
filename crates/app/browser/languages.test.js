// A browser whose language the app does not expect.

import assert from "node:assert/strict";
import { after } from "node:test";
import { startFederation } from "./federation.js";
import { card, enrol, newPhone, press, startBrowser, status, step } from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
after(() => Promise.all([browser.close(), federation.stop()]));
const page = await (await newPhone(browser)).newPage();

step("her alerts are kept from online translation", async () => {
  await enrol(page, federation.link, federation.org);
  await federation.send("you", "The hearing is at nine.");
  const alert = card(page, "The hearing");
  assert.equal(await alert.evaluate((/** @type {HTMLElement} */ it) => it.translate), false);
  assert.equal(await page.locator("head meta[name=google][content=notranslate]").count(), 1);
});

step("a Spanish sentence that ends with the time has one full stop", async () => {
  await page.evaluate(() =>
    Object.defineProperty(navigator, "languages", { value: ["es-MX"], configurable: true }),
  );
  await press(page, "Español");
  assert.match(await page.locator("#as-of-time").innerText(), /m\.$/);
  assert.doesNotMatch(String(await page.locator("main").textContent()), /\.\./);
  await press(page, "English");
});

step("a malformed language tag does not hide them", async () => {
  await page.addInitScript(() => Object.defineProperty(navigator, "languages", { value: ["en-US@posix"] }));
  await page.reload();
  await card(page, "The hearing").waitFor();
});

step("an inbox that cannot be drawn is not called up to date", async () => {
  await status(page, "Up to date");
  await page.evaluate(() => {
    addEventListener("error", (it) => it.preventDefault());
    new BroadcastChannel("lantern /").addEventListener("message", function ({ data: { is, from } }) {
      if (is === "alive") this.postMessage({ is: "inbox", inbox: [null], blocked: [], from });
    });
  });
  await page.locator("#status", { hasNotText: "Up to date" }).waitFor();
});
