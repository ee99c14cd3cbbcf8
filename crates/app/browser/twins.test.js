// Two browsers with one bucket and one history. Only one gets alerts, and relays must not see which.

import assert from "node:assert/strict";
import { after } from "node:test";
import { PACE, startFederation, until } from "./federation.js";
import { listFronts, startFront } from "./fronts.js";
import { card, confirm, enrol, newPhone, press, startBrowser, status, step, texts, visit } from "./member.js";

/** @import {BrowserContext, Page} from "playwright-core" */

const browser = await startBrowser();
const federation = await startFederation();
const fronts = await Promise.all(federation.relays.map((it) => startFront(it.web_address)));
after(() => Promise.all([browser.close(), federation.stop(), ...fronts.map((it) => it.stop())]));
const app = new URL(".", federation.link).href;
/** @type {BrowserContext[]} */
const twins = [];

const [SUBSCRIBE, FETCH] = [2, 6];

/** @param {BrowserContext} twin */
async function open(twin) {
  const page = await twin.newPage();
  await page.goto(app);
  return page;
}

/** Opens the app, and returns what relays see of where its reading begins. @param {BrowserContext} twin */
async function start(twin) {
  const feed = PACE === "whole" && twin.waitForEvent("request", (it) => it.url().includes("/feed"));
  const page = await open(twin);
  if (feed) return (await feed).url().replace(/.*\/v1/, "");
  await page.locator("#status", { hasText: /Up to date|Alerts may not reach you/ }).waitFor();
  const name = await page.evaluate(() => navigator.userAgent);
  const frames = fronts.flatMap((it) => it.frames).flatMap((it) => (it.from === name ? [it.frame] : []));
  const sizes = new Set(frames.filter((it) => it[0] === SUBSCRIBE).map((it) => it.length));
  const firsts = frames.filter((it) => it[0] === FETCH).map((it) => Number(it.readBigUInt64BE(5)));
  return `shares of ${[...sizes]} bytes, from=${Math.min(...firsts)}`;
}

/** @param {Page} page */
const asOf = (page) => page.locator("#as-of time").getAttribute("datetime");

step("her twin is a copy that has left the organizer", async () => {
  await listFronts(fronts, federation.setWebAddresses);
  const alerted = await newPhone(browser, { permissions: ["notifications"], userAgent: "alerted" });
  const first = await alerted.newPage();
  await enrol(first, federation.link, federation.org);
  await first.close();
  const quiet = await newPhone(browser, {
    userAgent: "quiet",
    storageState: await alerted.storageState({ indexedDB: true }),
  });
  const page = await open(quiet);
  await visit(page, "organizers");
  await press(page, /^Leave: /);
  await confirm(page, "Leave");
  await status(page, "You have blocked or left every organizer");
  await page.close();
  twins.push(alerted, quiet);
});

step("twins that are closed just after an alert begin again at the same page", async () => {
  let sent = 0;
  // One may have got a page more than the other before the relays went, which relays know.
  await until("twins that stopped at one page", async () => {
    for (const front of fronts) front.become("sound");
    const [alerted, quiet] = await Promise.all(twins.map(open));
    await status(quiet, "Alerts may not reach you");
    await federation.send("you", `Alert ${++sent}. ${"It is long. ".repeat(50)}`, "--urgent");
    await card(alerted, `Alert ${sent}.`).waitFor();
    for (const front of fronts) front.become("dead");
    await Promise.all([alerted, quiet].map((it) => status(it, "Cannot check for alerts")));
    assert.deepEqual(await texts(quiet), []);
    const isLevel = (await asOf(alerted)) === (await asOf(quiet));
    await Promise.all([alerted.close(), quiet.close()]);
    return isLevel;
  });
  for (const front of fronts) front.become("sound");
  for (const front of fronts) front.frames.length = 0;
  const [alerted, quiet] = await Promise.all(twins.map(start));
  assert.match(alerted, /from=\d/);
  assert.equal(alerted, quiet);
});
