// The browser takes its service worker or its database from an app that is open.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { startFederation, until, within } from "./federation.js";
import { card, enrol, newPhone, notified, see, startBrowser, status, workerOf } from "./member.js";

const PATIENCE_MS = 10_000;

const browser = await startBrowser();
const federation = await startFederation();
after(() => Promise.all([browser.close(), federation.stop()]));

test("she is notified, or told that she cannot be", async () => {
  const phone = await newPhone(browser, { permissions: ["notifications"] });
  const page = await phone.newPage();
  await enrol(page, federation.link, federation.org);
  await federation.send("you", "The first.", "--urgent");
  await until("a notification", async () => (await notified(page)).includes("The first"));
  await (await phone.newCDPSession(page)).send("Storage.clearDataForOrigin", {
    origin: new URL(federation.link).origin,
    storageTypes: "service_workers,cache_storage",
  });
  await until("the worker to go", () =>
    page.evaluate(async () => !(await navigator.serviceWorker.getRegistration())),
  );
  await federation.send("you", "The second.", "--urgent");
  await card(page, "The second").waitFor();
  const isNotified = () =>
    page.evaluate(async () => {
      const all = await (await navigator.serviceWorker.getRegistration())?.getNotifications();
      return all?.some((it) => it.body.includes("The second"));
    });
  assert.ok(
    await within(PATIENCE_MS, async () => (await isNotified()) || page.locator("#permission").isVisible()),
  );
});

/** On a disk that is really full, Chromium closes the database at the first write, and cannot open it again. */
function fillDisk() {
  const fail = () => {
    throw new DOMException("the disk is full", "QuotaExceededError");
  };
  IDBFactory.prototype.open = fail;
  IDBDatabase.prototype.transaction = function () {
    this.close();
    this.dispatchEvent(new Event("close"));
    return fail();
  };
}

test("on a disk that is really full, alerts are shown from memory", async () => {
  // A service worker would answer in the route's place.
  const phone = await newPhone(browser, { serviceWorkers: "block" });
  const page = await phone.newPage();
  await enrol(page, await federation.org("invite", "full"), federation.org);
  await phone.route("**/keeper.js", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: `(${fillDisk})();${await response.text()}` });
  });
  await (await workerOf(page, "keeper.js")).evaluate(fillDisk);
  await federation.send("full", "The first.");
  await see(page, /is not running|cannot store/);
  await federation.send("full", "The second.");
  const isShown = await within(PATIENCE_MS, () => card(page, "The second").isVisible());
  await phone.unrouteAll({ behavior: "wait" });
  await page.reload();
  await card(page, "The second").waitFor();
  assert.ok(isShown);
});

/** Chromium opens no database while it is still erasing. That is a race, which this always loses. */
function eraseSlowly() {
  const { open } = IDBFactory.prototype;
  IDBFactory.prototype.open = () => {
    IDBFactory.prototype.open = open;
    throw new DOMException("it is being erased", "UnknownError");
  };
}

test("an open app that has nothing to write says that the site's data were cleared", async () => {
  const phone = await newPhone(browser);
  const page = await phone.newPage();
  await enrol(page, await federation.org("invite", "cleared"), federation.org);
  await federation.send("cleared", "Soon erased.");
  await card(page, "Soon erased").waitFor();
  const keeper = await workerOf(page, "keeper.js");
  // The next write would notice too, up to a minute later.
  await keeper.evaluate(
    `import("./storage.js").then((it) => { it.Storage.prototype.write = async () => {} })`,
  );
  await keeper.evaluate(eraseSlowly);
  await (await phone.newCDPSession(page)).send("Storage.clearDataForOrigin", {
    origin: new URL(federation.link).origin,
    storageTypes: "all",
  });
  await status(page, "The browser erased your keys and alerts");
  assert.equal(await page.locator("#inbox").isVisible(), false);
});
