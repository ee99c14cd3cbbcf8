// Two browsers were closed while an organizer was added. One opens her invitation, and one an old organizer's.

import assert from "node:assert/strict";
import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import { enrol, newPhone, press, see, startBrowser, step } from "./member.js";

/** @import {BrowserContext} from "playwright-core" */

const browser = await startBrowser();
const federation = await startFederation();
/** @type {ReturnType<typeof federation.start> | undefined} */
let agent;
after(() => Promise.all([browser.close(), agent?.kill(), federation.stop()]));
const { lantern } = federation;
/** Of one who carries her codes, and of one who posts them.
 * @type {Awaited<ReturnType<BrowserContext["storageState"]>>[]} */
const stored = [];

/** What the keeper's worker asks of anyone for a join. The reader's has no invitation to go by.
 *
 * It asks for the versions of the directory after its own, and the reader brings those too. So twins
 * are alike only if their readers have got equally far.
 * @param {(typeof stored)[number]} storageState @param {string} organizer
 * @param {"held back" | "caught up" | "racing"} reader as the invitation is opened */
async function requestsOf(storageState, organizer, reader) {
  const printed = await until("an invitation", () =>
    lantern("org", "invite", crypto.randomUUID(), "--dir", organizer).catch(() => ""),
  );
  const twin = await newPhone(browser, { storageState, serviceWorkers: "block" });
  await twin.route("**/keeper.js", async (route) => {
    const tap = "{ const get = fetch; self.fetch = (...all) => (console.log('asks', all[0]), get(...all)); }";
    const response = await route.fetch();
    await route.fulfill({ response, body: tap + (await response.text()) });
  });
  const [page, asked] = [await twin.newPage(), /** @type {string[]} */ ([])];
  page.on("console", (it) => it.text().startsWith("asks") && asked.push(it.text()));
  if (reader === "held back") await twin.route("**/v1/**", (route) => route.abort());
  if (reader === "caught up") {
    await page.goto(new URL(".", federation.link).href);
    await page.evaluate(`new Promise((done) => {
      self.tabs = new BroadcastChannel("lantern /");
      tabs.onmessage = ({ data }) => data.view?.phone.status.directory_version === 2 && done();
    })`);
  }
  await page.goto(String(printed.match(/http\S+/)));
  await press(page, /^Join( as someone else)?$/);
  await page.locator("#offer").waitFor({ state: "hidden" });
  // Otherwise her code is posted, and she may be enrolled already.
  if (reader !== "caught up") await see(page, "Almost there");
  await twin.close();
  return asked;
}

step("an organizer is added while the browser is closed", async () => {
  const phone = await newPhone(browser);
  const page = await phone.newPage();
  await enrol(page, federation.link, federation.org);
  stored.push(await phone.storageState({ indexedDB: true }));
  await page.evaluate(`import("./connection.js").then((it) => it.ask({ do: "carry", by_hand: false }))`);
  stored.push(await phone.storageState({ indexedDB: true }));
  await phone.close();
  await lantern("org", "init", "--dir", "new", "--name", "New", "--roster", "5");
  await lantern("fed", "add-organizer", "new/request.json", "--in", "3", "--yes", "--dir", ".");
  await federation.publish();
  await lantern("org", "join", "directories", "--dir", "new");
  agent = federation.start("org", "run", "--dir", "new", "--listen", "127.0.0.1:0");
});

step("both ask the same, and nothing of a relay", async () => {
  const next = ["asks ./directories/3.changes", "asks ./directories/3.directory"];
  for (const organizer of ["new", "organizer"]) {
    const behind = await requestsOf(stored[1], organizer, "held back");
    assert.deepEqual(behind, ["asks core_bg.wasm", "asks ./directories/2.changes", ...next], organizer);
    const level = await requestsOf(stored[1], organizer, "caught up");
    assert.deepEqual(level, ["asks core_bg.wasm", ...next], organizer);
  }
});

step("those who carry their codes ask nobody", async () => {
  for (const organizer of ["new", "organizer"])
    assert.deepEqual(await requestsOf(stored[0], organizer, "racing"), ["asks core_bg.wasm"]);
});
