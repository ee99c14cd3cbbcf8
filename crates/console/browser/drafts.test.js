// What is left open in a tab while colleagues change things, and what the next person sees of it.

import assert from "node:assert/strict";
import { PASSPHRASE } from "./demo.js";
import {
  answer,
  button,
  card,
  compared,
  copies,
  go,
  inspect,
  lastPreview,
  logIn,
  org,
  page,
  reloadedBy,
  see,
  step,
  write,
} from "./session.js";

const HERS = "a passphrase of her own";
const BUSY = { status: 503, json: { status: 503, error: "too busy" } };
const message = () => page.getByLabel("Message");
/** @param {string} text @param {string} name */
const press = (text, name) => card(text).getByRole("button", { name }).click();
/** @param {string[]} args @returns {string} the alert's id */
const send = (...args) => JSON.parse(org("send", "--json", ...args)).alert;
/** Whether the page holds these words anywhere, shown or not. @param {string} words */
const holds = async (words) => `${await page.content()} ${await message().inputValue()}`.includes(words);

/** Logs in again without loading the page. @param {string} name @param {string} passphrase */
async function takeOver(name, passphrase) {
  await page.getByLabel("Your passphrase").fill(passphrase);
  await page.getByLabel("Your name").fill(name);
  await button("Log in").click();
  await button("Log out").waitFor();
}

step("a form that was left open asks before it replaces a colleague's edit", async () => {
  await logIn();
  const alert = send("--to", "ada", "--at", "2h", "Meet at six.");
  await go("Sent");
  await press("Meet at six", "Edit");
  await message().fill("Meet at six, and bring chairs.");
  await see("Goes to 1 person");
  org("edit", alert, "Meet at seven.");
  await button("Save changes").click();
  assert.deepEqual(await compared("seven"), [
    "Meet at six.",
    "Meet at seven.",
    "Meet at six, and bring chairs.",
  ]);
  await inspect("stale");
  await answer("Go back");
  assert.deepEqual([copies("Meet at seven"), copies("bring chairs")], [1, 0]);
  await message().fill("Meet at seven, and bring chairs.");
  await button("Save changes").click();
  await answer("Yes, use mine");
  await card("seven, and bring chairs").waitFor();
});

step("so does a correction, and an urgent alert's stays urgent", async () => {
  const alert = send("--to", "ada", "--urgent", "Leave by the north stairs.");
  await card("north stairs").getByText("Saved for 1 of 1").waitFor();
  await press("north stairs", "Correct");
  await message().waitFor();
  assert.ok(
    (await page.getByLabel("Urgent:").isChecked()) && (await page.getByLabel("Urgent:").isDisabled()),
  );
  await message().fill("Use the east stairs.");
  send("--corrects", alert, "Use the south stairs.");
  await button("Send").click();
  assert.equal((await compared("south stairs"))[1], "Use the south stairs.");
  await answer("Yes, use mine");
  await card("south stairs")
    .getByText(/Corrected by .*east stairs/)
    .waitFor();
  for (const text of ["south stairs", "east stairs"]) await card(text).getByText("Urgent").waitFor();
});

step("a preview that comes late leaves the refusal of her alert, until she types", async () => {
  await write("Everyone", "The lift is broken.");
  await see("Goes to");
  await lastPreview();
  /** @type {Promise<import("playwright-core").Route>} */
  const held = new Promise((hold) => page.route("**/console/previews?*", hold, { times: 1 }));
  await page.route("**/console/alerts", (route) => route.fulfill(BUSY));
  await message().fill("The lift is stuck.");
  const late = await held;
  await button("Send").click();
  await answer("Yes, send");
  await see("Too busy");
  await late.continue();
  await page.locator("#sample").getByText("stuck").waitFor();
  assert.ok(await page.getByText("Too busy").isVisible());
  await message().fill("");
  await page.getByText("Too busy").waitFor({ state: "detached" });
  await page.unroute("**/console/alerts");
  await go("Sent");
});

step("an erased alert's text leaves an open correction, the refused alerts and what quoted it", async () => {
  const alert = send("--to", "chen", "Bailiffs at Elm Road.");
  await card("Elm Road").getByText("Saved for 1 of 1").waitFor();
  send("--corrects", alert, "Not today.");
  await card("Not today").getByText("Elm Road").waitFor();
  await press("Elm Road", "Correct");
  const json = { status: 507, error: "refused: the disk is full", refusal: { reason: "disk_full" } };
  await page.route("**/console/alerts", (route) => route.fulfill({ status: 507, json }), { times: 1 });
  await button("Send").click();
  await answer("Yes, as it is");
  await see("the disk is full");
  await go("Sent");
  await see("Nothing was sent");
  org("erase", alert);
  await card("Not today").getByText("since erased").waitFor();
  await page.getByText("Nothing was sent").waitFor({ state: "detached" });
  assert.equal(await holds("Elm Road"), false);
  await page.reload();
  await go("Send");
  assert.equal(await holds("Elm Road"), false);
});

step("a draft waits for its own login, and Log out asks about it", async () => {
  await go("Settings");
  await page.getByLabel("Their name").fill("Maria");
  await page.getByLabel("Their passphrase").fill(HERS);
  await button("Add a login").click();
  await button("Remove: Maria").waitFor();
  await write("Everyone", "About the complaint against Maria");
  await button("Log out").click();
  await answer("Go back");
  await button("Log out").click();
  await inspect("logging-out");
  await reloadedBy(() => answer("Keep"));
  await takeOver("Maria", HERS);
  await write("Everyone", "Her own words");
  assert.equal(await holds("complaint"), false);
  org("logins", "--remove", "Maria");
  await see("Your passphrase");
  await takeOver("", PASSPHRASE);
  await see("About the complaint");
  assert.equal(await holds("Her own words"), false);
  await button("Log out").click();
  /** @type {Promise<import("playwright-core").Route>} */
  const leaving = new Promise((hold) => page.route("**/console/logout", hold, { times: 1 }));
  await answer("Discard");
  const held = await leaving;
  assert.equal(await message().inputValue(), "");
  await reloadedBy(() => held.continue());
  await takeOver("", PASSPHRASE);
  assert.equal(await holds("complaint"), false);
});

step("at a phone's width, typing under a merge error leaves the page where it is", async () => {
  await page.setViewportSize({ width: 360, height: 500 });
  await write("Everyone", "Come on {{Hearing}}");
  await page.getByRole("alert").getByText("cannot be filled in").waitFor();
  await message().press("End");
  const before = await page.evaluate("scrollY");
  await message().pressSequentially(" at ten", { delay: 200 });
  assert.equal(await page.evaluate("scrollY"), before);
});

step("a scheduled alert whose group has been emptied is warned of, and then reads as not sent", async () => {
  org("add", "ada", "--group", "Stewards");
  const alert = send("--group", "Stewards", "--at", "1h", "Stewards meet.");
  org("remove", "ada");
  await go("Sent");
  await see(/will go to nobody.*Stewards/);
  await card("Stewards meet").getByText("Nobody that it is for").waitFor();
  await inspect("nobody");
  org("edit", alert, "--to", "chen", "--at", "15s");
  org("remove", "chen");
  await card("Stewards meet").getByText("Not sent").waitFor();
  await see("An alert was not sent");
});
