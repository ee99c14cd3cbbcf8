// One browser on one running cluster, for a file of tests that each carry on from the one before.
// SCREENSHOTS names a folder for a picture of each screen, at desktop and phone width.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import axe from "axe-core";
import jsqr from "jsqr";
import { PASSPHRASE, startBrowser, startDemo } from "./demo.js";

const TIMEOUT_MS = 60_000;

const browser = await startBrowser();
export const demo = await startDemo();
after(() => Promise.all([browser.close(), demo.stop()]));
const context = await browser.newContext({ locale: "en-GB", timezoneId: "Europe/London" });
export const page = await context.newPage();
page.setDefaultTimeout(TIMEOUT_MS);
/** Script errors, breaches of the content policy, and requests to anywhere else. @type {string[]} */
export const faults = [];
page.on("pageerror", (error) => faults.push(error.message));
page.on("console", (line) => /Content Security|Trusted/.test(line.text()) && faults.push(line.text()));
page.on("request", (request) => request.url().startsWith("http://127.0.0.1:") || faults.push(request.url()));

let failed = false;
/** A test that is not tried once an earlier one has failed. @param {string} name @param {() => Promise<void>} work */
export function step(name, work) {
  test(name, async (context) => {
    if (failed) return context.skip();
    failed = true;
    await work().catch(async (error) => {
      if (process.env.SCREENSHOTS)
        await page.screenshot({
          path: `${process.env.SCREENSHOTS}/failed-${process.pid}.png`,
          fullPage: true,
        });
      throw error;
    });
    failed = false;
  });
}

/** @param {string} name */
export const button = (name) => page.getByRole("button", { name, exact: true });
/** @param {string | RegExp} text */
export const see = (text) => page.getByText(text).filter({ visible: true }).first().waitFor();
/** @param {string} name */
export const go = (name) => page.getByRole("link", { name, exact: true }).click();
/** @param {string} text */
export const card = (text) =>
  page.locator("#sent-lists li.card", { has: page.locator(".message", { hasText: text }) });
/** @param {string} text */
export const copies = (text) =>
  demo.lantern("org", "sent", "--json", "--dir", "organizer").split(text).length - 1;

/** @param {string} phone */
export const inbox = (phone) => demo.lantern("member", "inbox", "--dir", phone);

/** @param {string} phone @param {string} text */
export async function reaches(phone, text) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!inbox(phone).includes(text)) {
    assert.ok(Date.now() < deadline, `${phone} never showed ${text}`);
    await sleep(250);
  }
}

/** Labels, contrast and the rest of axe's rules, and no sideways scrolling. @param {string} name */
export async function inspect(name) {
  await page.evaluate(axe.source);
  for (const width of [360, 1180]) {
    await page.setViewportSize({ width, height: 760 });
    const fullPage = (await page.locator("dialog[open]").count()) === 0;
    const folder = process.env.SCREENSHOTS;
    if (folder) await page.screenshot({ path: `${folder}/${name}-${width}.png`, fullPage });
    /** @type {axe.AxeResults} */
    const { violations } = await page.evaluate("axe.run({ preload: false })");
    assert.deepEqual(
      violations.map((it) => `${it.id}: ${it.nodes[0].html}`),
      [],
    );
    const spills = (/** @type {Element[]} */ all) => all.some((it) => it.scrollWidth > it.clientWidth);
    assert.equal(await page.locator("html, dialog[open]").evaluateAll(spills), false, `${name} at ${width}`);
  }
  assert.deepEqual(faults, []);
}

/** @param {string} audience @param {string} text */
export async function write(audience, text) {
  await go("Send");
  await page.getByRole("radio", { name: audience }).check();
  await page.getByLabel("Message").fill(text);
}

/** Presses Print, and waits until the browser is asked to. A real print dialog would never close. */
export async function printSlips(answer = "Printed") {
  const asked = page.evaluate(() => new Promise((resolve) => Object.assign(window, { print: resolve })));
  await button("Print").click();
  await asked;
  await page.getByRole("alertdialog").getByRole("button", { name: answer, exact: true }).click();
}

/** What a camera would read from a slip. @param {string} name */
export async function scan(name) {
  const size = 400;
  const pixels = await page.getByAltText(`QR code for ${name}`).evaluate(async (element, size) => {
    const [image, canvas] = [
      /** @type {HTMLImageElement} */ (element),
      new OffscreenCanvas(size, size).getContext("2d"),
    ];
    await image.decode();
    canvas?.drawImage(image, 0, 0, size, size);
    return canvas?.getImageData(0, 0, size, size).data.join() ?? "";
  }, size);
  return jsqr.default(Uint8ClampedArray.from(pixels.split(","), Number), size, size)?.data ?? "";
}

/** @param {string} name */
export const answer = (name) =>
  page.getByRole("alertdialog").getByRole("button", { name, exact: true }).click();

/** @param {string} text */
export async function chooseList(text) {
  await go("People");
  await button("Import a spreadsheet").click();
  await page
    .getByLabel("A CSV")
    .setInputFiles({ name: "list.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
}

/** @param {string} text */
export async function paste(text) {
  await go("People");
  await button("Enter codes").click();
  await page.getByLabel("Paste one code").fill(text);
  await button("Accept").click();
}

export async function logIn(url = demo.url, name = "", passphrase = PASSPHRASE, tab = page) {
  await tab.goto(url);
  await tab.getByLabel("Your passphrase").fill(passphrase);
  await tab.getByLabel("Your name").fill(name);
  await tab.getByRole("button", { name: "Log in" }).click();
  await tab.getByRole("button", { name: "Log out" }).waitFor();
}

/** `lantern org`, on the demo's agent. @param {string[]} args */
export const org = (...args) => demo.lantern("org", ...args, "--dir", "organizer");
