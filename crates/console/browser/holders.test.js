// What she chose for a person stays with that person, whoever has the id by the time that she acts.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  compared,
  demo,
  go,
  logIn,
  org,
  page,
  paste,
  question,
  reachesOnly,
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

step("her text does not go to the id's next holder, and the question names both", async () => {
  await logIn();
  enrol("12", "Ines");
  enrol("13", "Jon");
  const alert = schedule("--to", "12", "A visit.");
  await rewrite("A visit", "Your arrears.");
  swap("12", "13");
  org("edit", alert, "--to", "12");
  await button("Send").click();
  assert.deepEqual(await compared("Jon"), ["Ines (13)", "Jon (12)", "Ines (13)"]);
  await answer("Yes, use mine");
  await reachesOnly("Your arrears.", ["Ines"], ["Jon"]);
});

step("another id for the same person is no change of audience", async () => {
  const alert = schedule("--to", listed("Ines").uid, "Keys at one.");
  await rewrite("Keys at one", "Keys at three.");
  swap("12", "13");
  org("edit", alert, "Keys at two.");
  await button("Send").click();
  assert.deepEqual(await compared("Keys at two"), ["Keys at one.", "Keys at two.", "Keys at three."]);
  assert.equal(await page.getByRole("cell", { name: "To", exact: true }).count(), 0);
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
    if (isCancelled) await question().getByText("Your draft is now a new alert").waitFor();
    await answer(isCancelled ? "Yes, send" : "Yes, use mine");
    await reachesOnly(hers, ["Ines", "Kim"], ["Jon", "Lou"]);
    swap("12", "13");
    swap("14", "15");
  }
});

/** Enrols two on one phone, and returns the code of the first one's next. @param {string[]} names */
function sharedAndReplaced([mover, sharer]) {
  for (const id of [mover, sharer]) {
    org("add", `${id}-id`, "--name", `${id} Shares`);
    org("accept", demo.join(`${mover}-old`, org("invite", `${id}-id`)));
  }
  return demo.join(`${mover}-new`, org("invite", `${mover}-id`));
}

step("a question that waited behind another cuts off whom it names", async () => {
  const codes = [
    ["Mo", "Nat"],
    ["Oz", "Pia"],
  ].map(sharedAndReplaced);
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

step("nor does it cut off a phone that she has got since, and the next is still asked", async () => {
  const codes = [
    ["Sam", "Tia"],
    ["Uma", "Vic"],
    ["Wes", "Xan"],
  ].map(sharedAndReplaced);
  await paste(codes.join("\n"));
  await see(/still gets alerts for .Tia/);
  org("accept", demo.join("Vic-new", org("invite", "Vic-id")));
  await answer("They still use it");
  await see(/still gets alerts for .Vic/);
  await answer("Cut it off");
  await see(/still gets alerts for .Xan/);
  assert.equal(listed("Vic Shares").standing, "enrolled");
  await answer("Cut it off");
  await see(/Not cut off.*Vic/);
  await see(/Cut off 1 person: .Xan/);
  await button("Close").click();
});

step("nor one that she got as the codes were answered, or along with new details", async () => {
  const codes = [
    ["Dov", "Eli"],
    ["Yan", "Zoe"],
  ].map(sharedAndReplaced);
  await page.route(
    "**/replies",
    async (route) => {
      const response = await route.fetch();
      org("accept", demo.join("Eli-new", org("invite", "Eli-id")));
      await route.fulfill({ response });
    },
    { times: 1 },
  );
  await paste(codes.join("\n"));
  await see(/still gets alerts for .Eli/);
  org("accept", demo.join("Zoe-new", org("invite", "Zoe-id")));
  org("add", "Zoe-id", "--new-id", "Zoe-2");
  await answer("Cut it off");
  await see(/still gets alerts for .Zoe/);
  await answer("Cut it off");
  await see(/cut off.*: .Zoe/i);
  assert.deepEqual([listed("Eli Shares").standing, listed("Zoe Shares").standing], ["enrolled", "enrolled"]);
  await button("Close").click();
});

step("a mix that is put back keeps a renamed group out", async () => {
  for (const name of ["Abe", "Bea", "Cal"]) enrol(`${name}-id`, name, "--group", "west");
  for (const name of ["Bea", "Cal"]) org("add", `${name}-id`, "--group", "west", "--group", "landlords");
  for (const [group, renamed_to, isCancelled] of /** @type {const} */ ([
    ["landlords", "owners", false],
    ["owners", "lessors", true],
  ])) {
    const [theirs, hers] = isCancelled ? ["March one.", "March two."] : ["Strike one.", "Strike two."];
    const alert = schedule("--group", "west", "--except-group", group, theirs);
    await rewrite(theirs, hers);
    await see("Goes to 1 person");
    await demo.api(`people?${new URLSearchParams({ answers: JSON.stringify([{ group, renamed_to }]) })}`, [
      { id: "Bea-id", name: "Bea", groups: ["west", renamed_to] },
    ]);
    if (isCancelled) org("cancel", alert);
    else org("edit", alert, "--group", "east");
    await button("Send").click();
    if (isCancelled) await question().getByText("Your draft is now a new alert").waitFor();
    await answer(isCancelled ? "Yes, send" : "Yes, use mine");
    await reachesOnly(hers, ["Abe"], ["Bea", "Cal"]);
  }
});

step("she can choose again whom a scheduled correction is for, once a colleague has", async () => {
  const corrects = JSON.parse(org("send", "--json", "--wait", "--group", "west", "Room one.")).alert;
  const draft = { to: { recipients_of: corrects }, corrects, text: "Room two.", send_in_ms: 7_200_000 };
  const { alert } = await demo.api("alerts", draft);
  await rewrite("Room two", "Room three.");
  org("edit", alert, "--to", "Abe-id");
  await button("Send").click();
  await answer("Yes, use mine");
  await see("Choose who it is for");
  await page.locator("#find-person").fill("Bea");
  await see("Goes to 1 person");
  await button("Send").click();
  await reachesOnly("Room three.", ["Bea"], ["Abe"]);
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
    // As if there were more invitations than a review lists.
    await page.route("**/console/review?", async (route) => {
      const json = await (await route.fetch()).json();
      await route.fulfill({ json: json && { ...json, invitations: json.invitations.slice(0, 1) } });
    });
    await page.getByRole("link", { name: "Open the review" }).click();
    await button("Show more of them").click();
    for (const [who, name] of Object.entries({ Quin: "Keep it", Rosa: "Withdraw it" }))
      await page.getByRole("group", { name: who }).getByRole("radio", { name }).check();
    swap("21", "22", "restored");
    await button("Confirm, and start sending").click();
    await button("Yes, start sending").click();
    await page.waitForURL(/#sent$/);
    const isInvited = (/** @type {string} */ name) => listed(name, "restored").has_invitation;
    assert.deepEqual(["Quin", "Rosa"].filter(isInvited), ["Quin"]);
  } finally {
    await restored.stop();
    process.kill(demo.agentPid(), "SIGCONT");
  }
});
