// Cut off, Withdraw and Remove act only on what she has seen, and a stolen phone stays shut out.

import assert from "node:assert/strict";
import { answer, button, demo, go, inbox, logIn, org, page, paste, reaches, see, step } from "./session.js";

/** @param {string} id @returns {import("../web/api.js").Listed} */
const listed = (id) => JSON.parse(org("people", "--json", "--search", id));
/** A new phone's reply code, with the phone running. @param {string} phone @param {string} invitation */
function answered(phone, invitation) {
  const code = demo.join(phone, invitation);
  demo.run(phone);
  return code;
}
/** @param {string} id @param {string} phone */
const enrol = (id, phone) => org("accept", answered(phone, org("invite", id)));

/** @param {string} name */
async function edit(name) {
  await go("Sent");
  await go("People");
  await button(`Edit: ${name}`).click();
  await button("Save").waitFor();
}

/** @param {string} phone @param {string} text */
async function neverShows(phone, text) {
  org("send", "--all", "--yes", "--wait", text);
  await reaches("ada", text);
  await page.waitForTimeout(3000);
  assert.ok(!inbox(phone).includes(text));
}

step("a stale Cut off spares the new phone that a colleague has enrolled", async () => {
  await logIn();
  org("add", "P1", "--name", "Pat");
  enrol("P1", "pat-old");
  await edit("Pat");
  org("cut-off", "P1");
  enrol("P1", "pat-new");
  await button("Cut off the phone").click();
  await answer("Cut it off");
  await see(/Not done: someone changed the phone/);
  await button("Cancel").click();
  org("send", "--to", "P1", "For the new phone.");
  await reaches("pat-new", "For the new phone.");
});

step("a stale Withdraw says that the slip has been answered", async () => {
  org("add", "Q2", "--name", "Quinn");
  const slip = org("invite", "Q2");
  await edit("Quinn");
  org("accept", answered("finder", slip));
  await button("Withdraw the invitation").click();
  await see(/Not done.*A phone is enrolled/);
  assert.match(org("withdraw", "Q2"), /a phone is enrolled for .*Quinn/);
  await button("Cut off the phone").click();
  await answer("Cut it off");
  await see(/Cut off the phone of .Quinn/);
  await neverShows("finder", "Not for the finder.");
});

step("a stale Remove spares someone who has been renamed and enrolled", async () => {
  org("add", "R3", "--name", "Robin");
  await edit("Robin");
  org("add", "R3", "--name", "Rae", "--renamed", "same");
  enrol("R3", "rae");
  await button("Remove").click();
  await answer("Remove");
  await see("Not done: someone changed this person");
  await button("Cancel").click();
  org("send", "--to", "R3", "For Rae.");
  await reaches("rae", "For Rae.");
});

step("after a cut-off, no code that the phone had made enrols it", async () => {
  for (const [id, name] of Object.entries({ S4: "Sam", T5: "Tess", U6: "Uma" }))
    org("add", id, "--name", name);
  enrol("S4", "sam");
  const [forHimself, forTess] = [
    answered("stolen", org("invite", "S4")),
    demo.join("sam", org("invite", "T5")),
  ];
  const forUma = answered("uma", org("invite", "U6"));
  await edit("Sam");
  await button("Cut off the phone").click();
  await see("invitation is withdrawn too");
  await answer("Cut it off");
  await see(/Cut off the phone of .Sam/);
  await paste([forHimself, forTess, forUma].join("\n"));
  await see("2 not accepted");
  await see(/Enrolled 1 person: .Uma/);
  await button("Close").click();
  await neverShows("stolen", "Not for the thief.");
  assert.ok(!inbox("sam").includes("Not for the thief."));
  org("accept", demo.join("sam", org("invite", "T5", "--renew")));
  org("send", "--to", "T5", "The phone is back.");
  await reaches("sam", "The phone is back.");
});

step("a leave code is taken beside its reply code, in either order, and after a cut-off", async () => {
  /** @param {string} id */
  const codes = (id) => {
    org("add", id, "--name", `Leaver ${id}`);
    const reply = demo.join(id, org("invite", id));
    return [reply, demo.lantern("member", "leave", "0", "--dir", id)];
  };
  const [first, second, [reply, leave]] = ["V7", "W8", "X9"].map(codes);
  org("accept", reply);
  org("cut-off", "X9");
  await paste([...first, ...second.toReversed(), leave].join("\n"));
  await see("Marked as opted out, 3 people");
  await button("Close").click();
  for (const id of ["V7", "W8", "X9"]) assert.ok(listed(id).opted_out, id);
});

step("someone new is in a group that is typed for her, though the last tenant was too", async () => {
  org("add", "Y0", "--name", "Old Tenant", "--group", "Block A", "--group", "Arrears");
  await edit("Old Tenant");
  await page.getByLabel("Name", { exact: true }).fill("Newcomer");
  await page.getByLabel("Groups, with").fill("Block A");
  await button("Save").click();
  await answer("Someone new");
  await see(/have been cleared: .Block A/);
  await page.getByLabel("Groups, with").fill("Block A");
  await button("Save").click();
  await see(/Saved .Newcomer/);
  assert.deepEqual(listed("Y0").person.groups, ["Block A"]);
  enrol("Y0", "newcomer");
  org("send", "--group", "Block A", "For the block.");
  await reaches("newcomer", "For the block.");
});

step("a leaver is shown as such though another joins at that moment, under any filter", async () => {
  for (const [filter, id] of [
    ["", "Z1"],
    ["enrolled", "Z2"],
  ]) {
    const joiner = `${id}-joiner`;
    for (const it of [id, joiner]) org("add", it, "--name", `Zed ${it}`);
    org("accept", demo.join(id, org("invite", id)));
    const codes = [
      demo.join(joiner, org("invite", joiner)),
      demo.lantern("member", "leave", "0", "--dir", id),
    ];
    await page.reload();
    await go("People");
    await page.locator("#people-enrolled").selectOption(filter);
    const standing = page.getByRole("row").filter({ has: button(`Edit: Zed ${id}`) });
    await standing.getByText("Enrolled").waitFor();
    // By the second answer, the screen has done all that the first one began.
    for (const _ of [1, 2]) await page.waitForResponse(/status$/);
    org("accept", ...codes);
    await standing.getByText("Opted out").waitFor();
  }
});
