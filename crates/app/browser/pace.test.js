// A federation that changes its pace in both directions.

import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import { listFronts, startFront } from "./fronts.js";
import {
  card,
  chooseToCarry,
  confirm,
  enrol,
  inspect,
  newPhone,
  notified,
  press,
  replyCode,
  see,
  startBrowser,
  status,
  step,
  texts,
  visit,
  visitAdvanced,
} from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
const fronts = await Promise.all(federation.relays.map((it) => startFront(it.web_address)));
after(() => Promise.all([browser.close(), federation.stop(), ...fronts.map((it) => it.stop())]));
const { lantern, org } = federation;
const page = await (await newPhone(browser, { permissions: ["notifications"] })).newPage();

/** @param {string} text */
const send = (text) => federation.send("you", text);
const shares = () => fronts.flatMap((it) => it.frames).length;
/** @param {string} name */
const answer = (name) => page.locator("#question").getByRole("button", { name }).click();

/** Even encrypted reads then take over twice the data of four columns a second, so she must be asked. */
const COSTLY = ["light", "--retention-days", "1", "--page-seconds", "1"];

/** @param {string[]} flags */
async function announce(...flags) {
  await lantern("fed", "set", "--pace-for", ...flags, "--yes", "--dir", ".");
  await lantern("fed", "publish", "--yes", "--dir", ".");
}

step("she is asked during the notice, with what it trusts and costs, and alerts still come", async () => {
  await listFronts(fronts, federation.setWebAddresses);
  await enrol(page, federation.link, org);
  await lantern("fed", "set", "--pace", "4", "--in", "3", "--yes", "--dir", ".");
  await federation.grow();
  await announce(...COSTLY);
  await see(page, /Of its \d+ servers, \d+ bring you alerts. If \d+ of those act together/);
  await see(page, /Download everything: Lantern uses about [\d.,]+ MB of data a day/);
  await until("the question", async () => (await notified(page)).includes("needs your answer"));
  await send("During the notice.");
  await card(page, "During the notice").waitFor();
  await status(page, "Up to date");
  await inspect(page, "question");
});

step("once the change has begun she is told that she is undecided, and sends no share", async () => {
  const planned = Math.max(
    ...readdirSync(join(federation.root, "directories")).map((it) => parseInt(it, 10) || 0),
  );
  await lantern("fed", "withdraw", String(planned), "--in", "3", "--yes", "--dir", ".");
  await lantern("fed", "publish", "--yes", "--dir", ".");
  await announce(...COSTLY, "--in", "5");
  await status(page, "No alerts until you answer");
  await send("While she was undecided.");
  await press(page, "Español");
  await page.reload();
  await status(page, "Sin alertas hasta que responda");
  await inspect(page, "undecided");
  await press(page, "English");
  assert.deepEqual([await texts(page), shares()], [["During the notice."], 0]);
});

step("someone who joins and chooses whole reads sends none either", async () => {
  const other = await (await newPhone(browser)).newPage();
  await other.goto(await org("invite", "wary"));
  await see(other, "if both cheat, they can keep one from you");
  await chooseToCarry(other);
  assert.ok(await other.getByLabel("Download privately").isChecked());
  await other.getByLabel("Download everything").check();
  assert.match(await other.locator("#offer-terms").innerText(), /none of its servers can learn/);
  await inspect(other, "light-offer");
  await press(other, "Join");
  await org("accept", await replyCode(other));
  await federation.send("wary", "Read whole.");
  await card(other, "Read whole").waitFor();
  await status(other, "Up to date");
  await other.context().close();
  assert.equal(shares(), 0);
});

step("her answer brings what waited, and she can change it", async () => {
  await answer("Download little");
  await card(page, "While she was undecided").waitFor();
  await status(page, "Up to date");
  await until("the question to go", async () => !(await notified(page)).includes("needs your answer"));
  assert.ok(shares() > 0);
  // Her next answers are for less data than the whole pace takes.
  await announce("light", "--page-seconds", "4", "--in", "3");
  await federation.publish();
  await send("At a slower pace.");
  await card(page, "At a slower pace").waitFor();
  await visitAdvanced(page);
  await press(page, /^Download everything/);
  await confirm(page, "Download everything");
  await until("her subscriptions to end", () => fronts.every((it) => it.counts.sockets === 0));
  const before = shares();
  await visit(page, "inbox");
  await send("By whole reads.");
  await card(page, "By whole reads").waitFor();
  assert.equal(shares(), before);
  await visitAdvanced(page);
  await press(page, /^Download little/);
  await confirm(page, "Download little");
  await visit(page, "inbox");
  await until("a subscription", () => shares() > before);
});

step("the way back needs her word too, and nothing is lost or doubled", async () => {
  await announce("whole", "--in", "5");
  await status(page, "No alerts until you answer");
  await send("Back at the whole pace.");
  await answer("Download everything");
  await card(page, "Back at the whole pace").waitFor();
  await status(page, "Up to date");
  assert.deepEqual(await texts(page), [
    "Back at the whole pace.",
    "By whole reads.",
    "At a slower pace.",
    "While she was undecided.",
    "During the notice.",
  ]);
});
