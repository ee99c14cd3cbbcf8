// Invitations for a mail merge.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { answer, button, demo, go, inspect, logIn, org, page, reaches, see, step } from "./session.js";

const dialog = page.locator("#mail-merge");
const UNZIP =
  "import sys, zipfile; print(zipfile.ZipFile(sys.argv[1]).read('xl/worksheets/sheet1.xml').decode())";

/** The rows of the workbook that `press` brings. Every cell must be text. @param {() => Promise<unknown>} press */
async function exported(press = () => button("Invite and export").click()) {
  const [file] = await Promise.all([page.waitForEvent("download"), press()]);
  assert.match(file.suggestedFilename(), /invitations\.xlsx$/);
  const sheet = execFileSync("python3", ["-c", UNZIP, await file.path()], { encoding: "utf8" });
  assert.equal(sheet.split("<c ").length, sheet.split('t="inlineStr"').length);
  await see("Saved among your downloads");
  const cells = (/** @type {string} */ row) => [...row.matchAll(/<t[^>]*>([^<]*)<\/t>/g)].map((it) => it[1]);
  return sheet.split("<row ").slice(1).map(cells);
}

/** @type {string[][]} */
let rows = [];

step("she is warned, picks columns, and gets a link for each who can be invited", async () => {
  org(
    "add",
    "M1",
    "--name",
    "=1+1",
    "--field",
    "Phone=+44 7700",
    "--field",
    "Arrears=900",
    "--group",
    "Quay",
  );
  org("add", "M2", "--name", "Bea", "--field", "Phone=020 1", "--group", "Quay");
  org("add", "M3", "--name", "Gone", "--group", "Quay");
  org("add", "M4", "--name", "Elsewhere");
  org("opt-out", "M3");
  await logIn();
  await go("People");
  await page.locator("#people-group").selectOption("Quay");
  await button("Export for a mail merge").click();
  await see("a link for the 2 people shown");
  await see("Whoever reads a link first can use it");
  await inspect("mail-merge");
  await dialog.getByLabel("name", { exact: true }).uncheck();
  await button("Invite and export").click();
  await see("Pick the columns");
  assert.doesNotMatch(org("people", "--group", "Quay"), /\tinvited/);
  await dialog.getByLabel("name", { exact: true }).check();
  await dialog.getByLabel("Phone").check();
  rows = await exported();
  assert.deepEqual(rows[0], ["name", "Phone", "Lantern invitation"]);
  assert.deepEqual(
    rows.slice(1).map((it) => it.slice(0, -1)),
    [
      ["=1+1", "+44 7700"],
      ["Bea", "020 1"],
    ],
  );
});

step("a member joins from her exported link, and gets an alert", async () => {
  org("accept", demo.join("mailed", rows[1][2]));
  demo.run("mailed");
  org("send", "--group", "Quay", "--yes", "The lift is mended.");
  await reaches("mailed", "The lift is mended.");
});

step("links that got out are replaced only once she has agreed", async () => {
  await dialog.getByLabel("Withdraw and replace").check();
  await button("Invite and export").click();
  await answer("Go back");
  assert.equal(org("invite", "M2"), rows[2][2]);
  await button("Invite and export").click();
  const renewed = await exported(() => answer("Withdraw"));
  assert.deepEqual(renewed.slice(1), [["Bea", "020 1", org("invite", "M2")]]);
  assert.notEqual(renewed[1][2], rows[2][2]);
});

step("closing it shows who is now invited, and a list of opt-outs has nobody to export", async () => {
  await dialog.getByRole("button", { name: "Close" }).click();
  await page.locator("#people-rows tr", { hasText: "Bea" }).getByText("Invited", { exact: true }).waitFor();
  await page.locator("#people-enrolled").selectOption("opted_out");
  await button("Export for a mail merge").click();
  await see("there is nobody to invite");
});
