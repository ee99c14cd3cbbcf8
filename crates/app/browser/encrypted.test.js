// A member whose federation leaves the whole pace, and who then reads encrypted.

import assert from "node:assert/strict";
import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import { listFronts, startFront } from "./fronts.js";
import { card, enrol, inspect, newPhone, see, startBrowser, status, step, texts } from "./member.js";

const [SUBSCRIBE, ASK] = [2, 9];

const browser = await startBrowser();
const federation = await startFederation();
const fronts = await Promise.all(federation.relays.map((it) => startFront(it.web_address)));
after(() => Promise.all([browser.close(), federation.stop(), ...fronts.map((it) => it.stop())]));
const phone = await newPhone(browser);
let page = await phone.newPage();

/** @param {number} kind */
const sent = (kind) => fronts.some((front) => front.frames.some((it) => it.frame[0] === kind));

step("she is told of the change, and alerts come with no answer from her", async () => {
  await listFronts(fronts, federation.setWebAddresses);
  await enrol(page, federation.link, federation.org);
  await federation.grow();
  const light = ["--pace-for", "light", "--retention-days", "1"];
  await federation.lantern("fed", "set", ...light, "--in", "5", "--yes", "--dir", ".");
  await federation.lantern("fed", "publish", "--yes", "--dir", ".");
  await see(page, "if both cheat, they can keep one from you");
  await until("her question", () => sent(ASK));
  await federation.send("you", "Read encrypted.");
  await card(page, "Read encrypted").waitFor();
  await status(page, "Up to date");
  await inspect(page, "notice");
  await page.locator("#notice").getByRole("button", { name: "OK" }).click();
  await page.locator("#notice").waitFor({ state: "hidden" });
});

step("she catches up after the app was closed, and has sent no share", async () => {
  const address = page.url();
  await page.close();
  await federation.send("you", "While it was closed.");
  page = await phone.newPage();
  await page.goto(address);
  await card(page, "While it was closed").waitFor();
  await status(page, "Up to date");
  assert.deepEqual(await texts(page), ["While it was closed.", "Read encrypted."]);
  assert.ok((await page.locator("#notice").isHidden()) && !sent(SUBSCRIBE));
});
