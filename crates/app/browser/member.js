// A member's browser. SCREENSHOTS names a folder for a picture of each screen that is inspected.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { test } from "node:test";
import axe from "axe-core";
import { chromium } from "playwright-core";
import { PACE, printLogs, READS, TIMEOUT_MS, until } from "./federation.js";

/** @import {Browser, BrowserContextOptions, Page} from "playwright-core" */

/** @param {string[]} args */
export const startBrowser = (...args) => startBrowserWith({}, ...args);

/** @param {Record<string, string>} variables @param {string[]} args */
export function startBrowserWith(variables, ...args) {
  const onPath = process.env.PATH?.split(delimiter).map((folder) => join(folder, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath?.find((path) => existsSync(path));
  if (!executablePath) throw new Error("put chromium on PATH, or name it in CHROMIUM");
  const env = { ...process.env, ...variables };
  return chromium.launch({ executablePath, env, args: ["--disable-quic", "--disable-gpu", ...args] });
}

/** Script errors and breaches of the content policy, in any tab. @type {string[]} */
const faults = [];
/** @type {import("playwright-core").BrowserContext[]} */
const phones = [];

/** A browser profile of her own. @param {Browser} browser @param {BrowserContextOptions} options */
export async function newPhone(browser, options = {}) {
  const usual = { locale: "en-GB", timezoneId: "Asia/Kolkata", viewport: { width: 360, height: 740 } };
  const context = await browser.newContext({ ...usual, ...options });
  phones.push(context);
  context.setDefaultTimeout(TIMEOUT_MS);
  context.on("weberror", (it) => faults.push(it.error().message));
  context.on("console", (it) => /Content Security|Trusted/.test(it.text()) && faults.push(it.text()));
  return context;
}

let failed = false;
/** A test that carries on from the one before, unless that failed. @param {string} name @param {() => Promise<void>} work */
export function step(name, work) {
  test(name, async (context) => {
    if (failed) return context.skip();
    failed = true;
    await work().catch(explain);
    assert.deepEqual(faults, []);
    failed = false;
  });
}

/** Prints what each tab shows, and the ends of the logs. @param {Error} error */
async function explain(error) {
  for (const tab of phones.flatMap((it) => it.pages()))
    console.error(`--- ${tab.url()}\n${await tab.innerText("body", { timeout: 2000 }).catch(String)}`);
  printLogs();
  throw error;
}

/** @param {Page} page @param {string | RegExp} text */
export const see = (page, text) => page.getByText(text).filter({ visible: true }).first().waitFor();
/** @param {Page} page @param {string | RegExp} name */
export const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
/** @param {Page} page @param {string} name */
export const confirm = (page, name) => page.getByRole("alertdialog").getByRole("button", { name }).click();
/** @param {Page} page @param {string} text */
export const status = (page, text) => page.locator("#status", { hasText: text }).waitFor();
/** @param {Page} page @param {string} text */
export const card = (page, text) =>
  page.locator("#alerts li", { has: page.locator(".message", { hasText: text }) });
/** @param {Page} page */
export const texts = (page) => page.locator("#alerts .message").allTextContents();
/** The titles and bodies of its notifications. It takes a turn as a tab does: see web/notices.js.
 * @param {Page} page */
export const notified = (page) =>
  page.evaluate(async () => {
    const registration = await navigator.serviceWorker.ready;
    const all = await navigator.locks.request("lantern notifications", () => registration.getNotifications());
    return all.map((it) => `${it.title} ${it.body}`).join();
  });
/** @param {Page} page @param {string} name */
export const workerOf = (page, name) =>
  until(name, () => page.workers().find((it) => it.url().endsWith(name)));
/** @param {Page} page */
export const replyCode = async (page) => String(await page.locator("#reply-list code").textContent());
/** @param {Page} page @param {"inbox" | "organizers" | "settings"} screen */
export const visit = (page, screen) => page.locator(`#to-${screen}`).click();

/** @param {Page} page */
export async function visitAdvanced(page) {
  await visit(page, "settings");
  if (!(await page.locator("#by-hand").isVisible())) await page.locator("#advanced summary").click();
}

/** On an offer. It leaves the advanced choices open. @param {Page} page */
export async function chooseToCarry(page) {
  await page.locator("#offer summary").click();
  await page.locator("#offer").getByLabel("I will carry my codes").check();
  if (PACE === "light" && READS === "light")
    await page.locator("#offer").getByLabel("Download little").check();
}

/** @param {Page} page @param {string} link @param {(...args: string[]) => Promise<string>} org */
export async function enrol(page, link, org) {
  await page.goto(link);
  await chooseToCarry(page);
  await press(page, "Join");
  await org("accept", await replyCode(page));
  await status(page, "Up to date");
}

/** Labels, contrast and the rest of axe's rules, and no sideways scrolling. @param {Page} page @param {string} name */
export async function inspect(page, name) {
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: `${folder}/${name}.png`, fullPage: true });
  await page.evaluate(axe.source);
  /** @type {axe.AxeResults} */
  const { violations } = await page.evaluate("axe.run({ preload: false })");
  assert.deepEqual(
    violations.map((it) => `${it.id}: ${it.nodes[0].html}`),
    [],
  );
  assert.ok(await page.locator("html").evaluate((it) => it.scrollWidth <= it.clientWidth), name);
}
