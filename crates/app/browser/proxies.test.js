// A member with the default reads, behind a proxy that refuses WebSockets or everything.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request as forward } from "node:http";
import { connect } from "node:net";
import { after } from "node:test";
import { listFronts } from "./fronts.js";

Object.assign(process.env, { PACE: "light", READS: "encrypted" });
const { startFederation, until, within } = await import("./federation.js");
const { card, enrol, newPhone, startBrowser, status, step } = await import("./member.js");

/** The 10 s that are promised, and some more for a busy machine. */
const PROMISED_MS = 15_000;
const passes = { sockets: true, requests: true };
/** Ordinary requests for pages, which she makes for a while if no pair of relays answers her at first. */
const whole = { begun: 0, ended: 0 };

/** @param {string} relay its web address */
async function startProxy(relay) {
  /** @type {Set<import("node:stream").Duplex>} */
  const sockets = new Set();
  const counts = { refusedInARow: 0 };
  const server = createServer((request, response) => {
    if (!passes.requests) return response.writeHead(502).end();
    counts.refusedInARow = 0;
    if (/feed|page/.test(request.url ?? "")) {
      whole.begun += 1;
      response.on("close", () => whole.ended++);
    }
    const { method, headers } = request;
    const asking = forward(relay + request.url, { method, headers, agent: false }, (it) =>
      it.pipe(response.writeHead(it.statusCode ?? 502, it.headers)),
    );
    request.pipe(asking.on("error", () => response.destroy()));
    response.on("close", () => asking.destroy());
  });
  server.on("upgrade", ({ url, headers }, phone) => {
    phone.on("error", () => {});
    counts.refusedInARow += Number(!passes.sockets);
    if (!passes.sockets) return phone.end("HTTP/1.1 502 Bad Gateway\r\ncontent-length: 0\r\n\r\n");
    const upstream = connect(Number(new URL(relay).port), "127.0.0.1").on("error", () => phone.destroy());
    const lines = Object.entries(headers).map(([name, value]) => `${name}: ${value}\r\n`);
    upstream.write(`GET ${url} HTTP/1.1\r\n${lines.join("")}\r\n`);
    phone.pipe(upstream).pipe(phone);
    sockets.add(phone.on("close", () => upstream.destroy()));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  function cut() {
    server.closeAllConnections();
    for (const it of sockets) it.destroy();
  }
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { address: `http://127.0.0.1:${port}`, counts, cut, stop: () => server.close() && cut() };
}

const browser = await startBrowser();
const federation = await startFederation();
const proxies = await Promise.all(federation.relays.map((it) => startProxy(it.web_address)));
after(() => Promise.all([browser.close(), federation.stop(), ...proxies.map((it) => it.stop())]));
const page = await (await newPhone(browser)).newPage();

/** @param {Partial<typeof passes>} what */
function pass(what) {
  Object.assign(passes, what);
  for (const it of proxies) it.cut();
}

step("she reads on WebSockets", async () => {
  const { lantern } = federation;
  // A phone reads whole pages while they are small.
  await lantern("org", "init", "--dir", "large", "--name", "Large", "--roster", "5000");
  await lantern("fed", "add-organizer", "large/request.json", "--in", "3", "--yes", "--dir", ".");
  await lantern("fed", "publish", "--yes", "--dir", ".");
  await listFronts(proxies, federation.setWebAddresses);
  await enrol(page, federation.link, federation.org);
  const asOf = () => page.locator("#as-of time").getAttribute("datetime");
  await until("a page that no ordinary request brought", async () => {
    const [{ ended }, nowMs] = [whole, Date.now()];
    await until("a later page", async () => Date.parse((await asOf()) ?? "") > nowMs);
    return whole.begun === ended;
  });
});

step("open bug: no alert comes while only ordinary requests pass", async () => {
  pass({ sockets: false });
  await federation.send("you", "Gas leak.", "--urgent");
  const hasCome = await within(PROMISED_MS, () => card(page, "Gas leak.").isVisible());
  assert.throws(() => assert(hasCome, "open bug: no-websocket-no-alerts"), /open bug/);
});

step("open bug: in an outage it redials WebSockets, each of which Firefox makes wait longer", async () => {
  pass({ requests: false });
  for (const it of proxies) it.counts.refusedInARow = 0;
  const redials = await within(60_000, async () => proxies.some((it) => it.counts.refusedInARow > 1));
  assert.throws(() => assert(!redials, "open bug: firefox-late-after-outage"), /open bug/);
});

step("open bug: a reload during the outage looks calm", async () => {
  await status(page, "Cannot check for alerts");
  await page.reload();
  await page.locator("#inbox").waitFor();
  const look = String(await page.locator("#standing").getAttribute("class"));
  assert.throws(() => assert(/bad|warn/.test(look), "open bug: reload-hides-outage"), /open bug/);
});

step("the alert comes once WebSockets pass again", async () => {
  pass({ sockets: true, requests: true });
  await card(page, "Gas leak.").waitFor();
});
