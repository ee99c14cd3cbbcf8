// What the app does when a tab or the disk fails it at a bad moment.

import assert from "node:assert/strict";
import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import {
  card,
  enrol,
  newPhone,
  notified,
  press,
  startBrowser,
  status,
  step,
  visit,
  workerOf,
} from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
after(() => Promise.all([browser.close(), federation.stop()]));
const phone = await newPhone(browser, { permissions: ["notifications"] });
const app = new URL(".", federation.link).href;
let page = await phone.newPage();

/** An urgent alert's notification stays until it is taken back. @param {string} text */
const send = (text) => federation.send("you", text, "--urgent");
/** @param {string} text */
const notification = (text) =>
  until(`a notification of "${text}"`, async () => (await notified(page)).includes(text));

async function reopen() {
  await page.close();
  page = await phone.newPage();
  await page.goto(app);
}

/** Returns once the keeper has stored all that it had to. */
async function save() {
  await visit(page, "settings");
  await page.getByLabel("Vote").click();
  await press(page, "Save");
  await page.locator("#saved", { hasText: "Saved" }).waitFor();
}

/** Another tab may take the turn away. */
const freezeInTurn = () =>
  page.evaluate(`new Promise((hasTurn) => navigator.locks
    .request("lantern notifications", () => new Promise((end) => hasTurn(self.endTurn = end))).catch(() => {}))`);

step("she joins", () => enrol(page, federation.link, federation.org));

step("if the tab dies before an alert's notification is raised, the next one raises it", async () => {
  await page.evaluate(
    "ServiceWorkerRegistration.prototype.showNotification = () => new Promise(() => {}); 0",
  );
  await send("Nearly unheard.");
  await card(page, "Nearly unheard").waitFor();
  await save();
  await reopen();
  await notification("Nearly unheard");
});

step("one that she has dismissed is not raised again", async () => {
  await send("Dismissed.");
  await notification("Dismissed");
  await page.evaluate(async () => {
    for (const it of await (await navigator.serviceWorker.ready).getNotifications()) it.close();
  });
  await until("none to be left", async () => !(await notified(page)));
  await save();
  await reopen();
  await send("The next.");
  await notification("The next");
  assert.doesNotMatch(await notified(page), /Dismissed|unheard/);
});

step("an inbox that reaches a tab late takes back no newer notification", async () => {
  await page.evaluate(async () => {
    const tabs = new BroadcastChannel("lantern /");
    const { data } = await new Promise((resolve) => tabs.addEventListener("message", resolve));
    tabs.postMessage({ is: "inbox", inbox: [], blocked: [], from: data.from });
  });
  await card(page, "The next").waitFor({ state: "detached" });
  await send("A later one.");
  await notification("A later one");
  assert.match(await notified(page), /The next/);
});

step("no notification is forgotten while another tab takes one back", async () => {
  const other = await phone.newPage();
  await other.goto(app);
  await other.evaluate(`import("./notices.js").then(async (it) => {
    for (;;) await (it.withdrawQuestion(), it.raise([]));
  }); 0`);
  for (let nth = 0; nth < 100; nth++) {
    const news = `{ is: "unreachable", organizer: "Union ${nth}." }`;
    await page.evaluate(`import("./notices.js").then((it) => it.raise([${news}]))`);
  }
  await other.close();
  assert.equal((await notified(page)).match(/Union \d+\./g)?.length, 100);
});

step("a tab that is frozen in its turn does not keep back another's notification", async () => {
  await freezeInTurn();
  await page.evaluate(
    `import("./notices.js").then((it) => it.raise([{ is: "unreachable", organizer: "Thaw" }]))`,
  );
  await page.evaluate("endTurn()");
  assert.match(await notified(page), /Thaw/);
});

step("beside a frozen tab, two others still take turns", async () => {
  const tabs = [await phone.newPage(), await phone.newPage()];
  for (const tab of tabs) {
    await tab.goto(app);
    await status(tab, "Up to date");
    await tab.evaluate(`ServiceWorkerRegistration.prototype.showNotification = () =>
      navigator.locks.request("raising", { ifAvailable: true }, (lock) => {
        self.wasAlone = Boolean(lock);
        return new Promise((end) => setTimeout(end, 500));
      }); import("./notices.js").then((it) => it.raise([]))`);
  }
  await freezeInTurn();
  const raise = `import("./notices.js").then((it) => it.raise([{ is: "cutOff" }])).then(() => wasAlone)`;
  const alone = await Promise.all(tabs.map((it) => it.evaluate(raise)));
  for (const tab of tabs) await tab.close();
  await page.evaluate("endTurn()");
  assert.deepEqual(alone, [true, true]);
});

step("a disk that hangs on an alert starts no new reader, and is not taken for calm", async () => {
  const [keeper, workers] = [await workerOf(page, "keeper.js"), page.workers()];
  await keeper.evaluate(async () => {
    const opening = indexedDB.open("lantern /");
    await new Promise((resolve) => opening.addEventListener("success", resolve));
    const rows = opening.result.transaction("rows", "readwrite").objectStore("rows");
    const hold = () => "isFree" in self || rows.get(0).addEventListener("success", hold);
    hold();
  });
  await send("On a slow disk.");
  await status(page, "Checking for alerts");
  // The tab counts silent seconds in the same way.
  await page.evaluate("self.seconds = 0; setInterval(() => seconds++, 1000)");
  await until("the tab's patience to end", () => page.evaluate("seconds > 9"));
  assert.ok(workers.every((it) => page.workers().includes(it)));
  await keeper.evaluate("self.isFree = true");
  await notification("On a slow disk");
  await status(page, "Up to date");
});

step("a keeper that fails says so in a notification, until it runs again", async () => {
  await page.evaluate("self.Worker = class { postMessage() { this.onerror({}) } terminate() {} }; 0");
  const keeper = await workerOf(page, "keeper.js");
  // It may be gone before it has answered.
  await keeper.evaluate("postMessage({ is: 'ended', error: 'a trap' })").catch(() => {});
  await status(page, "Lantern is not running");
  await notification("Lantern is not running");
  await reopen();
  await until("it to be taken back", async () => !(await notified(page)).includes("not running"));
});

step("opened on a full disk, it shows alerts and stores them later", async () => {
  // This tab outlasts the others.
  const browserSide = await phone.newCDPSession(await phone.newPage());
  const origin = new URL(app).origin;
  await browserSide.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
  // For half a minute, the browser goes by the room that it last saw.
  await visit(page, "settings");
  await until("a write to fail", async () => {
    await press(page, "Save");
    return (await page.locator("#status").innerText()).includes("cannot store");
  });
  await reopen();
  await card(page, "On a slow disk").waitFor();
  await send("On a full disk.");
  await notification("On a full disk");
  await status(page, "cannot store");
  await browserSide.send("Storage.overrideQuotaForOrigin", { origin });
  await status(page, "Up to date");
  await phone.setOffline(true);
  await phone.route("**/v1/**", (it) => it.abort());
  await reopen();
  await card(page, "On a full disk").waitFor();
});

step("an open app has the browser check its worker twice a day, so that no notification does", async () => {
  const tab = await (await newPhone(browser)).newPage();
  await tab.clock.install();
  await tab.addInitScript(
    "self.checks = 0; ServiceWorkerRegistration.prototype.update = async () => checks++",
  );
  await tab.goto(app);
  await until("the first check", () => tab.evaluate("checks === 1"));
  await tab.evaluate(() => navigator.serviceWorker.ready);
  await tab.clock.fastForward("11:00:00");
  assert.equal(await tab.evaluate("checks"), 1);
  await tab.clock.fastForward("01:00:00");
  await until("the second", () => tab.evaluate("checks === 2"));
});
