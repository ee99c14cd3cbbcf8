// Names change, flats change hands, and a colleague works on the list while a form is open.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  chooseList,
  demo,
  go,
  inspect,
  logIn,
  org,
  page,
  paste,
  printSlips,
  see,
  step,
} from "./session.js";

const TENANTS = Array.from(
  { length: 1100 },
  (_, n) => `T${n},Ana${n} Ruiz,,${n < 3 ? "East" : "West"}\n`,
).join("");
const LIST = `ID,Name,Hearing,Tags
4B,Maria Garcia,3 March,Arrears
5A,Sam Okafor,9 May,
ada,,1 June,
bashir,,1 June,
chen,,1 June,
${TENANTS}`;

/** @param {string} search @returns {import("../web/api.js").Listed[]} */
const found = (search, /** @type {string[]} */ ...more) =>
  org("people", "--json", "--search", search, ...more)
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
const invited = () => found("").filter((it) => it.has_invitation).length;
const search = page.getByLabel("Search", { exact: true });

step("a search finds words in any order, and says how many there really are", async () => {
  await logIn();
  await chooseList(LIST);
  await page.getByRole("radio", { name: "Keep as people" }).check();
  await button("Import").click();
  await see("1,105 people");
  await search.fill("Ruiz Ana");
  await see("Showing 50 of 1,100 found");
  await inspect("search");
  await search.fill("garcia, maria");
  await see("1 found");
  await search.fill("");
});

step("printing follows the filter, and invites only those who are printed", async () => {
  await page.locator("#people-enrolled").selectOption("Enrolled");
  await button("Print invitations").click();
  await see("Everyone shown has enrolled");
  await page.locator("#people-enrolled").selectOption("Not invited yet");
  await page.locator("#people-group").selectOption("West");
  await button("Print invitations").click();
  await see("Numbers 1 to 120 of the 1,097");
  await button("Next batch").click();
  await see("Numbers 121 to 240");
  await inspect("unprinted");
  await button("Close").click();
  assert.equal(invited(), 0);
  await page.locator("#people-group").selectOption("East");
  await button("Print invitations").click();
  await printSlips();
  await page.getByAltText("QR code for Ana2 Ruiz").waitFor();
  assert.equal(invited(), 3);
  await button("Close").click();
  await page.locator("#people-enrolled").selectOption("Everyone");
  await page.locator("#people-group").selectOption("All groups");
});

step("a form that was left open keeps a colleague's edit, and brings nobody back", async () => {
  await button("Edit: Sam Okafor").click();
  await page.getByLabel("Groups, with").fill("Stewards");
  org("add", "5A", "--field", "Hearing=10 May");
  await button("Save").click();
  await see("someone changed this person");
  await inspect("stale");
  await button("Save").click();
  await see(/Saved .Sam/);
  const { fields, groups } = found("Okafor")[0].person;
  assert.deepEqual([fields.Hearing, groups], ["10 May", ["Stewards"]]);
  await button("Edit: Sam Okafor").click();
  await button("Save").waitFor();
  org("remove", "5A");
  await button("Save").click();
  await see("is no longer on the list");
  assert.deepEqual(found("Okafor"), []);
  org("add", "5A", "--name", "Next Tenant");
  await button("Remove").click();
  await answer("Remove");
  await see("no longer on the roster");
  assert.equal(found("Next Tenant").length, 1);
  await button("Cancel").click();
});

step("a name typed in Edit is a question, and someone new gets nothing of the last tenant's", async () => {
  await paste(demo.join("garcia", org("invite", "4B")));
  await see("Enrolled 1 person");
  await button("Close").click();
  org("send", "--to", "4B", "--at", "1h", "Your hearing is today.");
  await button("Send: Maria Garcia").click();
  await page.getByLabel("Message").fill("A draft for Garcia.");
  await go("People");
  await button("Edit: Maria Garcia").click();
  await page.getByLabel("Name", { exact: true }).fill("Maria Lopez");
  await page.getByLabel("Groups, with").fill("Arrears, Welcome");
  await button("Save").click();
  await see(/Maria Garcia. is now .Maria Lopez/);
  await inspect("renamed");
  await answer("Someone new");
  await see(/have been cleared: .Arrears., .Hearing/);
  await button("Save").click();
  await see(/Saved .Maria Lopez/);
  const [{ person, standing }] = found("Lopez");
  assert.deepEqual([person.fields, person.groups, standing], [{}, ["Welcome"], "not_invited"]);
  org("accept", demo.join("lopez", org("invite", "4B")));
  await go("Sent");
  await card("Your hearing is today").getByText("someone who has left").waitFor();
  await go("Send");
  await see("The person whom you chose is no longer on the roster");
});

step("an import takes one answer for many, and removes only those who were confirmed", async () => {
  const next = LIST.replace("Garcia", "Lopez")
    .replace(/(5A|T\d|T1[0-2]),.*\n/g, "")
    .replaceAll("Ruiz", "Ruiz Vega");
  await chooseList(next);
  const answerAll = async () => {
    const all = page.getByRole("group", { name: "All that you do not decide below, and the 887" });
    await all.getByRole("radio", { name: "The same person" }).check();
  };
  await answerAll();
  await page.getByLabel("Remove the 14 people").check();
  await see("Will be cut off: 3 people");
  await page.getByText("Will be cut off").scrollIntoViewIfNeeded();
  await inspect("cut-off");
  await button("Import").click();
  await see("Remove 14 people?");
  org("add", "late", "--name", "Late Comer");
  await answer("Import and remove");
  await see("The list was changed while this was open");
  assert.equal(found("").length, 1106);
  await answerAll();
  await page.getByLabel("Remove the 15 people").check();
  await button("Import").click();
  await answer("Import and remove");
  await see("15 removed");
});
