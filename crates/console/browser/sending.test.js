// Drafts, times, and changing one's mind about an alert.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  copies,
  go,
  inspect,
  logIn,
  org,
  page,
  reaches,
  see,
  step,
  write,
} from "./session.js";

const message = () => page.getByLabel("Message");
/** @param {string} text @param {string} name */
const press = (text, name) => card(text).getByRole("button", { name }).click();
/** @param {string} text */
const sent = (text) =>
  JSON.parse(
    org("sent", "--json")
      .split("\n")
      .find((it) => it.includes(text)) ?? "null",
  );

/** @param {string} text */
async function writeToAda(text) {
  await write("A person", text);
  await page.getByLabel("Find by name").fill("ada");
  await see("Goes to 1 person");
}

step("a draft survives a reload, and is not legible in the browser's storage", async () => {
  await logIn();
  await writeToAda("The boiler is off.");
  await page.getByRole("radio", { name: "A vote" }).check();
  await page.getByText("Urgency and expiry").click();
  await page.getByLabel("Urgent:").check();
  await see("Goes to 1 person");
  await page.reload();
  await see("Goes to 1 person");
  assert.equal(await message().inputValue(), "The boiler is off.");
  assert.ok(await page.getByRole("radio", { name: "A vote" }).isChecked());
  assert.ok(await page.getByLabel("Urgent:").isChecked());
  const stored = JSON.parse(
    await page.evaluate("Object.entries(sessionStorage).find(([name]) => /drafts/.test(name))[1]"),
  );
  assert.doesNotMatch(Buffer.from(stored).toString("latin1"), /boiler/);
});

step("a reload before the answer comes sends once, and clears the draft", async () => {
  const taken = new Promise((resolve) => {
    page.route("**/alerts", (route) => route.fetch().then(resolve), { times: 1 });
  });
  await button("Send").click();
  await taken;
  await page.reload();
  await see("had already taken that alert");
  await reaches("ada", "The boiler is off.");
  assert.equal(copies("The boiler"), 1);
  await go("Send");
  await message().waitFor();
  assert.equal(await message().inputValue(), "");
});

step("a correction names its original, and neither draft is lost to the other", async () => {
  await writeToAda("Half written");
  await go("Sent");
  await press("The boiler", "Correct");
  await see(/This corrects your alert .*The boiler is off/);
  await message().fill("The heating is back.");
  await see("Goes to 1 person");
  await inspect("correcting");
  await page.reload();
  await go("Sent");
  await press("The boiler", "Correct");
  await message().waitFor();
  assert.equal(await message().inputValue(), "The heating is back.");
  await button("Send").click();
  await card("The heating")
    .getByText(/Corrects the alert .*The boiler is off/)
    .waitFor();
  await go("Send");
  await message().waitFor();
  assert.equal(await message().inputValue(), "Half written");
});

step("the second half of a double click presses nothing on the next screen", async () => {
  await go("Sent");
  const correct = card("The boiler").getByRole("button", { name: "Correct" });
  await correct.hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.match(page.url(), /#sent$/);
});

step("a half-filled date stops Send only where it counts, and says so", async () => {
  await writeToAda("Bins go out tonight.");
  await page.getByRole("radio", { name: "Later" }).check();
  await page.getByLabel("Send at").press("1");
  await page.getByRole("radio", { name: "Now" }).check();
  await page.getByText("Urgency and expiry").click();
  await page.getByLabel("Stops mattering at").press("1");
  await page.getByText("Urgency and expiry").click();
  await button("Send").click();
  await page.getByRole("alert").getByText("“Stops mattering at” is half filled in").waitFor();
  await button("Clear").click();
  await button("Send").click();
  await reaches("ada", "Bins go out");
});

step("a time is given with its zone, also where the clocks skip or repeat it", async () => {
  await writeToAda("Clocks change tonight.");
  await page.getByRole("radio", { name: "Later" }).check();
  await page.getByLabel("Send at").fill("2041-03-31T01:30");
  await see("the clocks skip in Europe/London");
  await page.getByLabel("Send at").fill("2041-10-27T01:30");
  await see("comes twice that night");
  await page.getByLabel("Which of the two times to send").selectOption({ index: 2 });
  await see(/Goes on .*01:30 GMT/);
  await inspect("twice");
  await button("Schedule").click();
  await card("Clocks change").getByText("01:30 GMT").waitFor();
  assert.equal(sent("Clocks change").send_ms, Date.parse("2041-10-27T01:30Z"));
});

step("a scheduled alert stays in view, and can be changed", async () => {
  for (let n = 0; n < 22; n++) org("send", "--to", "chen", `Filler ${n}`);
  await card("Filler 21").waitFor();
  await press("Clocks change", "Edit");
  await message().fill("Clocks go back tonight.");
  await button("Save changes").click();
  await card("Clocks go back").getByText("01:30 GMT").waitFor();
  assert.equal(await page.locator("#coming").getByText("Clocks change").count(), 0);
  await press("Clocks go back", "Edit");
  await page.getByRole("radio", { name: "Now" }).check();
  await button("Send").click();
  await reaches("ada", "Clocks go back");
});

step("a Cancel that comes too late says so", async () => {
  org("send", "--to", "ada", "--at", "15s", "Doors open now.");
  await press("Doors open", "Cancel");
  await card("Doors open").getByText("Saved for 1 of 1").waitFor();
  await answer("Yes, cancel it");
  await page.waitForTimeout(2500);
  await see("Too late to cancel");
});

step("a detail is typed in for one person, and a text that lacks it is refused or held", async () => {
  /** @param {string} value */
  const setHearing = async (value) => {
    await go("People");
    await button("Edit: ada").click();
    await page.getByLabel("Another detail").fill("Hearing");
    await page.keyboard.press("Enter");
    await page.getByTitle("Hearing").fill(value);
    await button("Save").click();
    await see("Saved");
  };
  await setHearing("3 March");
  await write("Everyone", "Your hearing is on {{Hearing}}.");
  await page
    .getByRole("alert")
    .getByText(/2 .*bashir.*chen/)
    .waitFor();
  org("send", "--to", "ada", "--merge", "--at", "15s", "Come on {{Hearing}}.");
  org("add", "ada", "--field", "Hearing=", "--new-values");
  await go("Sent");
  await card("Come on").getByText("Held for 1 person").waitFor();
  await inspect("held");
  await setHearing("9 March");
  await go("Sent");
  await press("Come on", "Release");
  await answer("Yes, release");
  await reaches("ada", "Come on 9 March.");
});
