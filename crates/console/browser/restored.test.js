// Correcting, on a restored agent, an alert that the backup had.

import assert from "node:assert/strict";
import { after } from "node:test";
import { button, card, demo, go, lastPreview, logIn, org, page, see, step } from "./session.js";

/** @param {string[]} args */
const ours = (...args) => demo.lantern("org", ...args, "--dir", "restored");
/** @param {string} text */
const copies = (text) => ours("sent", "--json").split(text).length - 1;
for (const text of ["Gate one.", "Room one."]) org("send", "--to", "ada", "--wait", text);
org("backup", "copy.backup");

/** @param {string} wrong @param {string} right */
async function correctForAda(wrong, right) {
  await go("Sent");
  await card(wrong).getByRole("button", { name: "Correct" }).click();
  await page.getByLabel("A person", { exact: true }).check();
  await page.getByLabel("Find by name").fill("ada");
  await page.getByLabel("Message").fill(right);
  await see("Goes to 1 person");
  await lastPreview();
}

step("a correction with its own audience goes, and a second try of one asks first", async () => {
  const original = demo.agentPid();
  process.kill(original, "SIGSTOP");
  try {
    const agent = await demo.restore("copy.backup");
    after(() => agent.stop());
    ours("review", "--confirm", "--alerts", "cancel", "--invitations", "keep");
    ours("send", "--to", "ada", "--wait", "We are back.");
    await logIn(agent.url);
    await correctForAda("Gate one.", "Gate two.");
    await button("Send").click();
    await card("Gate two.").waitFor();

    await correctForAda("Room one.", "Room two.");
    await page.route("**/console/alerts", (route) => route.abort(), { times: 1 });
    await button("Send").click();
    await see("Lantern is not answering, and");
    await button("Send").click();
    await see("If this is still the last word");
    assert.equal(copies("Room two."), 0);
    await button("Send").click();
    await card("Room two.").waitFor();
    assert.deepEqual(["Gate two.", "Room two."].map(copies), [1, 1]);
  } finally {
    process.kill(original, "SIGCONT");
  }
});
