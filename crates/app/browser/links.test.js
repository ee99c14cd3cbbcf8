// An invitation's link, as mail programs and messengers pass it on.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { startFederation } from "./federation.js";
import { newPhone, startBrowser } from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
after(() => Promise.all([browser.close(), federation.stop()]));
const [app, code] = federation.link.split("#");
const escaped = `${app}#${encodeURIComponent(code)}`;

/** @param {string} folder @param {string} link */
const joins = (folder, link) =>
  federation.lantern("member", "join", "--dir", folder, link).then(
    () => true,
    (error) => {
      assert.match(error.stderr, /not the expected kind of code|needs --federation/);
      return false;
    },
  );

/** @param {string} link */
async function isOfferedWhenPasted(link) {
  const page = await (await newPhone(browser)).newPage();
  await page.goto(app);
  await page.locator("#pasted").fill(link);
  await page.locator("#paste button").click();
  const answer = page.locator("#offer-answers").getByRole("button", { name: /^(Join|Try again)$/ });
  return (await answer.innerText()) === "Join";
}

test("the link as it was made works pasted, and on the command line", async () => {
  assert.ok(await isOfferedWhenPasted(federation.link));
  assert.ok(await joins("plain", await federation.org("invite", "plain")));
});

test("the app takes escaped colons", async () => assert.ok(await isOfferedWhenPasted(escaped)));

test("the command line takes escaped colons", async () => {
  const link = await federation.org("invite", "escaped");
  assert.ok(await joins("escaped", link.replace("lantern:invitation:", encodeURIComponent)));
});

test("it passes over a tracking parameter", async () => {
  const link = await federation.org("invite", "tracked");
  assert.ok(await joins("tracked", link.replace("#", "?clid=Zx81aQ#")));
});
