// Replies that come through the relays, and those that need her decision.

import assert from "node:assert/strict";
import { answer, button, demo, inspect, logIn, org, page, see, step } from "./session.js";

/** @param {string} phone @param {string} slip @param {RegExp} listed */
async function post(phone, slip, listed) {
  demo.join(phone, slip, "--by-relay");
  for (let tries = 0; !listed.test(org("replies")); tries++) {
    assert.ok(tries < 180, String(listed));
    await page.waitForTimeout(500);
  }
}

step("she sees who has joined, settles a slip that was answered twice, and accepts a new phone", async () => {
  const slip = org("invite", "tia", "--name", "Tia");
  await post("stranger", slip, /Tia.*joined/);
  await post("tia", slip, /answered twice/);
  await post("uma", org("invite", "uma", "--name", "Uma"), /Uma.*joined/);
  await post("uma-new", org("invite", "uma"), /A new phone/);
  await logIn();
  await see("a phone's reply needs your decision");
  await button("Joined and left").click();
  await see(/Uma.* joined/);
  await inspect("joined");
  await button("Cut off the first phone: Tia").click();
  await answer("Cut off");
  await button("Dismiss: Tia").waitFor({ state: "detached" });
  await button("Accept: Uma").click();
  await see(/Enrolled 1 person: .Uma.*new phone/);
  assert.deepEqual(JSON.parse(org("replies", "--json")).questions, []);
  assert.match(org("people", "--not-enrolled"), /Tia/);
});

step("cutting off a phone that has already left says what to do instead", async () => {
  const slip = org("invite", "vic", "--name", "Vic");
  await post("leaver", slip, /Vic.*joined/);
  org("accept", demo.lantern("member", "leave", "0", "--dir", "leaver"));
  await post("vic", slip, /answered twice/);
  await page.reload();
  await button("Joined and left").click();
  await button("Cut off the first phone: Vic").click();
  await answer("Cut off");
  await see("That phone has already left");
});
