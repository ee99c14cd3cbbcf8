// Nobody sends, replaces or cancels what she has not seen.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  compared,
  copies,
  demo,
  go,
  inbox,
  logIn,
  org,
  page,
  printSlips,
  reaches,
  see,
  step,
  write,
} from "./session.js";

const message = () => page.getByLabel("Message");
/** @param {string} text @param {string} name */
const press = (text, name) => card(text).getByRole("button", { name }).click();
/** @param {string[]} args @returns {string} the alert's id */
const send = (...args) => JSON.parse(org("send", "--json", ...args)).alert;
const now = () => page.getByRole("radio", { name: "Now" }).check();

/** Waits until both phones have read past all that was sent. */
async function settle() {
  const mark = `Mark ${Date.now()}.`;
  org("send", "--to", "ada", "--to", "chen", "--wait", mark);
  for (const phone of ["ada", "chen"]) await reaches(phone, mark);
}

step("her text goes to her audience, and the question names the colleague's", async () => {
  await logIn();
  org("add", "ada", "--group", "north", "--field", "Language=Spanish");
  org("add", "chen", "--group", "south");
  const alert = send("--group", "north", "--at", "2h", "A meeting.");
  await go("Sent");
  await press("A meeting", "Edit");
  await message().fill("North: your rent arrears.");
  await now();
  org("edit", alert, "--group", "south");
  await button("Send").click();
  assert.deepEqual(await compared("south"), ["the group north", "the group south", "the group north"]);
  await answer("Yes, use mine");
  await reaches("ada", "your rent arrears");
  await settle();
  assert.doesNotMatch(inbox("chen"), /arrears/);
});

step("the question shows a mended translation, and she can start again from it", async () => {
  const spanish = (/** @type {string} */ text) => ["--text-for", "Language=Spanish", text];
  const alert = send("--to", "ada", "--at", "2h", ...spanish("A las siete."), "At six.");
  await press("At six", "Edit");
  await now();
  org("edit", alert, "--one-text", ...spanish("A las seis."));
  await button("Send").click();
  assert.deepEqual(await compared("Spanish"), ["A las siete.", "A las seis.", "A las siete."]);
  await answer("Start again from theirs");
  await page.locator("#samples").getByText("A las seis").waitFor();
  await now();
  await button("Send").click();
  await reaches("ada", "A las seis.");
  assert.doesNotMatch(inbox("ada"), /siete/);
});

step("a correction's question quotes the last of several", async () => {
  const alert = send("--to", "ada", "--wait", "Room one.");
  await press("Room one", "Correct");
  await message().fill("Room four.");
  const second = send("--corrects", alert, "--wait", "Room two.");
  send("--corrects", second, "--wait", "Room three.");
  await button("Send").click();
  await page.getByRole("alertdialog").getByText("Room three").waitFor();
  await answer("Yes, use mine");
  await reaches("ada", "Room four.");
});

step("her correction still goes to all, after a colleague's to one group", async () => {
  const alert = send("--to", "ada", "--to", "chen", "--wait", "Yard one.");
  await press("Yard one", "Correct");
  await message().fill("Yard three.");
  await see("Goes to 2 people");
  send("--corrects", alert, "--group", "north", "--wait", "Yard two.");
  await button("Send").click();
  await page.getByRole("alertdialog").getByText("Anyone else who has theirs keeps it").waitFor();
  await answer("Yes, use mine");
  await settle();
  for (const phone of ["ada", "chen"]) await reaches(phone, "Yard three.");
});

step("a correction that a colleague makes after her last look is not replaced", async () => {
  const alert = send("--to", "ada", "--wait", "Gate one.");
  await press("Gate one", "Correct");
  await message().fill("Gate three.");
  const overtake = (/** @type {import("playwright-core").Route} */ route) => {
    send("--corrects", alert, "--wait", "Gate two.");
    return route.continue();
  };
  await page.route("**/console/alerts", overtake, { times: 1 });
  const answered = page.waitForResponse("**/console/alerts");
  await button("Send").click();
  assert.match(await (await answered).text(), /has since been corrected/);
  await settle();
  assert.doesNotMatch(inbox("ada"), /Gate three/);
  await button("Send").click();
  await answer("Yes, use mine");
  await reaches("ada", "Gate three.");
});

step("correcting a correction that was cancelled reaches those who have only the original", async () => {
  const alert = send("--to", "ada", "--to", "chen", "--wait", "Stairs one.");
  org("add", "ada", "--field", "Stairs=two");
  org("add", "chen", "--field", "Stairs=two");
  const second = send("--corrects", alert, "--merge", "--at", "15s", "Stairs {{Stairs}}.");
  org("add", "chen", "--field", "Stairs=", "--new-values");
  await reaches("ada", "Stairs two.");
  org("cancel", second);
  await go("Sent");
  await card("Stairs {{Stairs}}").getByText("Cancelled").waitFor();
  await press("Stairs {{Stairs}}", "Correct:");
  await message().fill("Stairs three.");
  await see("Goes to 2 people");
  await button("Send").click();
  await reaches("chen", "Stairs three.");
  assert.match(inbox("chen"), /CORRECTED LATER[^|]*\| Stairs one/);
});

step("a correction in the original's place is a plain alert, with no expiry if she cleared it", async () => {
  org("add", "chen", "--field", "Door=one");
  const alert = send("--to", "chen", "--merge", "--at", "15s", "--expires", "2h", "Door {{Door}}.");
  org("add", "chen", "--field", "Door=", "--new-values");
  await go("Sent");
  await card("Door {{Door}}").getByText("Queued").waitFor();
  await press("Door {{Door}}", "Correct");
  await message().fill("Door two.");
  await page.getByLabel("Stops mattering at").fill("");
  await button("Send").click();
  await reaches("chen", "Door two.");
  const sent = (/** @type {string} */ id) => JSON.parse(org("sent", id, "--json"));
  assert.equal(sent(sent(alert).correction).expires_ms, null);
  assert.doesNotMatch(inbox("chen"), /ORIGINAL MISSING/);
});

step("Cancel shows a colleague's change before it cancels that", async () => {
  const alert = send("--to", "ada", "--at", "2h", "Bring chairs.");
  await press("Bring chairs", "Cancel");
  org("edit", alert, "Bailiffs are due.");
  await answer("Yes, cancel it");
  await page.getByRole("alertdialog").getByText("Bailiffs are due").waitFor();
  await answer("Go back");
  assert.equal(JSON.parse(org("sent", alert, "--json")).state, "scheduled");
  org("cancel", JSON.parse(org("sent", alert, "--json")).alert);
});

step("a change to an alert that was cancelled meanwhile becomes a new alert, for her audience", async () => {
  const alert = send("--group", "north", "--at", "2h", "Bins on Monday.");
  await press("Bins on Monday", "Edit");
  await see("Goes to 1 person");
  org("cancel", alert);
  await message().fill("Bins on Tuesday.");
  await see("Your draft is now a new alert");
  await now();
  await button("Send").click();
  await answer("Yes, send");
  await reaches("ada", "Bins on Tuesday.");
});

step("a change to an alert that a colleague has sent to others stays with her audience", async () => {
  const alert = send("--group", "north", "--at", "2h", "Keys on Monday.");
  await go("Sent");
  await press("Keys on Monday", "Edit");
  await see("Goes to 1 person");
  org("edit", alert, "--group", "south", "--at", "1s");
  await reaches("chen", "Keys on Monday.");
  await message().fill("North: your keys.");
  await see("Your draft is now a new alert");
  assert.deepEqual(await compared("south", page.locator("#send-notice")), [
    "the group north",
    "the group south",
  ]);
  await now();
  await button("Send").click();
  await answer("Yes, send");
  await reaches("ada", "North: your keys.");
  await settle();
  assert.doesNotMatch(inbox("chen"), /your keys/);
});

step("a change that becomes a correction asks about the colleague's text", async () => {
  const alert = send("--group", "north", "--at", "2h", "Post at one.");
  await go("Sent");
  await press("Post at one", "Edit");
  await see("Goes to 1 person");
  org("edit", alert, "--at", "1s", "Post at two.");
  await reaches("ada", "Post at two.");
  await message().fill("Post at three.");
  await see("Your draft is now a correction");
  await button("Send").click();
  await page.getByRole("alertdialog").getByText("Post at two").waitFor();
  await answer("Yes, use mine");
  await reaches("ada", "Post at three.");
});

step("so it goes to all her audience, though the colleague corrected one group", async () => {
  const alert = send("--to", "ada", "--to", "chen", "--at", "2h", "Lift at one.");
  await go("Sent");
  await press("Lift at one", "Edit");
  await see("Goes to 2 people");
  const edited = JSON.parse(org("edit", "--json", alert, "--at", "1s", "Lift at one.")).alert;
  for (const phone of ["ada", "chen"]) await reaches(phone, "Lift at one.");
  await settle();
  send("--corrects", edited, "--group", "north", "--wait", "Lift at two.");
  await message().fill("Lift at three.");
  await see("Your draft is now a correction");
  await button("Send").click();
  await answer("Yes, use mine");
  for (const phone of ["ada", "chen"]) await reaches(phone, "Lift at three.");
});

step("hers takes the place of a colleague's that took the original's", async () => {
  const scheduled = send("--to", "ada", "--at", "2h", "Roof one.");
  await go("Sent");
  await press("Roof one", "Edit");
  await see("Goes to 1 person");
  const theirs = send("--corrects", scheduled, "Roof two.");
  await message().fill("Roof three.");
  await see("Your draft is now a correction");
  await button("Send").click();
  await answer("Yes, use mine");
  await card("Roof three").waitFor();
  const { state, correction } = JSON.parse(org("sent", theirs, "--json"));
  assert.equal(state, "replaced");
  org("cancel", correction);
});

step("what she wrote for one person goes to no others, whomever a colleague corrects", async () => {
  for (const [room, whom] of [
    ["Attic", "first"],
    ["Cellar", "everyone"],
  ]) {
    const first = send("--to", "ada", "--to", "chen", "--wait", `${room} one.`);
    const hers = send("--corrects", first, "--to", "ada", "--wait", `${room} two.`);
    await press(`${room} two`, "Correct:");
    await message().fill(`${room} for Ada.`);
    await see("Goes to 1 person");
    send(
      ...(whom === "first" ? ["--corrects", first] : ["--corrects", hers, "--all"]),
      "--wait",
      `${room} three.`,
    );
    await button("Send").click();
    await page.getByRole("alertdialog").getByText("Anyone else who has theirs keeps it").waitFor();
    await answer("Yes, use mine");
    await reaches("ada", `${room} for Ada.`);
    await settle();
    assert.doesNotMatch(inbox("chen"), /for Ada\./);
  }
});

step("a change for one person does not become a correction of a replacement for everyone", async () => {
  const alert = send("--to", "ada", "--at", "2h", "Debt one.");
  await go("Sent");
  await press("Debt one", "Edit");
  await see("Goes to 1 person");
  const theirs = send("--corrects", alert, "--all", "Debts in general.");
  await message().fill("Ada's debt.");
  await see("Your draft is now");
  assert.match(await page.locator("#send-notice").innerText(), /a new alert.*everyone/s);
  await see("Goes to 1 person");
  await now();
  await button("Send").click();
  await answer("Yes, send");
  await reaches("ada", "Ada's debt.");
  await settle();
  assert.doesNotMatch(inbox("chen"), /Ada's debt/);
  org("cancel", theirs);
});

step("nor does a correction for one person, and she can start again from theirs", async () => {
  for (const [room, isEdited] of /** @type {const} */ ([
    ["Shed", false],
    ["Porch", true],
  ])) {
    const alert = send("--to", "ada", "--at", "2h", `${room} one.`);
    await go("Sent");
    await press(`${room} one`, "Edit");
    await see("Goes to 1 person");
    const second = send("--corrects", alert, `${room} two.`);
    await message().fill(`${room} for Ada.`);
    await see("Your draft is now a correction");
    if (isEdited) org("edit", second, "--all", `${room} three.`);
    else send("--corrects", second, "--all", `${room} three.`);
    await button("Send").click();
    const dialog = page.getByRole("alertdialog");
    assert.equal((await compared("everyone"))[1], "everyone");
    assert.deepEqual(await dialog.getByRole("button").allInnerTexts(), [
      "Go back",
      "Start again from theirs",
    ]);
    await answer("Start again from theirs");
    await see("Goes to 3 people");
    assert.equal(await message().inputValue(), `${room} three.`);
    await button("Discard").click();
    assert.equal(copies(`${room} for Ada`), 0);
    org("cancel", JSON.parse(org("sent", second, "--json")).latest);
  }
});

step("her correction stays with her alert, if the one after it was replaced for everyone", async () => {
  const alert = send("--to", "ada", "--wait", "Loft one.");
  await go("Sent");
  await press("Loft one", "Correct");
  await message().fill("Loft for Ada.");
  await see("Goes to 1 person");
  const second = send("--corrects", alert, "--at", "2h", "Loft two.");
  const third = send("--corrects", second, "--all", "Loft three.");
  await button("Send").click();
  await page.getByRole("alertdialog").getByText("Loft three").waitFor();
  assert.match(await page.getByRole("alertdialog").innerText(), /Anyone else who has theirs keeps it/);
  await answer("Yes, use mine");
  await reaches("ada", "Loft for Ada.");
  await settle();
  assert.doesNotMatch(inbox("chen"), /Loft/);
  org("cancel", third);
});

step("someone whom she chose and then gave up does not become her audience", async () => {
  const alert = send("--to", "ada", "--at", "2h", "Fence one.");
  await go("Sent");
  await press("Fence one", "Edit");
  await page.getByRole("radio", { name: "A person" }).check();
  await page.locator("#find-person").fill("chen");
  await see("Goes to 1 person");
  await page.locator("#to-same input").check();
  await message().fill("Fence for Ada.");
  await see("Goes to 1 person");
  org("cancel", alert);
  await message().fill("Fence for Ada alone.");
  await see("Your draft is now a new alert");
  await now();
  await button("Send").click();
  await answer("Yes, send");
  await reaches("ada", "Fence for Ada alone.");
  await settle();
  assert.doesNotMatch(inbox("chen"), /Fence/);
});

/** Presses a button of a card that Sent has had no time to bring up to date.
 * @param {() => unknown} change @param {string} text @param {string} name */
async function pressJustAfter(change, text, name) {
  await go("Sent");
  await card(text).waitFor();
  const polls = /\/console\/alerts\?/;
  await page.route(polls, (route) => route.abort());
  await page.waitForEvent("requestfailed", (request) => polls.test(request.url()));
  change();
  await press(text, name);
  await page.unroute(polls);
}

step("she is asked about an edit that came just before she pressed Edit", async () => {
  const first = send("--to", "ada", "--wait", "Hall one.");
  const alert = send("--corrects", first, "--at", "2h", "Hall two.");
  await pressJustAfter(() => org("edit", alert, "Hall three."), "Hall two", "Edit");
  await message().fill("Hall four.");
  await now();
  await button("Send").click();
  await page.getByRole("alertdialog").getByText("Hall three").waitFor();
  await answer("Yes, use mine");
  await reaches("ada", "Hall four.");
});

step("and Correct starts from one that came just before she pressed it", async () => {
  const first = send("--to", "ada", "--wait", "Path one.");
  const alert = send("--corrects", first, "--at", "2h", "Path two.");
  await pressJustAfter(() => org("edit", alert, "Path three."), "Path one", "Correct:");
  await page.locator("#sample").getByText("Path three").waitFor();
  await message().fill("Path four.");
  await button("Send").click();
  await card("Path four").waitFor();
});

step("and about an edit of her alert, though its series has a newer one for others", async () => {
  const first = send("--to", "ada", "--to", "chen", "--wait", "Well one.");
  const alert = send("--corrects", first, "--to", "ada", "--at", "2h", "Well two.");
  await press("Well two", "Edit");
  await message().fill("Well four.");
  await now();
  org("edit", alert, "Well three.");
  send("--corrects", first, "--to", "chen", "Well for Chen.");
  await button("Send").click();
  await page.getByRole("alertdialog").getByText("Well three").waitFor();
  await answer("Yes, use mine");
  await reaches("ada", "Well four.");
});

step("a poll that is answered after she has left Sent leaves no text there", async () => {
  await go("People");
  await page.locator("#screen-sent").waitFor({ state: "hidden" });
  await page.evaluate('import("/sent.js").then((it) => it.showSent())');
  await page.locator("#sent-lists li.card").first().waitFor({ state: "detached" });
  await go("Sent");
});

step("saving a person keeps her in groups whose names have quotes", async () => {
  const groups = ['"The Elms" block', 'Block "A", east', '"Annexe"'];
  org("add", "elm", "--name", "Elm", ...groups.flatMap((it) => ["--group", it]));
  await go("People");
  await page.getByRole("button", { name: /^Edit.*Elm/ }).click();
  await page.getByRole("textbox", { name: "Language" }).fill("Welsh");
  await button("Save").click();
  await see(/Saved .?Elm/);
  const { person } = JSON.parse(org("people", "--search", "elm", "--json"));
  assert.deepEqual(person.groups.sort(), groups.sort());
  org("remove", "elm");
});

step("two tabs stay logged in, and a copy of a tab sends its own alert", async () => {
  await go("Send");
  await write("Everyone", "");
  const [copy] = await Promise.all([page.waitForEvent("popup"), page.evaluate("void open(location.href)")]);
  const other = await page.context().newPage();
  await logIn(demo.url, "", undefined, other);
  for (const [tab, text] of /** @type {const} */ ([
    [page, "From the first tab."],
    [copy, "From its copy."],
  ])) {
    await tab.getByLabel("Message").fill(text);
    await tab.getByRole("button", { name: "Send", exact: true }).click();
    await tab.getByRole("button", { name: "Yes, send" }).click();
    await reaches("ada", text);
  }
  await Promise.all([copy.close(), other.close()]);
});

step("a refusal outlasts a reload", async () => {
  await write("Everyone", "No room for this.");
  const json = { status: 507, error: "refused: the disk is full", refusal: { reason: "disk_full" } };
  await page.route("**/console/alerts", (route) => route.fulfill({ status: 507, json }), { times: 1 });
  await button("Send").click();
  await answer("Yes, send");
  await see("the disk is full");
  await go("Sent");
  await see("Nothing was sent");
  await page.reload();
  await see("Nothing was sent");
});

step("where drafts cannot be kept, an alert that is typed again after a reload goes once", async () => {
  await page.addInitScript("Object.defineProperty(window, 'isSecureContext', { value: false })");
  await page.reload();
  const taken = new Promise((resolve) => {
    page.route("**/alerts", (route) => route.fetch().then(resolve), { times: 1 });
  });
  for (const isFirst of [true, false]) {
    await write("Everyone", "The lift is out.");
    await button("Send").click();
    await answer("Yes, send");
    if (isFirst) await taken.then(() => page.reload());
  }
  await see("had already taken that alert");
  await settle();
  assert.deepEqual([copies("The lift is out"), inbox("ada").split("The lift is out").length - 1], [1, 1]);
});

step("a print that is cancelled invites nobody", async () => {
  org("add", "dee", "--name", "Dee");
  await go("People");
  await page.locator("#people-enrolled").selectOption("Not invited yet");
  await button("Print invitations").click();
  await printSlips("Not printed");
  await page.getByAltText("QR code for Dee").waitFor({ state: "detached" });
  await button("Close").click();
  assert.equal(JSON.parse(org("people", "--json", "--search", "Dee")).has_invitation, false);
});

step("an alert that expires unsent gives a warning", async () => {
  const relays = demo.relayPids();
  for (const pid of relays) process.kill(pid, "SIGSTOP");
  await page.waitForTimeout(4000);
  const alert = send("--to", "ada", "--expires", "5s", "Too late for this.");
  await page.waitForTimeout(8000);
  for (const pid of relays) process.kill(pid, "SIGCONT");
  await go("Sent");
  await card("Too late for this").getByText("Expired").waitFor();
  assert.equal(JSON.parse(org("sent", alert, "--json")).saved, 0);
  await see("An alert was not sent to everyone");
});

step("a scheduled alert is on the first page of Sent once it has gone", async () => {
  const alert = send("--to", "ada", "--at", "2h", "Made long before.");
  for (let n = 0; n < 30; n++) send("--to", "chen", `Filler ${n}`);
  // Sent shows the twenty that ended last, so these must not end after it.
  await settle();
  org("edit", alert, "--at", "1s");
  await reaches("ada", "Made long before.");
  await settle();
  await page.reload();
  await go("Sent");
  await card("Filler 29").getByText("Saved for").waitFor();
  assert.equal(await card("Made long before").count(), 1);
});
