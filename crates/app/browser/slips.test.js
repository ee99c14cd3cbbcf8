// Cara presses the wrong buttons and opens the wrong links, on a small phone.

import assert from "node:assert/strict";
import { after } from "node:test";
import { startFederation, until, within } from "./federation.js";
import {
  card,
  chooseToCarry,
  enrol,
  newPhone,
  notified,
  press,
  replyCode,
  see,
  startBrowser,
  status,
  step,
  texts,
  visit,
} from "./member.js";

/** @import {Locator, Page} from "playwright-core" */

const browser = await startBrowser();
const federation = await startFederation();
after(() => Promise.all([browser.close(), federation.stop()]));
const viewport = { width: 375, height: 553 };
const page = await (await newPhone(browser, { permissions: ["notifications"], viewport })).newPage();
const { org, send } = federation;

/** @param {string} name */
async function invite(name) {
  await org("add", name, "--name", name);
  return String((await org("invite", name)).match(/http\S+/));
}
const slip = { cara: await invite("Cara"), eli: await invite("Eli"), flo: await invite("Flo") };

/** Whether a tap on it would reach it, with no scrolling. @param {Locator} place */
const isInReach = (place) =>
  place.evaluate((it) => {
    const { x, y, width, height } = it.getBoundingClientRect();
    return it.contains(document.elementFromPoint(x + width / 2, y + height / 2));
  });

/** Returns once the phone has read a page that was made after the call. @param {Page} tab */
async function readOn(tab) {
  const nowMs = Date.now();
  const asOf = () => tab.locator("#as-of time").getAttribute("datetime");
  await until("a later page", async () => Date.parse((await asOf()) ?? "") > nowMs);
}

step("turning quiet hours off saves nothing else", async () => {
  await enrol(page, slip.cara, org);
  await visit(page, "settings");
  await page.locator("#quiet-from").fill("22:00");
  await page.locator("#quiet-until").fill("07:00");
  await page.getByLabel("Vote").check();
  await press(page, "Save");
  await page.locator("#saved:not(:empty)").waitFor();
  await page.locator("#keep").selectOption("604800000");
  await page.getByLabel("Eviction").check();
  await page.locator("#quiet-off").click();
  await page.locator("#saved:not(:empty)").waitFor();
  await page.reload();
  await status(page, "Up to date");
  await visit(page, "settings");
  const values = ["#quiet-from", "#keep"].map((it) => page.locator(it).inputValue());
  const muted = ["Vote", "Eviction"].map((it) => page.getByLabel(it).isChecked());
  assert.deepEqual(await Promise.all([...values, ...muted]), ["", "", true, false]);
  await visit(page, "inbox");
});

step("her own used link says that she has joined", async () => {
  await page.goto(slip.cara);
  await page.locator("#offer-title", { hasText: "joined with this invitation already" }).waitFor();
  assert.equal(await page.getByRole("button", { name: "Join", exact: true }).count(), 0);
  await press(page, "OK");
});

step("open bug: the answers to a housemate's link are out of sight", async () => {
  await page.goto(slip.eli);
  const other = page.getByRole("button", { name: "Join as someone else" });
  await other.waitFor();
  const isSeen = await isInReach(other);
  assert.throws(() => assert(isSeen, "open bug: join-buttons-out-of-sight"), /open bug/);
});

step("deleting all for Cara leaves an alert that was for Eli too, who joined as her", async () => {
  await chooseToCarry(page);
  await press(page, /^Join as .?Cara/);
  await org("accept", await replyCode(page));
  await send("Cara", "For both.", "--to", "Eli");
  await Promise.all([send("Cara", "For Cara."), send("Eli", "For Eli.")]);
  await card(page, "For both.").first().waitFor();
  await card(page, "For Cara.").waitFor();
  await card(page, "For Eli.").waitFor();
  await visit(page, "settings");
  await press(page, "Delete all alerts");
  await page.getByRole("button", { name: /^Delete all for .?Cara/ }).click();
  await visit(page, "inbox");
  await card(page, "For Cara.").waitFor({ state: "detached" });
  assert.deepEqual((await texts(page)).toSorted(), ["For Eli.", "For both."]);
  assert.match(await card(page, "For both.").innerText(), /Eli/);
});

step("open bug: the red bar covers the text of an urgent alert that is in sight", async () => {
  await send("Cara", "Leave now.", "--urgent");
  const text = card(page, "Leave now.").locator(".message");
  await text.evaluate((it) => {
    const above = document.getElementById("standing");
    above?.style.setProperty("min-height", "100vh");
    const foot = document.getElementById("screens")?.getBoundingClientRect().top ?? 0;
    scrollBy(0, it.getBoundingClientRect().bottom - foot + 10);
  });
  await page.evaluate(() => dispatchEvent(new Event("scroll")));
  const isSeen = await isInReach(text);
  assert.throws(() => assert(isSeen, "open bug: red-bar-covers-text"), /open bug/);
});

step("open bug: after an absence, each missed alert has a notification of its own", async () => {
  const address = page.url();
  await page.goto("about:blank");
  await Promise.all([1, 2, 3, 4, 5, 6, 7, 8].map((it) => send("Cara", `Missed ${it}.`)));
  await page.goto(address);
  await until("all of them", async () => (await card(page, "Missed").count()) === 8);
  const rung = async () => (await notified(page)).match(/Missed/g)?.length ?? 0;
  const floods = await within(30_000, async () => (await rung()) === 8);
  assert.throws(() => assert(!floods, "open bug: every-missed-alert-rings"), /open bug/);
});

const second = await (await newPhone(browser)).newPage();

step("the status is red once her only organizer has cut her off", async () => {
  await enrol(second, slip.flo, org);
  await org("cut-off", "Flo");
  await see(second, "No longer enrolled");
  assert.match(String(await second.locator("#standing").getAttribute("class")), /bad/);
  await status(second, "No alert can reach you");
});

step("five minutes after she took a link that another phone has used, she is told in red", async () => {
  const third = await (await newPhone(browser)).newPage();
  await third.goto(slip.cara);
  await chooseToCarry(third);
  await press(third, "Join");
  const code = await replyCode(third);
  await assert.rejects(org("accept", code));
  await readOn(third);
  await readOn(third);
  await status(third, "Joining");
  await third.evaluate(() => {
    const since = Object.entries(JSON.parse(String(localStorage.getItem("lantern / waiting since"))));
    const earlier = Object.fromEntries(since.map(([number, ms]) => [number, ms - 300_000]));
    localStorage.setItem("lantern / waiting since", JSON.stringify(earlier));
  });
  await status(third, "No alert can reach you");
  await status(third, "may have been used or withdrawn");
  assert.match(String(await third.locator("#standing").getAttribute("class")), /bad/);
});
