// A person's form, while a colleague changes her too. Each test stands alone.

import assert from "node:assert/strict";
import {
  answer,
  button,
  compared,
  demo,
  go,
  inspect,
  org,
  page,
  question,
  reaches,
  scene,
  see,
} from "./session.js";

/** @param {string} id @returns {import("../web/api.js").Listed} */
const listed = (id) => JSON.parse(org("people", "--json", "--search", id));

/** @param {string} name */
async function editPerson(name) {
  await go("People");
  await button(`Edit: ${name}`).click();
  await button("Save").waitFor();
}

/** @param {string} id @param {string[]} details */
function enrol(id, ...details) {
  org("add", id, ...details);
  org("accept", demo.join(id, org("invite", id)));
  demo.run(id);
}

/** @param {string} field @param {string} value */
async function addDetail(field, value) {
  await page.locator("#person-new-field").fill(field);
  await page.locator("#person-add-field").click();
  await page.getByTitle(field).fill(value);
}

scene("where both changed a detail she sees both values, and must choose", async () => {
  enrol("gil", "--name", "Gil", "--field", "Hearing=3 May", "--field", "Room=1");
  await editPerson("Gil");
  await page.getByTitle("Hearing").fill("4 May");
  await page.getByTitle("Room").fill("2");
  org("add", "gil", "--field", "Hearing=9 June", "--field", "Judge=Ames");
  await button("Save").click();
  await see("someone changed this person");
  assert.deepEqual(await compared("Hearing", page.locator("#person")), ["3 May", "9 June", "4 May"]);
  await inspect("person-conflict");
  await button("Save").click();
  await see("choose theirs or yours");
  await page.getByRole("radio", { name: "Keep theirs" }).check();
  await button("Save").click();
  await see(/Saved .Gil/);
  org("send", "--to", "gil", "--merge", "{{Hearing}}, room {{Room}}, {{Judge}}.");
  await reaches("gil", "9 June, room 2, Ames.");
});

scene("two people's changes cannot leave a name and a last name at odds", async () => {
  enrol("hal", "--name", "Hal Lee", "--field", "Last name=Lee");
  await editPerson("Hal Lee");
  await page.getByTitle("Last name").fill("Wu");
  await demo.api("people", [{ id: "hal", name: "Hal Kim", renamed: "same" }]);
  await button("Save").click();
  await see("someone changed this person");
  for (const hers of await page.getByRole("radio", { name: "Keep yours" }).all()) await hers.check();
  await button("Save").click();
  await question()
    .getByText(/Hal Kim.*Wu/)
    .waitFor();
  await answer("Go back");
  assert.equal(listed("hal").person.fields["Last name"], undefined);
  await page.getByTitle("Last name").fill("Kim");
  await button("Save").click();
  await see(/Saved .Hal/);
  org("send", "--to", "hal", "--merge", "{{name}}, or Mr {{Last name}}.");
  await reaches("hal", "Hal Kim, or Mr Kim.");
});

scene("nor can a last name that she fills in from the old name, unless she says so", async () => {
  org("add", "jan", "--name", "Jan Ode");
  await editPerson("Jan Ode");
  await addDetail("Surname", "Ode");
  await demo.api("people", [{ id: "jan", name: "Jan Roe", renamed: "same" }]);
  await button("Save").click();
  await see("someone changed this person");
  await button("Save").click();
  await question()
    .getByText(/Jan Roe.*Ode/)
    .waitFor();
  await answer("Save both");
  await see(/Saved .Jan/);
  assert.deepEqual(listed("jan").person.fields, { Surname: "Ode" });
});

scene("a first name that is not in the name is saved as it is, if nobody changed the name", async () => {
  org("add", "kit", "--name", "K. Smith", "--field", "Last name=Smith");
  await editPerson("K. Smith");
  await addDetail("First name", "Kit");
  await button("Save").click();
  await see(/Saved .K. Smith/);
  assert.deepEqual(listed("kit").person.fields, { "First name": "Kit", "Last name": "Smith" });
});

scene("a detail that both add is one detail, whatever its case", async () => {
  org("add", "lou", "--name", "Lou");
  await editPerson("Lou");
  await addDetail("Pet", "cat");
  org("add", "lou", "--field", "pet=dog");
  await button("Save").click();
  await see("someone changed this person");
  assert.deepEqual(await compared("dog", page.locator("#person")), ["(blank)", "dog", "cat"]);
  await page.getByRole("radio", { name: "Keep yours" }).check();
  await button("Save").click();
  await see(/Saved .Lou/);
  assert.deepEqual(listed("lou").person.fields, { pet: "cat" });
});

scene("what she typed of a person outlasts its other buttons, Escape and an expired login", async () => {
  enrol("ivo", "--name", "Ivo", "--field", "Hearing=1 May");
  await editPerson("Ivo");
  await page.getByTitle("Hearing").fill("2 May");
  await button("Cut off the phone").click();
  await answer("Cut it off");
  await see(/Cut off the phone of .Ivo/);
  assert.ok(await page.getByTitle("Hearing").isVisible());
  await page.getByTitle("Hearing").press("Escape");
  await answer("Go back");
  await page.evaluate("sessionStorage.removeItem('lantern-session')");
  await page.getByLabel("Your passphrase").fill("lantern demo passphrase");
  await button("Log in").click();
  await button("Save").click();
  await see(/Saved .Ivo/);
  org("accept", demo.join("ivo-new", org("invite", "ivo")));
  demo.run("ivo-new");
  org("send", "--to", "ivo", "--merge", "Come on {{Hearing}}.");
  await reaches("ivo-new", "Come on 2 May.");
});
