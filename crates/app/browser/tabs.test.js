// While one tab is open, even in the background, she is notified.

import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import { enrol, newPhone, notified, startBrowser, status, step, workerOf } from "./member.js";

/** @import {Page} from "playwright-core" */

const browser = await startBrowser();
const federation = await startFederation();
after(() => Promise.all([browser.close(), federation.stop()]));
const phone = await newPhone(browser, { permissions: ["notifications"] });
const [first, second] = [await phone.newPage(), await phone.newPage()];

/** @param {Page} page @param {string} text */
async function notifies(page, text) {
  await workerOf(page, "reader.js");
  await federation.send("you", text, "--urgent");
  await until("its notification", async () => (await notified(page)).includes(text));
}

/** Playwright cannot drive a page in the Back button's cache, so this gives a live one the same events.
 * @param {Page} page @param {string} name */
const signal = (page, name) =>
  page.evaluate((type) => document.dispatchEvent(new Event(type, { bubbles: true })), name);

step("she has the app in two hidden tabs", async () => {
  await enrol(first, federation.link, federation.org);
  await second.goto(new URL(".", federation.link).href);
  await status(second, "Up to date");
  for (const page of [first, second])
    await page.evaluate(() => Object.defineProperty(document, "hidden", { value: true }));
});

step("one that she leaves hands over to the other", async () => {
  await signal(first, "pagehide");
  await notifies(second, "After she left.");
});

step("so does one that is frozen, to one that she has come back to", async () => {
  await signal(first, "pageshow");
  await signal(second, "freeze");
  await notifies(first, "After the frost.");
});

step("a hidden tab takes over from one that falls silent without warning", async () => {
  await signal(second, "resume");
  await (await workerOf(first, "keeper.js")).evaluate("BroadcastChannel.prototype.postMessage = () => {}; 0");
  await notifies(second, "After the silence.");
});
