// What the app does when relays, the network or the browser fail it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import { listFronts, startFront } from "./fronts.js";
import {
  card,
  enrol,
  inspect,
  newPhone,
  press,
  see,
  startBrowser,
  status,
  step,
  texts,
  visit,
  workerOf,
} from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
const fronts = await Promise.all(federation.relays.map((it) => startFront(it.web_address)));
after(() => Promise.all([browser.close(), federation.stop(), ...fronts.map((it) => it.stop())]));
const phone = await newPhone(browser);
const app = new URL(".", federation.link).href;
let page = await phone.newPage();

/** @param {string} text */
const send = (text) => federation.send("you", text);
/** @param {import("./fronts.js").Mode} mode */
function allBecome(mode) {
  for (const front of fronts) front.become(mode);
}

step("she joins from the link that the demo prints", async () => {
  await listFronts(fronts, federation.setWebAddresses);
  await enrol(page, federation.link, federation.org);
});

step("an alert makes the keeper say nothing to the reader, and nothing else use the network", async () => {
  const [reader, keeper] = [await workerOf(page, "reader.js"), await workerOf(page, "keeper.js")];
  await page.evaluate(() => navigator.serviceWorker.ready);
  await reader.evaluate("self.heard = 0; addEventListener('message', () => heard++)");
  await keeper.evaluate("self.asked = 0; self.fetch = () => asked++; 0");
  /** @type {string[]} */
  const requests = [];
  phone.on("request", (it) => requests.push(it.url()));
  await send("The first.");
  await card(page, "The first").waitFor();
  assert.deepEqual([await reader.evaluate("heard"), await keeper.evaluate("asked")], [0, 0]);
  assert.deepEqual(
    requests.filter((it) => !it.includes("/v1/buckets/")),
    [],
  );
});

step("the reader reads on while the keeper of a visible tab is busy", async () => {
  const [reader, keeper] = [await workerOf(page, "reader.js"), await workerOf(page, "keeper.js")];
  await reader.evaluate(
    "self.times = []; { const post = postMessage; self.postMessage = (it) => times.push(Date.now()) + post(it) } 0",
  );
  await page.evaluate(`self.said = new Set();
    new MutationObserver(() => said.add(document.querySelector("#status p").textContent))
      .observe(document.querySelector("#status"), { childList: true })`);
  /** @type {[number, number]} */
  const [fromMs, toMs] = await keeper.evaluate(() => {
    const fromMs = Date.now();
    while (Date.now() < fromMs + 6000);
    return [fromMs, Date.now()];
  });
  /** @type {number[]} */
  const times = await reader.evaluate("times");
  assert.ok(times.some((ms) => ms > fromMs && ms < toMs));
  assert.ok(await page.evaluate("said.has('Checking for alerts…')"));
  await status(page, "Up to date");
});

step(
  "the reader reads on while the keeper is held up, and the page stops saying that it is up to date",
  async () => {
    const [reader, keeper] = [await workerOf(page, "reader.js"), await workerOf(page, "keeper.js")];
    const holder = createServer().listen(0, "127.0.0.1").unref();
    await once(holder, "listening");
    // A visible tab would start another keeper.
    await page.evaluate(() => Object.defineProperty(document, "hidden", { value: true }));
    const asked = once(holder, "request");
    const held = keeper.evaluate(
      (port) => {
        const request = new XMLHttpRequest();
        request.open("GET", `http://127.0.0.1:${port}`, false);
        request.send();
      },
      /** @type {import("node:net").AddressInfo} */ (holder.address()).port,
    );
    const [, response] = await asked;
    await reader.evaluate(
      "self.sent = 0; { const post = postMessage; self.postMessage = (it) => sent++ + post(it) } 0",
    );
    await until("three more reports", () => reader.evaluate("sent >= 3"));
    await status(page, "Checking for alerts");
    response.writeHead(200, { "access-control-allow-origin": "*", connection: "close" }).end();
    await held;
    await status(page, "Up to date");
  },
);

step("a dead relay costs no alert", async () => {
  const feeding = await until("a feed", () => fronts.find((it) => it.counts.feeds + it.counts.sockets > 0));
  feeding.become("dead");
  await send("Past a dead relay.");
  await card(page, "Past a dead relay").waitFor();
  await status(page, "Up to date");
  feeding.become("sound");
});

step("relays that alter pages get nothing shown, and she is told that she is cut off", async () => {
  allBecome("lying");
  await status(page, "Cannot check for alerts");
  await send("The true one.");
  const lies = () => fronts.reduce((sum, it) => sum + it.counts.lies, 0);
  const before = lies();
  await until("another lie", () => lies() > before);
  assert.deepEqual(await texts(page), ["Past a dead relay.", "The first."]);
  await inspect(page, "cut-off");
  allBecome("sound");
  await page.evaluate(() => dispatchEvent(new Event("online")));
  await status(page, "Up to date");
  assert.deepEqual(await texts(page), ["The true one.", "Past a dead relay.", "The first."]);
});

step(
  "without a network it opens with her alerts, and catches up on what came while it was closed",
  async () => {
    await page.close();
    await send("While it was closed.");
    allBecome("dead");
    await phone.setOffline(true);
    page = await phone.newPage();
    await page.goto(app);
    await card(page, "The true one").waitFor();
    await status(page, "Cannot check for alerts");
    allBecome("sound");
    await phone.setOffline(false);
    await status(page, "Up to date");
    assert.equal((await texts(page))[0], "While it was closed.");
  },
);

step("after the device has slept, it learns the time again and reads on", async () => {
  const reader = await workerOf(page, "reader.js");
  await reader.evaluate(
    "self.begun = 0; addEventListener('message', (it) => (begun += it.data.do === 'begin'))",
  );
  const keeper = await workerOf(page, "keeper.js");
  await keeper.evaluate(
    "{ const now = performance.now.bind(performance); performance.now = () => now() - 3000 } 0",
  );
  await until("a new run", () => reader.evaluate("begun"));
  await send("After a sleep.");
  await card(page, "After a sleep").waitFor();
  await status(page, "Up to date");
});

step("two tabs share one reader and one store, and the second carries on alone", async () => {
  const second = await phone.newPage();
  await second.goto(app);
  await send("To both tabs.");
  await Promise.all([page, second].map((it) => card(it, "To both tabs").waitFor()));
  await visit(second, "settings");
  await second.getByLabel("Vote").check();
  await press(second, "Save");
  await visit(second, "inbox");
  await until("the first tab's form", () => page.getByLabel("Vote").isChecked());
  assert.equal(
    [page, second].flatMap((it) => it.workers()).filter((it) => it.url().endsWith("reader.js")).length,
    1,
  );
  await page.close();
  page = second;
  await send("To the second tab.");
  await card(page, "To the second tab").waitFor();
  assert.ok(await page.getByLabel("Vote").isChecked());
});

step("a tab takes over from a frozen one, which can then store nothing", async () => {
  const [frozen, keeper] = [page, await workerOf(page, "keeper.js")];
  // Its keeper falls silent, never hears that it has lost the lock, and its tab does not restart it.
  await frozen.evaluate(() => Object.defineProperty(document, "hidden", { value: true }));
  await keeper.evaluate(`self.ends = []; self.close = () => {}; self.postMessage = (it) => ends.push(it.error);
    BroadcastChannel.prototype.postMessage = () => {}; 0`);
  page = await phone.newPage();
  await page.goto(app);
  await visit(page, "settings");
  await page.getByLabel("Safety").check();
  await visit(page, "inbox");
  await send("After the takeover.");
  await until("its write to be refused", () =>
    keeper.evaluate("ends.some((it) => it?.includes('another tab'))"),
  );
  await card(page, "After the takeover").waitFor();
  await frozen.close();
  await page.reload();
  await card(page, "After the takeover").waitFor();
});

step("a browser that cannot store says so, and shows alerts all the same", async () => {
  const keeper = await workerOf(page, "keeper.js");
  await keeper.evaluate(`self.put = IDBObjectStore.prototype.put;
    IDBObjectStore.prototype.put = () => { throw new DOMException("full", "QuotaExceededError") }; 0`);
  await send("On a full disk.");
  await card(page, "On a full disk").waitFor();
  await status(page, "cannot store");
  await keeper.evaluate("IDBObjectStore.prototype.put = put; 0");
  await status(page, "Up to date");
  allBecome("dead");
  await page.reload();
  await card(page, "On a full disk").waitFor();
  allBecome("sound");
});

step("storage that the browser erases never looks like an empty inbox", async () => {
  const browserSide = await phone.newCDPSession(page);
  /** @param {string} storageTypes */
  const erase = (storageTypes) =>
    browserSide.send("Storage.clearDataForOrigin", { origin: new URL(app).origin, storageTypes });
  await erase("indexeddb");
  await status(page, "The browser erased your keys and alerts");
  await page.reload();
  await status(page, "The browser erased your keys and alerts");
  await inspect(page, "evicted");
  await erase("all");
  await page.reload();
  await see(page, "If you had joined here before, your keys and alerts have been erased");
  assert.equal(await page.locator("#inbox").isVisible(), false);
});
