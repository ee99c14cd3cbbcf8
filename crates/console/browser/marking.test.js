// She is a desk, and asks an organizer who follows her to pass an alert on.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import {
  answer,
  button,
  card,
  demo,
  go,
  inspect,
  logIn,
  org,
  page,
  question,
  see,
  step,
  write,
} from "./session.js";

/** @param {string[]} args */
const north = (...args) => demo.lantern("org", ...args, "--dir", "north");
const choice = () => page.getByLabel("Ask the organizers who follow me");
const newest = () => JSON.parse(org("sent", "--json", "--limit", "1"));

async function startFollower() {
  north("init", "--name", "North", "--roster", "5");
  demo.lantern("fed", "add-organizer", "north/request.json", "--in", "3", "--yes", "--dir", ".");
  demo.lantern("fed", "publish", "--dir", ".");
  north("join", "directories");
  demo.runAgent("north");
  const invitation = org("invite", "north");
  for (let tries = 0; ; tries++) {
    try {
      return org("accept", JSON.parse(north("follow", invitation, "--json")).reply);
    } catch (problem) {
      if (tries > 240) throw problem;
    }
    await sleep(500);
  }
}

step("the choice appears once someone follows her", async () => {
  await logIn();
  await write("Everyone", "Hello, {{id}}");
  await see("Goes to");
  assert.equal(await choice().isVisible(), false);
  await startFollower();
  await page.getByLabel("Message").fill("Careful, {{id}}");
  await see("1 organizer follows you. None is asked to pass this on.");
});

step("a marked alert takes no personal details, and she is asked first", async () => {
  await choice().check();
  await see("cannot have merged fields");
  await page.getByLabel("Message").fill("The river is rising.");
  await see("It goes to 1 of them, to pass on");
  await inspect("marking");
  await button("Send").click();
  await question().getByText("1 organizer follows you").waitFor();
  await answer("Yes, send");
  await card("The river is rising.").getByText("To pass on").waitFor();
  assert.equal(newest().pass_on, true);
});

step("its correction is marked, and she cannot undo that", async () => {
  // Its card is drawn anew until then, which can swallow a click.
  await card("The river is rising.").locator(".tag", { hasText: "Saved" }).waitFor();
  await card("The river is rising.").getByRole("button", { name: "Correct" }).click();
  await see("This corrects your alert");
  assert.deepEqual([await choice().isChecked(), await choice().isDisabled()], [true, true]);
});

step("open bug: she cannot write in a language that none of her own people has", async () => {
  const { person } = JSON.parse(org("people", "--json").split("\n")[0]);
  await demo.api("people", [{ ...person, fields: { Language: "English" } }]);
  await page.reload();
  await page.locator("#send-texts summary").click();
  await page.locator("#texts-value option").first().waitFor({ state: "attached" });
  const ways = page
    .locator("#send-texts option", { hasText: "Spanish" })
    .or(page.locator("#send-texts input:visible"));
  const count = await ways.count();
  assert.throws(() => assert(count > 0, "open bug: desk-lacks-language"), /open bug/);
});

step("an alert that has lately ended is listed by the time at which it was sent", async () => {
  const real = newest();
  const sent = (/** @type {number} */ day) => ({
    ...real,
    alert: `${day}`.repeat(16),
    text: `Day ${day}`,
    send_ms: day,
  });
  await page.route(/\/console\/alerts\?/, (route) => {
    const asked = new URL(route.request().url()).searchParams;
    const days = asked.has("open") ? [] : asked.has("lately") ? [2, 4] : [3, 1];
    return route.fulfill({ json: { alerts: days.map(sent), next: null } });
  });
  await go("Sent");
  await card("Day 2").waitFor();
  const listed = await page.locator("#sent-lists .message").allTextContents();
  assert.deepEqual(listed, ["Day 4", "Day 3", "Day 2", "Day 1"]);
});
