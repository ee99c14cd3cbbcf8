// What the app's server sees once the app has been closed for a day. The browser runs under libfaketime.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createServer, get } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { startFederation, until, within } from "./federation.js";
import { enrol, newPhone, notified, startBrowserWith } from "./member.js";

const folder = mkdtempSync(join(tmpdir(), "lantern-clock-"));
const clock = join(folder, "offset");
writeFileSync(clock, "+0");
const browser = await startBrowserWith({
  LD_PRELOAD: execFileSync("faketime", ["-m", "now", "printenv", "LD_PRELOAD"], { encoding: "utf8" }).trim(),
  FAKETIME_TIMESTAMP_FILE: clock,
  FAKETIME_CACHE_DURATION: "1",
  FAKETIME_DONT_FAKE_MONOTONIC: "1",
  FAKETIME_FORCE_MONOTONIC_FIX: "0",
});
const federation = await startFederation();
const link = new URL(federation.link);
const app = link.origin;
let requests = 0;
const server = createServer((request, response) => {
  requests++;
  const asking = get(app + request.url, (it) =>
    it.pipe(response.writeHead(it.statusCode ?? 502, it.headers)),
  );
  // The demo may stop first.
  asking.on("error", () => response.destroy());
}).listen(0, "127.0.0.1");
await once(server, "listening");
link.port = String(/** @type {import("node:net").AddressInfo} */ (server.address()).port);
after(async () => {
  await Promise.all([browser.close(), federation.stop()]);
  server.close();
  rmSync(folder, { recursive: true });
});

test("expected to fail: a notification that is touched a day later shows the server nothing", async () => {
  const phone = await newPhone(browser, { permissions: ["notifications"] });
  const page = await phone.newPage();
  await enrol(page, link.href, federation.org);
  await federation.send("you", "Still on her screen.", "--urgent");
  await until("its notification", async () => (await notified(page)).includes("Still on her screen."));

  const blank = await phone.newPage();
  const tools = await phone.newCDPSession(blank);
  let isRunning = true;
  tools.on("ServiceWorker.workerVersionUpdated", ({ versions }) => {
    for (const it of versions)
      if (/running|stopped/.test(it.runningStatus)) isRunning = it.runningStatus === "running";
  });
  await tools.send("ServiceWorker.enable");
  async function stopWorker() {
    await tools.send("ServiceWorker.stopAllWorkers");
    await until("the worker to stop", () => !isRunning);
  }
  /** A headless browser has no screen. To the browser, a touch is a reason to start the worker. That
   * would stop by itself after 30 s, but not while a test is attached to it. */
  async function touch() {
    await tools.send("ServiceWorker.startWorker", { scopeURL: `${link.origin}/` });
    await until("the worker to start", () => isRunning);
    await stopWorker();
  }
  /** @param {number} ms @param {() => Promise<unknown>} act */
  async function asksWithin(ms, act) {
    const before = requests;
    await act();
    return within(ms, async () => requests > before);
  }
  await page.close();
  // Opening the app has left a check of its own to come.
  await until("quiet", async () => !(await asksWithin(5000, stopWorker)));
  assert(!(await asksWithin(5000, touch)), "a touch shows on the same day");

  const tomorrow = Date.now() + 24 * 3_600_000;
  // The browser must never find the file empty.
  writeFileSync(`${clock}.new`, "+25h");
  renameSync(`${clock}.new`, clock);
  const dawn = () => until("the next day", async () => Number(await blank.evaluate("Date.now()")) > tomorrow);
  assert(!(await asksWithin(5000, dawn)), "it asks with no touch");
  const hasAsked = await asksWithin(60_000, touch);
  assert.throws(() => assert(!hasAsked, "open bug: old-notification-fetches-worker"), /open bug/);
});
