// From a printed slip to leaving, as a member and her organizer would do it.

import assert from "node:assert/strict";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";
import { gzipSync } from "node:zlib";
import jsqr from "jsqr";
import { PACE, PASSPHRASE, REPOSITORY, startFederation, until } from "./federation.js";
import {
  card,
  confirm,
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
} from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
after(() => Promise.all([browser.close(), federation.stop()]));
const { org, send } = federation;
const phone = await newPhone(browser, { permissions: ["notifications"] });
const page = await phone.newPage();
const app = new URL(".", federation.link).href;
/** @type {string[]} */
const requests = [];
phone.on("request", (it) => requests.push(it.url()));
page.on("websocket", (it) => requests.push(it.url().replace("ws", "http")));
let link = "";

/** @param {string} text */
const isNotified = async (text) => (await notified(page)).includes(text);

step("the first load is under 1.5 MB compressed", async () => {
  const folder = join(REPOSITORY, "dist/app");
  const sizes = readdirSync(folder).map((name) => gzipSync(readFileSync(join(folder, name))).length);
  assert.ok(sizes.reduce((sum, it) => sum + it) < 1_500_000);
});

step("a slip names its organizer, and its QR code is a link to the app", async () => {
  writeFileSync(join(federation.root, "roster.csv"), "id,name\n7,Inés Muñoz\n8,ليلى حداد\n");
  await org("import", "roster.csv");
  const desk = await (await newPhone(browser, { viewport: { width: 1180, height: 760 } })).newPage();
  await desk.goto(federation.consoleUrl);
  await desk.getByLabel("Your passphrase").fill(PASSPHRASE);
  await press(desk, "Log in");
  await press(desk, /^Invite: .*Inés/);
  const slip = desk.locator("#slips li");
  const pixels = await slip.getByRole("img").evaluate(async (/** @type {HTMLImageElement} */ image) => {
    const canvas = new OffscreenCanvas(500, 500).getContext("2d");
    await image.decode();
    canvas?.drawImage(image, 0, 0, 500, 500);
    return canvas?.getImageData(0, 0, 500, 500).data.join() ?? "";
  });
  link = jsqr.default(Uint8ClampedArray.from(pixels.split(","), Number), 500, 500)?.data ?? "";
  assert.ok(link.startsWith(`${app}#lantern:invitation:`), link);
  const { organizer } = JSON.parse(await org("status", "--json"));
  assert.ok((await slip.innerText()).includes(organizer.name));
  await desk.context().close();
});

step("a browser that has not joined shows no inbox, and refuses a broken link", async () => {
  await page.goto(app);
  await status(page, "This browser gets no alerts");
  assert.equal(await page.getByRole("heading", { name: "Alerts", exact: true }).count(), 0);
  await page.getByLabel("Paste its link").fill(link.slice(0, -9));
  await press(page, "Continue");
  await see(page, "The link or code is incomplete");
  await inspect(page, "broken-link");
});

step("she joins from the link by keyboard, and is enrolled with no code carried back", async () => {
  await page.goto(link);
  await page.locator("h2:focus", { hasText: "Get alerts from" }).waitFor();
  await see(
    page,
    PACE === "light" ? /if both cheat, they can keep one from you/ : /uses about \d.* even with no alerts/,
  );
  await inspect(page, "offer");
  await page.keyboard.press("Tab");
  const agent = await federation.agent();
  process.kill(agent, "SIGSTOP");
  try {
    await page.keyboard.press("Enter");
    await page.locator("h2:focus", { hasText: "Almost there" }).waitFor();
    assert.equal(page.url(), app);
    const reply = await replyCode(page);
    await page.reload();
    assert.equal(await replyCode(page), reply);
    await page.locator("#standing.wait", { hasText: /Joining….*once they have added this phone/ }).waitFor();
    await see(page, "gets it within about a minute");
    assert.doesNotMatch(await page.locator("main").innerText(), /may not reach|lantern:/);
    await inspect(page, "reply");
    await page.locator("#replies summary").click();
    await phone.grantPermissions(["notifications", "clipboard-read", "clipboard-write"]);
    await press(page, /^Copy/);
    await see(page, "Copied");
    assert.equal(await page.evaluate(() => navigator.clipboard.readText()), reply);
  } finally {
    process.kill(agent, "SIGCONT");
  }
  await status(page, "Up to date");
  await visit(page, "organizers");
  await see(page, "Inés Muñoz");
  await visit(page, "inbox");
});

step("an alert and then its correction are shown and notified", async () => {
  const first = await send("7", "The marshal comes at seven.", "--kind", "eviction", "--urgent");
  assert.match(await card(page, "at seven").innerText(), /Eviction\s+Urgent.*Verified/s);
  await until("a notification", () => isNotified("at seven"));
  await send("", "The marshal comes at nine.", "--corrects", first);
  await card(page, "at nine").getByText("It corrects the alert of").waitFor();
  await card(page, "at seven").getByText("Corrected later").waitFor();
  assert.deepEqual(await texts(page), ["The marshal comes at nine.", "The marshal comes at seven."]);
  await until(
    "the correction alone",
    async () => (await isNotified("at nine")) && !(await isNotified("at seven")),
  );
  await page.getByRole("log").getByText("Correction").waitFor();
  await inspect(page, "inbox");
});

step("texts stay text, and run right to left where they should", async () => {
  const markup = `<img src=x onerror=alert(1)> ${"x".repeat(200)}`;
  await send("7", markup);
  await send("7", "الاجتماع يوم الجمعة!", "--expires", "50s");
  const arabic = card(page, "الاجتماع");
  assert.equal(await arabic.locator(".message").evaluate((it) => getComputedStyle(it).direction), "rtl");
  assert.equal(await card(page, "onerror").locator(".message").textContent(), markup);
  await inspect(page, "texts");
});

step("it speaks Spanish, by choice or by the browser's language", async () => {
  await press(page, "Español");
  await page.reload();
  await status(page, "Al día");
  await card(page, "at seven").getByText("Corregida después").waitFor();
  await inspect(page, "spanish");
  await press(page, "English");
  const other = await (await newPhone(browser, { locale: "es-MX" })).newPage();
  await other.goto(federation.link);
  await see(other, "¿Quiere recibir alertas de");
  await other.context().close();
});

step("quiet hours go by her time zone, and let an urgent alert through", async () => {
  /** @param {number} hours */
  const inHours = (hours) =>
    new Date(Date.now() + hours * 3_600_000).toLocaleTimeString("en-GB", {
      timeZone: "Asia/Kolkata",
      timeStyle: "short",
    });
  await visit(page, "settings");
  await page.getByLabel("From", { exact: true }).fill(inHours(-1));
  await press(page, "Save");
  await see(page, "Quiet hours need two different times");
  await page.getByLabel("Until").fill(inHours(1));
  await press(page, "Save");
  await see(page, "Saved");
  await see(page, /Data used: about 0\.[1-9]|Data used: about [1-9]/);
  await visit(page, "inbox");
  await send("7", "This can wait.");
  await card(page, "This can wait").waitFor();
  await send("7", "This cannot wait.", "--urgent");
  await until("the urgent one", () => isNotified("This cannot wait"));
  assert.equal(await isNotified("This can wait"), false);
});

step("a deleted alert takes its notification along, and a reload brings neither back", async () => {
  await card(page, "This cannot wait").getByRole("button", { name: "Delete" }).click();
  await inspect(page, "confirm");
  await confirm(page, "Delete");
  await card(page, "This cannot wait").waitFor({ state: "detached" });
  await until("the notification to go", async () => !(await isNotified("This cannot wait")));
  const kept = await texts(page);
  await page.reload();
  await status(page, "Up to date");
  assert.deepEqual(await texts(page), kept);
});

step("a blocked organizer's alert is kept apart", async () => {
  await visit(page, "organizers");
  await press(page, /^Block: /);
  await confirm(page, "Block");
  await status(page, "You have blocked or left every organizer");
  await visit(page, "inbox");
  await send("7", "Sent while blocked.");
  await page.getByText("Blocked alerts (1)").click();
  await see(page, "Sent while blocked.");
  await inspect(page, "blocked");
  await visit(page, "organizers");
  await press(page, /^Unblock: /);
  await status(page, "Up to date");
  await visit(page, "inbox");
  await send("7", "Sent afterwards.");
  await card(page, "Sent afterwards").waitFor();
  assert.equal(await card(page, "Sent while blocked").count(), 0);
  assert.doesNotMatch(await notified(page), /Sent while blocked/);
});

step("a second person on the phone is asked who she is, and alerts then say whom they are for", async () => {
  await page.goto(await org("invite", "8"));
  await page.getByRole("button", { name: /^Join as .*Inés/ }).waitFor();
  await inspect(page, "who");
  await press(page, "Join as someone else");
  await until("her enrolment", async () => /ليلى.*joined/.test(await org("replies")));
  await send("8", "For the second.");
  await card(page, "For the second").getByText("ليلى حداد").waitFor();
});

step("she is told of an ended enrolment unless she says that it was hers, and can opt out", async () => {
  await org("remove", "8");
  await status(page, "no longer enrolled here");
  await visit(page, "organizers");
  await press(page, /^Who is this.*Inés/);
  await inspect(page, "identify");
  await confirm(page, "The same person as");
  await status(page, "Up to date");
  await page.reload();
  await status(page, "Up to date");
  await visit(page, "organizers");
  await inspect(page, "one-person");
  await press(page, /^Who is this.*Inés/);
  await confirm(page, "Someone else");
  await status(page, "no longer enrolled here");
  await page
    .locator("#organizer-list")
    .getByRole("button", { name: /^Leave: .*Inés/ })
    .click();
  await confirm(page, "Leave");
  await until("her leaving", async () => /Inés.*left/.test(await org("replies")));
  assert.match(await org("people", "--opted-out"), /Inés/);
  await status(page, "No longer enrolled");
  await inspect(page, "left");
  await visit(page, "inbox");
});

step("an alert is marked once it has expired", () =>
  card(page, "الاجتماع").getByText("Expired", { exact: true }).waitFor(),
);

step("erasing leaves nothing, and nothing was ever asked of anyone but the federation", async () => {
  await visit(page, "settings");
  await press(page, "Erase everything");
  await confirm(page, "Erase everything");
  await status(page, "This browser gets no alerts");
  await until("the notifications to go", async () => !(await isNotified("at nine")));
  const own = [app, ...federation.relays.map((it) => `${it.web_address}/v1/`)];
  const asked = ["/feed", "/subscription"].map((path) => requests.some((it) => it.includes(path)));
  assert.deepEqual(asked, [PACE === "whole", PACE === "light"]);
  assert.deepEqual(
    requests.filter((it) => !own.some((start) => it.startsWith(start))),
    [],
  );
});
