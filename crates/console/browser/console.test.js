// An organizer's ordinary day.

import assert from "node:assert/strict";
import { statSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { PASSPHRASE } from "./demo.js";
import {
  button,
  card,
  chooseList,
  copies,
  demo,
  faults,
  go,
  inspect,
  org,
  page,
  paste,
  printSlips,
  reaches,
  reloadedBy,
  scan,
  see,
  step,
  write,
} from "./session.js";

const MARKUP = "<img src=x onerror=alert(1)>";
const ARABIC = "اجتماع المستأجرين يوم الجمعة الساعة 18:00 في المبنى B. أحضروا عقد الإيجار!";
const LIST = `Alder Street Tenants;;;

Nr;Name;Flat;Building
0007;Inés Muñoz;3B;Alder Street
0012;ليلى حداد;1A;Alder Street, المندوبون
0031;נועה לוי (2);4C;Birch Court

0044;${MARKUP};2A;Birch Court
0007;Inés Muñoz;3B;Stewards
ada;Ada Okafor;5A;Alder Street, Stewards
bashir;بشير منصور;2B;Alder Street
chen;Chen Wei;6D;Birch Court
`;

step("only the right passphrase logs in, by keyboard alone", async () => {
  await page.goto(demo.url);
  await page.locator("#passphrase:focus").waitFor();
  await page.keyboard.type("not the passphrase\n");
  await see("The passphrase is wrong");
  await inspect("login");
  await page.keyboard.type(`${PASSPHRASE}\n`);
  await see("3 people: 3 enrolled");
  for (const key of ["Tab", "Enter"]) await page.keyboard.press(key);
  await page.getByRole("dialog", { name: "Add a person" }).waitFor();
  for (const text of ["Dara Quinn", "0050", "Stewards"]) {
    await page.keyboard.type(text);
    await page.keyboard.press(text === "Stewards" ? "Enter" : "Tab");
  }
  await see("4 people: 3 enrolled, 1 not yet");
  await button("Add a person").and(page.locator(":focus")).waitFor();
});

step("a spreadsheet is mapped, previewed and imported, and its text stays text", async () => {
  await chooseList(LIST);
  await see("Choose the id column");
  await page.getByTitle("Nr").selectOption("Id");
  await see("follows a gap");
  await page.getByRole("radio", { name: "Keep as people" }).first().check();
  await see("rows 4 and 9 both have the id");
  await page.getByTitle("Building").selectOption("Groups");
  await see("7 people: 4 new, 3 to update, 0 unchanged");
  await inspect("import");
  for (const same of await page.getByRole("radio", { name: "The same person" }).all()) await same.check();
  await button("Import").click();
  await see("8 people: 3 enrolled, 5 not yet");
  await see(MARKUP);
  await page.getByLabel("Search").fill("ليلى");
  await see("1 found");
  await page.getByLabel("Search").fill("");
  await button(`Edit: ${MARKUP}`).click();
  await inspect("person");
  await button("Remove").click();
  await page.getByRole("alertdialog").getByRole("button", { name: "Remove" }).click();
  await see("7 people: 3 enrolled, 4 not yet");
});

step("printed QR codes enrol real phones, once each", async () => {
  await button("Print invitations").click();
  await printSlips();
  const codes = [demo.join("ines", await scan("Inés Muñoz")), demo.join("leila", await scan("ليلى حداد"))];
  const late = demo.join("stranger", await scan("Inés Muñoz"));
  await inspect("invitations");
  if (process.env.SCREENSHOTS) await page.pdf({ path: `${process.env.SCREENSHOTS}/invitations.pdf` });
  await page.keyboard.press("Escape");
  const quoted = codes[1].toUpperCase().replace(/.{50}/g, "$&\n> ");
  await paste(`From Inés: ${codes[0]}, thanks!\n> ${quoted}\n${late}\n${codes[0]}`);
  await see("Already enrolled, 1 person");
  await see("Enrolled 2 people");
  await see("its invitation was already used");
  await inspect("replies");
  await button("Close").click();
  await see("7 people: 5 enrolled, 2 not yet");
  await inspect("people");
  await page.locator("#people-enrolled").selectOption("Not enrolled yet");
  await see("Showing 2 of 2");
});

step("a double click sends once, with each person's own details", async () => {
  org("backup", "first.backup");
  await page.getByText("No backup is known").waitFor({ state: "hidden" });
  await write(
    "A group",
    "{{name}}, the marshal is expected at 14 Alder Street at seven. Please come down from flat ",
  );
  await page.locator("#send-group").selectOption("Alder Street");
  await button("Flat: insert for each person").click();
  await page.keyboard.type(" to the front steps.");
  await page.getByRole("radio", { name: "An eviction" }).check();
  await see("from flat 5A to the front steps.");
  await see("Goes to 4 people");
  await inspect("send");
  await button("Send").dblclick();
  await card("front steps").getByText("Saved for 4 of 4").waitFor();
  await reaches("ada", "Ada Okafor, the marshal");
  assert.equal(copies("front steps"), 1);
});

step("trying again after a lost answer sends once", async () => {
  await write("A person", "Your hearing is on Monday.");
  await page.getByLabel("Find by name").fill("wei");
  await see("Goes to 1 person");
  await page.route("**/alerts", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await button("Send").click();
  await see("Lantern is not answering");
  await button("Send").click();
  await reaches("chen", "Your hearing");
  await card("Your hearing").getByText("Chen Wei").waitFor();
  assert.equal(copies("Your hearing"), 1);
});

step("an alert to everyone is confirmed first, and can be corrected", async () => {
  await write("Everyone", ARABIC);
  await see(`${Buffer.byteLength(ARABIC)} of 4,096 bytes`);
  await see("Leaves out 2 people");
  await button("Send").click();
  await button("Go back").click();
  assert.equal(copies(ARABIC), 0);
  await button("Send").click();
  await see("Send to 5 people?");
  await inspect("confirm");
  await button("Yes, send").click();
  await reaches("bashir", ARABIC);
  await card(ARABIC).getByText("Saved for 5 of 5").waitFor();
  assert.equal(await page.locator("#sent-lists .message:dir(rtl)").textContent(), ARABIC);
  await card(ARABIC).getByRole("button", { name: "Correct" }).click();
  await page.getByLabel("Message").fill("The meeting is at 19:00, not 18:00.");
  await button("Send").click();
  await card("not 18:00").getByText("Saved for 5 of 5").waitFor();
  await card("not 18:00").getByText(ARABIC).waitFor();
  await card(ARABIC).getByText("Corrected by").waitFor();
  await reaches("chen", "not 18:00");
});

step("a scheduled alert can be cancelled, and a refused one says why", async () => {
  await write("Everyone", "Polls close tonight.");
  await page.getByRole("radio", { name: "Later" }).check();
  await page.getByLabel("Send at").fill(`${new Date().getFullYear() + 1}-05-01T09:00`);
  await see("unless other alerts of yours go first.");
  // The demo's outbox is too large to fill, so the first answer is the agent's wording, replayed.
  const json = {
    status: 507,
    error: "refused: this machine's disk is full",
    refusal: { reason: "disk_full" },
  };
  await page.route("**/alerts", (route) => route.fulfill({ status: 507, json }), { times: 1 });
  await button("Schedule").click();
  await button("Yes, send").click();
  await see("Refused: this machine's disk");
  await go("Sent");
  await see("Why: this machine's disk is full");
  await inspect("sent");
  await go("Send");
  await button("Schedule").click();
  await button("Yes, send").click();
  await see("Scheduled");
  // Its text would otherwise outlast the alert's erasure.
  await page.getByText("Nothing was sent").waitFor({ state: "detached" });
  await card("Polls close").getByRole("button", { name: "Cancel" }).click();
  await button("Yes, cancel it").click();
  await card("Polls close").getByText("Saved for 0 of 5").waitFor();
  await see("Cancelled. Nobody got it.");
  assert.doesNotMatch(await page.locator("body").innerText(), /\b(delivered|read)\b/i);
});

step("a laptop that slept gets a warning, until it is acknowledged", async () => {
  await go("People");
  process.kill(demo.agentPid(), "SIGSTOP");
  await Promise.all([see("Not sending"), sleep(16_000)]);
  process.kill(demo.agentPid(), "SIGCONT");
  await see("Lantern was off");
  await inspect("outage");
  await button("Understood").click();
  await page.reload();
  await see("Connected");
  assert.equal(await page.getByText("Lantern was off").count(), 0);
});

step("while no relay answers the console says so, and a late alert says when it went", async () => {
  await write("A person", "Delayed by the relays.");
  await page.getByLabel("Find by name").fill("wei");
  await see("Takes about");
  const relays = demo.relayPids();
  for (const pid of relays) process.kill(pid, "SIGSTOP");
  try {
    await see(/^(Not sending|Held up)$/);
    await see("Nothing is going out just now");
    await inspect("stalled");
    await button("Send").click();
    await sleep(31_000);
  } finally {
    for (const pid of relays) process.kill(pid, "SIGCONT");
  }
  await card("Delayed by").getByText("Went late, on").waitFor();
  await see("Connected");
});

step("a backup downloads, and logging out leaves nothing on the page", async () => {
  await go("Settings");
  const [download] = await Promise.all([page.waitForEvent("download"), button("Download a backup").click()]);
  assert.ok(statSync(await download.path()).size > 4096);
  await button("The file is saved: count it as a backup").click();
  await button("The file is saved: count it as a backup").waitFor({ state: "hidden" });
  await reloadedBy(() => button("Log out").click());
  await see("Your passphrase");
  assert.doesNotMatch(await page.content(), /Okafor/);
  assert.deepEqual(faults, []);
});
