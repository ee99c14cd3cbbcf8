// What the Send and Sent screens say when something has got in the way.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  copies,
  go,
  lastPreview,
  org,
  page,
  question,
  scene,
  see,
  write,
} from "./session.js";

const message = () => page.getByLabel("Message");
const form = () => page.locator("form", { has: page.locator("#send") });
/** @param {string[]} args @returns {string} the alert's id */
const send = (...args) => JSON.parse(org("send", "--json", ...args)).alert;

/** @param {string} text @param {string} name */
async function press(text, name) {
  await go("Sent");
  await card(text).getByRole("button", { name }).click();
}

/** What the form says is wrong, once it has dealt with a press. */
async function complaint() {
  await form().and(page.locator(":not([aria-busy])")).waitFor({ state: "attached" });
  await lastPreview();
  return (await form().locator("[role=alert]").allInnerTexts()).join("");
}

scene("a lost answer says that the alert may have gone", async () => {
  await write("A person", "The lift is out.");
  await page.getByLabel("Find by name").fill("ada");
  await see("Goes to 1 person");
  await lastPreview();
  await page.route("**/console/alerts", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await button("Send").click();
  const said = await complaint();
  assert.equal(copies("The lift is out."), 1);
  assert.match(said, /may have gone/);
  await button("Send").click();
  await see("It goes once");
  assert.equal(copies("The lift is out."), 1);
});

/** Holds the agent's answers back while she does something. @param {() => Promise<unknown>} meanwhile */
async function whileSlow(meanwhile) {
  let release = () => {};
  const released = new Promise((resolve) => (release = () => resolve(null)));
  await page.route(/\/console\/(alerts|people|logins)/, (route) => released.then(() => route.continue()));
  await meanwhile();
  release();
  await page.unrouteAll({ behavior: "wait" });
}

scene("what comes into the form after the press is not sent", async () => {
  send("--to", "ada", "--wait", "We meet on Friday.");
  await write("Everyone", "You owe 900.");
  await press("We meet on Friday.", "Correct");
  await message().fill("We meet on Saturday.");
  await lastPreview();
  await whileSlow(async () => {
    await button("Send").click();
    await message().fill("We meet on Sun");
    await page.getByRole("button", { name: /^Open: .*You owe 900/ }).click();
  });
  await see("What you changed afterwards has not gone");
  // Her next keystroke must not clear it.
  await page.getByLabel("Message").dispatchEvent("input");
  await page.locator("#send-notice", { hasText: "It went as it was" }).waitFor();
  assert.deepEqual(["We meet on Saturday.", "We meet on Sun", "You owe 900."].map(copies), [1, 0, 0]);
  await page.getByRole("button", { name: /^Open: .*We meet on/ }).click();
  assert.equal(await message().inputValue(), "We meet on Sun");
  await page.locator("#drop-draft").click();
});

scene("an audience that is chosen after the press is not dropped unseen", async () => {
  await write("A person", "The roof leaks.");
  await page.getByLabel("Find by name").fill("ada");
  await see("Goes to 1 person");
  await lastPreview();
  await whileSlow(async () => {
    await button("Send").click();
    await page.getByRole("radio", { name: "Everyone" }).check();
  });
  await see("What you changed afterwards has not gone");
  assert.equal(await message().inputValue(), "The roof leaks.");
});

scene("an answer about one person is not applied to another whose form she opened meanwhile", async () => {
  org("add", "t1", "--name", "Ana");
  org("add", "t2", "--name", "Ben");
  await go("People");
  await page.getByRole("button", { name: /^Edit: .?Ana/ }).click();
  await page.locator("#person-name").fill("Noah");
  await page.locator("#person-id").fill("t3");
  await whileSlow(async () => {
    await button("Save").click();
    await page.evaluate("document.getElementById('person').close()");
    await page.getByRole("button", { name: /^Edit: .?Ben/ }).click();
  });
  await answer("Someone new");
  await see(/Saved .?Noah/);
  const ids = ["t1", "t2", "t3"].filter((id) => org("people", "--json").includes(`"${id}"`));
  assert.deepEqual(ids, ["t2", "t3"]);
  await page.locator("#person").waitFor();
  await page.keyboard.press("Escape");
});

scene("a login is made for the name that was there at the press", async () => {
  await go("Settings");
  await page.locator("#new-login").fill("carla");
  await page.locator("#new-passphrase").fill("a long passphrase for carla");
  await whileSlow(async () => {
    await page.locator("#new-passphrase").press("Enter");
    await page.locator("#new-login").fill("marta");
  });
  await page.locator("#login-list", { hasText: "carla" }).waitFor();
  assert.equal(await page.locator("#new-login").inputValue(), "marta");
});

scene("a question that comes while another is open waits its turn", async () => {
  const answers = page.evaluate(
    'import("./decide.js").then((it) => Promise.all(["One", "Two"].map((word) => it.asked(word, "", [word]))))',
  );
  await answer("One");
  await answer("Two");
  assert.deepEqual(await answers, ["One", "Two"]);
});

scene("typing in the menu of groups selects one", async () => {
  org("add", "ada", "--group", "north");
  await go("Sent");
  await write("A group", "The bins have moved.");
  const menu = page.locator("#send-group");
  await menu.locator("option", { hasText: "north" }).waitFor({ state: "attached" });
  await menu.pressSequentially("nor");
  assert.equal(await menu.inputValue(), "north");
});

scene("a second conflict leaves its error on the screen", async () => {
  const alert = send("--to", "ada", "--wait", "Gate one.");
  await press("Gate one", "Correct");
  await message().fill("Gate four.");
  const second = send("--corrects", alert, "--wait", "Gate two.");
  await button("Send").click();
  await question().getByText("Gate two").waitFor();
  send("--corrects", second, "--wait", "Gate three.");
  // The refusal comes before the form has its menus again.
  await page.route("**/console/groups*", (route) => complaint().then(() => route.continue()), { times: 1 });
  const refilled = page.waitForResponse("**/console/people?*");
  await answer("Yes, use mine");
  await refilled;
  assert.equal(copies("Gate four."), 0);
  await lastPreview();
  assert.match(await complaint(), /has since been corrected/);
});

scene("a wholly new text has no warning about a cancelled alert", async () => {
  const alert = send("--to", "ada", "--at", "2h", "Bins on Monday.");
  await press("Bins on Monday", "Edit");
  await see("Goes to 1 person");
  await lastPreview();
  org("cancel", alert);
  await message().fill("Bins on Tuesday.");
  await see("Your draft is now a new alert");
  await message().clear();
  await lastPreview();
  await write("Everyone", "The water is off.");
  await page.getByRole("radio", { name: "Now" }).check();
  await button("Send").click();
  assert.doesNotMatch(await question().innerText(), /That alert was cancelled/);
});

scene("someone who was cut off does not stop an edit", async () => {
  send("--to", "ada", "--to", "chen", "--at", "2h", "Keys on Monday.");
  org("cut-off", "chen");
  await press("Keys on Monday", "Edit");
  await message().fill("Keys on Tuesday.");
  await page.locator("[name=to][value=mix]").check();
  await page.locator("#mix-find").fill("bashir");
  await page.locator("#mix-match option:checked", { hasText: "bashir" }).waitFor({ state: "attached" });
  await button("Include").click();
  await lastPreview();
  await button("Save changes").click();
  await card("Keys on Tuesday").getByText("For 2 people so far").waitFor();
});

scene("a preview counts those who opted out apart", async () => {
  org("add", "ada", "--group", "south");
  org("add", "bashir", "--group", "south");
  org("opt-out", "bashir");
  await go("Sent");
  await write("A group", "The yard is shut.");
  await page.locator("#send-group").selectOption("south");
  await see("Goes to 1 person");
  await see("1 person who opted out");
  assert.doesNotMatch(await page.locator("#screen-send").innerText(), /not yet enrolled/);
});

scene("a cancel says how many may have the alert", async () => {
  send("--all", "--at", "2h", "Rally at noon.");
  // No real send stays half done for long enough.
  await page.route(
    "**/console/alerts/*/cancel",
    async (route) => {
      const cancelled = await (await route.fetch()).json();
      await route.fulfill({ json: { ...cancelled, saved: 3, recipients: 500, unsure: true, may_have: 400 } });
    },
    { times: 1 },
  );
  await press("Rally at noon", "Cancel");
  await answer("Yes, cancel it");
  await see("3 of 500, and up to 400 more may have it");
});
