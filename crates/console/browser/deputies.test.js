// A deputy is named, unlocks Lantern after a reboot, and is removed.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after } from "node:test";
import { PASSPHRASE } from "./demo.js";
import {
  answer,
  button,
  demo,
  go,
  inspect,
  logIn,
  org,
  page,
  reloadedBy,
  see,
  step,
  write,
} from "./session.js";

const [GIVEN, HERS] = ["what the owner gave her", "known to her alone"];
/** `lantern org`, on an agent that the tests can restart. @param {string[]} args */
const ours = (...args) => demo.lantern("org", ...args, "--dir", "restored");
org("backup", "copy.backup");
// With the same key, relays would tell it that the demo's agent is newer.
let agent = await demo.restore("copy.backup", "--new-device");
after(() => agent.stop());
ours("review", "--confirm", "--alerts", "cancel", "--invitations", "keep");

async function reboot() {
  await page.goto("about:blank");
  await agent.stop();
  agent = await demo.reboot();
  await page.goto(agent.url);
  await see("Lantern is locked");
}

/** @param {string} name @param {string} passphrase */
async function isRefused(name, passphrase) {
  await page.getByLabel("Your passphrase").fill(passphrase);
  await page.getByLabel("Your name").fill(name);
  await button("Log in").click();
  await see("you are not a deputy who can unlock");
}

const logOut = () => reloadedBy(() => button("Log out").click());

step("the owner names a deputy, which takes her own passphrase", async () => {
  await logIn(agent.url);
  await go("Settings");
  await page.getByLabel("Their name").fill("Maria");
  await page.getByLabel("Their passphrase").fill(GIVEN);
  await button("Add a login").click();
  await page.getByLabel("Which login").selectOption("Maria");
  await page.getByLabel("The owner's passphrase").fill("a wrong guess");
  await button("Name as deputy").click();
  await see("The passphrase is wrong");
  await page.getByLabel("The owner's passphrase").fill(PASSPHRASE);
  await button("Name as deputy").click();
  await see("can unlock once she has logged in");
  await logOut();
});

step("she chooses a passphrase, and her draft outlasts the store's new key", async () => {
  await logIn(agent.url, "Maria", GIVEN);
  await write("Everyone", "Half a thought");
  await go("Settings");
  await page.getByLabel("Present passphrase").fill(GIVEN);
  await page.getByLabel("New passphrase").fill(HERS);
  await page.getByLabel("The new one again").fill(HERS);
  await inspect("own-passphrase");
  const places = await page.evaluate(() => Object.keys(sessionStorage));
  await button("Change passphrase").click();
  await see("Changed.");
  await page.waitForFunction((all) => all.some((it) => !(it in sessionStorage)), places);
  await page.reload();
  await go("Send");
  assert.equal(await page.getByLabel("Message").inputValue(), "Half a thought");
});

step("after a reboot her login unlocks Lantern, and she has only a login's rights", async () => {
  await reboot();
  await isRefused("Maria", GIVEN);
  await inspect("locked");
  await logIn(agent.url, "maria", HERS);
  await go("Settings");
  await see("Export people");
  assert.equal((await button("Download a backup").count()) + (await button("Name as deputy").count()), 0);
  await logOut();
});

step("the owner sees who unlocked, removes her, and is led to a new device key", async () => {
  await logIn(agent.url);
  await go("Settings");
  await see("Maria can unlock.");
  await page.getByText("Who unlocked Lantern").click();
  await see(/by deputy .Maria/);
  await button("Remove deputy: Maria").click();
  await answer("Remove");
  await see("A former deputy who copied");
  await see("commands and programs are refused");
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    button("Download the request").click(),
  ]);
  assert.throws(() => ours("people"), /one no longer/);
  ours("unlock");
  const made = JSON.parse(ours("new-key", "--json"));
  assert.equal(readFileSync(await download.path(), "utf8"), made.request);
  await see(made.key);
  await inspect("former-deputy");
});

step("Settings forgets that Lantern was locked", async () => {
  await agent.stop();
  agent = await demo.reboot(new URL(agent.url).host);
  await see("Lantern is locked");
  await page.getByLabel("Your name").fill("");
  await page.getByLabel("Your passphrase").fill(PASSPHRASE);
  await button("Log in").click();
  await button("Download a backup").waitFor();
  await page
    .locator("#backups")
    .getByText(/waiting for its passphrase|not answering/)
    .waitFor({ state: "detached" });
});

step("after the next reboot only the owner unlocks it, and guesses are limited", async () => {
  await reboot();
  await isRefused("Maria", HERS);
  await logIn(agent.url);
  await go("Settings");
  await button("She never had the files").click();
  await answer("Keep it");
  await page.getByText("A former deputy who copied").waitFor({ state: "detached" });
  await reboot();
  const guess = () => page.request.post(`${agent.url}/console/unlock`, { data: { passphrase: "a guess" } });
  const statuses = (await Promise.all(Array.from({ length: 20 }, guess))).map((it) => it.status());
  assert.deepEqual([...new Set(statuses)].sort(), [401, 429]);
});
