// A federation as it is really served: the app and every relay behind nginx, with the configuration
// that ships, and then relays that show a certificate themselves.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { cpSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { PACE, REPOSITORY, startFederation, until } from "./federation.js";
import { card, enrol, newPhone, startBrowser, status, step } from "./member.js";

const folder = mkdtempSync(join(tmpdir(), "lantern-nginx-"));
const [chain, key] = ["fullchain.pem", "privkey.pem"].map((name) => join(folder, name));
const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=test
  -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE`;
execFileSync("openssl", [...request.split(/\s+/), "-out", chain, "-keyout", key], { stdio: "pipe" });
const publicKey = new X509Certificate(readFileSync(chain)).publicKey.export({ type: "spki", format: "der" });
const trusted = createHash("sha256").update(publicKey).digest("base64");

const browser = await startBrowser(`--ignore-certificate-errors-spki-list=${trusted}`);
const federation = await startFederation({
  LANTERN_WEB_CERTIFICATE: chain,
  LANTERN_WEB_KEY: key,
  SSL_CERT_FILE: chain,
});
const { org, lantern, relays } = federation;
const phone = await newPhone(browser);
let page = await phone.newPage();
let app = "";
/** @type {import("node:child_process").ChildProcess | undefined} */
let nginx;
after(async () => {
  await Promise.all([browser.close(), federation.stop(), nginx?.kill() && once(nginx, "exit")]);
  rmSync(folder, { recursive: true });
});

/** Returns nothing if another program took a port first. */
async function startNginx() {
  const servers = [0, 1].map(() => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((it) => once(it, "listening")));
  const ports = servers.map((it) => /** @type {import("node:net").AddressInfo} */ (it.address()).port);
  const [app, relay] = ["app", "relay"].map((name, index) =>
    readFileSync(join(REPOSITORY, `packaging/nginx/${name}.conf`), "utf8")
      .replace("listen 443", `listen 127.0.0.1:${ports[index]}`)
      .replaceAll(/\/etc\/letsencrypt\/live\/[^/]+/g, folder),
  );
  // One server stands for each relay's own, which it tells apart by a path.
  const [location] = relay.match(/location [^}]*}/) ?? [""];
  const locations = relays.map(({ id, public_address }) =>
    location.replace("/v1/", `/${id}/v1/`).replace("127.0.0.1:7401", `${public_address}/v1/`),
  );
  const scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((it) => `${it}_temp_path ${it};`);
  const sites = [app.replace("/var/www/lantern", "www"), relay.replace(location, () => locations.join("\n"))];
  const main = "daemon off; master_process off; pid nginx.pid; events {}";
  writeFileSync(join(folder, "nginx.conf"), `${main} http { ${[...scratch, ...sites].join("\n")} }`);
  const program = existsSync("/usr/sbin/nginx") ? "/usr/sbin/nginx" : "nginx";
  await Promise.all(servers.map((it) => once(it.close(), "close")));
  const started = spawn(program, ["-e", "stderr", "-p", folder, "-c", "nginx.conf"], {
    stdio: ["ignore", "inherit", "inherit"],
  });
  nginx = started;
  await until("nginx", () => started.exitCode !== null || existsSync(join(folder, "nginx.pid")));
  return started.exitCode === null ? ports.map((port) => `https://127.0.0.1:${port}`) : undefined;
}

/** @param {string} id @param {string} app */
const linkTo = (id, app) =>
  until("the agent to hear of the app", async () => {
    const link = await org("invite", id);
    return link.startsWith(`${app}/#`) && link;
  }).then(String);

step("she joins and reads through nginx, although its copy of the directory is old", async () => {
  cpSync(join(REPOSITORY, "dist/app"), join(folder, "www"), { recursive: true });
  cpSync(join(federation.root, "directories"), join(folder, "www/directories"), { recursive: true });
  const [ours, front] = await until("free ports", startNginx);
  app = ours;
  await federation.setWebAddresses(
    relays.map((it) => `${front}/${it.id}`),
    "--app-address",
    app,
  );
  const source =
    PACE === "light"
      ? page
          .waitForEvent("websocket", (it) => it.url().startsWith(front.replace("https", "wss")))
          .then((it) => it.waitForEvent("framereceived"))
      : phone
          .waitForEvent("response", (it) => it.url().includes("/feed"))
          .then((it) => assert.match(it.headers().server, /nginx/));
  await enrol(page, await linkTo("you", app), org);
  await source;
  await federation.send("you", "Through nginx.");
  await card(page, "Through nginx").waitFor();
});

step("`lantern member join` takes the same kind of link, with nothing else", async () => {
  const reply = await lantern("member", "join", "--dir", "typed", `<${await linkTo("typed", app)}>`);
  await org("accept", reply);
  await federation.send("typed", "To the command line.");
  await until("the alert", async () =>
    (await lantern("member", "run", "--once", "--dir", "typed")).includes("To the command line."),
  );
});

step("new files are used once every tab has been closed, and her alerts stay", async () => {
  /** @param {string} name @param {string} old @param {string} fresh */
  function edit(name, old, fresh) {
    const path = join(folder, "www", name);
    writeFileSync(path, readFileSync(path, "utf8").replace(old, fresh));
  }
  await page.evaluate(() => navigator.serviceWorker.ready);
  edit("words-en.js", 'alerts: "Alerts"', 'alerts: "Newer alerts"');
  edit("service-worker.js", '"version":"', '"version":"newer');
  await until("the newer app", async () => {
    await page.evaluate(async () => (await navigator.serviceWorker.ready).update());
    await page.close();
    page = await phone.newPage();
    await page.goto(app);
    await card(page, "Through nginx").waitFor();
    return page.getByRole("heading", { name: "Newer alerts" }).isVisible();
  });
});

step("a running app follows the directory to relays that show their own certificates", async () => {
  await federation.setWebAddresses(relays.map((it) => `https://${it.public_address}`));
  await federation.send("you", "Under the new directory.");
  await card(page, "Under the new directory").waitFor();
  await (nginx?.kill() && once(nginx, "exit"));
  await federation.send("you", "Without nginx.");
  await card(page, "Without nginx").waitFor();
  await page.reload();
  await status(page, "Up to date");
});
