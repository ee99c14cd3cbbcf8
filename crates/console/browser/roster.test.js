// People come and go, share phones and lose them; and the computer is restored from a backup.

import assert from "node:assert/strict";
import { mkdirSync, readdirSync } from "node:fs";
import { join } from "node:path";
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
  reaches,
  see,
  step,
  write,
} from "./session.js";

const LIST = `Member ID,Name,Hearing,Tags
H1,Imani Tollefsen,3 March,"""Strike, 2030"",North"
H2,Sam Tollefsen,9 February,north
H3,Grace Okafor,1 May,North
H4,Tom Baker,2 May,South
ada,,1 June,
bashir,,1 June,
chen,,1 June,
`;

/** @param {string} name */
const row = (name) => page.locator("#people-rows tr", { has: button(`Edit: ${name}`) });
/** @param {string} phone @param {string} id */
const reply = (phone, id) => demo.join(phone, org("invite", id));

/** @param {string} name @param {string} action */
async function doTo(name, action) {
  await go("People");
  await button(`Edit: ${name}`).click();
  await button(action).click();
}

step("two people on one phone are said to share it, and each gets her own text", async () => {
  await logIn();
  await chooseList(LIST);
  await button("Import").click();
  await see("7 people: 3 enrolled");
  await paste([reply("home", "H1"), reply("home", "H2"), reply("grace", "H3")].join(" "));
  await see("shares a phone with");
  await button("Close").click();
  await row("Imani Tollefsen")
    .getByText(/Shared with .Sam/)
    .waitFor();
  await write("A group", "Your hearing is on {{Hearing}}.");
  await page.locator("#send-group").selectOption("North");
  await button("Send").click();
  await card("Your hearing").getByText("Saved for 3 of 3").waitFor();
  demo.lantern("member", "run", "--once", "--dir", "home");
  await reaches("home", "on 3 March");
  await reaches("home", "on 9 February");
});

step("a group typed by hand is the same group, and one with a comma stays whole", async () => {
  await go("People");
  await button("Edit: Imani Tollefsen").click();
  const groups = page.getByLabel("Groups, with");
  await groups.waitFor();
  await groups.fill(`${await groups.inputValue()},  SOUTH `);
  await button("Save").click();
  await row("Imani Tollefsen").getByText("South", { exact: true }).waitFor();
  await row("Imani Tollefsen").getByText("Strike, 2030", { exact: true }).waitFor();
});

step("replacing a shared phone asks about the others on it", async () => {
  await paste(reply("imani", "H1"));
  await see(/still gets alerts for .Sam/);
  await inspect("shared");
  await answer("Cut it off");
  await see("Cut off 1 person");
  await button("Close").click();
  await row("Sam Tollefsen").getByText("Not invited").waitFor();
});

step("a phone is cut off, and someone opts out, and both stay on the list", async () => {
  await doTo("bashir", "Cut off the phone");
  await answer("Cut it off");
  await row("bashir").getByText("Not invited").waitFor();
  await doTo("chen", "Mark as opted out");
  await answer("Opt out");
  await see("7 people: 3 enrolled, 3 not yet, 1 opted out");
  await row("chen").getByRole("button").nth(1).waitFor({ state: "detached" });
  assert.equal(await row("chen").getByRole("button").count(), 1);
  await inspect("opted-out");
});

step("a member's leave code marks her as opted out", async () => {
  await paste(reply("tom", "H4"));
  await button("Close").click();
  await paste(`Please take me off. ${demo.lantern("member", "leave", "0", "--dir", "tom")}`);
  await see(/Marked as opted out, 1 person: .Tom Baker/);
  await button("Close").click();
  await doTo("Tom Baker", "Opt back in");
  await answer("Opt back in");
  await row("Tom Baker").getByText("Not invited").waitFor();
});

step("an import shows what changes, asks about a new tenant, and offers to remove the missing", async () => {
  const changed = LIST.replace("Grace Okafor", "Nina Berg").replace("3 March", "4 March");
  await chooseList(`${changed.replace(/H4.*\n/, "").replace("9 February", "#REF!")}\nUpdated in May,,,\n`);
  await see(/was .Grace Okafor., and is now .Nina Berg/);
  for (const text of ["3 March", "4 March", "Tom Baker", "“Updated in May” is a note", "#REF!"])
    await page.locator("#import-result").getByText(text).first().waitFor();
  assert.ok(await button("Import").isDisabled());
  await inspect("changes");
  await page.getByRole("radio", { name: "Someone new" }).check();
  await page.getByLabel("Remove the 1 person").check();
  await button("Import").click();
  await answer("Import and remove");
  await see("6 people: 2 enrolled, 3 not yet, 1 opted out");
  await row("Nina Berg").getByText("Not invited").waitFor();
});

step("backups are automatic once she names a folder", async () => {
  const folder = join(demo.root, "backups");
  mkdirSync(folder);
  await page.getByRole("link", { name: "See backups" }).click();
  await page.getByLabel("Folder for automatic backups").fill(folder);
  await button("Use this folder").click();
  await see("Automatic backups are on. The last backup was made");
  assert.ok(readdirSync(folder).length > 0);
  await inspect("settings");
});

step("a restored agent sends nothing until each alert and invitation is decided", async () => {
  org("send", "--to", "ada", "--at", "20s", "Wanted after all.");
  org("send", "--to", "ada", "--at", "20s", "Cancelled since.");
  org("invite", "H3");
  org("backup", "before.backup");
  process.kill(demo.agentPid(), "SIGSTOP");
  const restored = await demo.restore("before.backup");
  try {
    await logIn(restored.url);
    await see("Not sending");
    await page.getByRole("link", { name: "Open the review" }).click();
    await see("This backup or copy was made on");
    const decide = (/** @type {string} */ about, /** @type {string} */ name) =>
      page.getByRole("group", { name: about }).getByRole("radio", { name }).check();
    await decide("Wanted after all", "Send it");
    await decide("Cancelled since", "Cancel it");
    await button("Confirm, and start sending").click();
    await see("Decide each alert and each invitation first");
    await inspect("review");
    await decide("Nina Berg", "Withdraw it");
    await button("Confirm, and start sending").click();
    await page.getByRole("alertdialog").getByText("Cut off again any phone").waitFor();
    assert.match(demo.lantern("org", "review", "--dir", "restored"), /Before you confirm.*\n- Cut off again/);
    await button("Yes, start sending").click();
    await card("Cancelled since").getByText("Cancelled", { exact: true }).waitFor();
    await reaches("ada", "Wanted after all.");
    assert.doesNotMatch(demo.lantern("member", "inbox", "--dir", "ada"), /Cancelled since/);
    await go("People");
    await row("Nina Berg").getByText("Not invited").waitFor();
    await page.reload();
    await see("Invite again anyone whose enrolment is missing");
    await button("I have done these").click();
    await page.locator("#afterwards").waitFor({ state: "hidden" });
  } finally {
    await restored.stop();
    process.kill(demo.agentPid(), "SIGCONT");
  }
});
