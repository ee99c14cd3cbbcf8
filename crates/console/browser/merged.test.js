// Phones show the merged text that the organizer chose, whatever becomes of the roster meanwhile.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  chooseList,
  demo,
  go,
  inbox,
  inspect,
  org,
  page,
  question,
  reaches,
  scene,
  see,
  write,
} from "./session.js";

/** @param {string} id @param {string} name @param {string} field */
function enrol(id, name, field) {
  org("add", id, "--name", name, "--field", field);
  org("accept", demo.join(id, org("invite", id)));
  demo.run(id);
}

/** @param {string} id @param {string} text @param {string[]} options @returns {string} */
const schedule = (id, text, ...options) =>
  JSON.parse(org("send", "--json", "--to", id, "--merge", "--at", "2h", ...options, text)).alert;
/** @param {string} alert */
const hurry = (alert) => org("edit", alert, "--at", "1s");

async function finishImport() {
  await button("Import").click();
  await page.locator("#import").waitFor({ state: "hidden" });
}

scene("a ballot keeps its code when the next ballot's codes are imported", async () => {
  enrol("A1", "Ana Ruiz", "Ballot=RENT-1");
  const alert = schedule("A1", "Rent strike: {{Ballot}}");
  await chooseList("ID,Name,Ballot\nA1,Ana Ruiz,BOARD-1\n");
  await see("still to go to them");
  assert.ok(await button("Import").isDisabled());
  await page.getByRole("radio", { name: "Send it with the old details" }).check();
  await inspect("import-merged");
  await finishImport();
  hurry(alert);
  await reaches("A1", "Rent strike: RENT-1");
});

scene("a column that is renamed in the spreadsheet is asked about, and its new room goes out", async () => {
  enrol("B1", "Bo Li", "Room=11");
  const alert = schedule("B1", "Go to room {{Room}}");
  await chooseList("ID,Name,Room number\nB1,Bo Li,21\n");
  await see("This file has a new column");
  assert.ok(await button("Import").isDisabled());
  await page.getByRole("radio", { name: "It is renamed" }).check();
  await page.getByRole("radio", { name: "Send it with the new details" }).check();
  await finishImport();
  hurry(alert);
  await reaches("B1", "Go to room 21");
});

scene("a form that blanks a merged detail asks first, and the alert still goes", async () => {
  enrol("C1", "Cy Doe", "Court=Room 4");
  const alert = schedule("C1", "Your hearing is in {{Court}}");
  await go("People");
  await button("Edit: Cy Doe").click();
  await page.locator("#person").getByLabel("Court").fill("");
  await button("Save").click();
  await question().getByRole("radio", { name: "Send it with the old details" }).check();
  await answer("Continue");
  await page.locator("#person").waitFor({ state: "hidden" });
  hurry(alert);
  await reaches("C1", "Your hearing is in Room 4");
});

scene("a text that changes while she is asked to confirm it is not sent", async () => {
  enrol("D1", "Di Wu", "Flat=4");
  await write("Everyone", "The key is with {{id}}.");
  await see("The key is with");
  await page.getByRole("button", { name: /^Send/ }).click();
  await question().waitFor();
  const [{ uid, person }] = await demo.api("lookups", ["D1"]);
  await demo.api("people", [{ ...person, uid, id: "D2" }]);
  await answer("Yes, send");
  await see("has changed since the preview");
  org("send", "--to", "D2", "--wait", "A later alert.");
  await reaches("D1", "A later alert.");
  assert.doesNotMatch(inbox("D1"), /The key is with/);
});

scene("an edit that clears the expiry leaves the alert with none", async () => {
  enrol("E1", "Ed Fox", "Flat=5");
  const alert = schedule("E1", "No water in {{Flat}}", "--expires", "3h");
  await go("Sent");
  await card("No water").getByRole("button", { name: /^Edit/ }).click();
  await page.locator("#clear-expiry").click();
  const saved = page.waitForResponse((it) => it.request().method() === "PUT");
  await page.getByRole("button", { name: /^Save/ }).click();
  await saved;
  assert.equal(JSON.parse(org("sent", alert, "--json")).expires_ms, null);
});
