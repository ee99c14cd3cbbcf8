// Ana and Ben share a browser.

import assert from "node:assert/strict";
import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import {
  card,
  confirm,
  enrol,
  inspect,
  newPhone,
  press,
  replyCode,
  see,
  startBrowser,
  status,
  step,
  texts,
  visit,
  visitAdvanced,
} from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
after(() => Promise.all([browser.close(), federation.stop()]));
const page = await (await newPhone(browser)).newPage();
const { org, send } = federation;

/** @param {string} id */
const invite = async (id) => String((await org("invite", id)).match(/http\S+/));
await org("add", "ana", "--name", "Ana");
await org("add", "ben", "--name", "Ben");
const slip = { ana: await invite("ana"), ben: await invite("ben") };
const organizers = () => page.locator("#organizer-list").innerText();
/** @param {RegExp} pattern */
const asked = async (pattern) => assert.match(await page.locator("#confirm-title").innerText(), pattern);

step("both join, and his join leaves her block alone", async () => {
  await enrol(page, slip.ana, org);
  await visit(page, "organizers");
  await press(page, /^Block: /);
  await confirm(page, "Go back");
  await page.locator("#standing.good").waitFor();
  await press(page, /^Block: /);
  await confirm(page, "Block");
  await status(page, "You have blocked");
  await page.goto(slip.ben);
  await see(page, /Ana.* has blocked this organizer/);
  await press(page, "Join as someone else");
  await replyCode(page);
  // He thinks better of carrying it.
  await visitAdvanced(page);
  await page.locator("#by-hand").click();
  await visit(page, "inbox");
  await status(page, "Up to date, but someone is blocked");
  assert.match(await page.locator("#standing.warn").innerText(), /Ana.* has blocked/);
  await send("ana", "Unwanted.");
  await send("ben", "Wanted.");
  await card(page, "Wanted.").first().waitFor();
  assert.deepEqual(await texts(page), ["Wanted."]);
  await page.getByText("Blocked alerts (1)").click();
  assert.match(await page.locator("#blocked-alerts").innerText(), /For: .?Ana.*Unwanted/s);
  await inspect(page, "household");
  await visit(page, "organizers");
  await press(page, /^Unblock: .*Ana/);
});

step("she deletes her text of a merged alert, and his stays", async () => {
  await page.getByRole("button", { name: /^Block: .*Ana/ }).waitFor();
  await visit(page, "inbox");
  await send("ana", "Dear {{name}}", "--to", "ben", "--merge");
  await card(page, "Dear Ben").waitFor();
  await card(page, "Dear Ana").getByRole("button", { name: "Delete" }).click();
  await confirm(page, "Delete");
  await card(page, "Dear Ana").waitFor({ state: "detached" });
  assert.deepEqual(await texts(page), ["Dear Ben", "Wanted."]);
});

step("marking all as read takes one person's alerts", async () => {
  await send("ana", "Hers.");
  await card(page, "Hers.").waitFor();
  await press(page, "Mark all as read");
  await page.getByRole("button", { name: /^Mark all for .?Ben.? \(2\)/ }).click();
  await page.locator("#unread", { hasText: /^1$/ }).waitFor();
  assert.deepEqual(await page.locator(".unread .message").allTextContents(), ["Hers."]);
});

step("deleting all takes one person's alerts, with her blocked ones", async () => {
  await visit(page, "settings");
  await press(page, "Delete all alerts");
  await inspect(page, "whose");
  await page.getByRole("button", { name: /^Delete all for .?Ana.? \(2\)/ }).click();
  await visit(page, "inbox");
  await page.locator("#blocked").waitFor({ state: "hidden" });
  assert.deepEqual(await texts(page), ["Dear Ben", "Wanted."]);
});

step("his cut-off is no warning for her, and his next invitation does not make him two people", async () => {
  await org("cut-off", "ben", "--others", "keep");
  await page.locator("#standing.good", { hasText: /Up to date, except for .?Ben/ }).waitFor();
  assert.match(await page.locator("#status").innerText(), /Ben.*a new invitation/);
  await page.goto(await invite("ben"));
  await press(page, "Join");
  await page.locator("#status", { hasText: /^\s*Up to date$/ }).waitFor();
  await visit(page, "organizers");
  assert.doesNotMatch(await organizers(), /same person|no longer/);
});

step("each Leave names one person, and his alerts keep his name once he has left", async () => {
  const buttons = await page.getByRole("button", { name: /^Leave/ }).allInnerTexts();
  assert.match(buttons.join(), /^Leave: .?Ana.?,Leave: .?Ben.?$/);
  await press(page, /^Leave: .*Ben/);
  await asked(/ for .?Ben/);
  await confirm(page, "Leave");
  await page.getByRole("button", { name: /^Leave: .*Ben/ }).waitFor({ state: "detached" });
  await visit(page, "inbox");
  assert.match(await card(page, "Wanted.").innerText(), /For: .?Ben/);
});

step("his leave has opted nobody else out", async () => {
  await until("his leave", async () => /Ben/.test(await org("people", "--opted-out")));
  assert.doesNotMatch(await org("people", "--opted-out"), /Ana/);
});

step("once both have left, her used slip is refused, and a new one brings back her alone", async () => {
  await visit(page, "organizers");
  await press(page, /^Leave: .*Ana/);
  await confirm(page, "Leave");
  await until("her leave", async () => /Ana/.test(await org("people", "--opted-out")));
  await page.goto(slip.ana);
  await see(page, "It was used before you left");
  await press(page, "Not now");
  await org("opt-out", "--undo", "ana");
  await page.goto(await invite("ana"));
  await press(page, "Join");
  await status(page, "Up to date");
  await visit(page, "organizers");
  assert.match(await organizers(), /Ana.?: enrolled.*Ben.?: You have left/s);
  assert.doesNotMatch(await organizers(), /Ana.?: You have left/);
  await press(page, "Español");
  await inspect(page, "household-es");
});

step("someone whom the roster gives no name is told apart once she has left", async () => {
  await press(page, "English");
  await org("add", "101");
  await page.goto(await invite("101"));
  await press(page, "Join as someone else");
  await page.locator("#offer").waitFor({ state: "hidden" });
  await visit(page, "organizers");
  await press(page, /^Leave: Member \d/);
  await confirm(page, "Leave");
  await page.getByRole("button", { name: /^Leave: Member/ }).waitFor({ state: "detached" });
  assert.match(await organizers(), /Member \d: You have left/);
});

step("the cards that say who has left can be put away for good", async () => {
  await until(
    "both leaves to be sent",
    async () => (await page.getByRole("button", { name: /^Hide this/ }).count()) === 2,
  );
  await page
    .getByRole("button", { name: /^Hide this/ })
    .first()
    .click();
  await until("one to be left", async () => (await organizers()).match(/You have left/g)?.length === 1);
  await press(page, /^Hide this/);
  await page.reload();
  await visit(page, "organizers");
  await see(page, /Ana.?: enrolled/);
  assert.doesNotMatch(await organizers(), /You have left/);
});
