// The list of people, while it stays open.

import assert from "node:assert/strict";
import { answer, button, chooseList, compared, demo, go, logIn, org, page, see, step } from "./session.js";

const rows = page.locator("#people-rows tr");
/** @param {string} name */
const row = (name) => rows.filter({ has: button(`Edit: ${name}`) });

step("cancelling an edit keeps the rows that Show more brought", async () => {
  await logIn();
  await chooseList(`ID,Name\n${Array.from({ length: 60 }, (_, n) => `M${n},Tenant M${n}\n`).join("")}`);
  await button("Import").click();
  await page.locator("#people-more").click();
  await button("Edit: Tenant M59").click();
  await see("Edit a person");
  org("add", "M0", "--group", "Wardens");
  await page.keyboard.press("Escape");
  await row("Tenant M0").getByText("Wardens").waitFor();
  assert.equal(await row("Tenant M59").count(), 1);
});

step("the open list shows who joins, and a press on People shows every other change", async () => {
  org("accept", demo.join("joiner", org("invite", "M1")));
  await row("Tenant M1").getByText("Enrolled").waitFor();
  await see("4 enrolled");
  org("add", "M2", "--group", "Wardens");
  await go("People");
  await row("Tenant M2").getByText("Wardens").waitFor();
});

step("large text breaks no tab in mid-word", async () => {
  await page.setViewportSize({ width: 320, height: 760 });
  const lines = await page.evaluate(`{
    document.documentElement.style.fontSize = "200%";
    const counts = [...document.querySelectorAll("nav a")].map((tab) => {
      const range = new Range();
      range.selectNodeContents(tab);
      return range.getClientRects().length;
    });
    document.documentElement.style.fontSize = "";
    Math.max(...counts);
  }`);
  assert.equal(lines, 1);
  await page.setViewportSize({ width: 1180, height: 760 });
});

step("a conflict after Someone new does not say that a blank box has the colleague's value", async () => {
  await button("Edit: Tenant M2").click();
  await page.locator("#person").getByLabel("Name", { exact: true }).fill("Noah New");
  await button("Save").click();
  await see("Who is that?");
  org("add", "M2", "--field", "Hearing=May");
  await answer("Someone new");
  await see("Not saved yet");
  await button("Save").click();
  assert.deepEqual(await compared("Hearing", page.locator("#person")), ["(blank)", "May", "(blank)"]);
});
