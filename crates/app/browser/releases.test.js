// What the service worker keeps, however the app's files are served and replaced.

import assert from "node:assert/strict";
import { readdirSync, utimesSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { until } from "./federation.js";
import { newPhone } from "./member.js";
import { edit, listEdit, startNginx, startWithCertificate, stopNginx, www } from "./nginx.js";

/** @import {BrowserContext} from "playwright-core" */

const { browser, federation, stop } = await startWithCertificate();
after(stop);
let [app] = await startNginx(federation.relays);

/** A browser that has kept the app's files. */
async function install() {
  const phone = await newPhone(browser);
  const page = await phone.newPage();
  await page.goto(app);
  await page.evaluate(() => navigator.serviceWorker.ready);
  await page.close();
  return phone;
}

/** Opens the app again until the browser finds no newer release, and returns the first heading that it fills in.
 * @param {BrowserContext} phone */
async function settle(phone) {
  const { heading } = await until("the release to settle", async () => {
    const page = await phone.newPage();
    const releases = () => page.evaluate(async () => (await caches.keys()).join());
    await page.goto(app);
    const before = await releases();
    await page.reload();
    const heading = await page.locator("#inbox-title").textContent();
    const hasNewer = await page.evaluate(async () => {
      const registration = await navigator.serviceWorker.ready;
      await registration.update();
      const { installing } = registration;
      if (installing) await new Promise((done) => installing.addEventListener("statechange", done));
      return installing ? installing.state !== "redundant" : Boolean(registration.waiting);
    });
    const isSettled = !hasNewer && before === (await releases());
    await page.close();
    return isSettled ? { heading } : undefined;
  });
  return heading;
}

test("the app starts once the upload is whole", async () => {
  const phone = await install();
  // The next release renames a function, and its files arrive in the order of their names.
  for (const name of ["main.js", "status.js"]) listEdit(name, "showStatus", "showStanding");
  edit("main.js", "showStatus", "showStanding");
  edit("service-worker.js", '"version":"', '"version":"1-');
  await settle(phone);
  edit("status.js", "showStatus", "showStanding");
  assert.equal(await settle(await install()), "Alerts", "a newcomer gets the whole release");
  assert.equal(await settle(phone), "Alerts");
});

test("a release is taken up although its files have the old dates and lengths", async () => {
  const fixDates = () => {
    for (const name of readdirSync(www)) utimesSync(join(www, name), 1, 1);
  };
  edit("service-worker.js", '"version":"', '"version":"2-');
  fixDates();
  const phone = await install();
  listEdit("words-en.js", 'alerts: "Alerts"', 'alerts: "Alarms"');
  edit("words-en.js", 'alerts: "Alerts"', 'alerts: "Alarms"');
  edit("service-worker.js", '"version":"2-', '"version":"3-');
  fixDates();
  assert.equal(await settle(phone), "Alarms");
});

test("the app opens again although its server redirects the front page", async () => {
  await stopNginx();
  [app] = await startNginx(federation.relays, { site: "location = / { return 302 /index.html; }" });
  const page = await (await install()).newPage();
  await page.goto(app);
  await page.locator("#paste").waitFor();
});
