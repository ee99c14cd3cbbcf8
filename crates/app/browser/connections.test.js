// Connections to relays behind nginx: ones that her router forgets, and more than nginx allows.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { get } from "node:https";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { after, test } from "node:test";
import { REPOSITORY, until, within } from "./federation.js";
import { card, enrol, newPhone, workerOf } from "./member.js";
import { certificate, startNginx, startWithCertificate, stopNginx } from "./nginx.js";

/** @import {AddressInfo, Socket} from "node:net" */

const PROMISED_MS = 10_000;
/** Chromium pings a connection after 10 silent seconds, and gives it 10 more. This leaves some slack. */
const STILL_POOLED_MS = 14_000;
const DEBIANS_CONNECTIONS = 768;

const { browser, federation, stop } = await startWithCertificate();
after(stop);
const { relays } = federation;

/** Passes TCP on. Connections that it forgets fall silent, and new ones work. @param {string} to */
async function startRouter(to) {
  /** @type {Socket[]} */
  const sockets = [];
  const server = createServer((near) => {
    const far = connect(Number(new URL(to).port), "127.0.0.1");
    for (const it of [near, far]) sockets.push(it.on("error", () => near.destroy()).unref());
    near.pipe(far).pipe(near);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return {
    address: `https://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`,
    forget() {
      for (const it of sockets) it.unpipe();
    },
  };
}

/** @param {string} front */
async function listRouters(front) {
  const routers = await Promise.all(relays.map(() => startRouter(front)));
  await federation.setWebAddresses(routers.map((it, nth) => `${it.address}/${relays[nth].id}`));
  return routers;
}

test("an alert is on time after her router restarts", async () => {
  const [, front] = await startNginx(relays);
  // Twice, since a phone that gets no answer also tries a relay's former address.
  const routers = [...(await listRouters(front)), ...(await listRouters(front))];
  const page = await (await newPhone(browser)).newPage();
  await enrol(page, federation.link, federation.org);
  await federation.send("you", "Before.");
  await card(page, "Before.").waitFor();
  // Else it would be chance which relays the browser has just spoken to.
  const reader = await workerOf(page, "reader.js");
  let usedMs = 0;
  await until("a fresh connection to every relay", async () => {
    usedMs = Date.now();
    await reader.evaluate(
      (all) =>
        Promise.all(all.map((it) => fetch(it, { mode: "no-cors", credentials: "omit" }))).then(() => {}),
      routers.map((it) => it.address),
    );
    return Date.now() < usedMs + 2000;
  });
  for (const it of routers) it.forget();
  await federation.send("you", "After.");
  const patienceMs = Math.min(PROMISED_MS, usedMs + STILL_POOLED_MS - Date.now());
  const isOnTime = await within(patienceMs, () => card(page, "After.").isVisible());
  await card(page, "After.").waitFor();
  await page.close();
  assert.ok(isOnTime);
});

test("1,000 browsers are served with the limit that the shipped file gives", async () => {
  const guides = ["docs/app.md", "docs/relay.md", "packaging/nginx/relay.conf"];
  const advice = guides.map((it) => readFileSync(join(REPOSITORY, it), "utf8")).join();
  const limit = /worker_connections\s+(\d+)/.exec(advice)?.[1] ?? DEBIANS_CONNECTIONS;
  await stopNginx();
  const [, front] = await startNginx(relays, { events: `worker_connections ${limit};` });
  const feed = `${front}/${relays[0].id}/v1/buckets/0/feed?newest=1&format=4`;
  /** Her feed stays open until nginx stops. @param {number} nth @returns {Promise<boolean>} */
  const isServed = (nth) =>
    new Promise((resolve) => {
      const localAddress = `127.1.${Math.floor(nth / 200)}.${(nth % 200) + 1}`;
      const options = {
        ca: certificate,
        agent: false,
        localAddress,
        headers: { origin: "https://app.example.org" },
      };
      get(feed, options, (it) => resolve(it.resume().statusCode === 200)).on("error", () => resolve(false));
    });
  let served = 0;
  while (served < 1000 && (await isServed(served))) served += 1;
  assert.equal(served, 1000);
});
