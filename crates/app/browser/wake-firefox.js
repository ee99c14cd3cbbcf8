// The trial of benches/wake-firefox.sh. PERIOD is in seconds, and PUSHES silent ones come before the ALERTS.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { cpSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { connect, createServer as createTcpServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { PACE, REPOSITORY, startFederation, until } from "./federation.js";
import { listFronts } from "./fronts.js";

const { wsServer } = createRequire(import.meta.url)("playwright-core/lib/utilsBundle");
const [PERIOD, PUSHES, ALERTS] = [
  process.env.PERIOD ?? 5,
  process.env.PUSHES ?? 100,
  process.env.ALERTS ?? 3,
].map(Number);
const [PUSH_PORT, HOST_PORT, MARIONETTE_PORT] = [26001, 26002, 2828];
const [SERVICE, APP] = [PUSH_PORT, HOST_PORT].map((it) => `http://127.0.0.1:${it}`);

const counts = { pushes: 0, bytes: 0, refusals: 0, unsubscribed: 0 };

/** As much of Mozilla's protocol as one browser needs. */
function startPushService() {
  /** @type {(message: object) => void} */
  let tell = () => {};
  const server = createServer((request, response) => {
    assert.match(String(request.headers.authorization), /^vapid /);
    counts.pushes += 1;
    tell({ messageType: "notification", channelID: request.url?.slice(1), version: randomUUID() });
    response.writeHead(201).end();
  }).listen(PUSH_PORT, "127.0.0.1");
  new wsServer({ server }).on("connection", (/** @type {WebSocket} */ socket) => {
    tell = (message) => socket.send(JSON.stringify(message));
    socket.onmessage = ({ data }) => {
      const { messageType, channelID, updates } = JSON.parse(data);
      const answer = { messageType, channelID, status: 200 };
      if (messageType === "hello") tell({ ...answer, uaid: "0".repeat(32), use_webpush: true });
      if (messageType === "register") tell({ ...answer, pushEndpoint: `${SERVICE}/${channelID}` });
      if (messageType === "unregister") tell(answer);
      if (messageType === "unregister") counts.unsubscribed += 1;
      if (messageType === "nack" || (messageType === "ack" && updates[0].code !== 100)) counts.refusals += 1;
    };
  });
}

/** Counts what passes both ways. @param {{web_address: string}} relay */
async function startMeter({ web_address }) {
  const server = createTcpServer((near) => {
    const far = connect(Number(new URL(web_address).port), "127.0.0.1");
    for (const it of [near, far]) {
      it.on("data", (bytes) => Object.assign(counts, { bytes: counts.bytes + bytes.length }));
      it.on("error", () => {}).on("close", () => near.end() && far.end());
    }
    near.pipe(far).pipe(near);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    address: `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`,
  };
}

/** Firefox's own remote control. */
async function startMarionette() {
  const socket = await until("Firefox", () => {
    const it = connect(MARIONETTE_PORT, "127.0.0.1");
    return once(it, "data").then(
      () => it,
      () => undefined,
    );
  });
  /** @param {string} name @param {object} parameters */
  return async (name, parameters = {}) => {
    const text = JSON.stringify([0, 1, `WebDriver:${name}`, parameters]);
    socket.write(`${Buffer.byteLength(text)}:${text}`);
    for (let got = Buffer.alloc(0); ; ) {
      got = Buffer.concat([got, ...(await once(socket, "data"))]);
      const body = got.subarray(got.indexOf(":") + 1);
      if (body.length < Number.parseInt(String(got), 10)) continue;
      const [, , error, result] = JSON.parse(String(body));
      assert.equal(error, null);
      return result;
    }
  };
}

const profile = mkdtempSync(join(tmpdir(), "lantern-firefox-"));
const preferences = {
  "dom.push.serverURL": `ws://127.0.0.1:${PUSH_PORT}/`,
  "dom.push.testing.allowInsecureServerURL": true,
  "permissions.default.desktop-notification": 1,
  "network.manage-offline-status": false,
  // Those would turn pushes off.
  "remote.prefs.recommended": false,
  "browser.aboutwelcome.enabled": false,
  "termsofuse.bypassNotification": true,
  "devtools.console.stdout.content": true,
};
const lines = Object.entries(preferences).map(
  ([name, it]) => `user_pref("${name}", ${JSON.stringify(it)});\n`,
);
writeFileSync(join(profile, "user.js"), lines.join(""));

const federation = await startFederation();
const daemon = spawn("dunst", { stdio: "ignore" });
const monitor = spawn("dbus-monitor", ["interface=org.freedesktop.Notifications,member=Notify"]);
/** All that the desktop was told to show. */
let shown = "";
monitor.stdout.on("data", (it) => {
  shown += it;
});
const children = [daemon, monitor];
try {
  startPushService();
  await listFronts(await Promise.all(federation.relays.map(startMeter)), federation.setWebAddresses);
  cpSync(join(federation.root, "directories"), join(federation.root, "host/directories"), {
    recursive: true,
  });
  const site = ["--dir", "host", "--app", join(REPOSITORY, "dist/app"), "--listen", `127.0.0.1:${HOST_PORT}`];
  const pushes = [
    "--push-service",
    SERVICE,
    "--contact",
    "mailto:a@example.org",
    "--periods",
    String(PERIOD),
  ];
  children.push(federation.start("host", ...site, ...pushes));
  await until("the host", () =>
    fetch(`${APP}/wake`).then(
      (it) => it.ok,
      () => false,
    ),
  );
  const env = { ...process.env, HOME: profile };
  children.push(
    spawn("firefox-esr", ["--marionette", "--profile", profile, "about:blank"], {
      env,
      stdio: ["ignore", "inherit", "ignore"],
    }),
  );
  const firefox = await startMarionette();
  /** @param {string} script */
  const run = async (script) => (await firefox("ExecuteScript", { script, args: [] })).value;
  /** @param {string} text */
  const press = (text) =>
    until(text, () =>
      run(`const it = [...document.querySelectorAll("button")]
    .find((it) => it.checkVisibility() && it.textContent.includes("${text}")); it?.click(); return Boolean(it)`),
    );
  /** @param {string} text */
  const see = (text) => until(text, () => run(`return document.body.innerText.includes("${text}")`));

  await firefox("NewSession");
  await firefox("Navigate", { url: `${APP}/${new URL(federation.link).hash}` });
  await press("Join");
  await see("Up to date");
  await press("Settings");
  await press("Check while closed");
  await press("Every ");
  await see("Stop checking while closed");
  const [tab] = await firefox("GetWindowHandles");
  const { handle } = await firefox("NewWindow", { type: "tab" });
  await firefox("SwitchToWindow", { handle: tab });
  await firefox("CloseWindow");
  await firefox("SwitchToWindow", { handle });

  /** Returns just before the next, so that each has been read for. @param {number} count */
  async function awaitPushes(count) {
    for (const last = counts.pushes + count; counts.pushes < last; ) await sleep(5);
    return { ms: Date.now(), bytes: counts.bytes };
  }
  // The first also reads again what the tab had.
  const from = await awaitPushes(2);
  const to = await awaitPushes(PUSHES);
  const perDay = ((to.bytes - from.bytes) / (to.ms - from.ms)) * 86.4;
  console.log(`${PACE} pace, period ${PERIOD} s: ${PUSHES} silent pushes in ${(to.ms - from.ms) / 1000} s`);
  console.log(`${to.bytes - from.bytes} bytes to and from relays, or ${perDay.toFixed(1)} MB a day`);

  for (let nth = 1; nth <= ALERTS; nth++) {
    const [text, sentMs] = [`Alert ${nth} while closed.`, Date.now()];
    await federation.send("you", text, "--urgent");
    while (!shown.includes(text) && Date.now() < sentMs + (2 * PERIOD + 30) * 1000) await sleep(20);
    const seconds = (Date.now() - sentMs) / 1000;
    console.log(`alert ${nth}: ${shown.includes(text) ? "shown" : "not shown"} after ${seconds} s`);
    if (seconds > PERIOD + 10) process.exitCode = 1;
  }
  await awaitPushes(1);
  await sleep(5000);
  console.log(counts, `${shown.split("checks while closed").length - 1} silent notifications`);
  assert.equal(shown.split(/Alert \d+ while closed/).length - 1, ALERTS, "each rings once");
  assert.deepEqual([counts.unsubscribed, counts.refusals], [0, 0]);

  await firefox("Navigate", { url: APP });
  if (ALERTS > 0) await see(`Alert ${ALERTS} while closed.`);
  await press("Settings");
  await see("min. Last checked");
  await press("Stop checking while closed");
  await until("the end of the subscription", () => counts.unsubscribed);
  console.log("It stayed subscribed until she turned it off.");
} catch (error) {
  console.error(error, counts, shown.slice(-1500));
  process.exitCode = 1;
}
await Promise.all([federation.stop(), ...children.map((it) => it.kill() && once(it, "exit"))]);
rmSync(profile, { recursive: true, maxRetries: 5 });
process.exit();
