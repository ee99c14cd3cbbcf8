// What she chose for a person stays with that person, whoever has the id by the time that she acts.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  demo,
  go,
  inbox,
  logIn,
  org,
  page,
  paste,
  reaches,
  see,
  step,
} from "./session.js";

/** @param {string[]} args @returns {string} the alert's id */
const schedule = (...args) => JSON.parse(org("send", "--json", "--at", "2h", ...args)).alert;
/** @param {string} name @returns {import("../web/api.js").Listed} */
const listed = (name, dir = "organizer") =>
  JSON.parse(demo.lantern("org", "people", "--json", "--search", name, "--dir", dir));

/** Her phone has her name. @param {string} id @param {string} name @param {string[]} details */
function enrol(id, name, ...details) {
  org("add", id, "--name", name, ...details);
  org("accept", demo.join(name, org("invite", id)));
  demo.run(name);
}

/** @param {string} one @param {string} other */
function swap(one, other, dir = "organizer") {
  for (const [from, to] of [
    [one, "spare"],
    [other, one],
    ["spare", other],
  ])
    demo.lantern("org", "add", from, "--new-id", to, "--dir", dir);
}

/** @param {string} from @param {string} to */
async function rewrite(from, to) {
  await go("Sent");
  await card(from).getByRole("button", { name: "Edit" }).click();
  await page.getByLabel("Message").fill(to);
  await page.getByRole("radio", { name: "Now" }).check();
}

/** @param {string} text @param {string[]} readers @param {string[]} others */
async function reachesOnly(text, readers, others) {
  for (const phone of readers) await reaches(phone, text);
  const mark = `Mark ${Date.now()}.`;
  org("send", "--all", "--yes", "--wait", mark);
  for (const phone of others) {
    await reaches(phone, mark);
    assert.ok(!inbox(phone).includes(text), `${phone} has it`);
  }
}

step("her text does not go to the id's next holder, and the question names both", async () => {
  await logIn();
  enrol("12", "Ines");
  enrol("13", "Jon");
  const alert = schedule("--to", "12", "A visit.");
  await rewrite("A visit", "Your arrears.");
  swap("12", "13");
  org("edit", alert, "--to", "12");
  await button("Send").click();
  await page
    .getByRole("alertdialog")
    .getByText(/It is now for .Jon., and was for .Ines/)
    .waitFor();
  await answer("Yes, use mine");
  await see("Choose who it is for");
  await page.locator("#find-person").fill("Ines");
  await see("Goes to 1 person");
  await button("Send").click();
  await reachesOnly("Your arrears.", ["Ines"], ["Jon"]);
});

step("another id for the same person is no change of audience", async () => {
  const alert = schedule("--to", listed("Ines").uid, "Keys at one.");
  await rewrite("Keys at one", "Keys at three.");
  swap("12", "13");
  org("edit", alert, "Keys at two.");
  await button("Send").click();
  assert.doesNotMatch(await page.getByRole("alertdialog").innerText(), /It is now for/);
  await answer("Yes, use mine");
  await reachesOnly("Keys at three.", ["Ines"], ["Jon"]);
});

step("a mix of a group and of people is put back with those whom it took in and left out", async () => {
  enrol("14", "Kim", "--group", "east");
  enrol("15", "Lou", "--group", "east");
  const mix = ["--group", "east", "--to", "12", "--except", "15"];
  for (const isCancelled of [false, true]) {
    const [theirs, hers] = isCancelled ? ["Bins one.", "Bins two."] : ["Gas one.", "Gas two."];
    const alert = schedule(...mix, theirs);
    await rewrite(theirs, hers);
    await page.getByRole("radio", { name: "Several" }).check();
    await page.getByRole("button", { name: /^Remove.*Lou/ }).click();
    await see("Goes to 3 people");
    await page.locator("#to-same input").check();
    await see("Goes to 2 people");
    swap("12", "13");
    swap("14", "15");
    if (isCancelled) org("cancel", alert);
    else org("edit", alert, ...mix);
    await button("Send").click();
    if (isCancelled) {
      await see("Your draft is now a new alert");
      await see("Goes to 2 people");
      await button("Send").click();
    } else await answer("Yes, use mine");
    await reachesOnly(hers, ["Ines", "Kim"], ["Jon", "Lou"]);
    swap("12", "13");
    swap("14", "15");
  }
});

step("a question that waited behind another cuts off whom it names", async () => {
  const codes = [
    ["Mo", "Nat"],
    ["Oz", "Pia"],
  ].map(([mover, sharer]) => {
    for (const id of [mover, sharer]) {
      org("add", `${id}-id`, "--name", `${id} Shares`);
      org("accept", demo.join(`${mover}-old`, org("invite", `${id}-id`)));
    }
    return demo.join(`${mover}-new`, org("invite", `${mover}-id`));
  });
  await paste(codes.join("\n"));
  await see(/still gets alerts for .Nat/);
  swap("Pia-id", "13");
  await answer("They still use it");
  await see(/still gets alerts for .Pia/);
  await answer("Cut it off");
  await see(/Cut off 1 person: .Pia/);
  await button("Close").click();
  assert.deepEqual([listed("Jon").standing, listed("Pia Shares").standing], ["enrolled", "not_invited"]);
});

step("in a review, a decision about an invitation follows its person", async () => {
  for (const [id, name] of Object.entries({ 21: "Quin", 22: "Rosa" })) {
    org("add", id, "--name", name);
    org("invite", id);
  }
  org("backup", "holders.backup");
  process.kill(demo.agentPid(), "SIGSTOP");
  const restored = await demo.restore("holders.backup");
  try {
    await logIn(restored.url);
    await page.getByRole("link", { name: "Review the restore" }).click();
    for (const [who, name] of Object.entries({ Quin: "Keep it", Rosa: "Withdraw it" }))
      await page.getByRole("group", { name: who }).getByRole("radio", { name }).check();
    swap("21", "22", "restored");
    await button("Confirm, and start sending").click();
    await page.waitForURL(/#sent$/);
    const isInvited = (/** @type {string} */ name) => listed(name, "restored").has_invitation;
    assert.deepEqual(["Quin", "Rosa"].filter(isInvited), ["Quin"]);
  } finally {
    await restored.stop();
    process.kill(demo.agentPid(), "SIGCONT");
  }
});
