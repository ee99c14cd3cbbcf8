// A list is imported again, and each phone still gets only what is meant for its owner.

import assert from "node:assert/strict";
import {
  answer,
  button,
  chooseList,
  demo,
  go,
  inspect,
  logIn,
  org,
  page,
  reaches,
  see,
  step,
} from "./session.js";

const HEADINGS = "Member number,Resident,Block,Quiet,Hearing";
const NAMED = "Member number,First name,Last name,Group,Flat\n501,Ann,Lee,North,1A\n502,Bob,Ray,North,1B\n";
const phones = ["ruth", "ray", "olga"];
let sent = 0;

/** @param {string} phone @param {string} id */
const enrol = (phone, id) => org("accept", demo.join(phone, org("invite", id)));
/** @param {string} heading @param {string} role */
const assign = (heading, role) =>
  page.locator(`#import-columns select[title="${heading}"]`).selectOption(role);

async function finish(confirmation = "") {
  await button("Import").click();
  if (confirmation) await answer(confirmation);
  await page.locator("#import").waitFor({ state: "hidden" });
}

/** Those of these phones that show the alert, once they have read all that is saved.
 * @param {string[]} among @param {string} text @param {string[]} to */
function shownOn(among, text, ...to) {
  const mark = `(alert ${++sent})`;
  org("send", ...to, "--wait", `${text} ${mark}`);
  return among.filter((phone) => {
    demo.lantern("member", "run", "--once", "--dir", phone);
    return demo.lantern("member", "inbox", "--dir", phone).includes(mark);
  });
}

/** @param {RegExp} question @param {string} name */
const choose = (question, name) =>
  page.getByRole("group", { name: question }).getByRole("radio", { name }).check();

step("the roles that she chose hold at the next import", async () => {
  await logIn();
  await chooseList(`${HEADINGS}\nR1,Ruth Old,Elm,no,\nR2,Ray Stay,Elm,no,\nR3,Olga Out,Oak,no,\n`);
  await assign("Resident", "name");
  await assign("Block", "groups");
  await assign("Quiet", "opt_out");
  await finish();
  for (const [index, phone] of phones.entries()) enrol(phone, `R${index + 1}`);
  assert.deepEqual(shownOn(phones, "Elm meets", "--group", "Elm"), ["ruth", "ray"]);

  await chooseList(`${HEADINGS}\nR1,Noah New,Oak,no,5 May\nR2,Ray Stay,Oak,no,\nR3,Olga Out,Oak,yes,\n`);
  await see(/was .Ruth Old., and is now .Noah New/);
  await page.getByRole("radio", { name: "Someone new" }).check();
  await finish("Import and cut off");
  assert.deepEqual(shownOn(phones, "Oak meets", "--group", "Oak"), ["ray"]);
});

step("an opt-out holds when a file brings back her earlier id", async () => {
  org("add", "R3", "--new-id", "R30");
  await chooseList(`${HEADINGS}\nR3,Olga Out,Oak,no,\n`);
  await see("Opted out, and neither invited nor sent to: 1 person");
  await finish();
  assert.throws(() => org("invite", "R3"), /opted out/);
  assert.deepEqual(shownOn(phones, "All meet", "--all"), ["ray"]);
});

step("a note that begins with a number is a question, and so is a member below it", async () => {
  await chooseList(
    `${NAMED},,,,\nNotes:,,,,\n2027,Rents go up in April,,,\n,,,,\n504,Siti,binti Ali,North,1D\n`,
  );
  await see("“2027, Rents go up in April” is under “Notes:”");
  assert.ok(await button("Import").isDisabled());
  await inspect("doubtful-row");
  await choose(/Rents go up/, "Skip: not members");
  await choose(/Siti/, "Keep as people");
  await finish();
  assert.doesNotMatch(org("people"), /Rents go up/);
  enrol("siti", "504");
  assert.deepEqual(shownOn(["siti"], "North meets", "--group", "North"), ["siti"]);
});

step("an unknown status is asked about once for each value", async () => {
  const list = (/** @type {string} */ rows) => `Member number,Name,Status,Case status\n${rows}`;
  await chooseList(list("601,Ife Ade,blocklisted,Open\n602,Jun Sato,Lapsed,Closed\n603,Kim Oh,enabled,\n"));
  await see(/What does “.blocklisted.” mean under “.Status.”, in row 2/);
  await inspect("unknown-status");
  await choose(/blocklisted/, "Has opted out");
  await page.getByLabel(/Case status.” is only a detail/).check();
  await page.getByRole("group", { name: /Closed/ }).waitFor({ state: "hidden" });
  assert.ok(await button("Import").isDisabled());
  await choose(/Lapsed/, "Gets alerts");
  await finish();
  await chooseList(list("604,Lea Roy,Blocklisted,Open\n605,Max Ek,Lapsed,Won\n"));
  await see("Opted out, and neither invited nor sent to: 1 person");
  await finish();
  for (const id of ["601", "604"]) assert.throws(() => org("invite", id), /opted out/);
  for (const id of ["602", "603", "605"]) org("invite", id);
});

step("a rounded code waits for her word, and then replaces nothing", async () => {
  org("add", "602", "--field", "Ballot=447700912345");
  await chooseList("Member number,Name,Ballot\n602,Jun Sato,4.47701E+11\n");
  await see("a spreadsheet has rounded");
  assert.ok(await button("Import").isDisabled());
  await page.getByLabel("Skip rounded numbers").check();
  await finish();
  assert.match(org("people", "--json", "--search", "Jun Sato"), /447700912345/);
});

step("a bad row that opts someone out is skipped only by itself", async () => {
  await chooseList("Member number,Name,Status\n602,Jun Sato,active\n,Kim Oh,unsubscribed\n");
  await page.getByLabel("Skip bad rows").check();
  await see("row 3 may opt someone out");
  assert.ok(await button("Import").isDisabled());
  await page.getByLabel("Skip row 3, and lose its opt-out").check();
  await finish();
});

step("a heading that comes twice waits for her choice", async () => {
  await chooseList("Member number,Subscribed,Subscribed\n504,yes,yes\n");
  await see("has the heading of an earlier column");
  await assign("Subscribed (C)", "opt_out");
  await finish();
  assert.deepEqual(shownOn(["siti"], "North meets again", "--group", "North"), ["siti"]);
});

step("the form has one id, one name and one list of groups", async () => {
  enrol("ann", "501");
  demo.run("ann");
  await go("People");
  await button("Edit: Ann Lee").click();
  const box = (/** @type {string} */ field) => page.locator(`#person-fields textarea[title="${field}"]`);
  await box("Last name").fill("Newby");
  assert.equal((await box("Group").count()) + (await box("Member number").count()), 0);
  await page.getByLabel("Groups, with").fill("South");
  // No list has given this group, so it may be a private label.
  await page.locator("#person-new-field").fill("Group");
  await page.locator("#person-add-field").click();
  await box("Group").fill("South");
  await button("Save").click();
  await answer("The same person");
  await button("Edit: Ann Newby").waitFor();
  org(
    "send",
    "--to",
    "501",
    "--merge",
    "{{name}} is {{First name}} {{Last name}}, {{Member number}}, {{Group}}.",
  );
  await reaches("ann", "Ann Newby is Ann Newby, 501, South.");
});

step("a choice for one column leaves the order of a name's parts", async () => {
  await chooseList("Member number,Last name,First name,Shoe\n502,Ray,Bob,9\n");
  await assign("Shoe", "skip");
  await finish();
  assert.match(org("people"), /Bob Ray/);
});

step("a middle name goes before a last name that the file has first", async () => {
  await chooseList("Member number,Last name,First name,Middle\n505,Fox,Eve,J\n");
  await assign("Middle", "name");
  await finish();
  assert.match(org("people"), /Eve J Fox/);
});

step("so are parts that she names one by one, in answer to a question", async () => {
  await chooseList("Member number,Last name,First name,Hat\n502,RAY,B,7\n");
  for (const part of ["Last name", "First name"]) await assign(part, "skip");
  await finish();
  await chooseList("Member number,Last name,First name,Glove\n506,Kim,Joe,8\n");
  await see("“First name” was left out");
  await assign("Last name", "name");
  await page.getByText("“Last name” was left out").waitFor({ state: "hidden" });
  await assign("First name", "name");
  await finish();
  assert.match(org("people"), /Joe Kim/);
});

step("a choice for another column does not answer which has the ids", async () => {
  await chooseList("Ref,Name,Email,SMS opt out\n504,Siti binti Ali,siti@example.org,yes\n");
  await see(/What does “.yes.” mean/);
  await assign("SMS opt out", "opt_out");
  await see("whose id is under “Ref”");
  assert.ok(await button("Import").isDisabled());
  assert.equal(await page.locator('#import-columns select[title="Email"]').inputValue(), "undecided");
  await assign("Ref", "id");
  await finish("Import and cut off");
  assert.deepEqual(shownOn(["siti", "ray"], "All meet again", "--all"), ["ray"]);
});

step("a print that failed withdraws the others' codes, if one was answered", async () => {
  for (const id of ["P1", "P2"]) org("add", id, "--name", `Printed ${id}`);
  await page.evaluate("window.print = () => {}");
  await page.getByLabel("Search").fill("Printed");
  await see("2 found");
  await button("Print invitations").click();
  await button("Print").click();
  await see("Did the slips print?");
  enrol("p1", "P1");
  await answer("Not printed");
  await see("Not withdrawn: 1 person");
  assert.equal(JSON.parse(org("people", "--json", "--search", "P2")).has_invitation, false);
  assert.deepEqual(shownOn(["p1"], "Still enrolled", "--to", "P1"), ["p1"]);
});

step("her answer to a question does not hide what a colleague changed meanwhile", async () => {
  const list = (/** @type {string} */ name) =>
    `Member number,Name,Groups\n701,Uma Roy,Committee\n702,${name},Committee\n`;
  await page.reload();
  await chooseList(list("Mia Novak"));
  await finish();
  enrol("uma", "701");
  enrol("mia", "702");
  await chooseList(list("Mia Novak-Lee"));
  const same = page.getByRole("radio", { name: "The same person" });
  await same.waitFor();
  org("add", "701", "--leave", "Committee");
  await same.click();
  await see("The list was changed while this was open");
  await see("Not in the last preview: 1");
  assert.ok(await button("Import").isDisabled());
  assert.deepEqual(shownOn(["uma", "mia"], "The committee meets", "--group", "Committee"), ["mia"]);
});
