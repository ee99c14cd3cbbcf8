// Ana and Ben share a browser.

import assert from "node:assert/strict";
import { after } from "node:test";
import { startFederation } from "./federation.js";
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
} from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
after(() => Promise.all([browser.close(), federation.stop()]));
const page = await (await newPhone(browser)).newPage();
const { org, send } = federation;

/** @param {string} id */
const invite = async (id) => String((await org("invite", id)).match(/http\S+/));

step("both join, and his join leaves her block alone", async () => {
  await org("add", "ana", "--name", "Ana");
  await org("add", "ben", "--name", "Ben");
  await enrol(page, await invite("ana"), org);
  await press(page, /^Block: /);
  await page.goto(await invite("ben"));
  await see(page, /Ana.* has blocked this organizer/);
  await press(page, "Join as someone else");
  await replyCode(page);
  // He thinks better of carrying it.
  await page.locator("#by-hand").click();
  await status(page, "Up to date");
  await send("ana", "Unwanted.");
  await send("ben", "Wanted.");
  await card(page, "Wanted.").first().waitFor();
  assert.deepEqual(await texts(page), ["Wanted."]);
  await inspect(page, "household");
  await press(page, /^Unblock: .*Ana/);
});

step("she deletes her text of a merged alert, and his stays", async () => {
  await page.getByRole("button", { name: /^Block: .*Ana/ }).waitFor();
  await send("ana", "Dear {{name}}", "--to", "ben", "--merge");
  await card(page, "Dear Ben").waitFor();
  await card(page, "Dear Ana").getByRole("button").click();
  await confirm(page, "Delete");
  await card(page, "Dear Ana").waitFor({ state: "detached" });
  assert.deepEqual(await texts(page), ["Dear Ben", "Wanted."]);
});

step("his alerts keep his name once he has left", async () => {
  await press(page, /^Leave: .*Ben/);
  await confirm(page, "Leave");
  await page.getByRole("button", { name: /^Leave: .*Ben/ }).waitFor({ state: "detached" });
  assert.match(await card(page, "Wanted.").innerText(), /For: .?Ben/);
});
