// One alert to several groups, less some people, in several languages.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  demo,
  go,
  inspect,
  lastPreview,
  logIn,
  org,
  page,
  reaches,
  see,
  step,
  write,
} from "./session.js";

/** An id, a language as it was typed, and groups. */
const PEOPLE = [
  ["ana", "Spanish", "East", "West"],
  ["beto", "spanish ", "East"],
  ["cruz", "Español", "West"],
  ["dee", "", "West"],
  ["eli", "English", "East"],
];
const [NOTICE, AVISO] = ["The water is off at noon.", "Cortan el agua a mediodía."];

/** @param {string} phone @param {string} text */
const count = (phone, text) => demo.lantern("member", "inbox", "--dir", phone).split(text).length - 1;
/** The page sets people's own words apart with marks that cannot be seen. @param {string} text */
const loosely = (text) =>
  new RegExp([...text].map((it) => it.replace(/\W/u, "[$&]")).join("[\u2068\u2069]*"));
const translation = () => page.getByRole("textbox", { name: /^Text for/ });

/** By keyboard alone. @param {string} search @param {string} action */
async function pick(search, action) {
  await page.getByRole("searchbox", { name: "Look for" }).fill(search);
  await page
    .locator("#mix-match option:checked", { hasText: new RegExp(search, "i") })
    .waitFor({ state: "attached" });
  for (let tabs = action === "Include" ? 2 : 3; tabs > 0; tabs--) await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
}

step("the plain form shows none of it", async () => {
  for (const [id, language, ...groups] of PEOPLE) {
    const field = language ? ["--field", `Language=${language}`] : [];
    org("add", id, "--name", `Tenant ${id}`, ...field, ...groups.flatMap((it) => ["--group", it]));
    org("accept", demo.join(id, JSON.parse(org("invite", id, "--json")).invitation));
    demo.run(id);
  }
  await logIn();
  await write("Everyone", NOTICE);
  await see("Other languages");
  assert.equal(await page.locator("#send-form :is(select, textarea, [type=search]):visible").count(), 1);
  await inspect("send-plain");
});

step("two groups less a person, with a text for each language", async () => {
  await page.getByRole("radio", { name: "Several" }).check();
  await pick("east", "Include");
  await pick("west", "Include");
  await see("Goes to 5 people");
  await pick("eli", "Leave out");
  await see("Leaves out 1 person, as you chose");
  await page.getByText("Other languages").click();
  await page.locator("#texts-value").selectOption("Spanish");
  await button("Add a text").click();
  await see("Write the text for");
  await page.keyboard.type(AVISO);
  await see(loosely("Language: Spanish · 2 people"));
  await see(loosely("Everyone else · 2 people: blank (1), Español (1)"));
  await page.locator("#texts-value").selectOption("Español");
  await page.locator("#texts-target").selectOption("0");
  await button("Add a text").click();
  await see(loosely("Spanish or Español · 3 people"));
  await inspect("send-mix");
});

step("it survives a reload, and is scheduled and edited as one alert", async () => {
  await page.reload();
  await see(loosely("Spanish or Español · 3 people"));
  await page.getByRole("radio", { name: "Later" }).check();
  await page.getByLabel("Send at").fill("2099-05-01T09:00");
  await button("Schedule").click();
  await card(AVISO).getByText(loosely("East and West, except Tenant eli")).waitFor();
  await inspect("sent-mix");
  await card(AVISO).getByRole("button", { name: "Edit" }).click();
  await page.getByRole("radio", { name: "Several" }).check();
  await page.locator("#mix-chosen li", { hasText: "Tenant eli" }).waitFor();
  assert.equal(await translation().inputValue(), AVISO);
  await page.getByRole("radio", { name: "Now" }).check();
  await button("Send").click();
  for (const id of ["ana", "beto", "cruz"]) await reaches(id, AVISO);
  await reaches("dee", NOTICE);
  await card(AVISO).getByText("Saved for 4 of 4").waitFor();
  assert.deepEqual(
    PEOPLE.map(([id]) => count(id, AVISO) + count(id, NOTICE)),
    [1, 1, 1, 1, 0],
  );
});

step("a correction asks about a text that she has not changed", async () => {
  await card(AVISO).getByRole("button", { name: "Correct" }).click();
  await page.getByLabel("Message").fill("It is off at two.");
  await see("You have not changed the text for");
  await button("Send").click();
  await answer("Go back");
  await translation().fill("La cortan a las dos.");
  await button("Send").click();
  await reaches("cruz", "La cortan a las dos.");
  await reaches("dee", "It is off at two.");
  assert.equal(count("eli", "at two"), 0);
  await go("Send");
  await page.getByLabel("Message").waitFor();
  assert.equal(await translation().count(), 0);
});

step("narrowing says which other values it leaves out", async () => {
  await write("Several", "Hace falta un intérprete.");
  await pick("everyone", "Include");
  await page.locator("#mix-field").selectOption("Language");
  await page.locator("#mix-value").selectOption("English");
  await page.locator("#mix-value").pressSequentially("Spa");
  await button("Narrow").click();
  await see("Goes to 2 people");
  await see(/Left out by .*Español/);
  await page.getByRole("button", { name: /^Remove: .*Language/ }).click();
  await page.getByText("Left out by").waitFor({ state: "hidden" });
});

step("someone who cannot be reached is named first, and the rest still get it", async () => {
  org("add", "fay", "--name", "Tenant fay");
  await write("Several", "The lift is out.");
  await pick("fay", "Include");
  await see('Not enrolled: "fay".');
  await lastPreview();
  await button("Send").click();
  await answer("Yes, send");
  await see('It does not reach all that you chose. Not enrolled: "fay".');
  await reaches("dee", "The lift is out.");
});
