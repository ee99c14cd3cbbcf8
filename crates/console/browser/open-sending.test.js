// Bugs of the Send screen that are still open. Each test fails if its set-up does, and once its bug is gone.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  copies,
  go,
  lastPreview,
  org,
  page,
  question,
  scene,
  see,
  write,
} from "./session.js";

/** @param {string} name @param {() => Promise<boolean>} doesHarm */
const openBug = (name, doesHarm) =>
  scene(`open bug: ${name}`, async () => assert.ok(await doesHarm(), `${name} no longer shows`));

const message = () => page.getByLabel("Message");
const form = () => page.locator("form", { has: page.locator("#send") });
/** @param {string[]} args @returns {string} the alert's id */
const send = (...args) => JSON.parse(org("send", "--json", ...args)).alert;

/** @param {string} text @param {string} name */
async function press(text, name) {
  await go("Sent");
  await card(text).getByRole("button", { name }).click();
}

/** What the form says is wrong, once it has dealt with a press. */
async function complaint() {
  await form().and(page.locator(":not([aria-busy])")).waitFor({ state: "attached" });
  await lastPreview();
  return (await form().locator("[role=alert]").allInnerTexts()).join("");
}

openBug("lost-answer-says-nothing", async () => {
  await write("A person", "The lift is out.");
  await page.getByLabel("Find by name").fill("ada");
  await see("Goes to 1 person");
  await lastPreview();
  await page.route("**/console/alerts", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await button("Send").click();
  const said = await complaint();
  assert.equal(copies("The lift is out."), 1);
  return said === "Lantern is not answering. Is it still running?";
});

openBug("group-menu-ignores-typing", async () => {
  org("add", "ada", "--group", "north");
  await go("Sent");
  await write("A group", "The bins have moved.");
  const menu = page.locator("#send-group");
  await menu.locator("option", { hasText: "north" }).waitFor({ state: "attached" });
  await menu.pressSequentially("nor");
  return (await menu.inputValue()) === "";
});

openBug("second-conflict-unsaid", async () => {
  const alert = send("--to", "ada", "--wait", "Gate one.");
  await press("Gate one", "Correct");
  await message().fill("Gate four.");
  const second = send("--corrects", alert, "--wait", "Gate two.");
  await button("Send").click();
  await question().getByText("Gate two").waitFor();
  send("--corrects", second, "--wait", "Gate three.");
  // The refusal comes before the form has its menus again.
  await page.route("**/console/groups*", (route) => complaint().then(() => route.continue()), { times: 1 });
  const refilled = page.waitForResponse("**/console/people?*");
  await answer("Yes, use mine");
  await refilled;
  assert.equal(copies("Gate four."), 0);
  await form().locator("[role=alert]", { hasText: /./ }).waitFor({ state: "detached" });
  return (await complaint()) === "";
});

openBug("cancelled-warning-stays", async () => {
  const alert = send("--to", "ada", "--at", "2h", "Bins on Monday.");
  await press("Bins on Monday", "Edit");
  await see("Goes to 1 person");
  await lastPreview();
  org("cancel", alert);
  await message().fill("Bins on Tuesday.");
  await see("Your draft is now a new alert");
  await message().clear();
  await lastPreview();
  await write("Everyone", "The water is off.");
  await page.getByRole("radio", { name: "Now" }).check();
  await button("Send").click();
  return (await question().innerText()).includes("That alert was cancelled");
});

openBug("cut-off-person-blocks-edit", async () => {
  send("--to", "ada", "--to", "chen", "--at", "2h", "Keys on Monday.");
  org("cut-off", "chen");
  await press("Keys on Monday", "Edit");
  await message().fill("Keys on Tuesday.");
  await page.locator("[name=to][value=mix]").check();
  await page.locator("#mix-find").fill("bashir");
  await page.locator("#mix-match option:checked", { hasText: "bashir" }).waitFor({ state: "attached" });
  await button("Include").click();
  await lastPreview();
  await button("Save changes").click();
  const said = await complaint();
  return /chen/i.test(said) && copies("Keys on Tuesday.") === 0;
});

openBug("opted-out-called-unenrolled", async () => {
  org("add", "ada", "--group", "south");
  org("add", "bashir", "--group", "south");
  org("opt-out", "bashir");
  await go("Sent");
  await write("A group", "The yard is shut.");
  await page.locator("#send-group").selectOption("south");
  await see("Goes to 1 person");
  return (await page.locator("#screen-send").innerText()).includes("1 person not yet enrolled");
});
