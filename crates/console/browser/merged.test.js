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
  lastPreview,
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
  await finishImport();
  await see("keeps the details that you confirmed");
  await inspect("import-merged");
  hurry(alert);
  await reaches("A1", "Rent strike: RENT-1");
});

scene("a correction has the codes that she confirmed, unless she asks for today's", async () => {
  enrol("B1", "Bo Li", "Room=11");
  org("send", "--to", "B1", "--merge", "--wait", "Go to room {{Room}}");
  org("add", "B1", "--field", "Room=21");
  await go("Sent");
  await card("Go to room")
    .getByRole("button", { name: /^Correct/ })
    .click();
  await page.locator("#text").fill("Come to room {{Room}}");
  await see("Come to room 11");
  await see("have since changed for 1 person");
  await page.getByLabel("today's details").check();
  await see("Come to room 21");
  await inspect("send-new-values");
  await button("Send").click();
  await reaches("B1", "Come to room 21");
});

scene("a newcomer is held until she is released", async () => {
  enrol("F1", "Flo Ray", "Pin=1");
  org("add", "F1", "--group", "Pins");
  const alert = JSON.parse(
    org("send", "--json", "--group", "Pins", "--merge", "--at", "2h", "Pin {{Pin}}"),
  ).alert;
  enrol("F2", "Fay Orr", "Pin=2");
  org("add", "F2", "--group", "Pins");
  hurry(alert);
  await reaches("F1", "Pin 1");
  await go("Sent");
  // Each piece of news draws its card anew, which can swallow a click.
  await card("Pin {{Pin}}").getByText("Saved for 1 of").waitFor();
  const release = card("Pin {{Pin}}").getByRole("button", { name: /^Release/ });
  await release.click();
  await question().getByText('"2" on the roster').waitFor();
  org("add", "F2", "--field", "Pin=9");
  await answer("Yes, release");
  await see("nobody was released");
  org("add", "F2", "--field", "Pin=3");
  await card("Pin {{Pin}}").getByText('"3" on the roster').waitFor();
  await release.click();
  await question().getByText('"3" on the roster').waitFor();
  await answer("Yes, release");
  await reaches("F2", "Pin 3");
});

scene("a form that blanks a merged detail says that the alert keeps it", async () => {
  enrol("C1", "Cy Doe", "Court=Room 4");
  const alert = schedule("C1", "Your hearing is in {{Court}}");
  await go("People");
  await button("Edit: Cy Doe").click();
  await page.locator("#person").getByLabel("Court").fill("");
  await button("Save").click();
  await see("keeps the details that you confirmed");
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

scene("a press on Send counts although the preview moves the button, unless she slides off it", async () => {
  await write("Everyone", "Pressed.");
  await see("Goes to");
  await lastPreview();
  await page.evaluate("self.sends = 0; addEventListener('submit', () => sends++, true)");
  await button("Send").hover();
  await page.mouse.down();
  await page.mouse.move(5, 5, { steps: 3 });
  await page.mouse.up();
  assert.equal(await page.evaluate("sends"), 0);
  await button("Send").hover();
  await page.mouse.down();
  await page.evaluate("document.querySelector('#samples').style.height = '100px'");
  await page.mouse.up();
  await question().waitFor();
});
