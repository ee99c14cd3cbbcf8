// Correcting, on a restored agent, an alert that the backup had.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after } from "node:test";
import {
  answer,
  button,
  card,
  demo,
  go,
  lastPreview,
  logIn,
  org,
  page,
  question,
  see,
  step,
} from "./session.js";

/** @param {string[]} args */
const ours = (...args) => demo.lantern("org", ...args, "--dir", "restored");
/** @param {string} text */
const copies = (text) => ours("sent", "--json").split(text).length - 1;
/** @type {Record<string, string>} */
const ids = {};
for (const text of ["Gate one.", "Room one."])
  ids[text] = (await demo.api("alerts", { to: { people: ["ada"] }, text, send_in_ms: 3_600_000 })).alert;
org("backup", "copy.backup");

/** An edit becomes a correction if its alert goes meanwhile. @param {string} wrong @param {string} right */
async function editTooLate(wrong, right) {
  await go("Sent");
  await card(wrong).getByRole("button", { name: "Edit" }).click();
  await page.getByLabel("Everyone", { exact: true }).check();
  await page.getByLabel("Message").fill(right);
  await lastPreview();
  const { url, token } = JSON.parse(readFileSync(`${demo.root}/restored/endpoint.json`, "utf8"));
  const sent = await fetch(`${url}/v1/alerts/${ids[wrong]}`, {
    method: "PUT",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
    body: JSON.stringify({ text: wrong, send_in_ms: 0 }),
  });
  assert.ok(sent.ok, await sent.text());
  await page.getByLabel("Message").dispatchEvent("input", { bubbles: true });
  await see("Your draft is now a correction");
  await lastPreview();
}

/** Presses Send, and says yes to every question. */
async function send() {
  const posted = page.waitForRequest((it) => it.method() === "POST" && it.url().endsWith("/console/alerts"));
  await button("Send").click();
  const yes = question().getByRole("button", { name: /^Yes/ });
  const isAsked = () => Promise.race([posted.then(() => false), yes.waitFor().then(() => true)]);
  while (await isAsked()) await answer(await yes.innerText());
}

step("a correction with its own audience goes, and a second try of one asks first", async () => {
  const original = demo.agentPid();
  process.kill(original, "SIGSTOP");
  try {
    const agent = await demo.restore("copy.backup");
    after(() => agent.stop());
    ours("review", "--confirm", "--alerts", "send", "--invitations", "keep");
    ours("send", "--to", "ada", "--wait", "We are back.");
    await logIn(agent.url);
    await editTooLate("Gate one.", "Gate two.");
    await send();
    await card("Gate two.").waitFor();

    await editTooLate("Room one.", "Room two.");
    await page.route("**/console/alerts", (route) => route.abort(), { times: 1 });
    await send();
    await see("Lantern is not answering, and");
    await send();
    await see("If this is still the last word");
    assert.equal(copies("Room two."), 0);
    await send();
    await card("Room two.").waitFor();
    assert.deepEqual(["Gate two.", "Room two."].map(copies), [1, 1]);
  } finally {
    process.kill(original, "SIGCONT");
  }
});
