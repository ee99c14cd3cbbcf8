// The inbox of someone in a hurry, on a small phone.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import {
  card,
  confirm,
  enrol,
  inspect,
  newPhone,
  notified,
  press,
  see,
  startBrowser,
  status,
  step,
  texts,
  visit,
  visitAdvanced,
  workerOf,
} from "./member.js";

/** @import {Locator, Page} from "playwright-core" */

const browser = await startBrowser();
const federation = await startFederation();
/** Where an alert's link leads. */
const site = createServer((request, response) => {
  visits.push(request.headers.referer);
  response.end();
}).listen(0, "127.0.0.1");
/** Each one's referrer. @type {(string | undefined)[]} */
const visits = [];
let connections = 0;
site.on("connection", () => connections++);
await once(site, "listening");
const host = `127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (site.address()).port}`;
after(() => Promise.all([browser.close(), federation.stop(), site.close()]));

const viewport = { width: 375, height: 553 };
const phone = await newPhone(browser, { permissions: ["notifications"], viewport });
const page = await phone.newPage();
const EVICTION = "The marshal is at 14 Alder Street.";

/** @param {string} text @param {string[]} more */
const send = (text, ...more) => federation.send("you", text, ...more);
/** @param {Page} tab @param {number} count */
const counts = (tab, count) =>
  tab
    .locator("#unread", { hasText: new RegExp(`^${count}$`) })
    .waitFor({ state: count ? "visible" : "attached" });
/** @param {string} text */
const read = (text) => card(page, text).getByRole("button", { name: "Mark as read" }).click();

/** Whether any has its first line on the screen, with nothing over it. @param {Locator} all */
const isInSight = (all) =>
  all.evaluateAll((elements) =>
    elements.some((it) => {
      const { x, y } = it.getBoundingClientRect();
      return it.contains(document.elementFromPoint(x + 20, y + 12));
    }),
  );
const seesEviction = () => until("the eviction to be in sight", () => isInSight(page.getByText(EVICTION)));

step("unread alerts are marked and counted, and an urgent one goes above later ones", async () => {
  await enrol(page, federation.link, federation.org);
  await send(EVICTION, "--kind", "eviction", "--urgent");
  for (let batch = 0; batch < 6; batch++)
    await Promise.all(Array.from({ length: 9 }, (_, nth) => send(`Routine ${batch}${nth}.`)));
  await counts(page, 55);
  await page.reload();
  await counts(page, 55);
  assert.equal((await texts(page))[0], EVICTION);
  assert.ok(await isInSight(card(page, EVICTION).locator(".message")));
  assert.equal(await page.locator("#pressing").isVisible(), false);
  assert.equal(await page.locator("#alerts").getByText("New", { exact: true }).count(), 50);
  await press(page, "Show more (5 left)");
  assert.equal(new Set(await texts(page)).size, 55);
});

step("it is in sight wherever she is, and every screen is one tap away", async () => {
  for (const top of [0, 150, 200, 250, 300, 350, 400, 3000, 1e6]) {
    await page.evaluate((top) => scrollTo({ top }), top);
    await seesEviction();
    for (const it of await page.locator("nav button").all()) assert.ok(await isInSight(it));
  }
  for (const [screen, name] of /** @type {const} */ ([
    ["organizers", "Organizers"],
    ["settings", "Settings"],
  ])) {
    await visit(page, screen);
    assert.ok(await isInSight(page.getByRole("heading", { name, exact: true })));
    await seesEviction();
  }
  await page.locator("#pressing").click();
  assert.ok(await isInSight(card(page, EVICTION).locator(".message")));
  await page.locator("#pressing").waitFor({ state: "hidden" });
});

step(
  "each screen is fit to use, light and dark, and has none of our own words in either language",
  async () => {
    for (const [colorScheme, other] of /** @type {const} */ ([
      ["light", "Español"],
      ["dark", "English"],
    ])) {
      await page.emulateMedia({ colorScheme });
      for (const screen of /** @type {const} */ (["inbox", "organizers", "settings"])) {
        await visit(page, screen);
        const said = await page.locator("body").innerText();
        assert.doesNotMatch(said, /relay|federa|my codes|mis códigos|Warn me|Avisarme|Download|Descargar/i);
        await inspect(page, `${screen}-${colorScheme}`);
      }
      await visitAdvanced(page);
      await inspect(page, `advanced-${colorScheme}`);
      await page.locator("#advanced summary").click();
      await press(page, other);
    }
    await page.keyboard.press("Escape");
    await page.locator("#inbox").waitFor();
  },
);

step("reading and moving about ask nothing of anyone, and tell the reader nothing", async () => {
  const [reader, keeper] = [await workerOf(page, "reader.js"), await workerOf(page, "keeper.js")];
  await until("its notification", async () => (await notified(page)).includes(EVICTION));
  await reader.evaluate("self.heard = 0; addEventListener('message', () => heard++)");
  await keeper.evaluate("self.asked = 0; self.fetch = () => asked++; 0");
  /** @type {string[]} */
  const requests = [];
  phone.on("request", (it) => requests.push(it.url()));
  const traces = () => page.evaluate(() => [location.href, history.length, document.title]);
  await status(page, "Up to date");
  const before = await traces();
  await read(EVICTION);
  await counts(page, 54);
  assert.equal((await texts(page))[0], EVICTION, "it stays under her finger");
  await until("its notification to go", async () => !(await notified(page)).includes(EVICTION));
  await visit(page, "settings");
  assert.equal(await page.locator("#pressing").isVisible(), false);
  await visit(page, "inbox");
  assert.deepEqual([await reader.evaluate("heard"), await keeper.evaluate("asked")], [0, 0]);
  assert.deepEqual(
    requests.filter((it) => !it.includes("/v1/buckets/")),
    [],
  );
  await status(page, "Up to date");
  assert.deepEqual(await traces(), before);
});

step("her marks are shared by tabs, and outlast them", async () => {
  const second = await phone.newPage();
  await second.goto(page.url());
  await counts(second, 54);
  await card(second, "Routine 55").getByRole("button", { name: "Mark as read" }).click();
  await counts(page, 53);
  await second.close();
  await page.reload();
  await counts(page, 53);
  await press(page, /^Show more/);
  assert.deepEqual(await page.locator("#alerts li:not(.unread) .message").allTextContents(), [
    "Routine 55.",
    EVICTION,
  ]);
});

step(
  "an urgent one that comes while she is far down is shown, and marking all as read asks about it",
  async () => {
    await page.evaluate(() => scrollTo(0, 1e6));
    await send("The gas is leaking.", "--urgent");
    await until("it to be in sight", () =>
      isInSight(page.locator("#pressing").getByText("The gas is leaking.")),
    );
    await press(page, "Mark all as read");
    await see(page, "Urgent alerts that are still unread: 1");
    await send("Meanwhile.");
    await counts(page, 55);
    await confirm(page, "Mark all as read");
    await counts(page, 1);
    await read("Meanwhile");
    await counts(page, 0);
  },
);

step("corrected and expired alerts look spent, and are not counted", async () => {
  const wrong = await send("Ring 212-555-0141.", "--urgent");
  await send("Until soon.", "--urgent", "--expires", "20s");
  await card(page, "Until soon").waitFor();
  await federation.send("", "Ring 212-555-0142.", "--corrects", wrong);
  await card(page, "0141").getByText("Corrected later").waitFor();
  await card(page, "Until soon").getByText("Expired", { exact: true }).waitFor();
  const isStale = (/** @type {string} */ it) => it.includes("Until soon") && !it.includes("Expired");
  await until("its notification to go", async () => !(await notified(page)).split(",").some(isStale));
  await counts(page, 1);
  assert.deepEqual(await page.locator(".pressing .message").allTextContents(), ["Ring 212-555-0142."]);
  assert.deepEqual(await page.locator(".past .message").allTextContents(), [
    "Until soon.",
    "Ring 212-555-0141.",
  ]);
  assert.equal(await page.locator(".past :is(.urgent, .new, a)").count(), 0);
  assert.equal(await page.getByRole("link", { name: "212-555-0142" }).getAttribute("href"), "tel:2125550142");
  await inspect(page, "spent");
});

step("a link says where it leads, and nothing connects to it until she opens it", async () => {
  const text = `Sign at http://${host}/form?for=you, not at javascript:alert(1).`;
  await send(text);
  const link = card(page, "Sign at").getByRole("link");
  await link.click();
  assert.equal(await card(page, "Sign at").locator(".message").textContent(), text);
  await page.getByRole("heading", { name: `Open ${host}?` }).waitFor();
  await inspect(page, "link");
  await confirm(page, "Go back");
  // The link ignores presses until it has heard her answer, a frame later.
  await link.and(page.locator(":not([aria-busy])")).press("Enter");
  await see(page, "may see that you opened it");
  assert.equal(connections, 0);
  const [opened] = await Promise.all([phone.waitForEvent("page"), confirm(page, "Open")]);
  await opened.waitForURL(`http://${host}/form?for=you`);
  assert.deepEqual([visits[0], await opened.evaluate("opener")], [undefined, null]);
});
