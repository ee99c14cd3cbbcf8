// An import does only what its preview showed, and the preview shows all of it.

import assert from "node:assert/strict";
import {
  answer,
  button,
  chooseList,
  demo,
  go,
  inbox,
  inspect,
  org,
  page,
  question,
  reaches,
  reachesOnly,
  scene,
  see,
} from "./session.js";

const HEADINGS = "Member number,Name,Group,Phone\n";
const dialog = page.locator("#import");

/** Her phone is named by her id. @param {string} id */
function enrol(id) {
  org("accept", demo.join(id, org("invite", id)));
  demo.run(id);
}

/** For a phone that was cut off. It enrols for someone else, so that a later alert shows how far it has read.
 * @param {string} phone @param {string} text */
async function assertLacks(phone, text) {
  const [guest, mark] = [`guest of ${phone}`, `Read past ${text.toUpperCase()}`];
  org("accept", demo.join(phone, org("invite", guest)));
  org("send", "--to", guest, mark);
  await reaches(phone, mark);
  assert.ok(!inbox(phone).includes(text));
  org("remove", guest);
}

/** @param {string} confirmation */
async function finish(confirmation = "") {
  await button("Import").click();
  if (confirmation) await answer(confirmation);
  await dialog.waitFor({ state: "hidden" });
}

/** @param {string} rows */
async function imported(rows) {
  await chooseList(HEADINGS + rows);
  await finish();
}

/** @param {string} title */
const list = (title) => page.getByRole("group", { name: title });

/** @param {number} count @param {(number: number) => string} row */
const many = (count, row) => Array.from({ length: count }, (_, at) => `${row(at)}\n`).join("");

/** Sends it now. @param {string} alert */
const hurry = (alert) => org("edit", alert, "--at", "1s");

/** @param {string} text @param {string[]} to */
const schedule = (text, ...to) => JSON.parse(org("send", "--json", "--yes", "--at", "2h", ...to, text)).alert;

scene("someone whom a colleague has removed since the preview does not come back unseen", async () => {
  const rows = "A1,Ana Ruiz,Elm,555\nA2,Kim Gone,Elm,556\n";
  await imported(rows);
  for (const id of ["A1", "A2"]) enrol(id);
  const newcomers = many(230, (at) => `A1${at},Newcomer ${"abc"[at % 3].toUpperCase()},Oak,557`);
  await chooseList(HEADINGS + newcomers + rows);
  await see("230 new");
  org("remove", "A2");
  await button("Import").click();
  await see("nothing was imported");
  assert.match(await list("Not in the last preview: 1").innerText(), /Kim Gone.*will be added/);
  assert.doesNotMatch(org("people"), /Kim Gone|Newcomer/);
  await inspect("import-changed");
  await button("Cancel").click();
  org("send", "--group", "Elm", "Elm meets.");
  await reachesOnly("Elm meets.", ["A1"], []);
  await assertLacks("A2", "Elm meets.");
});

scene("a change past the 200th person can be seen, whatever its kind", async () => {
  const rows = (/** @type {string} */ group, /** @type {string} */ name = "Bo Li") =>
    many(210, (at) => `B${at},${name},${group},555`);
  await chooseList(HEADINGS + rows("Ash"));
  await button("Show more of the other 10").click();
  await list("New people: 210").getByText("B209").waitFor();
  await finish();
  for (const id of ["B208", "B209"]) enrol(id);

  await chooseList(HEADINGS + rows("Yew").replace("B209,Bo Li,Yew", "B209,Bo Li,Fir"));
  await button("Show more of the other 10").click();
  await list("People who change: 210")
    .getByRole("row", { name: /B209.*Ash.*Fir/ })
    .waitFor();
  await inspect("import-paged");
  await finish();
  org("send", "--group", "Fir", "Fir meets.");
  await reachesOnly("Fir meets.", ["B209"], ["B208"]);

  await chooseList(HEADINGS + rows("Yew", "Bo Lee"));
  await page.locator("#import-renamed").getByRole("button", { name: "Show more" }).click();
  await list(`B209\u2069 was`).getByRole("radio", { name: "Someone new" }).check();
  await list("All that you do not decide").getByRole("radio", { name: "The same person" }).check();
  await finish("Import and cut off");
  org("send", "--group", "Yew", "Yew meets.");
  await reachesOnly("Yew meets.", ["B208"], []);
  await assertLacks("B209", "Yew meets.");
});

scene("so can everyone whom it removes, when she is asked", async () => {
  await imported(`${many(205, (at) => `C${at},Cy Dale,Box,555`)}C999,Last Stays,Box,555\n`);
  for (const id of ["C204", "C999"]) enrol(id);
  await chooseList(`${HEADINGS}C999,Last Stays,Box,555\n`);
  await page.getByLabel("no longer in the file", { exact: false }).and(page.getByRole("checkbox")).check();
  await button("Import").click();
  await question().getByRole("button", { name: "Show more" }).click();
  await list("Will be removed").getByText("C204").waitFor();
  await answer("Import and remove");
  await dialog.waitFor({ state: "hidden" });
  org("send", "--group", "Box", "Box meets.");
  await reachesOnly("Box meets.", ["C999"], []);
  await assertLacks("C204", "Box meets.");
});

scene("rows below a gap that are unlike the members are a question", async () => {
  const members = many(4, (at) => `M-0${at},Member ${"ABCD"[at]},North,07700 90012${at}`);
  const notes = [
    "Emergency numbers,,,\n999,Fire Brigade,,\n111,NHS Direct,,\n",
    "05/01/2027,Maria Vega,Added Tom,\n06/01/2027,Bo Li,Removed Kim,\n",
  ];
  for (const note of notes) {
    await chooseList(`${HEADINGS}${members},,,\n${note}\nM-04,Late Comer,North,07700 900129\n`);
    await see("Are these members?");
    assert.ok(await button("Import").isDisabled());
    assert.match(await list("Rows that are not read as people").innerText(), /“(111|06.01.2027),/);
    // Once she is on the roster, she is no question.
    const late = page.getByRole("group", { name: /Late Comer/ });
    if (note === notes[0]) await late.getByRole("radio", { name: "Keep as people" }).check();
    else assert.equal(await late.count(), 0);
    await page.getByRole("radio", { name: "Skip: not members" }).first().check();
    await finish();
  }
  assert.doesNotMatch(org("people"), /Fire Brigade|NHS|Maria Vega|2027/);
  for (const id of ["M-00", "M-04"]) enrol(id);
  org("add", "M-00", "--leave", "North");
  org("send", "--group", "North", "North meets.");
  await reachesOnly("North meets.", ["M-04"], ["M-00"]);
});

scene("an import asks whether a group that a scheduled alert leaves out is renamed", async () => {
  await imported("D1,Di Wu,Landlords,555\nD2,Ed Fox,Landlords,555\nD3,Flo Gray,Tenants,555\n");
  for (const id of ["D1", "D2", "D3"]) enrol(id);
  const alert = schedule("Strike on Monday.", "--all", "--except-group", "Landlords");
  await chooseList(`${HEADINGS}D1,Di Wu,Owners,555\n`);
  await see("Strike on Monday.");
  assert.ok(await button("Import").isDisabled());
  await page.getByRole("radio", { name: "It is renamed, for the other 1 too" }).check();
  assert.equal(await page.getByLabel("New name").inputValue(), "Owners");
  await list("Not in the file, and changed too")
    .getByRole("row", { name: /Ed Fox.*Owners/ })
    .waitFor();
  await inspect("import-renaming");
  // A slip in the new name must not let her in.
  await page.getByLabel("New name").fill("Ownrs");
  await see("without the new name");
  assert.ok(await button("Import").isDisabled());
  await page.getByLabel("New name").fill("Owners");
  await page.getByText("without the new name").waitFor({ state: "detached" });
  await finish();
  hurry(alert);
  await reachesOnly("Strike on Monday.", ["D3"], ["D1", "D2"]);
});

scene("so does the form for one person", async () => {
  /** @param {string} name @param {string} group @param {string} choice @param {string} [effect] */
  const move = async (name, group, choice, effect) => {
    await go("People");
    await page.getByLabel("Search").fill(name);
    await button(`Edit: ${name}`).click();
    await page.getByLabel("Groups, with").fill(group);
    await button("Save").click();
    await answer("Continue");
    await see("Choose an answer");
    await question().getByRole("radio", { name: choice }).check();
    if (effect) await see(effect);
    await inspect("person-renaming");
    await answer("Continue");
    await page.locator("#person").waitFor({ state: "hidden" });
  };
  for (const [id, name] of [
    ["E1", "Gus Ek"],
    ["E2", "Hal Ng"],
    ["E3", "Ida Jon"],
  ]) {
    org("add", id, "--name", name, "--group", "Stewards");
    enrol(id);
  }
  const alert = schedule("Surprise party.", "--all", "--except-group", "Stewards");
  await move("Gus Ek", "Retired", "They have left it");
  org("add", "E4", "--name", "Jo Kim", "--group", "Wardens");
  await move("Hal Ng", "Wardens", "It is renamed", "the two become one");
  hurry(alert);
  await reachesOnly("Surprise party.", ["E1"], ["E2", "E3"]);
});
