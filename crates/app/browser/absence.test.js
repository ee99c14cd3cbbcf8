// An organizer's computer goes off. Her members can see that, and she herself is warned.

import assert from "node:assert/strict";
import { after } from "node:test";
import { startFederation, TIMEOUT_MS, until } from "./federation.js";
import {
  confirm,
  enrol,
  inspect,
  newPhone,
  notified,
  press,
  startBrowser,
  status,
  step,
  visitAdvanced,
} from "./member.js";

/** So many of the demo's pages must lack her column. */
const PATIENCE_MS = 150_000;

const browser = await startBrowser();
const federation = await startFederation();
const agent = await federation.agent();
after(() => process.kill(agent, "SIGCONT") && Promise.all([browser.close(), federation.stop()]));
const open = async () => (await newPhone(browser, { permissions: ["notifications"] })).newPage();
const [member, organizer] = [await open(), await open()];

step("a member reads that it is off, and only someone who asked is notified", async () => {
  await enrol(member, federation.link, federation.org);
  await enrol(organizer, await federation.org("invite", "herself"), federation.org);
  await visitAdvanced(organizer);
  await press(organizer, /^Warn me if off/);
  await confirm(organizer, "Warn me if off");
  await organizer.getByRole("button", { name: "Stop warning me" }).waitFor();
  process.kill(agent, "SIGSTOP");
  await member
    .locator("#standing.warn #status", { hasText: /^\s*An organizer's computer is off.*has been off since/ })
    .waitFor({ timeout: 2 * PATIENCE_MS + TIMEOUT_MS });
  await until("her warning", async () => (await notified(organizer)).includes("has been off since"));
  await status(organizer, "Nothing goes out");
  await press(member, "Español");
  await status(member, "está apagada desde");
  await inspect(member, "off");
  assert.doesNotMatch(await notified(member), /off since|apagada/);
});

step("both are taken back once it is on again", async () => {
  process.kill(agent, "SIGCONT");
  await member.locator("#status", { hasText: /^\s*Al día$/ }).waitFor();
  await until("the warning to go", async () => !(await notified(organizer)).includes("has been off since"));
});
