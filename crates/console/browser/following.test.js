// She follows a desk, and decides what waits to be passed on.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { answer, button, demo, go, inbox, inspect, logIn, org, page, reaches, see, step } from "./session.js";

/** @param {string[]} args */
const desk = (...args) => demo.lantern("org", ...args, "--dir", "desk");
/** Returns the alert's id once it is saved. @param {string[]} args */
const warn = (...args) => JSON.parse(desk("send", "--pass-on", "--wait", "--json", ...args)).alert;
const decide = (/** @type {string} */ name) => page.getByRole("button", { name });

async function startDesk() {
  desk("init", "--name", "Safety desk", "--roster", "5");
  demo.lantern("fed", "add-organizer", "desk/request.json", "--in", "3", "--yes", "--dir", ".");
  demo.lantern("fed", "publish", "--dir", ".");
  desk("join", "directories");
  demo.runAgent("desk");
  const newest = JSON.parse(demo.lantern("fed", "show", "--json", "--dir", ".")).version;
  for (let tries = 0; ; tries++) {
    try {
      desk("status");
      if (JSON.parse(org("status", "--json")).directory >= Math.max(newest, 2)) return;
    } catch (problem) {
      if (tries > 240) throw problem;
    }
    assert.ok(tries <= 240, "the organizer never heard of the desk");
    await sleep(500);
  }
}

step("she follows a desk from its invitation, and is told what is wrong with another code", async () => {
  await startDesk();
  await logIn();
  await go("Following");
  await see("You follow no desk");
  await button("Follow a desk").click();
  await page.getByLabel("The desk's invitation").fill("hello");
  await button("Save the rule").click();
  await see("That is no invitation");
  await page.getByLabel("The desk's invitation").fill(desk("invite", "tenants"));
  await page.getByLabel("Each alert waits for me").check();
  await page.getByRole("checkbox", { name: "Votes" }).uncheck();
  await inspect("rule");
  await button("Save the rule").click();
  await see("Its alerts (safety, eviction) go to everyone once you approve each.");
  // Her reply goes through the relays' drops, and a post that is slow is repeated after half a minute.
  await page.locator("#desks .tag", { hasText: "Following" }).waitFor({ timeout: 180_000 });
});

step("open bug: nothing rings when an alert waits for her", async () => {
  await page.evaluate(`self.rung = 0;
    self.Notification = class { static permission = "granted"; constructor() { rung++ } }; 0`);
  warn("--all", "Is anyone there?");
  await decide("Drop: ").click();
  const rung = await page.evaluate("rung");
  await answer("Yes, drop it");
  await decide("Drop: ").waitFor({ state: "detached" });
  assert.throws(() => assert(rung, "open bug: waiting-alert-is-silent"), /open bug/);
});

step("she passes on only what she has read, and drops another", async () => {
  const first = warn("--all", "Smoke on Alder Street");
  await decide("Pass it on: ").click();
  warn("--corrects", first, "Smoke on <b>Elder</b> Street");
  await page.locator("#to-pass-on", { hasText: "It takes the place of" }).waitFor();
  await answer("Yes, pass it on");
  await see("The desk has corrected that alert");
  await see("wait for you to approve or drop them: 1");
  await inspect("following");
  await decide("Pass it on: ").click();
  await see("It goes to everyone, in your name");
  await answer("Yes, pass it on");
  await reaches("ada", "Smoke on <b>Elder</b> Street");

  warn("--all", "A rumour");
  await page.locator("#to-pass-on", { hasText: "A rumour" }).waitFor();
  await decide("Drop: ").click();
  await answer("Yes, drop it");
  await page.locator("#from-desks .tag", { hasText: "Dropped" }).waitFor();
});

step("a second invitation from the desk keeps her rule", async () => {
  await button("Follow a desk").click();
  await page.getByLabel("The desk's invitation").fill(desk("invite", "tenants"));
  await page.getByLabel("Otherwise, how many").fill("20");
  await button("Save the rule").click();
  await see("Its rule stays as it was, but for what you changed just now.");
  const { kinds, approve, per_hour } = JSON.parse(org("following", "--json")).desks[0].rule;
  assert.deepEqual([kinds, approve, per_hour], [["safety", "eviction"], true, 20]);
});

step("she lets alerts go by themselves, and then ends the rule", async () => {
  await button("Change the rule: Safety desk").click();
  // `uncheck` does not wait for a box that the closed form has left unchecked.
  await button("Save the rule").waitFor();
  await page.getByLabel("Each alert waits for me").uncheck();
  await button("Save the rule").click();
  await see("Its alerts (safety, eviction) go to everyone by themselves, up to 20 an hour.");
  warn("--all", "All clear");
  await reaches("ada", "All clear");
  assert.doesNotMatch(inbox("ada"), /A rumour|Smoke on Alder/);
  await button("Stop following: Safety desk").click();
  await answer("Stop following");
  await see("You follow no desk");
  assert.deepEqual(JSON.parse(org("following", "--json")).desks, []);
});
