// A script gets a token, sends with it, and loses it.

import assert from "node:assert/strict";
import { answer, button, demo, go, inspect, logIn, org, page, see, step } from "./session.js";

const secret = page.getByLabel("The token for");
/** @param {string} token @param {string} group */
async function send(token, group) {
  const headers = { authorization: `Bearer ${token}`, connection: "close" };
  const data = { to: { group }, text: "A storm is coming." };
  return (await page.request.post(`${demo.url}/v1/alerts`, { headers, data })).status();
}
let token = "";

step("the owner makes a token that sends to one group, and sees its secret once", async () => {
  const people = org("people", "--json").split("\n");
  const { person } = people.map((it) => JSON.parse(it)).find((it) => it.standing === "enrolled");
  await demo.api("people", [{ ...person, groups: ["Harbour", "Hill"] }]);
  await logIn();
  await go("Settings");
  await page.getByLabel("What the script is called").fill("Weather");
  await page.getByLabel("It only").selectOption("send");
  await page.getByLabel("Groups that it may name").selectOption("Harbour");
  await button("Make a token").click();
  await see("Say which kinds");
  await page.getByRole("checkbox", { name: "Safety" }).check();
  await button("Make a token").click();
  await see(/Weather sends safety alerts to .Harbour., at most 6 an hour\./);
  token = await secret.inputValue();
  await inspect("tokens");
  assert.deepEqual([await send(token, "Harbour"), await send(token, "Hill")], [200, 403]);
  await go("Sent");
  await see(/By .Weather \(script\)/);
  await go("Settings");
  assert.equal(await secret.inputValue(), "");
});

step("renewing it ends the old secret, and revoking it the new one", async () => {
  await button("Renew token: Weather").click();
  await answer("Renew");
  await secret.waitFor();
  const renewed = await secret.inputValue();
  assert.deepEqual([await send(token, "Harbour"), await send(renewed, "Harbour")], [401, 200]);
  await button("Revoke token: Weather").click();
  await answer("Revoke");
  await button("Revoke token: Weather").waitFor({ state: "detached" });
  assert.equal(await send(renewed, "Harbour"), 401);
});

step("she makes one that keeps the list", async () => {
  await page.getByLabel("What the script is called").fill("Membership");
  await page.getByLabel("It only").selectOption("roster");
  await button("Make a token").click();
  await see("Membership keeps the list of people, and can opt people out and back in.");
  assert.equal(await send(await secret.inputValue(), "Harbour"), 403);
});
