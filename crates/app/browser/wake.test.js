// Wake-ups. Chromium's push service is Google's, so a stand-in subscribes, and its tools deliver the pushes.
// benches/wake-firefox.sh has real ones, from the real host.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, get } from "node:http";
import { json } from "node:stream/consumers";
import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import {
  card,
  confirm,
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
} from "./member.js";

/** @import {BrowserContext, BrowserContextOptions} from "playwright-core" */

const browser = await startBrowser();
const federation = await startFederation();
const link = new URL(federation.link);
const { origin } = link;
const ENDPOINT = "https://push.invalid/her";
let isOffered = false;
/** What the host was asked about wake-ups. @type {unknown[]} */
const asked = [];
const host = createServer(async (request, response) => {
  if (request.url?.startsWith("/wake/")) {
    asked.push([request.url, await json(request)]);
    return response.writeHead(204).end();
  }
  if (request.url === "/wake") asked.push(request.url);
  if (request.url === "/wake" && isOffered)
    return response.end(JSON.stringify({ key: "key", periods_s: [60, 300] }));
  const asking = get(origin + request.url, { agent: false }, (it) =>
    it.pipe(response.writeHead(it.statusCode ?? 502, it.headers)),
  );
  asking.on("error", () => response.destroy());
}).listen(0, "127.0.0.1");
await once(host, "listening");
link.port = String(/** @type {import("node:net").AddressInfo} */ (host.address()).port);
after(async () => {
  await Promise.all([browser.close(), federation.stop()]);
  host.close();
});

const STAND_IN = `if (self.PushManager) {
  const made = { endpoint: "${ENDPOINT}", unsubscribe: async () => localStorage.removeItem("pushed") };
  PushManager.prototype.subscribe = async () => (localStorage.setItem("pushed", "yes"), made);
  PushManager.prototype.getSubscription = async () => (localStorage.getItem("pushed") ? made : null);
}`;
/** Has the worker write down what it does. Only a keeper's step decrypts, and it parses its news at once. */
const TAP = `{
  Object.assign(self, { did: [], handled: [], lines: [] });
  const tap = (on, name, note) => {
    const real = on[name];
    on[name] = function (...all) { note(...all); return real.apply(this, all); };
  };
  tap(ExtendableEvent.prototype, "waitUntil", (it) => handled.push(it));
  tap(self, "fetch", (address, { signal }) => did.push("asks " + address) && lines.push(signal));
  tap(self, "fetch", () => self.dialledMs ??= self.hungUpMs && performance.now());
  tap(MessagePort.prototype, "close", () => self.hungUpMs ??= performance.now());
  tap(registration, "showNotification", (title, { tag, body }) => did.push("shows " + tag + " " + title + " " + body));
  tap(JSON, "parse", () => did.push(lines.every((it) => it.aborted) ? "decrypts" : "decrypts while connected"));
}`;

/** @param {BrowserContextOptions} options */
async function newTwin(options = {}) {
  const phone = await newPhone(browser, { permissions: ["notifications"], ...options });
  await phone.addInitScript(STAND_IN);
  return phone;
}

/** @param {BrowserContext} phone */
async function open(phone) {
  const page = await phone.newPage();
  await page.goto(link.origin);
  return page;
}

/** Turns wake-ups on, and closes the app. @param {BrowserContext} phone */
async function turnOn(phone) {
  const page = await open(phone);
  await visit(page, "settings");
  await press(page, "Check while closed");
  await confirm(page, "Every 5 min");
  // The words can come before the worker's notes are stored, and the focus comes after.
  await page.locator("#wake-title:focus").waitFor();
  await see(page, "It has not been woken yet.");
  const worker = await until("the worker", () =>
    phone.serviceWorkers().find((it) => it.url().endsWith("wake-worker.js")),
  );
  await until("its start", () => worker.evaluate("self.serviceWorker.state === 'activated'"));
  await page.close();
  await until("the lock", () =>
    worker.evaluate("navigator.locks.query().then((it) => it.held.length === 0)"),
  );
  await worker.evaluate(TAP);
  const tools = await phone.newCDPSession(await phone.newPage());
  let registrationId = "";
  tools.on("ServiceWorker.workerRegistrationUpdated", ({ registrations }) => {
    registrationId = registrations[0]?.registrationId ?? registrationId;
  });
  await tools.send("ServiceWorker.enable");
  await until("its registration", () => registrationId);
  const deliver = () =>
    tools.send("ServiceWorker.deliverPushMessage", { origin: link.origin, registrationId, data: "" });
  /** Returns all that the worker did. It fails if the handler does. @returns {Promise<string[]>} */
  async function push() {
    await worker.evaluate("did.length = handled.length = 0");
    await deliver();
    await until("the push", () => worker.evaluate("did.some((it) => it.startsWith('shows wake'))"));
    return worker.evaluate("Promise.all(handled).then(() => did)");
  }
  /** @param {string} text */
  const pushUntil = (text) =>
    until(text, async () => {
      const did = await push();
      return did.some((it) => it.includes(text)) ? did : undefined;
    });
  const checkedMs = () => worker.evaluate("caches.match('checkedMs').then((it) => it?.json())");
  return { phone, worker, deliver, push, pushUntil, checkedMs };
}

/** @param {string[]} did @param {string} what */
const only = (did, what) => did.filter((it) => it.startsWith(what));
const first = await newTwin();
/** @type {Awaited<ReturnType<typeof turnOn>>} */
let alerted;
/** @type {typeof alerted} */
let quiet;

step("nothing is asked until she wants wake-ups, and a plain web server offers none", async () => {
  const page = await first.newPage();
  await enrol(page, link.href, federation.org);
  await visit(page, "settings");
  await inspect(page, "wake-ups");
  assert.deepEqual(asked, []);
  await press(page, "Check while closed");
  await see(page, "This site does not offer that");
  await page.close();
});

step("she turns them on, and so does a twin who has left the organizer", async () => {
  isOffered = true;
  const second = await newTwin({ storageState: await first.storageState({ indexedDB: true }) });
  const page = await open(second);
  await visit(page, "organizers");
  await press(page, /^Leave: /);
  await confirm(page, "Leave");
  await status(page, "You have blocked or left every organizer");
  await page.close();
  [alerted, quiet] = [await turnOn(first), await turnOn(second)];
  assert.deepEqual(asked.at(-1), ["/wake/subscribe", { endpoint: ENDPOINT, period_s: 300 }]);
});

step("with every tab closed it reads, hangs up, and only then decrypts and rings, once", async () => {
  await federation.send("you", "While closed.", "--urgent");
  const did = await alerted.pushUntil("While closed.");
  assert.match(did[0], /^shows wake /);
  assert.deepEqual(only(did, "decrypts while"), []);
  assert.deepEqual(only(did.slice(did.indexOf("decrypts")), "asks"), []);
  assert.deepEqual(
    only(did, "asks").filter((it) => !it.includes("/v1/")),
    [],
  );
  const next = await alerted.push();
  assert.match(next[0], /Last checked/);
  assert.deepEqual(only(next, "shows alert"), []);
});

step("twins that hung up at one page ask for the same next, although only one was rung", async () => {
  let sent = 0;
  // One may have got a page more than the other, which relays know.
  await until("twins that stopped at one page", async () => {
    await federation.send("you", `Alert ${++sent}. ${"It is long. ".repeat(50)}`, "--urgent");
    const [one, other] = await Promise.all([alerted.push(), quiet.push()]);
    assert.deepEqual(only(other, "shows alert"), []);
    return only(one, "shows alert").length > 0 && (await alerted.checkedMs()) === (await quiet.checkedMs());
  });
  const [one, other] = await Promise.all(
    [alerted, quiet].map(async (it) =>
      (await it.pushUntil("/feed")).find((it) => it.includes("/feed"))?.replace(/.*\/v1/, ""),
    ),
  );
  assert.match(String(one), /from=\d/);
  assert.equal(one, other);
});

step("a push that comes during a wake-up cannot time how long that took to ring", async () => {
  const { worker, deliver } = alerted;
  // One that has waited too long for its turn reads nothing.
  const gapMs = await until("two reads", async () => {
    await worker.evaluate("did.length = handled.length = 0; self.hungUpMs = self.dialledMs = undefined");
    await Promise.all([deliver(), deliver()]);
    await until("both pushes", () =>
      worker.evaluate("did.filter((it) => it.startsWith('shows wake')).length === 2"),
    );
    return worker.evaluate("Promise.all(handled).then(() => dialledMs - hungUpMs)");
  });
  assert.ok(Number(gapMs) > 4900, `it dialled again after ${gapMs} ms`);
});

step("a lock that is held in silence, as by a frozen tab, is taken over", async () => {
  await alerted.worker.evaluate(`new Promise((held) =>
    navigator.locks.request("lantern /", () => new Promise(held)).catch(() => {})).then(() => 0)`);
  await federation.send("you", "While frozen.");
  await alerted.pushUntil("While frozen.");
});

step("a tab that opens during a wake-up takes over, and has each alert once", async () => {
  await federation.send("you", "While opening.");
  await alerted.worker.evaluate(
    "self.tapped = fetch; self.fetch = () => new Promise(() => { self.hangs = true }); 0",
  );
  const pushed = alerted.push();
  await until("a read that hangs", () => alerted.worker.evaluate("self.hangs"));
  const page = await open(alerted.phone);
  await card(page, "While opening.").waitFor();
  assert.deepEqual(only(await pushed, "shows alert"), []);
  await alerted.worker.evaluate("self.fetch = tapped; 0");
  assert.equal((await texts(page)).filter((it) => it.startsWith("While")).length, 3);
  await page.close();
});

step("it speaks her language, and a store that cannot be opened does not fail the handler", async () => {
  const page = await open(quiet.phone);
  await press(page, "Español");
  await until("the note", () =>
    quiet.worker.evaluate("caches.match('language').then(async (it) => await it.json() === 'es')"),
  );
  await page.close();
  await quiet.worker.evaluate(
    "self.reportError = () => {}; indexedDB.open = () => { throw new Error('broken') }; 0",
  );
  assert.match((await quiet.pushUntil("shows stopped"))[0], /estando cerrado/);
});

step("it subscribes anew before Firefox's allowance of unseen pushes runs out", async () => {
  // As Firefox does, it allows a subscription 16 pushes that show nothing.
  await quiet.worker.evaluate(`{
    self.allowed = 16;
    const made = { endpoint: "${ENDPOINT}", options: {}, unsubscribe: async () => true };
    PushManager.prototype.getSubscription = async () => made;
    PushManager.prototype.subscribe = async () => ((self.allowed = 16), made);
    registration.getNotifications = async () => [];
  }`);
  let allowed = 16;
  for (let pushes = 0; pushes < 16 && allowed > 0; pushes++) {
    await quiet.push();
    allowed = await quiet.worker.evaluate("--allowed");
  }
  assert.ok(allowed > 0);
  assert.deepEqual(asked.at(-1), ["/wake/subscribe", { endpoint: ENDPOINT, period_s: 300 }]);
});

step("when the push service has forgotten her it subscribes again, or else tells her", async () => {
  const forget = () =>
    quiet.worker.evaluate(`{
      did.length = 0;
      const work = [];
      const event = new ExtendableEvent("pushsubscriptionchange");
      dispatchEvent(Object.assign(event, { waitUntil: (it) => work.push(it) }));
      Promise.all(work).then(() => did.filter((it) => it.startsWith("shows")).join());
    }`);
  await quiet.worker.evaluate("delete registration.getNotifications");
  asked.length = 0;
  assert.equal(await forget(), "");
  assert.deepEqual(asked.at(-1), ["/wake/subscribe", { endpoint: ENDPOINT, period_s: 300 }]);
  isOffered = false;
  assert.match(String(await forget()), /^shows deaf /);
  isOffered = true;
});

step("a subscription that has ended is made again when she opens the app", async () => {
  const page = await quiet.phone.newPage();
  await page.goto(`${link.origin}/icon.svg`);
  await page.evaluate("localStorage.removeItem('pushed')");
  [isOffered, asked.length] = [false, 0];
  await page.goto(link.origin);
  await see(page, "Ya no busca alertas estando cerrado");
  await until("a try", () => asked.length);
  [isOffered, asked.length] = [true, 0];
  await page.reload();
  await until("the renewal", () => asked.length === 2);
  assert.deepEqual(asked.at(-1), ["/wake/subscribe", { endpoint: ENDPOINT, period_s: 300 }]);
  await page.close();
});

step("once checks are overdue it says so, and she can turn them on again", async () => {
  const page = await open(quiet.phone);
  await press(page, "English");
  await page.evaluate(`localStorage.setItem("lantern / wake-ups since", "1");
    caches.open("lantern / wake-ups").then((it) => it.put("checkedMs", Response.json(1)))`);
  await see(page, "Keep Lantern open");
  await visit(page, "settings");
  await see(page, "Lantern has missed its checks");
  asked.length = 0;
  await page.reload();
  await until("the reminder", () => asked.length);
  await visit(page, "settings");
  await press(page, "Check while closed");
  await confirm(page, "Every 1 min");
  await see(page, "Every 1 min. ");
  assert.deepEqual(asked.at(-1), ["/wake/subscribe", { endpoint: ENDPOINT, period_s: 60 }]);
  await page.close();
});

step("erasing the app unsubscribes", async () => {
  const page = await open(alerted.phone);
  await visit(page, "settings");
  await see(page, "Every 5 min. Last checked");
  await press(page, "Erase everything");
  await Promise.all([page.waitForEvent("load"), confirm(page, "Erase everything")]);
  assert.deepEqual(asked.at(-1), ["/wake/unsubscribe", { endpoint: ENDPOINT }]);
  assert.equal(await page.evaluate("localStorage.getItem('pushed')"), null);
  assert.equal(await alerted.checkedMs(), undefined);
});
