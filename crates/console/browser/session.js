// One browser on one running cluster, for a file of tests that each carry on from the one before.
// SCREENSHOTS names a folder for a picture of each screen, at desktop and phone width.
// DELAY_MS holds back each answer by a random time up to that, which brings out races.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import axe from "axe-core";
import jsqr from "jsqr";
import { PASSPHRASE, startBrowser, startDemo } from "./demo.js";

const TIMEOUT_MS = Number(process.env.TIMEOUT_MS ?? 60_000);

const browser = await startBrowser();
export const demo = await startDemo();
after(() => Promise.all([browser.close(), demo.stop()]));
const context = await browser.newContext({ locale: "en-GB", timezoneId: "Europe/London" });
await context.addInitScript(
  (most) => {
    const prompt = fetch;
    const pause = () => new Promise((resume) => setTimeout(resume, Math.random() * most));
    if (most > 0) globalThis.fetch = (...request) => prompt(...request).finally(pause);
  },
  Number(process.env.DELAY_MS ?? 0),
);
export const page = await context.newPage();
page.setDefaultTimeout(TIMEOUT_MS);
/** Script errors, breaches of the content policy, and requests to anywhere else. @type {string[]} */
export const faults = [];
page.on("pageerror", (error) => faults.push(error.message));
page.on("console", (line) => /Content Security|Trusted/.test(line.text()) && faults.push(line.text()));
page.on("request", (request) => request.url().startsWith("http://127.0.0.1:") || faults.push(request.url()));

/** Requests that a preview is made from, and that have no answer yet. */
const foreseeing = new Set();
page.on("request", (it) => /\/previews|\/alerts\/[0-9a-f]/.test(it.url()) && foreseeing.add(it));
page.on("requestfinished", (it) => foreseeing.delete(it));
page.on("requestfailed", (it) => foreseeing.delete(it));

/** Waits until no later preview is on its way, which would take in what the test changes next. */
export async function lastPreview() {
  for (let quiet = 0; quiet < 10; quiet = foreseeing.size === 0 ? quiet + 1 : 0) {
    await page.evaluate("new Promise((resolve) => setTimeout(resolve, 30))");
  }
}

/** Waits for the page that a click loads, which clears what is typed before then.
 * @param {() => Promise<void>} click */
export async function reloadedBy(click) {
  const loaded = page.waitForEvent("load");
  await click();
  await loaded;
}

let failed = false;
/** A test that is not tried once an earlier one has failed. @param {string} name @param {() => Promise<void>} work */
export function step(name, work) {
  test(name, async (context) => {
    if (failed) return context.skip();
    failed = true;
    await work().catch(explain);
    failed = false;
  });
}

/** A test that needs no other, and begins newly logged in. @param {string} name @param {() => Promise<void>} work */
export function scene(name, work) {
  test(name, async () => {
    // The page's own code would write its drafts back.
    await page.goto(`${demo.url}/icon.svg`);
    await page.evaluate("sessionStorage.clear()");
    await logIn();
    await work().catch(explain);
    assert.deepEqual(faults, []);
  });
}

/** Prints what the page shows, and the ends of the logs. @param {Error} error */
async function explain(error) {
  const shown = await page.innerText("body", { timeout: 2000 }).catch(String);
  console.error(`--- ${page.url()}\n${shown.slice(0, 4000)}`);
  console.error(spawnSync("tail -n 20 *.log", { cwd: demo.root, shell: true }).stdout?.toString());
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: `${folder}/failed-${Date.now()}.png`, fullPage: true });
  throw error;
}

/** A tab of another login. @param {string} name */
export async function colleague(name) {
  const passphrase = "a passphrase of her own";
  await demo.api("logins", { name, passphrase });
  const tab = await (await browser.newContext()).newPage();
  tab.setDefaultTimeout(TIMEOUT_MS);
  await logIn(demo.url, name, passphrase, tab);
  return tab;
}

/** @param {string} name */
export const button = (name) => page.getByRole("button", { name, exact: true });
/** @param {string | RegExp} text */
export const see = (text) => page.getByText(text).filter({ visible: true }).first().waitFor();
/** @param {string} name */
export const go = (name) => page.getByRole("link", { name, exact: true }).click();
/** @param {string} text */
export const card = (text, tab = page) =>
  tab.locator("#sent-lists li.card", { has: tab.locator(".message", { hasText: text }) });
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

/** Once the others have read past it. @param {string} text @param {string[]} readers @param {string[]} others */
export async function reachesOnly(text, readers, others) {
  for (const phone of readers) await reaches(phone, text);
  const mark = `Mark ${Date.now()}.`;
  org("send", "--all", "--yes", "--wait", mark);
  for (const phone of others) {
    await reaches(phone, mark);
    assert.ok(!inbox(phone).includes(text), `${phone} has it`);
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

/** Presses Print, waits until the browser is asked to, and gives any answer. A real print dialog would
 * never close. */
export async function printSlips(reply = "Printed", tab = page) {
  await tab.evaluate("void (printed = new Promise((resolve) => (window.print = resolve)))");
  await tab.getByRole("button", { name: "Print", exact: true }).click();
  await tab.evaluate("printed");
  if (reply) await answer(reply, tab);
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

export const question = (tab = page) => tab.getByRole("alertdialog");
/** @param {string} name */
export const answer = (name, tab = page) => question(tab).getByRole("button", { name, exact: true }).click();
/** The cells of a row of a comparison, after its heading. @param {string} what */
export async function compared(what, place = question()) {
  const cells = place.locator(".comparison tr", { hasText: what }).locator("td");
  await cells.first().waitFor();
  return (await cells.allInnerTexts()).slice(1).map((it) => it.replaceAll(/[\u2068\u2069]/g, "").trim());
}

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
